package io.twofold.api.wire;

import io.twofold.api.v1.Proto;
import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reusable view of the fields by which row and document writes carry expressions. */
public final class ExpressionFields {
  static final int CONDITION = 14;
  static final int PARAMETERS = 15;
  static final int EXPRESSION = 16;
  static final int EXPRESSIONS = 17;

  private final ColumnsView parameters = new ColumnsView();
  private @Nullable String condition;
  private @Nullable String expression;
  private Map<String, String> columnExpressions = Map.of();
  private boolean hasFields;

  ExpressionFields() {}

  /** Returns whether the operation has a condition or an expression. */
  public boolean isPresent() {
    return hasFields && (condition != null || expression != null || !columnExpressions.isEmpty());
  }

  public Map<String, Value> parameters() {
    return parameters.toMap();
  }

  /**
   * Makes {@link #parameters} return a string for each type that JSON writes as one, and returns
   * whether that changes any.
   */
  public boolean convertParametersToText() {
    for (int position = 0; position < parameters.size(); position++) {
      FieldView field = parameters.get(position);
      Value value = field.isInPlaceAs(ColumnType.STRING) ? Value.NULL : field.getValue();
      if (value instanceof Value.Bytes bytes) {
        field.setConvertedValue(Value.of(Base64.getEncoder().encodeToString(bytes.value())));
      } else if (value instanceof Value.Timestamp
          || value instanceof Value.Date
          || value instanceof Value.Uuid) {
        field.setConvertedValue(Value.of(value.describe()));
      }
    }
    return parameters.isChangedByConversion();
  }

  /**
   * Asks {@code selector} for each decimal zero in turn whether {@link #parameters} must return the
   * float64 -0.0 for it. Up to release 0.6.0, that is how the JSON parameter -0.0 was bound.
   */
  public void convertZerosToFloats(BooleanSupplier selector) {
    for (int position = 0; position < parameters.size(); position++) {
      FieldView field = parameters.get(position);
      if (field.getValue() instanceof Value.Decimal number
          && number.value().signum() == 0
          && selector.getAsBoolean()) {
        field.setConvertedValue(Value.of(-0.0));
      }
    }
  }

  /** Returns the condition and all expressions. */
  public List<String> listSources() {
    return Stream.concat(Stream.of(condition, expression), columnExpressions.values().stream())
        .filter(Objects::nonNull)
        .toList();
  }

  public @Nullable String condition() {
    return condition;
  }

  /** Returns the expression of a {@code document.set}. */
  public @Nullable String expression() {
    return expression;
  }

  /** Returns the expressions of a {@code row.update}, by column. */
  public Map<String, String> columnExpressions() {
    return columnExpressions;
  }

  static void writeCondition(
      WireWriter writer, @Nullable String condition, Map<String, Value> parameters) {
    writer.writeString(CONDITION, condition);
    ValueWire.writeColumns(writer, PARAMETERS, parameters);
  }

  static void writeColumnExpressions(WireWriter writer, Map<String, String> expressions) {
    expressions.forEach(
        (column, source) -> {
          int start = writer.beginMessage(EXPRESSIONS);
          writer.writeString(Proto.ColumnExpression.COLUMN_FIELD_NUMBER, column);
          writer.writeString(Proto.ColumnExpression.EXPRESSION_FIELD_NUMBER, source);
          writer.endMessage(start);
        });
  }

  void clear() {
    if (hasFields) {
      hasFields = false;
      parameters.clear();
      condition = null;
      expression = null;
      columnExpressions = Map.of();
    }
  }

  /** Reads {@code field}, or throws if it is unknown in the message {@code messageName}. */
  void readField(WireReader reader, int field, String messageName) throws IOException {
    hasFields = true;
    switch (field) {
      case CONDITION -> condition = reader.readString();
      case PARAMETERS -> parameters.readField(reader);
      case EXPRESSION -> expression = reader.readString();
      case EXPRESSIONS -> readColumnExpression(reader);
      default -> throw reader.createUnknownFieldException(messageName);
    }
  }

  private void readColumnExpression(WireReader reader) throws IOException {
    String column = "";
    String source = "";
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.ColumnExpression.COLUMN_FIELD_NUMBER -> column = reader.readName();
        case Proto.ColumnExpression.EXPRESSION_FIELD_NUMBER -> source = reader.readString();
        default -> throw reader.createUnknownFieldException("ColumnExpression");
      }
    }
    reader.endMessage(limit);
    ColumnsView.requireCapacity(columnExpressions.size());
    if (columnExpressions.isEmpty()) {
      columnExpressions = new LinkedHashMap<>();
    }
    if (columnExpressions.put(column, source) != null) {
      throw ValueWire.createDuplicateException(column);
    }
  }
}
