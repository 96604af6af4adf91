package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Bounds;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.RowCommand.WriteKind;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.RowLimits;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of commands on one row, as pure functions of that row. Null is an absent row. An
 * instance only holds buffers.
 */
final class RowEvaluator {
  private final RowEditor editor = new RowEditor();
  private final EncodedValues conditions = new EncodedValues();

  /** Returns the row after an insert, put or update. */
  byte[] applyWrite(TableLayout layout, RowCommand write, byte @Nullable [] row) throws Rejection {
    WriteKind kind = write.getWriteKind();
    if (kind == WriteKind.INSERT && row != null) {
      throw new Rejection(ErrorCode.ALREADY_EXISTS, describeRow(layout, write) + " already exists");
    }
    if (kind == WriteKind.UPDATE) {
      openRow(layout, layout.eraseDroppedColumns(requirePresent(layout, write, row)));
    } else {
      requireKeyWithinBounds(layout, write);
      editor.open(layout.getDefaultRow());
    }
    EncodedValues values = write.getValues();
    for (int position = 0; position < values.count(); position++) {
      int index = values.getColumnIndex(position);
      Column column = layout.getValueColumns().get(index);
      if (values.isInteger(position)
          ? !layout.allowsInteger(index, values.getInteger(position))
          : !layout.getValueBounds(index).isUnbounded()) {
        requireWithinBounds(
            layout, write, column, layout.getValueBounds(index), values.decodeValue(position));
      }
      values.copyValue(position, editor.replaceColumn(index));
    }
    byte[] newRow = editor.finish().toByteArray();
    requireRowSize(layout, write, newRow);
    return newRow;
  }

  static void requireRowSize(TableLayout layout, RowCommand write, byte[] newRow) throws Rejection {
    if (newRow.length > Limits.MAX_ROW_BYTES
        && !RowLimits.fitsRow(layout, new EncodedValues().wrapRow(newRow))) {
      throw new Rejection(
          ErrorCode.TOO_LARGE,
          describeRow(layout, write) + " would exceed " + Limits.MAX_ROW_BYTES + " bytes");
    }
  }

  /** Returns whether the values of an insert, put or update are within the limit of a row. */
  static boolean fitsRow(TableLayout layout, byte[] writeCommand) {
    return RowLimits.fitsRow(layout, new RowCommand().wrap(writeCommand).getValues());
  }

  /** Returns the row after an add under an exclusive lock. */
  byte[] applyAdd(TableLayout layout, RowCommand add, byte @Nullable [] row) throws Rejection {
    EncodedValues columns = openOperands(layout, add, row);
    EncodedValues deltas = add.getValues();
    for (int position = 0; position < deltas.count(); position++) {
      int index = deltas.getColumnIndex(position);
      Column column = layout.getValueColumns().get(index);
      Value sum = addValues(columns.decodeValue(index), deltas.decodeValue(position));
      if (sum != null) {
        requireWithinBounds(layout, add, column, layout.getValueBounds(index), sum);
      }
      if (sum == null
          || (sum instanceof Value.Int64(long number) && !layout.allowsInteger(index, number))) {
        throw rejectAdd(layout, add, position, "would overflow " + column.describeType());
      }
      ValueCodec.encode(sum, editor.replaceColumn(index));
    }
    return editor.finish().toByteArray();
  }

  /** Returns {@code row} with the defaults of newer columns, if it has all operands of an add. */
  byte[] extendForAdd(TableLayout layout, RowCommand add, byte @Nullable [] row) throws Rejection {
    openOperands(layout, add, row);
    return editor.finish().toByteArray();
  }

  void evaluateCheck(TableLayout layout, RowCommand check, byte @Nullable [] row) throws Rejection {
    ByteReader arguments = check.openArguments();
    Boolean exists = arguments.readOptional(ByteReader::readBoolean);
    if (row == null) {
      if (Boolean.TRUE.equals(exists)
          || conditions.readList(arguments).count() > 0
          || conditions.readList(arguments).count() > 0
          || conditions.readList(arguments).count() > 0) {
        throw new Rejection(ErrorCode.CHECK_FAILED, describeRow(layout, check) + " does not exist");
      }
    } else if (Boolean.FALSE.equals(exists)) {
      throw new Rejection(ErrorCode.CHECK_FAILED, describeRow(layout, check) + " exists");
    } else {
      EncodedValues columns = openRow(layout, row);
      checkColumns(layout, check, columns, arguments, Relation.EQUAL);
      checkColumns(layout, check, columns, arguments, Relation.AT_LEAST);
      checkColumns(layout, check, columns, arguments, Relation.AT_MOST);
    }
  }

