package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.Requests;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of a table whose rows are larger than one shard's share of a page. */
final class LargeRowScanTest extends ScriptedCluster {
  private static final int SHARD_COUNT = 36;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanReturnsEveryRowInOrder(boolean usesSnapshot) {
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
    List<Long> keys = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      long key = findAbsentTally(new ShardId(Role.ROW, shardIndex)).key();
      keys.add(key);
      commit(new Operation.RowPut(StoreKind.TABLE, Map.of("key", Value.of(key)), values));
    }

    String snapshot = usesSnapshot ? call(new Request.OpenSnapshot(0)).handle() : null;
    List<Long> scannedKeys = new ArrayList<>();
    String cursor = null;
    int pageCount = 0;
    do {
      Operation scan =
          new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 1, cursor);
      Reply reply =
          call(Requests.createTransaction(null, snapshot, List.of(scan), 0, Priority.NORMAL));
      assertThat(reply.error()).isNull();
      assertThat(++pageCount).isLessThanOrEqualTo(SHARD_COUNT * 2 + 1);
      Result.Rows page = (Result.Rows) reply.results().getFirst();
      page.rows().forEach(row -> scannedKeys.add(row.get("key").asLong()));
      cursor = page.cursor();
    } while (cursor != null);

    assertThat(scannedKeys).isEqualTo(keys.stream().sorted().toList());
  }
}
