package io.twofold.simulator.scripted;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Scans of a table whose rows are larger than one shard's share of a page. */
final class LargeRowScanTest extends ScriptedCluster {
  private static final int SHARD_COUNT = 36;

  @Test
  @ExpectedToFail(
      value = "each shard returns at least one row, and their sum exceeds the limit of results",
      withExceptions = MultipleFailuresError.class)
  void scanWithLimitOneReturnsARow() {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                List.of(roles), new ShardCounts(1, SHARD_COUNT, 1), 1, Settings.DEFAULTS),
            1);
    cluster.waitUntilHealthy();
    List<Column> columns =
        List.of(Column.of("key", ColumnType.INT64), Column.of("text", ColumnType.STRING));
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(StoreKind.TABLE, List.of("key"), List.of(), columns)));
    Map<String, Value> values = Map.of("text", Value.of("x".repeat(1_000_000)));
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      long key = findAbsentTally(new ShardId(Role.ROW, shardIndex)).key();
      commit(new Operation.RowPut(StoreKind.TABLE, Map.of("key", Value.of(key)), values));
    }

    Reply reply =
        waitFor(
            submit(
                ID, new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 1, null)));

    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
  }
}
