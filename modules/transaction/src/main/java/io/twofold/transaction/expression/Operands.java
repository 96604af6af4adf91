package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The types and the order of operands, each of which is a {@link Value} or a {@link Structure}. */
public final class Operands {
  private Operands() {}

  /** Parses a number of JSON or CEL exactly, or returns null if it is out of range. */
  public static @Nullable Value parseNumber(String text) {
    if (text.length() > Value.Decimal.MAX_TEXT_CHARS) {
      return null;
    }
    try {
      BigDecimal number = new BigDecimal(text);
      boolean isInteger = text.chars().allMatch(digit -> digit == '-' || Character.isDigit(digit));
      if (isInteger && number.unscaledValue().bitLength() < Long.SIZE) {
        return Value.of(number.longValue());
      }
      BigDecimal normalized = Decimals.normalizeExactly(number);
      return normalized == null ? null : Value.of(normalized);
    } catch (NumberFormatException _) {
      return null;
    }
  }

  static String describeType(Object operand) {
    if (operand instanceof Structure structure) {
      return structure.isArray() ? "array" : "object";
    }
    ColumnType type = findType(operand);
    return type == null ? "null" : type.getLabel();
  }

  /** Returns null for null and for a structure. */
  static @Nullable ColumnType findType(Object operand) {
    return switch (operand) {
      case Value.Int64 _ -> ColumnType.INT64;
      case Value.Float64 _ -> ColumnType.FLOAT64;
      case Value.Decimal _ -> ColumnType.DECIMAL;
      case Value.Text _ -> ColumnType.STRING;
      case Value.Bool _ -> ColumnType.BOOL;
      case Value.Bytes _ -> ColumnType.BYTES;
      case Value.Timestamp _ -> ColumnType.TIMESTAMP;
      case Value.Date _ -> ColumnType.DATE;
      case Value.Uuid _ -> ColumnType.UUID;
      default -> null;
    };
  }

  static boolean requireBoolean(String operator, Object operand) throws EvaluationException {
    if (operand instanceof Value.Bool(boolean flag)) {
      return flag;
    }
    throw new EvaluationException(
        ErrorCode.TYPE_MISMATCH, "'" + operator + "' expects bool, got " + describeType(operand));
  }

  /** Anything compares with null. Other different types are an error, which reveals a mistake. */
  static boolean areEqual(Operator operator, Object left, Object right) throws EvaluationException {
    if (left instanceof Value.Null || right instanceof Value.Null) {
      return left.equals(right);
    }
    return (left instanceof Structure first && right instanceof Structure second)
        ? first.hasSameContent(second)
        : compareOperands(operator, left, right) == 0;
  }

  static int compareOperands(Operator operator, Object left, Object right)
      throws EvaluationException {
    if (left instanceof Value.Int64(long first) && right instanceof Value.Int64(long second)) {
      return Long.compare(first, second);
    }
    if (Arithmetic.isNumber(left) && Arithmetic.isNumber(right)) {
      return Arithmetic.compareNumbers(operator, left, right);
    }
    Object other = coerceText(right, findType(left));
    return switch (coerceText(left, findType(right))) {
      case Value.Text(String first) when other instanceof Value.Text(String second) ->
          compareCodePoints(first, second);
      case Value.Bool(boolean first) when other instanceof Value.Bool(boolean second) ->
          Boolean.compare(first, second);
      case Value.Bytes(byte[] first) when other instanceof Value.Bytes(byte[] second) ->
          Arrays.compareUnsigned(first, second);
      case Value.Timestamp(Instant first) when other instanceof Value.Timestamp(Instant second) ->
          first.compareTo(second);
      case Value.Date(LocalDate first) when other instanceof Value.Date(LocalDate second) ->
          first.compareTo(second);
      case Value.Uuid(UUID first) when other instanceof Value.Uuid(UUID second) ->
          first.toString().compareTo(second.toString());
      default -> throw EvaluationException.ofOperandTypes(operator.symbol, left, right);
    };
  }

  /** Returns the type to which both convert, or else {@code first}. Null is an unknown type. */
  static @Nullable ColumnType findCommonType(
      @Nullable ColumnType first, @Nullable ColumnType second) {
    return first == null || (first == ColumnType.STRING && second != null)
        ? second
        : Arithmetic.findWiderType(first, second);
  }

  /** Returns whether JSON can write {@code type} only as a string, although it is none. */
  static boolean isWrittenAsText(ColumnType type) {
    return switch (type) {
      case BYTES, TIMESTAMP, DATE, UUID -> true;
      case INT64, FLOAT64, DECIMAL, STRING, BOOL -> false;
    };
  }

  /** Converts {@code operands} to the one type in which all of them compare. */
  static Object[] convertToCommonType(Object[] operands) throws EvaluationException {
    ColumnType type = null;
    for (Object operand : operands) {
      type = findCommonType(type, findType(operand));
    }
    Object[] converted = new Object[operands.length];
    for (int index = 0; index < operands.length; index++) {
      converted[index] = Arithmetic.widenNumber(coerceText(operands[index], type), type);
    }
    return converted;
  }

  /** The order of UTF-8, in which a document's unpaired surrogate stays distinct. */
  private static int compareCodePoints(String first, String second) {
    for (int offset = 0; offset < first.length() && offset < second.length(); ) {
      int codePoint = first.codePointAt(offset);
      if (codePoint != second.codePointAt(offset)) {
        return Integer.compare(codePoint, second.codePointAt(offset));
      }
      offset += Character.charCount(codePoint);
    }
    return Integer.compare(first.length(), second.length());
  }

  static Value parseText(ColumnType type, String text) throws EvaluationException {
    Value parsed = type.parseValue(text);
    if (parsed == null) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH,
          Value.of(text).describe() + " is not a valid " + type.getLabel());
    }
    return parsed;
  }

  /** Parses a string as {@code type}, if JSON can write that type only as a string. */
  private static Object coerceText(Object operand, @Nullable ColumnType type)
      throws EvaluationException {
    return type != null && isWrittenAsText(type) && operand instanceof Value.Text(String text)
        ? parseText(type, text)
        : operand;
  }
}
