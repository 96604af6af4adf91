package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Checked arithmetic. A result has the wider type of its operands: int64, decimal, float64. */
final class Arithmetic {
  private static final int MAX_ROUNDING_DIGITS = 18;

  private Arithmetic() {}

  static boolean isNumber(Object operand) {
    return operand instanceof Value.Int64
        || operand instanceof Value.Decimal
        || operand instanceof Value.Float64;
  }

  /** Returns the wider of two types, or {@code first} unless both are numeric. */
  static @Nullable ColumnType findWiderType(
      @Nullable ColumnType first, @Nullable ColumnType second) {
    return first != null
            && first.isNumeric()
            && (second == ColumnType.FLOAT64
                || (second == ColumnType.DECIMAL && first == ColumnType.INT64))
        ? second
        : first;
  }

  /** Converts a number to {@code type} if that is wider. A float64 may become infinite. */
  static Object widenNumber(Object operand, @Nullable ColumnType type) {
    return switch (operand) {
      case Value.Int64(long number) when type == ColumnType.DECIMAL ->
          Value.of(BigDecimal.valueOf(number));
      case Value.Int64 _, Value.Decimal _ when type == ColumnType.FLOAT64 ->
          Value.of(toDouble(operand));
      default -> operand;
    };
  }

  /** Compares two numbers in the wider of their types. The two zeros of a float64 are equal. */
  static int compareNumbers(Operator operator, Object left, Object right)
      throws EvaluationException {
    return left instanceof Value.Float64 || right instanceof Value.Float64
        ? Double.compare(toDouble(left) + 0.0, toDouble(right) + 0.0)
        : toDecimal(operator, left).compareTo(toDecimal(operator, right));
  }

  static Value applyOperator(Operator operator, Object left, Object right)
      throws EvaluationException {
    if (left instanceof Value.Int64(long first) && right instanceof Value.Int64(long second)) {
      return Value.of(applyToIntegers(operator, first, second));
    }
    if (!isNumber(left) || !isNumber(right) || operator == Operator.REMAINDER) {
      throw EvaluationException.ofOperandTypes(operator.symbol, left, right);
    }
    return left instanceof Value.Float64 || right instanceof Value.Float64
        ? createFloat(applyToFloats(operator, toDouble(left), toDouble(right)))
        : createDecimal(
            applyToDecimals(operator, toDecimal(operator, left), toDecimal(operator, right)));
  }

  static Value negateNumber(Operator operator, Object operand) throws EvaluationException {
    if (!isNumber(operand)) {
      throw EvaluationException.ofOperandTypes(operator.symbol, operand);
    }
    return applyOperator(Operator.SUBTRACT, Value.of(0), operand);
  }

  /** Converts a float64 to the shortest decimal that identifies it. */
  static BigDecimal toDecimal(Operator operator, Object operand) throws EvaluationException {
    return switch (operand) {
      case Value.Int64(long number) -> BigDecimal.valueOf(number);
      case Value.Float64(double number) -> BigDecimal.valueOf(number);
      case Value.Decimal(BigDecimal number) -> number;
      default -> throw EvaluationException.ofOperandTypes(operator.symbol, operand);
    };
  }

  /**
   * Like {@link #toDecimal}, but a float64 without a fraction keeps its exact value, from which its
   * shortest decimal differs above 2^53. Any other lies between the same integers as that decimal.
   */
  static BigDecimal toRoundableDecimal(Operator operator, Object operand)
      throws EvaluationException {
    return operand instanceof Value.Float64(double number) && number == Math.rint(number)
        ? new BigDecimal(number)
        : toDecimal(operator, operand);
  }

  static Value createFloat(double number) throws EvaluationException {
    if (!Double.isFinite(number)) {
      throw EvaluationException.ofOverflow("float64");
    }
    return Value.of(number);
  }

  /** Returns {@code operand}, unless it is a float64 that {@link #widenNumber} made infinite. */
  static Object requireFinite(Object operand) throws EvaluationException {
    return operand instanceof Value.Float64(double number) ? createFloat(number) : operand;
  }

  /** Validates and normalizes a number that is no result. All other methods expect that. */
  static Object requireInRange(Object operand) throws EvaluationException {
    return operand instanceof Value.Decimal(BigDecimal number)
        ? requireDecimal(Decimals.normalizeExactly(number))
        : requireFinite(operand);
  }

  static Value truncateToInteger(BigDecimal number) throws EvaluationException {
    BigInteger integer = number.toBigInteger();
    if (integer.bitLength() >= Long.SIZE) {
      throw EvaluationException.ofOverflow("int64");
    }
    return Value.of(integer.longValue());
  }

  /** Rounds the first operand to a decimal with as many fraction digits as the second, or none. */
  static Value roundNumber(Operator operator, Object[] operands, RoundingMode mode)
      throws EvaluationException {
    Object digits = operands.length == 1 ? Value.of(0) : operands[1];
    if (!(digits instanceof Value.Int64(long scale)) || scale < 0 || scale > MAX_ROUNDING_DIGITS) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH,
          "the second argument of "
              + operator.symbol
              + " must be an int64 from 0 to "
              + MAX_ROUNDING_DIGITS);
    }
    return createDecimal(toRoundableDecimal(operator, operands[0]).setScale((int) scale, mode));
  }

  private static double toDouble(Object number) {
    return switch (number) {
      case Value.Int64(long integer) -> (double) integer;
      case Value.Decimal(BigDecimal decimal) -> decimal.doubleValue();
      default -> ((Value.Float64) number).value();
    };
  }

  private static long applyToIntegers(Operator operator, long left, long right)
      throws EvaluationException {
    requireDivisor(operator, right == 0);
    try {
      return switch (operator) {
        case ADD -> Math.addExact(left, right);
        case SUBTRACT -> Math.subtractExact(left, right);
        case MULTIPLY -> Math.multiplyExact(left, right);
        case REMAINDER -> left % right;
        default -> Math.divideExact(left, right);
      };
    } catch (ArithmeticException _) {
      throw EvaluationException.ofOverflow("int64");
    }
  }

  private static double applyToFloats(Operator operator, double left, double right)
      throws EvaluationException {
    requireDivisor(operator, right == 0);
    return switch (operator) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      default -> left / right;
    };
  }

  private static BigDecimal applyToDecimals(Operator operator, BigDecimal left, BigDecimal right)
      throws EvaluationException {
    requireDivisor(operator, right.signum() == 0);
    return switch (operator) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      default -> left.divide(right, MathContext.DECIMAL128);
    };
  }

  private static void requireDivisor(Operator operator, boolean isZero) throws EvaluationException {
    if (isZero && (operator == Operator.DIVIDE || operator == Operator.REMAINDER)) {
      throw new EvaluationException(ErrorCode.BOUND_VIOLATED, "division by zero");
    }
  }

  private static Value createDecimal(BigDecimal result) throws EvaluationException {
    return requireDecimal(Decimals.normalizeFraction(result));
  }

  private static Value requireDecimal(@Nullable BigDecimal normalized) throws EvaluationException {
    if (normalized == null) {
      throw EvaluationException.ofOverflow("decimal");
    }
    return Value.of(normalized);
  }
}
