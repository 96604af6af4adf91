package io.twofold.simulator.fuzz;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** Generates operations at the edges of what binds, on few enough keys that they interact. */
final class RequestGenerator {
  private static final List<String> TABLES = List.of("a", "b", "c");
  private static final List<String> COLLECTIONS = List.of("x", "y");
  private static final List<Long> INTEGERS =
      List.of(0L, 1L, -1L, 255L, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE - 1, 1L << 62);
  private static final List<Double> FLOATS =
      List.of(0.0, -0.0, 1.5, Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE);
  private static final List<String> STRINGS =
      List.of("", "k", "\0", "k\0\1", "%s", "\uffff", "😀".repeat(60), "\0".repeat(500));
  private static final List<Instant> TIMES =
      List.of(
          Instant.EPOCH,
          Instant.parse("0000-01-01T00:00:00Z"),
          Instant.parse("9999-12-31T23:59:59.999999999Z"),
          Instant.ofEpochSecond(-1, 1));
  private static final List<String> PATH_TOKENS =
      List.of("a", "a", "a", "0", "0", "1", "", "-", "00", "~0~1", "\"\\\n", "😀", "9".repeat(20));
  private static final List<String> JSON_VALUES =
      List.of(
          "null",
          "[]",
          "{}",
          " [ [ ] , { \"a\" : [ 1 ] } ] ",
          "{\"a\":[],\"\":{\"0\":[[]]}}",
          "{\"\\u0061\":{\"a\":[0]},\"\\ud800\":[],\"~/\":[]}",
          "\"\\\\\"",
          "-0.0e-99999999999999999",
          "[".repeat(97) + "]".repeat(97),
          "[\"" + "p".repeat(20_000) + "\"]");

  private final Random random;
  private final List<String> cursors = new ArrayList<>(List.of("AQ"));
  private int columnCount;

  RequestGenerator(Random random) {
    this.random = random;
  }

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  void addCursor(String cursor) {
    cursors.add(cursor);
  }

  /** Returns the changes that create each table and collection that {@code catalog} lacks. */
  List<SchemaChange> createMissingStores(Catalog catalog) {
    List<SchemaChange> changes = new ArrayList<>();
    for (String name : TABLES) {
      if (!catalog.tables().containsKey(name)) {
        changes.add(new SchemaChange.CreateTable(createSchema(name)));
      }
    }
    COLLECTIONS.forEach(name -> changes.add(new SchemaChange.CreateCollection(name)));
    return changes;
  }

  SchemaChange createSchemaChange(Catalog catalog) {
    TableSchema schema = catalog.getTable(choose(TABLES)).schema();
    String column = choose(schema.columns()).name();
    return switch (random.nextInt(7)) {
      case 0 -> new SchemaChange.DropTable(choose(TABLES));
      case 1 -> new SchemaChange.DropCollection(choose(COLLECTIONS));
      case 2, 3 ->
          schema.isKeyColumn(column) || random.nextInt(3) == 0
              ? new SchemaChange.RenameColumn(schema.name(), column, column + "_")
              : new SchemaChange.DropColumn(schema.name(), column);
      default -> new SchemaChange.AddColumn(choose(TABLES), createValueColumn());
    };
  }

  List<Operation> createOperations(Catalog catalog) {
    List<Operation> operations = new ArrayList<>();
    for (int count = 1 + random.nextInt(1 + random.nextInt(6)); count > 0; count--) {
      operations.add(
          random.nextBoolean()
              ? createRowOperation(catalog.getTable(choose(TABLES)).schema())
              : createDocumentOperation());
    }
    return operations;
  }

  private TableSchema createSchema(String name) {
    List<Column> columns = new ArrayList<>();
    List<List<String>> keys = List.of(new ArrayList<>(), new ArrayList<>());
    for (int index = 0, count = 1 + random.nextInt(3); index < count; index++) {
      columns.add(createColumn("key" + index, choose(List.of(ColumnType.values()))));
      keys.get(index == 0 ? 0 : random.nextInt(2)).add("key" + index);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      columns.add(createValueColumn());
    }
    Collections.shuffle(columns, random);
    return new TableSchema(name, keys.get(0), keys.get(1), columns);
  }

  private static Column createColumn(String name, ColumnType type) {
    return type == ColumnType.DECIMAL ? Column.ofDecimal(name, 4, 2) : Column.of(name, type);
  }

  private Column createValueColumn() {
    ColumnType type =
        random.nextBoolean() ? ColumnType.INT64 : choose(List.of(ColumnType.values()));
    Column column = createColumn("value" + columnCount++, type);
    if (type == ColumnType.INT64 && random.nextInt(3) == 0) {
      return column.withMin(Value.of(0)).withDefault(Value.of(1));
    }
    return random.nextBoolean() ? column.withNullable() : column.withDefault(createValue(type, 8));
  }

