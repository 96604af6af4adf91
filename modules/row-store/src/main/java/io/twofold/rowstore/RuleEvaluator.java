package io.twofold.rowstore;

import io.twofold.api.wire.FeedWire;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.expression.BoundExpression;
import io.twofold.transaction.expression.EvaluationException;
import io.twofold.transaction.expression.Evaluator;
import io.twofold.transaction.expression.Scope;
import io.twofold.transaction.textheld.TextHeldType;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The effect of commands with rules on one row, as pure functions of that row (R100). */
final class RuleEvaluator {
  static final int MAX_EXAMINED_BYTES = 8 * Limits.MAX_ROW_BYTES;

  private final RowEvaluator rowEvaluator;
  private final ExecutionBudget budget;
  private final RowCommand plainWrite = new RowCommand();
  private final EncodedValues columns = new EncodedValues();
  private final EncodedValues limits = new EncodedValues();

  /** The new row, and the plain write for the feed (R101) or an empty array. */
  record Effect(byte[] afterImage, byte[] feedWrite) {}

  /** The row in {@link #columns}. A slot is a value index. */
  private final class RowScope implements Scope {
    private final TableLayout layout;

    RowScope(TableLayout layout) {
      this.layout = layout;
    }

    @Override
    public @Nullable Object readOperand(int slot, List<Value> path) {
      return path.isEmpty() ? readColumn(layout, slot) : null;
    }

    @Override
    public ColumnType findDeclaredType(int slot) {
      return layout.getValueColumns().get(slot).type();
    }

    @Override
    public @Nullable TextHeldType findTextHeldType(int slot) {
      return TextHeldType.findType(layout.getValueColumns().get(slot));
    }
  }

  RuleEvaluator(RowEvaluator rowEvaluator, ExecutionBudget budget) {
    this.rowEvaluator = rowEvaluator;
    this.budget = budget;
  }

  /**
   * {@code defaults} are the stored values that the database has computed for a row that an add
   * creates.
   */
  Effect applyCommand(
      TableLayout layout, RowCommand command, byte @Nullable [] row, Map<Integer, Value> defaults)
      throws Rejection {
    return command.getType() == RowCommand.Type.BOUNDED_ADD
        ? applyAdd(layout, command, row, defaults)
        : applyUpdate(layout, command, RowEvaluator.requirePresent(layout, command, row));
  }

  /** Returns whether {@code command} is an add that creates an absent row. */
  boolean createsRow(RowCommand command) {
    if (command.getType() != RowCommand.Type.BOUNDED_ADD) {
      return false;
    }
    ByteReader arguments = command.openArguments();
    limits.readList(arguments);
    return arguments.readBoolean();
  }

  private Effect applyUpdate(TableLayout layout, RowCommand update, byte[] row) throws Rejection {
    ByteReader arguments = update.openArguments();
    SortedMap<Integer, Value> values = decodeList(layout, limits.readList(arguments));
    columns.wrapRow(layout.addMissingColumns(row));
    Evaluator evaluator = new Evaluator(new RowScope(layout), MAX_EXAMINED_BYTES);
    try {
      evaluator.requireCondition(arguments.readOptional(BoundExpression::decode));
      for (int remaining = arguments.readVarintAsInt(); remaining > 0; remaining--) {
        int index = arguments.readVarintAsInt();
        Value result = (Value) evaluator.evaluateExpression(BoundExpression.decode(arguments));
        values.put(index, convertResult(layout.getValueColumns().get(index), result));
      }
    } catch (EvaluationException e) {
      throw new Rejection(
          e.getCode(),
          RowEvaluator.describeRow(layout, update) + " cannot be updated: " + e.getMessage());
    } finally {
      budget.addExaminedBytes(evaluator.getExaminedBytes());
    }
    return new Effect(
        applyValues(layout, update, RowCommand.WriteKind.UPDATE, values, row),
        arguments.readBoolean()
            ? encodeFeedWrite(
                new Operation.RowUpdate(
                    layout.getName(), decodeKey(layout, update), mapByName(layout, values)))
            : CommandResults.EMPTY);
  }

  private Effect applyAdd(
      TableLayout layout, RowCommand add, byte @Nullable [] row, Map<Integer, Value> defaults)
      throws Rejection {
    ByteReader arguments = add.openArguments();
    SortedMap<Integer, Value> values = decodeList(layout, limits.readList(arguments));
    boolean isCreated = arguments.readBoolean() && row == null;
    byte[] beforeImage = isCreated ? createRow(layout, add, defaults) : row;
    byte[] afterImage = rowEvaluator.applyAdd(layout, add, beforeImage);
    columns.wrapRow(afterImage);
    requireWithinLimits(layout, add, arguments, -1, "below the operation's min");
    requireWithinLimits(layout, add, arguments, 1, "above the operation's max");
    if (!arguments.readBoolean()) {
      return new Effect(afterImage, CommandResults.EMPTY);
    }
    if (isCreated) {
      values.replaceAll((index, _) -> readColumn(layout, index));
    }
    Map<String, Value> key = decodeKey(layout, add);
    Operation write =
        isCreated
            ? new Operation.RowInsert(layout.getName(), key, mapByName(layout, values))
            : new Operation.RowAdd(layout.getName(), key, mapByName(layout, values));
    return new Effect(afterImage, encodeFeedWrite(write));
  }

