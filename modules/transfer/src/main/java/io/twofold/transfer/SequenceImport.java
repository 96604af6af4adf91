package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Moves the sequences of attached tables past the values of an import, before it writes them. An
 * application would otherwise draw an imported key, and overwrite its row.
 */
public final class SequenceImport {
  private final Catalog catalog;
  private final Map<ColumnName, LongSummaryStatistics> ranges = new LinkedHashMap<>();

  private record ColumnName(String table, String column) {}

  public SequenceImport(Catalog catalog) {
    this.catalog = catalog;
  }

  /** {@code operation} must be valid. */
  public void addOperation(Operation operation) {
    switch (operation) {
      case Operation.RowInsert insert -> addRow(insert.table(), insert.key(), insert.values());
      case Operation.RowPut put -> addRow(put.table(), put.key(), put.values());
      default -> {}
    }
  }

  public void advanceSequences(TwofoldClient client) {
    ranges.forEach(
        (name, range) ->
            client.await(
                client.advanceSequence(
                    name.table(), name.column(), List.of(range.getMin(), range.getMax()))));
  }

  private void addRow(String tableName, Map<String, Value> key, Map<String, Value> values) {
    Catalog.Table table = catalog.getTable(tableName);
    if (table.attachedVersion() == 0) {
      return;
    }
    for (Column column : table.schema().columns()) {
      Value given = key.getOrDefault(column.name(), values.getOrDefault(column.name(), Value.NULL));
      if (!(given instanceof Value.Null)
          && (column.type() == ColumnType.INT64 || column.type() == ColumnType.DECIMAL)) {
        Value value = column.convert(given);
        ranges
            .computeIfAbsent(
                new ColumnName(tableName, column.name()), _ -> new LongSummaryStatistics())
            .accept(
                value instanceof Value.Decimal(BigDecimal number)
                    ? number.longValue()
                    : value.asLong());
      }
    }
  }
}
