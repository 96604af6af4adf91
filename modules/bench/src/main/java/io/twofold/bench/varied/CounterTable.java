package io.twofold.bench.varied;

import io.twofold.bench.fleet.FleetSchema;
import io.twofold.client.Operations;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A table with an integer, a string or a composite key, and 3 to 9 columns, by its index. */
final class CounterTable extends CounterStore {
  private static final String COUNTER = "quantity";
  private static final String NOTE = "note";
  private static final int GROUP_SIZE = 16;

  private final int tableIndex;

  CounterTable(String name, int tableIndex, int keyCount) {
    super(name, keyCount);
    this.tableIndex = tableIndex;
  }

  @Override
  SchemaChange createDefinition() {
    List<Column> columns =
        new ArrayList<>(
            switch (tableIndex % 3) {
              case 0 -> List.of(Column.of("id", ColumnType.INT64));
              case 1 -> List.of(Column.of("code", ColumnType.STRING));
              default ->
                  List.of(
                      Column.of("group_id", ColumnType.INT64), Column.of("id", ColumnType.INT64));
            });
    List<String> keyColumns = columns.stream().map(Column::name).toList();
    columns.add(Column.of(COUNTER, ColumnType.INT64).withDefault(Value.of(0)).withMin(Value.of(0)));
    columns.add(Column.of(NOTE, ColumnType.STRING).withDefault(Value.of("")));
    for (int index = 0; index < tableIndex % 6; index++) {
      columns.add(Column.of("attribute_" + index, ColumnType.INT64).withDefault(Value.of(index)));
    }
    return new SchemaChange.CreateTable(new TableSchema(name, keyColumns, List.of(), columns));
  }

  @Override
  Operation createInitialWrite(int key) {
    return Operations.putRow(name, encodeKey(key), Map.of());
  }

  @Override
  Operation createOperation(Access access, int key, int delta) {
    Map<String, Value> columns = encodeKey(key);
    return switch (access) {
      case GET -> Operations.getRow(name, columns);
      case CHECK -> Operations.checkRow(name, columns, Map.of());
      case ADD -> Operations.addToRow(name, columns, Map.of(COUNTER, Value.of(delta)));
      case COMPUTE ->
          Operations.updateRowByExpressions(
              name,
              columns,
              Map.of(COUNTER, COUNTER + " + delta"),
              Map.of("delta", Value.of(delta)),
              null);
      case SET -> Operations.updateRow(name, columns, Map.of(NOTE, Value.of("revision " + delta)));
    };
  }

  @Override
  long decodeCounter(Result result) {
    return FleetSchema.getCounter(result, COUNTER);
  }

  private Map<String, Value> encodeKey(int key) {
    return switch (tableIndex % 3) {
      case 0 -> Map.of("id", Value.of(key));
      case 1 -> Map.of("code", Value.of("item-" + key));
      default -> Map.of("group_id", Value.of(key / GROUP_SIZE), "id", Value.of(key % GROUP_SIZE));
    };
  }
}
