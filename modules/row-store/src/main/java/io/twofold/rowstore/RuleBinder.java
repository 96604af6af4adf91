package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.expression.BoundExpression;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.TreeMap;

/** Validates and encodes one row operation that has rules. Errors are INVALID. */
record RuleBinder(RowOperationView operation, TableLayout layout, BoundOperation bound) {
  /** Bounds the time for which parsing one command occupies a participant's event loop. */
  private static final int MAX_TOTAL_SOURCE_CHARS = 16_384;

  /** The command ends with whether to report the write (R101), which is no part of its meaning. */
  void bindOperation(ByteWriter key, boolean hasFeed) {
    ByteWriter command = bound.commandWriter();
    if (operation.kind() == RowOperationView.Kind.ADD) {
      encodeAdd(command.writeEnum(RowCommand.Type.BOUNDED_ADD).writeBytes(key));
    } else {
      encodeUpdate(command.writeEnum(RowCommand.Type.EXPRESSION_UPDATE).writeBytes(key));
    }
    bound.fingerprintInputWriter().writeRaw(command);
    bound.setReportsWrite(
        hasFeed && (operation.isComputed() || !layout.getDryRunColumns().isEmpty()));
    command.writeBoolean(bound.reportsWrite());
  }

  /** Writes the deltas, whether to create the row, the minimums and the maximums. */
  private void encodeAdd(ByteWriter command) {
    ColumnBinder.encodeDeltas(layout, operation.values(), bound);
    if (operation.create()) {
      requireCreatable();
    }
    command.writeBoolean(operation.create());
    encodeLimits("min", operation.lowerBound());
    encodeLimits("max", operation.upperBound());
  }

  private void requireCreatable() {
    for (Column column : layout.getKeyColumns()) {
      ColumnBinder.requireWritable(column, requireNonNull(operation.key().find(column.name())));
    }
    for (Column column : layout.getValueColumns()) {
      if (ColumnBinder.isRequired(column)) {
        throw createError(
            ErrorCode.MALFORMED, "create needs a default for the NOT NULL column " + column.name());
      }
    }
  }

  private void encodeLimits(String fieldName, ColumnsView limits) {
    LongArrayList entries = ColumnBinder.bindValues(layout, fieldName, limits, null, bound);
    for (int position = 0; position < limits.size(); position++) {
      String name = limits.get(position).name().toString();
      if (operation.values().find(name) == null) {
        throw createError(
            ErrorCode.MALFORMED, "column " + name + " is in " + fieldName + " but not in deltas");
      }
    }
    ColumnBinder.encodeValues(layout, limits, entries, bound.commandWriter());
  }

  /** Writes the values, the optional condition, and each expression after its value index. */
  private void encodeUpdate(ByteWriter command) {
    LongArrayList entries = ColumnBinder.bindWrittenValues(layout, operation, false, bound);
    ColumnBinder.encodeValues(layout, operation.values(), entries, command);
    Map<String, Value> parameters = operation.expressions().parameters();
    command.writeOptional(
        operation.expressions().condition(), (source, _) -> encodeExpression(source, parameters));
    requireSourceLength();
    Map<Integer, String> sourcesByIndex = new TreeMap<>();
    operation
        .expressions()
        .columnExpressions()
        .forEach((name, source) -> sourcesByIndex.put(resolveTarget(name), source));
    command.writeVarint(sourcesByIndex.size());
    sourcesByIndex.forEach(
        (index, source) -> {
          command.writeVarint(index);
          encodeExpression(source, parameters);
        });
  }

  private void requireSourceLength() {
    long length = 0;
    for (String source : operation.expressions().columnExpressions().values()) {
      length += source.length();
    }
    if (length > MAX_TOTAL_SOURCE_CHARS) {
      throw createError(
          ErrorCode.TOO_LARGE,
          "expressions has more than " + MAX_TOTAL_SOURCE_CHARS + " characters in total");
    }
  }

  private int resolveTarget(String name) {
    int index = layout.findValueIndex(name);
    if (index < 0) {
      ColumnBinder.requireKnownColumn(layout, name);
      throw createError(
          ErrorCode.MALFORMED, "key column " + name + " cannot be set by expressions");
    }
    ColumnBinder.requireNotGenerated(layout, layout.getValueColumns().get(index));
    if (operation.values().find(name) != null) {
      throw createError(
          ErrorCode.MALFORMED, "column " + name + " is in both values and expressions");
    }
    return index;
  }

  /** Each expression has a copy of its parameters, so the size is checked after each. */
  private void encodeExpression(String source, Map<String, Value> parameters) {
    if (!bound.isComparedOnly()) {
      BoundExpression.validateSource(source, parameters, name -> layout.findStoredIndex(name) >= 0);
    }
    BoundExpression.encodeSource(source, parameters, this::resolveVariable, bound.commandWriter());
    if (!layout.getDryRunColumns().isEmpty()) {
      requireOrderedVariables(source, parameters);
    }
    if (bound.commandWriter().size() > RuleEvaluator.MAX_EXAMINED_BYTES) {
      throw createError(
          ErrorCode.TOO_LARGE,
          "values, expressions and parameters exceed "
              + RuleEvaluator.MAX_EXAMINED_BYTES
              + " bytes");
    }
  }

  private void requireOrderedVariables(String source, Map<String, Value> parameters) {
    for (String name : BoundExpression.listOrderedVariables(source)) {
      if (!parameters.containsKey(name)) {
        ColumnBinder.requireOrdered(
            layout,
            name,
            "an expression cannot order or add it",
            "write decimal(%1$s) for a number, or string(%1$s) for its text".formatted(name));
      }
    }
  }

  private BoundExpression.Binding resolveVariable(String name) {
    int index = layout.findValueIndex(name);
    if (index >= 0) {
      return new BoundExpression.Slot(index);
    }
    FieldView keyField = operation.key().find(name);
    if (keyField == null) {
      throw createError(
          ErrorCode.UNKNOWN_COLUMN, "variable " + name + " is neither a column nor in parameters");
    }
    return new BoundExpression.Constant(keyField.getConvertedValue());
  }

  private TwofoldException createError(ErrorCode code, String problem) {
    return ColumnBinder.createError(layout, code, problem);
  }
}
