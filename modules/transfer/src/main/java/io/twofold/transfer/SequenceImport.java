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
import org.jspecify.annotations.Nullable;

/**
 * Moves the sequences of attached tables past the values of an import, before it writes them. An
 * application would otherwise draw an imported key, and overwrite its row.
 */
public final class SequenceImport {
  private final TwofoldClient client;
  private final Catalog catalog;
  private final Map<ColumnName, UsedRange> ranges = new LinkedHashMap<>();

  private record ColumnName(String table, String column) {}

  /**
   * The imported values between the two {@code limits} of a sequence. Without one, those are empty.
   */
  private record UsedRange(List<BigDecimal> limits, LongSummaryStatistics values) {
    void addValue(BigDecimal value) {
      if (value.compareTo(limits.getFirst()) >= 0 && value.compareTo(limits.getLast()) <= 0) {
        values.accept(value.longValue());
      }
    }
  }

  public SequenceImport(TwofoldClient client, Catalog catalog) {
    this.client = client;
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

  public void advanceSequences() {
    ranges.forEach(
        (name, range) -> {
          if (range.values().getCount() > 0) {
            advanceSequence(name, List.of(range.values().getMin(), range.values().getMax()));
          }
        });
  }

  /** Returns the limits of the sequence. */
  private List<BigDecimal> advanceSequence(ColumnName name, List<Long> usedValues) {
    return client.await(client.advanceSequence(name.table(), name.column(), usedValues)).stream()
        .map(BigDecimal::valueOf)
        .toList();
  }

  private void addRow(String tableName, Map<String, Value> key, Map<String, Value> values) {
    Catalog.Table table = catalog.getTable(tableName);
    if (table.attachedVersion() == 0) {
      return;
    }
    for (Column column : table.schema().columns()) {
      BigDecimal number =
          findNumber(
              column,
              key.getOrDefault(column.name(), values.getOrDefault(column.name(), Value.NULL)));
      if (number != null) {
        UsedRange range =
            ranges.computeIfAbsent(
                new ColumnName(tableName, column.name()),
                name ->
                    new UsedRange(advanceSequence(name, List.of()), new LongSummaryStatistics()));
        if (!range.limits().isEmpty()) {
          range.addValue(number);
        }
      }
    }
  }

  private static @Nullable BigDecimal findNumber(Column column, Value given) {
    boolean isNumeric =
        column.type() == ColumnType.INT64
            || column.type() == ColumnType.DECIMAL
            || column.traits().type().equals("numeric");
    try {
      return switch (isNumeric && !(given instanceof Value.Null)
          ? column.convert(given)
          : Value.NULL) {
        case Value.Int64(long number) -> BigDecimal.valueOf(number);
        case Value.Decimal(BigDecimal number) -> number;
        case Value.Text(String text) -> new BigDecimal(text.strip());
        default -> null;
      };
    } catch (NumberFormatException _) {
      // PostgreSQL's numeric also has NaN and infinities.
      return null;
    }
  }
}