  /** The column's bounds apply to the sum of an add, and not to its computed default. */
  private byte[] createRow(TableLayout layout, RowCommand add, Map<Integer, Value> defaults)
      throws Rejection {
    byte[] row = applyValues(layout, add, RowCommand.WriteKind.INSERT, new TreeMap<>(), null);
    if (defaults.isEmpty()) {
      return row;
    }
    Value[] stored = layout.decodeValues(row);
    defaults.forEach((index, value) -> stored[index] = value);
    return RowCodec.encode(stored);
  }

  /** Checks {@link #columns} against the next list of {@code arguments}. */
  private void requireWithinLimits(
      TableLayout layout, RowCommand add, ByteReader arguments, int violatingSign, String relation)
      throws Rejection {
    limits.readList(arguments);
    for (int position = 0; position < limits.count(); position++) {
      int index = limits.getColumnIndex(position);
      Value sum = columns.decodeValue(index);
      Value limit = limits.decodeValue(position);
      if (Integer.signum(KeyCodec.compareValues(sum, limit)) == violatingSign) {
        Column column = layout.getValueColumns().get(index);
        throw new Rejection(
            ErrorCode.BOUND_VIOLATED,
            "%s would be %s, %s %s"
                .formatted(
                    RowEvaluator.describeColumn(layout, add, index),
                    TableLayout.describeValue(column, sum),
                    relation,
                    TableLayout.describeValue(column, limit)));
      }
    }
  }

  /** Applies {@code values} as a plain write, which enforces the table's bounds and limits. */
  private byte[] applyValues(
      TableLayout layout,
      RowCommand command,
      RowCommand.WriteKind kind,
      SortedMap<Integer, Value> values,
      byte @Nullable [] row)
      throws Rejection {
    ByteWriter writer = new ByteWriter().writeEnum(RowCommand.Type.WRITE);
    writer.writeBytes(command.getKey().toByteArray()).writeEnum(kind).writeVarint(values.size());
    values.forEach(
        (index, value) ->
            ValueCodec.encode(
                layout.getValueColumns().get(index).toStored(value), writer.writeVarint(index)));
    return rowEvaluator.applyWrite(layout, plainWrite.wrap(writer.toByteArray()), row);
  }

  private Value readColumn(TableLayout layout, int index) {
    return layout.getValueColumns().get(index).fromStored(columns.decodeValue(index));
  }

  private static Value convertResult(Column column, Value result) throws EvaluationException {
    if (result instanceof Value.Null && !column.nullable()) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH, "column " + column.name() + " cannot be null");
    }
    if (column.type() == ColumnType.INT64
        && result instanceof Value.Decimal(BigDecimal number)
        && number.stripTrailingZeros().scale() <= 0) {
      try {
        return Value.of(number.longValueExact());
      } catch (ArithmeticException _) {
        throw new EvaluationException(
            ErrorCode.BOUND_VIOLATED, "column " + column.name() + " would overflow int64");
      }
    }
    try {
      column.requireWritable(result);
      return column.convert(result);
    } catch (TwofoldException e) {
      throw new EvaluationException(ErrorCode.TYPE_MISMATCH, e.getError().message());
    }
  }

  private static SortedMap<Integer, Value> decodeList(TableLayout layout, EncodedValues list) {
    SortedMap<Integer, Value> values = new TreeMap<>();
    for (int position = 0; position < list.count(); position++) {
      int index = list.getColumnIndex(position);
      values.put(index, layout.getValueColumns().get(index).fromStored(list.decodeValue(position)));
    }
    return values;
  }

  static Map<String, Value> decodeKey(TableLayout layout, RowCommand command) {
    Iterator<Value> stored = layout.decodeKey(command.getKey().toByteArray()).iterator();
    Map<String, Value> key = new LinkedHashMap<>();
    layout
        .getKeyColumns()
        .forEach(column -> key.put(column.name(), column.fromStored(stored.next())));
    return key;
  }

  private static Map<String, Value> mapByName(TableLayout layout, Map<Integer, Value> values) {
    Map<String, Value> valuesByName = new LinkedHashMap<>();
    values.forEach(
        (index, value) -> valuesByName.put(layout.getValueColumns().get(index).name(), value));
    return valuesByName;
  }

  private static byte[] encodeFeedWrite(Operation write) {
    return FeedWire.encodeOperations(List.of(write));
  }
}
