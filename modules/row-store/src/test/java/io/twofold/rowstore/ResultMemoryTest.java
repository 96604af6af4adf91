package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.scanTable;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.ScanPage;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A result retains about as much memory as its reply is charged for (R31). */
class ResultMemoryTest {
  /** A reply is charged at least 17 bytes for a value. */
  private static final int MAX_BYTES_PER_VALUE = 26;

  private static final int VALUE_COUNT = 500_000;
  private static final int MAX_COLUMN_COUNT = 1_000;

  private final RowBinder binder = new RowBinder(new ShardCounts(1, 1, 1));
  private Catalog catalog = Catalog.EMPTY;

  @ParameterizedTest
  @EnumSource
  void wideRowsRetainNoDecodedValues(ColumnType type) {
    byte[] row = createTable(MAX_COLUMN_COUNT, type, createValue(type));

    assertRetainedBytes(MAX_COLUMN_COUNT, () -> decodeGet(MAX_COLUMN_COUNT, row));
    assertRetainedBytes(100 * MAX_COLUMN_COUNT, () -> decodeScan(MAX_COLUMN_COUNT, row, 100));
  }

  @Test
  void pageRetainsNoObjectForEachRow() {
    byte[] row = createTable(1, ColumnType.INT64, Value.NULL);

    assertRetainedBytes(10_000, () -> decodeScan(1, row, 10_000));
  }

  @Test
  void rowsRetainNoValueOfADroppedColumn() {
    byte[] row = createTable(2, ColumnType.BYTES, Value.of(new byte[1 << 20]));
    catalog = catalog.apply(new SchemaChange.DropColumn("t", "c1"));

    assertRetainedBytes(10_000, () -> decodeGet(2, row));
    assertRetainedBytes(10_000, () -> decodeScan(2, row, 1));
  }

  @Test
  void rowsBesideADroppedColumnRetainNoCopyOfADefault() {
    byte[] row = createTable(2, ColumnType.INT64, Value.of(1));
    Column column = Column.of("added", ColumnType.STRING).withDefault(Value.of("x".repeat(100)));
    catalog = catalog.apply(new SchemaChange.AddColumn("t", column));
    catalog = catalog.apply(new SchemaChange.DropColumn("t", "c1"));

    assertRetainedBytes(3 * 1_000, () -> decodeScan(3, row, 1_000));
    assertColumns(3, row, Map.of("k", Value.of(0), "added", column.defaultValue()));
  }

  @Test
  void rowsThatPredateAColumnShareTheirLayout() {
    int columnCount = MAX_COLUMN_COUNT - 1;
    byte[] row = createTable(columnCount, ColumnType.BOOL, Value.of(true));
    addColumn();

    assertRetainedBytes(columnCount, () -> decodeGet(columnCount, row));
    assertRetainedBytes(columnCount, () -> decodeScan(columnCount, row, 1));
  }

  @ParameterizedTest
  @EnumSource
  void lookupAndIterationReturnTheColumnsAtTheTimeOfTheRead(ColumnType type) {
    Value value = createValue(type);
    byte[] row = createTable(4, type, value);
    catalog = catalog.apply(new SchemaChange.DropColumn("t", "c2"));
    addColumn();

    assertColumns(4, row, Map.of("k", Value.of(0), "c1", value, "c3", value));
    assertColumns(5, row, Map.of("k", Value.of(0), "c1", value, "c3", value, "added", Value.of(7)));
  }

  private void assertColumns(int columnCount, byte[] row, Map<String, Value> expected) {
    List<String> names = List.of("c1", "c2", "c3", "k", "added", "unknown");
    for (Map<String, Value> columns :
        List.of(decodeGet(columnCount, row), decodeScan(columnCount, row, 2).getFirst())) {
      assertThat(Map.copyOf(columns)).isEqualTo(expected);
      assertThat(columns).hasSameSizeAs(expected);
      assertThat(columns.keySet())
          .containsExactlyElementsOf(names.stream().filter(expected::containsKey).toList());
      for (String name : names) {
        assertThat(columns.get(name)).isEqualTo(expected.get(name));
        assertThat(columns.containsKey(name)).isEqualTo(expected.containsKey(name));
      }
    }
  }

  private static void assertRetainedBytes(int valuesPerResult, Supplier<Object> decoder) {
    long startBytes = measureLiveBytes();
    List<Object> results = Stream.generate(decoder).limit(VALUE_COUNT / valuesPerResult).toList();
    try {
      assertThat(measureLiveBytes() - startBytes).isLessThan(MAX_BYTES_PER_VALUE * VALUE_COUNT);
    } finally {
      Reference.reachabilityFence(results);
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getCollectionUsage() != null)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  /** Returns a stored row with {@code value} in each column except the key. */
  private byte[] createTable(int columnCount, ColumnType type, Value value) {
    Column column =
        type == ColumnType.DECIMAL ? Column.ofDecimal("c", 18, 2) : Column.of("c", type);
    List<Column> columns = new ArrayList<>();
    IntStream.range(1, columnCount).forEach(index -> columns.add(column.withName("c" + index)));
    columns.add(Column.of("k", ColumnType.INT64));
    catalog =
        catalog.apply(
            new SchemaChange.CreateTable(new TableSchema("t", List.of("k"), List.of(), columns)));
    Value[] values = new Value[columnCount - 1];
    Arrays.fill(values, column.toStored(value));
    return RowCodec.encode(values);
  }

  private void addColumn() {
    Column column = Column.of("added", ColumnType.INT64).withDefault(Value.of(7));
    catalog = catalog.apply(new SchemaChange.AddColumn("t", column));
  }

  private Map<String, Value> decodeGet(int columnCount, byte[] row) {
    byte[] encoded = new RowResult(columnCount, row).toBytes();
    return ((Result.Row) binder.decodeResult(createGet(0), catalog, List.of(encoded))).columns();
  }

  private List<Map<String, Value>> decodeScan(int columnCount, byte[] row, int rowCount) {
    TableLayout layout = new TableLayout(catalog.getTable("t"));
    List<Entry> entries =
        IntStream.range(0, rowCount)
            .mapToObj(key -> new Entry(ColumnBinder.bindKey(layout, createGet(key).key(), 1), row))
            .toList();
    byte[] encoded = new RowResult(columnCount, new ScanPage(entries, null).toBytes()).toBytes();
    RowOperationView scan = RowOperationView.of(scanTable("t", rowCount, null));
    return ((Result.Rows) binder.decodeResult(scan, catalog, List.of(encoded))).rows();
  }

  private static RowOperationView createGet(int key) {
    return RowOperationView.of(new Operation.RowGet("t", toColumns("k", key), false));
  }

  private static Value createValue(ColumnType type) {
    return switch (type) {
      case INT64 -> Value.of(Long.MIN_VALUE);
      case FLOAT64 -> Value.of(0.5);
      case STRING -> Value.of("1");
      case BOOL -> Value.of(true);
      case BYTES -> Value.of(new byte[] {1});
      case TIMESTAMP -> Value.of(Instant.parse("2027-01-07T10:00:00.123456Z"));
      case DECIMAL -> Value.of(new BigDecimal("12.34"));
      case DATE -> Value.of(LocalDate.of(2027, 1, 7));
      case UUID -> Value.of(new UUID(1, 2));
    };
  }
}