  private Operation createRowOperation(TableSchema schema) {
    String table = schema.name();
    Map<String, Value> partition = createKey(schema, schema.partitionKey());
    Map<String, Value> key = new LinkedHashMap<>(partition);
    key.putAll(createKey(schema, schema.clusteringKey()));
    return switch (random.nextInt(11)) {
      case 0 -> new Operation.RowGet(table, key, random.nextBoolean());
      case 1 -> new Operation.RowInsert(table, key, createValues(schema, false));
      case 2, 3 -> new Operation.RowPut(table, key, createValues(schema, false));
      case 4 -> new Operation.RowUpdate(table, key, createValues(schema, false));
      case 5, 6 -> new Operation.RowAdd(table, key, createValues(schema, true));
      case 7 -> new Operation.RowDelete(table, key);
      case 8 ->
          new Operation.RowCheck(
              table, key, null, createValues(schema, false), createValues(schema, true), Map.of());
      case 9 ->
          new Operation.RowScan(
              table,
              partition,
              createBound(schema, schema.clusteringKey()),
              createBound(schema, schema.clusteringKey()),
              random.nextInt(3),
              createCursor(),
              random.nextBoolean());
      default ->
          new Operation.RowScan(
              table,
              Map.of(),
              createBound(schema, schema.partitionKey()),
              Map.of(),
              choose(List.of(1, 2, Limits.MAX_SCAN_ROWS)),
              createCursor());
    };
  }

  /** Returns no cursor, or a recent one that is cut short, extended or changed in one byte. */
  private String createCursor() {
    if (random.nextInt(3) > 0) {
      return null;
    }
    byte[] key = Base64.getUrlDecoder().decode(cursors.getLast());
    key = Arrays.copyOf(key, choose(List.of(3, key.length, key.length + 1, 4096)));
    key[key.length - 1] = (byte) random.nextInt();
    return Base64.getUrlEncoder().encodeToString(key);
  }

  private Map<String, Value> createBound(TableSchema schema, List<String> names) {
    return createKey(schema, names.subList(0, random.nextInt(names.size() + 1)));
  }

  private Map<String, Value> createKey(TableSchema schema, List<String> names) {
    Map<String, Value> key = new LinkedHashMap<>();
    for (Column column : schema.columns()) {
      if (names.contains(column.name())) {
        key.put(column.name(), createValue(column.type(), random.nextInt(4) == 0 ? 8 : 2));
      }
    }
    return key;
  }

  private Map<String, Value> createValues(TableSchema schema, boolean isNumeric) {
    Map<String, Value> values = new LinkedHashMap<>();
    for (Column column : schema.columns()) {
      boolean isNumber = column.type().isNumeric();
      if (column.name().startsWith("value") && (isNumber || !isNumeric) && random.nextBoolean()) {
        boolean isNull = !isNumeric && column.nullable() && random.nextInt(4) == 0;
        values.put(column.name(), isNull ? Value.NULL : createValue(column.type(), 8));
      }
    }
    return values;
  }

  /** Returns one of the first {@code optionCount} values of {@code type}. */
  private Value createValue(ColumnType type, int optionCount) {
    int index = random.nextInt(optionCount);
    return switch (type) {
      case INT64 -> Value.of(INTEGERS.get(index));
      case FLOAT64 -> Value.of(FLOATS.get(index % FLOATS.size()));
      case STRING -> Value.of(STRINGS.get(index));
      case BOOL -> Value.of(index % 2 == 0);
      case BYTES -> Value.of(new byte[] {(byte) (index - 1), (byte) 0xFF});
      case DECIMAL -> Value.of(BigDecimal.valueOf(index * 333L - 999, 2));
      case DATE -> Value.of(LocalDate.of(index * 1111 % 10_000, 2, 28));
      case UUID -> Value.of(new UUID(-index, index));
      case TIMESTAMP -> Value.of(TIMES.get(index % TIMES.size()));
    };
  }

  private Operation createDocumentOperation() {
    String collection = choose(COLLECTIONS);
    String key = choose(List.of("k", "\0", "😀".repeat(256)));
    String path = createPath();
    String json = choose(JSON_VALUES);
    return switch (random.nextInt(11)) {
      case 0 -> new Operation.DocumentGet(collection, key, path, random.nextBoolean());
      case 1 ->
          new Operation.DocumentGet(
              collection,
              key,
              path,
              false,
              new Operation.ArraySlice(random.nextInt(-3, 3), random.nextInt(-1, 3)));
      case 2 -> new Operation.DocumentInsert(collection, key, json);
      case 3 -> new Operation.DocumentPut(collection, key, json);
      case 4 -> new Operation.DocumentSet(collection, key, path, json, random.nextInt(4) > 0);
      case 5, 6 -> new Operation.DocumentAppend(collection, key, path, json, random.nextInt(4) > 0);
      case 7 -> new Operation.DocumentUnset(collection, key, path);
      case 8 -> new Operation.DocumentDelete(collection, key);
      case 9 -> new Operation.DocumentCheck(collection, key, path, null, json, null);
      default -> new Operation.DocumentCheck(collection, key, path, true, null, random.nextInt(2));
    };
  }

  private String createPath() {
    StringBuilder path = new StringBuilder();
    for (int count = choose(List.of(0, 1, 1, 1, 1, 2, 2, 2, 3, 99)); count > 0; count--) {
      path.append('/').append(choose(PATH_TOKENS));
    }
    return path.toString();
  }
}