  /** Returns the rejection of an add because of its delta at {@code position}. */
  static Rejection rejectAdd(TableLayout layout, RowCommand add, int position, String consequence) {
    int index = add.getValues().getColumnIndex(position);
    return new Rejection(
        ErrorCode.BOUND_VIOLATED,
        "adding %s to %s %s"
            .formatted(
                describeValue(layout, index, add.getValues().decodeValue(position)),
                describeColumn(layout, add, index),
                consequence));
  }

  /** Opens a row in the editor, with the defaults of the columns that are newer than it. */
  private EncodedValues openRow(TableLayout layout, byte[] row) {
    EncodedValues columns = editor.open(row);
    return columns.count() >= layout.getValueColumns().size()
        ? columns
        : editor.open(layout.addMissingColumns(row));
  }

  private EncodedValues openOperands(TableLayout layout, RowCommand add, byte @Nullable [] row)
      throws Rejection {
    EncodedValues columns = openRow(layout, requirePresent(layout, add, row));
    for (int position = 0; position < add.getValues().count(); position++) {
      int index = add.getValues().getColumnIndex(position);
      if (columns.decodeValue(index) instanceof Value.Null) {
        throw new Rejection(
            ErrorCode.TYPE_MISMATCH,
            "cannot add to " + describeColumn(layout, add, index) + " because it is null");
      }
    }
    return columns;
  }

  static byte[] requirePresent(TableLayout layout, RowCommand command, byte @Nullable [] row)
      throws Rejection {
    if (row == null) {
      throw new Rejection(ErrorCode.NOT_FOUND, describeRow(layout, command) + " does not exist");
    }
    return row;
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

  /** Checks the next list of {@code arguments}. */
  private void checkColumns(
      TableLayout layout,
      RowCommand check,
      EncodedValues columns,
      ByteReader arguments,
      Relation relation)
      throws Rejection {
    conditions.readList(arguments);
    for (int position = 0; position < conditions.count(); position++) {
      int index = conditions.getColumnIndex(position);
      Value actual = columns.decodeValue(index);
      Value expected = conditions.decodeValue(position);
      if (!relation.isSatisfied(layout.getValueColumns().get(index), actual, expected)) {
        throw new Rejection(
            ErrorCode.CHECK_FAILED,
            "%s is %s, expected %s%s"
                .formatted(
                    describeColumn(layout, check, index),
                    describeValue(layout, index, actual),
                    relation.getMessagePrefix(),
                    describeValue(layout, index, expected)));
      }
    }
  }

  private static void requireKeyWithinBounds(TableLayout layout, RowCommand write)
      throws Rejection {
    List<Column> columns = layout.getKeyColumns();
    for (int index = 0; index < columns.size(); index++) {
      if (!layout.getKeyBounds(index).isUnbounded()) {
        Value value = layout.decodeKey(write.getKey().toByteArray()).get(index);
        requireWithinBounds(layout, write, columns.get(index), layout.getKeyBounds(index), value);
      }
    }
  }

  static void requireWithinBounds(
      TableLayout layout, RowCommand command, Column column, Bounds bounds, Value stored)
      throws Rejection {
    Value value = column.fromStored(stored);
    if (!bounds.contains(value)) {
      boolean isBelowMin = bounds.isBelowMin(value);
      throw new Rejection(
          ErrorCode.BOUND_VIOLATED,
          "column %s of %s would be %s, %s %s"
              .formatted(
                  column.name(),
                  describeRow(layout, command),
                  value.describe(),
                  isBelowMin ? "below its min" : "above its max",
                  requireNonNull(isBelowMin ? bounds.min() : bounds.max()).describe()));
    }
  }

  static String describeRow(TableLayout layout, RowCommand command) {
    return layout.describeKey(command.getKey().toByteArray());
  }

  static String describeColumn(TableLayout layout, RowCommand command, int index) {
    String name = layout.getValueColumns().get(index).name();
    return "column " + name + " of " + describeRow(layout, command);
  }

  private static String describeValue(TableLayout layout, int index, Value stored) {
    return TableLayout.describeValue(layout.getValueColumns().get(index), stored);
  }
}
