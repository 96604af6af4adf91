package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of extreme values, with a column of each type, and the rows that it must have. */
final class ModelTable {
  private static final String PARTITION = "partition";
  private static final String POSITION = "position";
  private static final int KEYS_PER_PARTITION = 100;

  private final RowCluster cluster;
  private final Random random;
  private final String name;
  private final List<Value> partitions;
  private final List<Value> positions;

  /** By partition index times {@link #KEYS_PER_PARTITION} plus position index: in key order. */
  private final NavigableMap<Integer, Map<String, Value>> expectedRows = new TreeMap<>();

  ModelTable(RowCluster cluster, Random random, ColumnType partitionType, ColumnType positionType) {
    this.cluster = cluster;
    this.random = random;
    this.name = "by_" + partitionType.getLabel();
    this.partitions = listAscendingValues(partitionType);
    this.positions = listAscendingValues(positionType);
    List<Column> columns = new ArrayList<>();
    for (ColumnType type : ColumnType.values()) {
      columns.add(
          createColumn(type.getLabel(), type)
              .withNullable()
              .withDefault(listAscendingValues(type).getLast()));
    }
    columns.addAll(
        2, List.of(createColumn(POSITION, positionType), createColumn(PARTITION, partitionType)));
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(name, List.of(PARTITION), List.of(POSITION), columns)));
  }

  void writeRandomRows(int count) {
    List<Operation> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int rank =
          random.nextInt(partitions.size()) * KEYS_PER_PARTITION + random.nextInt(positions.size());
      if (random.nextInt(3) == 0) {
        expectedRows.remove(rank);
        writes.add(new Operation.RowDelete(name, toKey(rank)));
        continue;
      }
      Map<String, Value> row = new HashMap<>(toKey(rank));
      for (ColumnType type : ColumnType.values()) {
        List<Value> values = new ArrayList<>(listAscendingValues(type));
        values.addAll(
            type == ColumnType.FLOAT64 ? List.of(Value.NULL, Value.of(-0.0)) : List.of(Value.NULL));
        row.put(type.getLabel(), values.get(random.nextInt(values.size())));
      }
      expectedRows.put(rank, row);
      writes.add(new Operation.RowPut(name, toKey(rank), row));
    }
    cluster.commit(writes.toArray(Operation[]::new));
  }

  void checkPointReads() {
    List<Integer> ranks =
        IntStream.range(0, partitions.size() * KEYS_PER_PARTITION)
            .filter(rank -> rank % KEYS_PER_PARTITION < positions.size())
            .boxed()
            .toList();
    Reply reply =
        cluster.execute(
            ranks.stream().map(rank -> new Operation.RowGet(name, toKey(rank), false)).toList());
    assertThat(reply.results())
        .as("%s: %s", name, reply.error())
        .isEqualTo(
            ranks.stream()
                .map(expectedRows::get)
                .map(row -> row == null ? Result.NONE : new Result.Row(row))
                .toList());
  }

  /** Scans the table or one partition. A bound's index outside the values stands for no bound. */
  void checkRandomScan() {
    boolean isTableScan = random.nextBoolean();
    int partition = isTableScan ? 0 : random.nextInt(partitions.size());
    String column = isTableScan ? PARTITION : POSITION;
    List<Value> values = isTableScan ? partitions : positions;
    int from = random.nextInt(-1, values.size());
    int to = random.nextInt(from, values.size()) + 1;
    int firstRank = partition * KEYS_PER_PARTITION;
    int step = isTableScan ? KEYS_PER_PARTITION : 1;
    boolean isReversed = !isTableScan && random.nextBoolean();
    List<Map<String, Value>> expected =
        List.copyOf(
            expectedRows
                .subMap(firstRank + Math.max(0, from) * step, firstRank + to * step)
                .values());

    assertThat(
            cluster.scan(
                name,
                isTableScan ? Map.of() : Map.of(PARTITION, partitions.get(partition)),
                from < 0 ? Map.of() : Map.of(column, values.get(from)),
                to == values.size() ? Map.of() : Map.of(column, values.get(to)),
                random.nextInt(1, 8),
                isReversed))
        .as(name)
        .containsExactlyElementsOf(isReversed ? expected.reversed() : expected);
  }

  private Map<String, Value> toKey(int rank) {
    return Map.of(
        PARTITION,
        partitions.get(rank / KEYS_PER_PARTITION),
        POSITION,
        positions.get(rank % KEYS_PER_PARTITION));
  }

  private static Column createColumn(String name, ColumnType type) {
    return type == ColumnType.DECIMAL ? Column.ofDecimal(name, 18, 4) : Column.of(name, type);
  }

  private static List<Value> listAscendingValues(ColumnType type) {
    List<String> texts =
        switch (type) {
          case INT64 ->
              List.of(
                  "-9223372036854775808", "-257", "-1", "0", "255", "256", "9223372036854775807");
          case FLOAT64 ->
              List.of(
                  "-1.7976931348623157E308",
                  "-4.9E-324",
                  "0.0",
                  "0.30000000000000004",
                  "1.7976931348623157E308");
          case STRING -> List.of("", " ", "\"{,}\\'", "B", "NULL", "a", "a ", "é", "\uFFFD", "😀");
          case BOOL -> List.of("false", "true");
          case BYTES -> List.of("", "AA==", "AAA=", "AP8=", "XHg=", "/w==", "//8=");
          case TIMESTAMP ->
              List.of(
                  "0001-01-01T00:00:00Z",
                  "1582-10-10T12:00:00Z",
                  "1969-12-31T23:59:59.999999Z",
                  "2027-01-07T10:00:00Z",
                  "9999-12-31T23:59:59.999999Z");
          case DECIMAL ->
              List.of("-99999999999999.9999", "-0.0001", "0", "10000", "99999999999999.9999");
          case DATE -> List.of("0001-01-01", "1582-10-10", "1970-01-01", "9999-12-31");
          case UUID ->
              Stream.of("0", "7", "8", "f")
                  .map(digit -> "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx".replace("x", digit))
                  .toList();
        };
    Function<String, Value> parser =
        switch (type) {
          case INT64 -> text -> Value.of(Long.parseLong(text));
          case FLOAT64 -> text -> Value.of(Double.parseDouble(text));
          case BOOL -> text -> Value.of(Boolean.parseBoolean(text));
          default -> Value::of;
        };
    return texts.stream().map(parser).map(createColumn("value", type)::convert).toList();
  }
}
