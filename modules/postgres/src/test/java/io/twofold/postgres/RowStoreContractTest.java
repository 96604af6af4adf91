package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a client sees of every kind of row store. */
class RowStoreContractTest extends TestServer {
  enum Store {
    BUILT_IN,
    SIMULATED_DATABASE,
    POSTGRES,
    TWO_POSTGRES_DATABASES;

    RowCluster createCluster(long seed) {
      return switch (this) {
        case BUILT_IN -> RowCluster.createSimulated(seed, 0);
        case SIMULATED_DATABASE -> RowCluster.createSimulated(seed, 1);
        case POSTGRES -> RowCluster.createOnPostgres(seed, createDatabase());
        case TWO_POSTGRES_DATABASES ->
            RowCluster.createOnPostgres(seed, createDatabase(), createDatabase());
      };
    }
  }

  private static final TableSchema NOTES =
      new TableSchema(
          "Notes-1",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("select", ColumnType.STRING),
              Column.of("count", ColumnType.INT64)));

  /** Each type is a partition key, a clustering key and a value, across flushes and restarts. */
  @ParameterizedTest
  @EnumSource
  void readsAndScansMatchAModel(Store store) {
    Random random = new Random(1);
    ColumnType[] types = ColumnType.values();
    try (RowCluster cluster = store.createCluster(1)) {
      List<ModelTable> tables = new ArrayList<>();
      for (ColumnType type : types) {
        tables.add(
            new ModelTable(cluster, random, type, types[(type.ordinal() + 1) % types.length]));
      }
      for (int round = 0; round < 3; round++) {
        tables.forEach(table -> table.writeRandomRows(40));
        cluster.waitUntilFlushed();
        tables.forEach(table -> table.writeRandomRows(3));
        cluster.restartNodes();
        for (ModelTable table : tables) {
          table.checkPointReads();
          for (int scan = 0; scan < 6; scan++) {
            table.writeRandomRows(2);
            table.checkRandomScan();
          }
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void columnChangesKeepFlushedAndUnflushedValues(Store store) {
    String table = NOTES.name();
    try (RowCluster cluster = store.createCluster(2)) {
      cluster.changeSchema(new SchemaChange.CreateTable(NOTES));
      cluster.commit(putNote(1, "old"));
      cluster.changeSchema(new SchemaChange.DropColumn(table, "count"));
      cluster.changeSchema(new SchemaChange.RenameColumn(table, "select", "count"));
      cluster.changeSchema(new SchemaChange.RenameColumn(table, "id", "key"));
      Value quoted = Value.of("it's \\ {?} $1");
      cluster.changeSchema(
          new SchemaChange.AddColumn(
              table, Column.of("select", ColumnType.STRING).withDefault(quoted)));
      cluster.commit(
          new Operation.RowPut(
              table,
              Map.of("key", Value.of(2)),
              Map.of("count", Value.of("new"), "select", Value.of("given"))));
      cluster.restartNodes();

      assertThat(cluster.scanTable(table))
          .containsExactly(
              Map.of("key", Value.of(1), "count", Value.of("old"), "select", quoted),
              Map.of("key", Value.of(2), "count", Value.of("new"), "select", Value.of("given")));
    }
  }

  @ParameterizedTest
  @EnumSource
  void recreatedTableIsEmpty(Store store) {
    try (RowCluster cluster = store.createCluster(3)) {
      cluster.changeSchema(new SchemaChange.CreateTable(NOTES));
      cluster.commit(putNote(1, "old"));
      cluster.changeSchema(new SchemaChange.DropTable(NOTES.name()));
      cluster.changeSchema(new SchemaChange.CreateTable(NOTES));

      assertThat(cluster.scanTable(NOTES.name())).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void backupHoldsOneMomentAndRestoresToTheSameKindOfStore(Store store, @TempDir Path directory)
      throws IOException {
    Backup backup;
    try (RowCluster cluster = store.createCluster(4)) {
      cluster.changeSchema(new SchemaChange.CreateTable(NOTES));
      cluster.commit(
          IntStream.range(0, 3_000)
              .mapToObj(id -> putNote(id, "x".repeat(id % 500 == 1 ? 600_000 : 1)))
              .toArray(Operation[]::new));
      AtomicInteger transferCount = new AtomicInteger();
      backup =
          cluster.takeBackup(
              directory,
              () -> {
                cluster.world.runFor(120);
                cluster.commit(
                    addCount(0, -1), addCount(3_000 - transferCount.incrementAndGet(), 1));
              });
    }

    try (RowCluster restored = store.createCluster(5)) {
      restored.restore(backup);
      restored.waitUntilFlushed();
      restored.restartNodes();

      List<Map<String, Value>> rows = restored.scanTable(NOTES.name());
      assertThat(rows).hasSize(3_000);
      assertThat(rows.get(2_501).get("select").asString()).hasSize(600_000);
      assertThat(rows)
          .filteredOn(row -> row.get("count").asLong() != 0)
          .extracting(row -> row.get("id").asLong())
          .containsExactly(0L, 2_999L);
    }
  }

  private static Operation putNote(long id, String text) {
    return new Operation.RowPut(
        NOTES.name(),
        Map.of("id", Value.of(id)),
        Map.of("select", Value.of(text), "count", Value.of(0)));
  }

  private static Operation addCount(long id, long delta) {
    return new Operation.RowAdd(
        NOTES.name(), Map.of("id", Value.of(id)), Map.of("count", Value.of(delta)));
  }
}
