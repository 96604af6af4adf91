package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An add's prepare is small, but its commit logs the whole row. */
final class LargeRowBacklogTest extends ScriptedCluster {
  private static final String TABLE = "padded";
  private static final int ROW_COUNT = 120;
  private static final int ROW_BYTES = 70_000;
  private static final int READ_TIMEOUT_MS = 2_000;

  @Test
  void readAfterAddsToSmallRowsGetsItsLock() {
    assertThat(readAfterAdds(/* rowBytes= */ 100).error()).isNull();
  }

  @Test
  void readAfterAddsToLargeRowsGetsItsLock() {
    assertThat(readAfterAdds(ROW_BYTES).error()).isNull();
  }

  /** Adds to each row, and reads the last one once every add has been acknowledged. */
  private Reply readAfterAdds(int rowBytes) {
    // The window admits one large row for each round trip of replication.
    world.setLimits(
        limit -> limit.name().equals("large_write_shard_bytes") ? ROW_BYTES : limit.defaultValue());
    startCluster(StoreKind.ROWS);
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of("count", ColumnType.INT64),
            Column.of("text", ColumnType.STRING));
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(TABLE, List.of("id"), List.of(), columns)));
    Map<String, Value> values =
        Map.of("count", Value.of(0), "text", Value.of("x".repeat(rowBytes)));
    for (int index = 0; index < ROW_COUNT; index++) {
      commit(new Operation.RowPut(TABLE, createKey(index), values));
    }
    network.setLatencyUs(40_000, 40_000);
    List<CompletableFuture<Reply>> adds = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      adds.add(
          submit(
              createId(),
              new Operation.RowAdd(TABLE, createKey(index), Map.of("count", Value.of(1)))));
      world.runFor(2);
    }
    assertThat(adds).map(this::waitFor).allMatch(Reply::isCommitted);
    Operation read = new Operation.RowGet(TABLE, createKey(ROW_COUNT - 1), false);
    return call(createOneShot(ID, READ_TIMEOUT_MS, read));
  }

  private static Map<String, Value> createKey(int index) {
    return Map.of("id", Value.of(index));
  }
}
