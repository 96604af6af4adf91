package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** One state of three small tables that have constraints: a model of their writes. */
final class ConstrainedRows {
  static final String OWNERS = "checker_owners";
  static final String ITEMS = "checker_items";
  private static final String BADGES = ConstrainedDocuments.BADGES;
  private static final List<String> TABLES = List.of(OWNERS, ITEMS, BADGES);
  static final List<SchemaChange.AddIndex> CONSTRAINTS =
      List.of(
          SchemaChange.AddIndex.ofUnique(OWNERS, "by_code", List.of("code")),
          SchemaChange.AddIndex.ofUnique(BADGES, "by_code", List.of("code")),
          SchemaChange.AddIndex.ofForeignKey(ITEMS, "by_owner", List.of("owner"), OWNERS),
          SchemaChange.AddIndex.ofUnique(ITEMS, "by_owner_code", List.of("owner", "code")));

  private static final int ROW_COUNT = 5;
  private static final int CODE_COUNT = 5;

  /** Reads every row of all tables. */
  static final List<Operation> READS =
      TABLES.stream()
          .flatMap(
              table ->
                  IntStream.range(0, ROW_COUNT)
                      .<Operation>mapToObj(id -> new Operation.RowGet(table, toKey(id), false)))
          .toList();

  private static final String NEXT_CODE = "code == null ? 0 : (code + 1) % " + CODE_COUNT;

  /** By table and id. */
  private final Map<String, Map<Long, Map<String, Value>>> rows =
      Map.of(OWNERS, new TreeMap<>(), ITEMS, new TreeMap<>(), BADGES, new TreeMap<>());

  /** {@code results} are those of {@link #READS}. */
  ConstrainedRows(List<Result> results) {
    for (int index = 0; index < READS.size(); index++) {
      Operation.RowGet get = (Operation.RowGet) READS.get(index);
      if (results.get(index) instanceof Result.Document document) {
        getRows(get.table()).put(readId(get.key()), ConstrainedDocuments.decodeColumns(document));
      } else if (results.get(index) instanceof Result.Row row) {
        getRows(get.table()).put(readId(get.key()), new HashMap<>(row.columns()));
      }
    }
  }

  static SchemaChange createTable(String name) {
    return new SchemaChange.CreateTable(
        new TableSchema(
            name,
            List.of("id"),
            List.of(),
            List.of(
                Column.of("id", ColumnType.INT64),
                Column.of("code", ColumnType.INT64).withNullable(),
                Column.of("owner", ColumnType.INT64).withNullable(),
                Column.of("count", ColumnType.INT64).withDefault(Value.of(0)))));
  }

  /** Returns the writes after which every constraint holds. */
  static List<Operation> listResets() {
    return READS.stream()
        .map(Operation.RowGet.class::cast)
        .<Operation>map(get -> new Operation.RowPut(get.table(), get.key(), Map.of()))
        .toList();
  }

  /** {@code random} returns a number below its argument. */
  static Operation drawWrite(IntUnaryOperator random) {
    String table = TABLES.get(random.applyAsInt(TABLES.size()));
    Map<String, Value> key = toKey(random.applyAsInt(ROW_COUNT));
    Value code = drawValue(random, CODE_COUNT);
    Value owner = drawValue(random, ROW_COUNT);
    return switch (random.applyAsInt(10)) {
      case 0, 1 -> new Operation.RowDelete(table, key);
      case 2 -> new Operation.RowUpdate(table, key, Map.of("owner", owner));
      case 3 ->
          new Operation.RowExpressionUpdate(
              table, key, Map.of(), Map.of("code", NEXT_CODE), Map.of(), null);
      case 4 -> new Operation.RowAdd(table, key, Map.of("count", Value.of(1)));
      default ->
          new Operation.RowPut(table, key, new TreeMap<>(Map.of("code", code, "owner", owner)));
    };
  }

  /** Returns writes that are each valid after {@link #listResets}, and invalid together. */
  static List<Operation> drawConflictingPair(IntUnaryOperator random) {
    int id = random.applyAsInt(ROW_COUNT);
    Map<String, Value> otherKey = toKey((id + 1 + random.applyAsInt(ROW_COUNT - 1)) % ROW_COUNT);
    Map<String, Value> values = new TreeMap<>(Map.of("code", Value.of(0), "owner", Value.of(id)));
    String table = random.applyAsInt(2) == 0 ? OWNERS : ITEMS;
    return random.applyAsInt(3) == 0
        ? List.of(
            new Operation.RowPut(ITEMS, otherKey, values),
            new Operation.RowDelete(OWNERS, toKey(id)))
        : List.of(
            new Operation.RowPut(table, otherKey, values),
            new Operation.RowPut(table, toKey(id), values));
  }

  /** Applies a result of {@link #drawWrite}, and returns false if it needs an absent row. */
  boolean applyWrite(Operation write) {
    Map<Long, Map<String, Value>> table = getRows(((Operation.RowOperation) write).table());
    return switch (write) {
      case Operation.RowDelete delete -> {
        table.remove(readId(delete.key()));
        yield true;
      }
      case Operation.RowPut put -> {
        table.put(readId(put.key()), new HashMap<>(put.values()));
        yield true;
      }
      case Operation.RowUpdate update ->
          table.computeIfPresent(readId(update.key()), (_, row) -> merge(row, update.values()))
              != null;
      case Operation.RowExpressionUpdate update ->
          table.computeIfPresent(readId(update.key()), (_, row) -> incrementCode(row)) != null;
      case Operation.RowAdd add -> table.containsKey(readId(add.key()));
      default -> throw new IllegalArgumentException("no such write is drawn: " + write);
    };
  }

  /** Returns the first of {@code constraints} that the rows violate. */
  Optional<SchemaChange.AddIndex> findViolated(List<SchemaChange.AddIndex> constraints) {
    return constraints.stream().filter(this::isViolated).findFirst();
  }

  @Override
  public String toString() {
    return "owners "
        + getRows(OWNERS)
        + ", items "
        + getRows(ITEMS)
        + " and badges "
        + getRows(BADGES);
  }

  private boolean isViolated(SchemaChange.AddIndex constraint) {
    Set<List<Value>> seen = new HashSet<>();
    for (Map<String, Value> row : getRows(constraint.table()).values()) {
      List<Value> values = new ArrayList<>();
      constraint.columns().forEach(name -> values.add(row.getOrDefault(name, Value.NULL)));
      boolean isSatisfied =
          values.contains(Value.NULL)
              || (constraint.isUnique()
                  ? seen.add(values)
                  : getRows(OWNERS).containsKey(values.getFirst().asLong()));
      if (!isSatisfied) {
        return true;
      }
    }
    return false;
  }

  private Map<Long, Map<String, Value>> getRows(String table) {
    return requireNonNull(rows.get(table));
  }

  private static Map<String, Value> incrementCode(Map<String, Value> row) {
    long next = row.get("code") instanceof Value.Int64(long code) ? (code + 1) % CODE_COUNT : 0;
    return merge(row, Map.of("code", Value.of(next)));
  }

  private static Map<String, Value> merge(Map<String, Value> row, Map<String, Value> values) {
    row.putAll(values);
    return row;
  }

  private static Value drawValue(IntUnaryOperator random, int count) {
    int number = random.applyAsInt(count + 1);
    return number == count ? Value.NULL : Value.of(number);
  }

  private static long readId(Map<String, Value> key) {
    return requireNonNull(key.get("id")).asLong();
  }

  private static Map<String, Value> toKey(int id) {
    return Map.of("id", Value.of(id));
  }
}
