package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One statement returns a bounded number of bytes, and later statements return the other rows. */
class LargeRowReadTest extends TestServer {
  private static final int ROW_COUNT = 8;
  private static final Value TEXT = Value.of("é".repeat(200_000));
  private static final Value BYTES = Value.of(new byte[400_000]);
  private static final SchemaChange CREATE_TABLE = createTable("t");

  private static SchemaChange createTable(String name) {
    return new SchemaChange.CreateTable(
        new TableSchema(
            name,
            List.of("part"),
            List.of("id"),
            List.of(
                Column.of("part", ColumnType.INT64),
                Column.of("id", ColumnType.INT64),
                Column.of("text", ColumnType.STRING),
                Column.of("bytes", ColumnType.BYTES),
                Column.of("unset", ColumnType.STRING).withNullable())));
  }

  @Test
  void readEndsWithTheRowThatReachesTheByteLimit() throws DatabaseException {
    Catalog catalog = Catalog.EMPTY.apply(CREATE_TABLE);
    RowDatabase.Caller caller = new RowDatabase.Caller("founding", 0, catalog);
    byte[] value = RowCodec.encode(new Value[] {TEXT, BYTES, Value.NULL});
    List<Entry> rows =
        IntStream.range(0, ROW_COUNT).mapToObj(id -> new Entry(encodeKey(id), value)).toList();
    try (PostgresDatabase database = new PostgresDatabase(createDatabase(), "test")) {
      assertThat(database.applyCatalog(caller, _ -> {})).isEmpty();
      database.write(caller, new RowDatabase.Batch(1, 0, rows));

      assertThat(database.read(caller, rows.reversed().stream().map(Entry::key).toList()).entries())
          .extracting(Entry::key)
          .containsExactly(encodeKey(7), encodeKey(6), encodeKey(5));
    }
  }

  @Test
  void byteLimitCoversAllTablesOfARead() throws DatabaseException {
    Catalog catalog = Catalog.EMPTY;
    List<Entry> rows = new ArrayList<>();
    for (int tableId = 1; tableId <= ROW_COUNT; tableId++) {
      catalog = catalog.apply(createTable("t" + tableId));
      rows.add(
          new Entry(encodeKey(tableId, 0), RowCodec.encode(new Value[] {TEXT, BYTES, Value.NULL})));
    }
    RowDatabase.Caller caller = new RowDatabase.Caller("founding", 0, catalog);
    try (PostgresDatabase database = new PostgresDatabase(createDatabase(), "test")) {
      assertThat(database.applyCatalog(caller, _ -> {})).isEmpty();
      database.write(caller, new RowDatabase.Batch(1, 0, rows));

      RowDatabase.Rows read = database.read(caller, rows.stream().map(Entry::key).toList());

      assertThat(read.entries()).hasSize(3);
      assertThat(read.unreadKeys()).hasSize(ROW_COUNT - 3);
    }
  }

  @Test
  void scansAndConcurrentGetsReturnTheRowsBeyondTheByteLimit() {
    try (RowCluster cluster = RowCluster.createOnPostgres(1, createDatabase())) {
      cluster.changeSchema(CREATE_TABLE);
      // Odd ids have no row.
      List<Value> ids = IntStream.range(0, ROW_COUNT).mapToObj(id -> Value.of(2L * id)).toList();
      for (Value id : ids) {
        cluster.commit(
            new Operation.RowPut("t", createKey(id), Map.of("text", TEXT, "bytes", BYTES)));
        cluster.waitUntilFlushed();
      }
      cluster.restartNodes();

      var replies =
          IntStream.range(0, 2 * ROW_COUNT)
              .mapToObj(
                  id ->
                      cluster.submitAsync(
                          new Request.OneShot(
                              "get-" + id,
                              List.of(new Operation.RowGet("t", createKey(Value.of(id)), false)),
                              5_000)))
              .toList();
      for (int id = 0; id < replies.size(); id++) {
        assertThat(cluster.cluster.waitFor("a get ends", replies.get(id)).results())
            .singleElement()
            .isInstanceOf(id % 2 == 0 ? Result.Row.class : Result.None.class);
      }
      for (boolean isReversed : List.of(false, true)) {
        assertThat(
                cluster.scan("t", Map.of("part", Value.of(0)), Map.of(), Map.of(), 100, isReversed))
            .extracting(row -> row.get("id"))
            .isEqualTo(isReversed ? ids.reversed() : ids);
      }
    }
  }

  private static Map<String, Value> createKey(Value id) {
    return Map.of("part", Value.of(0), "id", id);
  }

  private static byte[] encodeKey(int id) {
    return encodeKey(1, id);
  }

  private static byte[] encodeKey(int tableId, int id) {
    ByteWriter key = new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(tableId));
    KeyCodec.encode(Value.of(0), key);
    KeyCodec.encode(Value.of(id), key);
    return key.toByteArray();
  }
}
