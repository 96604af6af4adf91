package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The effect of commands on one row, as pure functions of that row. Null is an absent row. */
final class RowEvaluator {
  private RowEvaluator() {}

  /** Returns the row after an insert, put or update. */
  static byte[] applyWrite(TableLayout layout, RowCommand.Write write, byte @Nullable [] row)
      throws Rejection {
    if (write.kind() == RowCommand.WriteKind.INSERT && row != null) {
      throw new Rejection(
          ErrorCode.ALREADY_EXISTS, layout.describeKey(write.key()) + " already exists");
    }
    Value[] values;
    if (write.kind() == RowCommand.WriteKind.UPDATE) {
      values = layout.decodeValues(requirePresent(layout, write.key(), row));
      for (int index = 0; index < values.length; index++) {
        if (layout.isDropped(index)) {
          values[index] = Value.NULL;
        }
      }
    } else {
      values = layout.createDefaultValues();
      List<Value> keyValues = layout.decodeKey(write.key());
      for (int index = 0; index < keyValues.size(); index++) {
        requireWithinBounds(
            layout, write.key(), layout.getKeyColumns().get(index), keyValues.get(index));
      }
    }
    for (ColumnValue assignment : write.values()) {
      Column column = layout.getValueColumns().get(assignment.index());
      requireWithinBounds(layout, write.key(), column, assignment.value());
      values[assignment.index()] = assignment.value();
    }
    byte[] newRow = RowCodec.encode(values);
    if (newRow.length > Limits.MAX_ROW_BYTES
        && !fitsRow(
            layout,
            IntStream.range(0, values.length)
                .mapToObj(index -> new ColumnValue(index, values[index]))
                .toList())) {
      throw new Rejection(
          ErrorCode.TOO_LARGE,
          layout.describeKey(write.key()) + " would exceed " + Limits.MAX_ROW_BYTES + " bytes");
    }
    return newRow;
  }

  /**
   * Returns whether values are within the limit of a row. Only strings and bytes that differ from
   * their default count, so neither an add nor a new column can make a row impossible to write
   * again.
   */
  static boolean fitsRow(TableLayout layout, List<ColumnValue> values) {
    Value[] defaults = layout.createDefaultValues();
    Value[] counted =
        values.stream()
            .filter(
                column ->
                    column.index() >= defaults.length
                        || !column.value().equals(defaults[column.index()]))
            .map(ColumnValue::value)
            .filter(value -> value instanceof Value.Text || value instanceof Value.Bytes)
            .toArray(Value[]::new);
    return RowCodec.encode(counted).length <= Limits.MAX_ROW_BYTES;
  }

  /** Returns the row after an add under an exclusive lock. */
  static byte[] applyAdd(TableLayout layout, RowCommand.Add add, byte @Nullable [] row)
      throws Rejection {
    Value[] values = layout.decodeValues(requirePresent(layout, add.key(), row));
    requireNoNullOperand(layout, add, values);
    for (ColumnValue delta : add.deltas()) {
      Column column = layout.getValueColumns().get(delta.index());
      Value sum = addValues(values[delta.index()], delta.value());
      if (sum != null) {
        requireWithinBounds(layout, add.key(), column, sum);
      }
      if (sum == null
          || (sum instanceof Value.Int64(long number)
              && (number < layout.getMinInteger(delta.index())
                  || number > layout.getMaxInteger(delta.index())))) {
        throw rejectAdd(layout, add, delta, "would overflow " + column.describeType());
      }
      values[delta.index()] = sum;
    }
    return RowCodec.encode(values);
  }

  static void evaluateCheck(TableLayout layout, RowCommand.Check check, byte @Nullable [] row)
      throws Rejection {
    boolean needsRow =
        Boolean.TRUE.equals(check.exists())
            || !check.values().isEmpty()
            || !check.min().isEmpty()
            || !check.max().isEmpty();
    if (row == null ? needsRow : Boolean.FALSE.equals(check.exists())) {
      throw new Rejection(
          ErrorCode.CHECK_FAILED,
          layout.describeKey(check.key()) + (row == null ? " does not exist" : " exists"));
    }
    if (row != null) {
      Value[] values = layout.decodeValues(row);
      checkColumns(layout, check.key(), values, check.values(), "", order -> order == 0);
      checkColumns(layout, check.key(), values, check.min(), "at least ", order -> order >= 0);
      checkColumns(layout, check.key(), values, check.max(), "at most ", order -> order <= 0);
    }
  }

  static byte[] requirePresent(TableLayout layout, byte[] key, byte @Nullable [] row)
      throws Rejection {
    if (row == null) {
      throw new Rejection(ErrorCode.NOT_FOUND, layout.describeKey(key) + " does not exist");
    }
    return row;
  }

  static void requireNoNullOperand(TableLayout layout, RowCommand.Add add, Value[] values)
      throws Rejection {
    for (ColumnValue delta : add.deltas()) {
      if (values[delta.index()] instanceof Value.Null) {
        throw new Rejection(
            ErrorCode.TYPE_MISMATCH,
            "cannot add to " + describeColumn(layout, add.key(), delta) + " because it is null");
      }
    }
  }

  static Rejection rejectAdd(
      TableLayout layout, RowCommand.Add add, ColumnValue delta, String consequence) {
    return new Rejection(
        ErrorCode.BOUND_VIOLATED,
        "adding "
            + describeValue(layout, delta.index(), delta.value())
            + " to "
            + describeColumn(layout, add.key(), delta)
            + " "
            + consequence);
  }

  /** Returns the sum of two numbers of one type, or null if it overflows. */
  private static @Nullable Value addValues(Value left, Value right) {
    if (left instanceof Value.Float64(double augend)
        && right instanceof Value.Float64(double addend)) {
      return Double.isFinite(augend + addend) ? Value.of(augend + addend) : null;
    }
    return EscrowColumn.isSumOverflowing(left.asLong(), right.asLong())
        ? null
        : Value.of(left.asLong() + right.asLong());
  }

  private static void checkColumns(
      TableLayout layout,
      byte[] key,
      Value[] values,
      List<ColumnValue> conditions,
      String relation,
      IntPredicate acceptsOrder)
      throws Rejection {
    for (ColumnValue condition : conditions) {
      Value actual = values[condition.index()];
      Value expected = condition.value();
      boolean isSatisfied =
          (actual instanceof Value.Null || expected instanceof Value.Null)
              ? actual.equals(expected)
              : acceptsOrder.test(KeyCodec.compareValues(actual, expected));
      if (!isSatisfied) {
        throw new Rejection(
            ErrorCode.CHECK_FAILED,
            "%s is %s, expected %s%s"
                .formatted(
                    describeColumn(layout, key, condition),
                    describeValue(layout, condition.index(), actual),
                    relation,
                    describeValue(layout, condition.index(), expected)));
      }
    }
  }

  private static void requireWithinBounds(
      TableLayout layout, byte[] key, Column column, Value stored) throws Rejection {
    Value value = column.fromStored(stored);
    if (!column.isWithinBounds(value)) {
      boolean isBelowMin =
          column.min() != null && KeyCodec.compareValues(stored, column.toStored(column.min())) < 0;
      throw new Rejection(
          ErrorCode.BOUND_VIOLATED,
          "column %s of %s would be %s, %s %s"
              .formatted(
                  column.name(),
                  layout.describeKey(key),
                  value.describe(),
                  isBelowMin ? "below its min" : "above its max",
                  requireNonNull(isBelowMin ? column.min() : column.max()).describe()));
    }
  }

  private static String describeColumn(TableLayout layout, byte[] key, ColumnValue column) {
    String name = layout.getValueColumns().get(column.index()).name();
    return "column " + name + " of " + layout.describeKey(key);
  }

  private static String describeValue(TableLayout layout, int valueIndex, Value stored) {
    return TableLayout.describeValue(layout.getValueColumns().get(valueIndex), stored);
  }
}
