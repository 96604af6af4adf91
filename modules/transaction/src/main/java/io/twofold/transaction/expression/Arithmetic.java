package io.twofold.transaction.expression;

import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** Checked arithmetic. A result has the wider type of its operands: int64, decimal, float64. */
final class Arithmetic {
  /** With {@link #MAX_SCALE}, bounds the time of one operation. */
  private static final int MAX_PRECISION = 100;

  /** Covers every float64. */
  private static final int MAX_SCALE = 400;

  private static final int MAX_ROUNDING_DIGITS = 18;

  private Arithmetic() {}

  static boolean isNumber(Object operand) {
    return operand instanceof Value.Int64
        || operand instanceof Value.Decimal
        || operand instanceof Value.Float64;
  }

  static boolean isInRange(BigDecimal number) {
    return Math.abs((long) number.scale()) <= MAX_SCALE && number.precision() <= MAX_PRECISION;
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
        ? createFloat(applyToFloats(operator, toDouble(operator, left), toDouble(operator, right)))
        : Value.of(
            requireInRange(
                applyToDecimals(operator, toDecimal(operator, left), toDecimal(operator, right))));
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
      case Value.Float64(double number) -> BigDecimal.valueOf(requireFinite(number));
      case Value.Decimal(BigDecimal number) -> requireInRange(number);
      default -> throw EvaluationException.ofOperandTypes(operator.symbol, operand);
    };
  }

  static Value createFloat(double number) throws EvaluationException {
    return Value.of(requireFinite(number));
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
    return Value.of(requireInRange(toDecimal(operator, operands[0]).setScale((int) scale, mode)));
  }

  private static double toDouble(Operator operator, Object operand) throws EvaluationException {
    return operand instanceof Value.Float64(double number)
        ? number
        : toDecimal(operator, operand).doubleValue();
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

  private static double requireFinite(double number) throws EvaluationException {
    if (!Double.isFinite(number)) {
      throw EvaluationException.ofOverflow("float64");
    }
    return number;
  }

  private static BigDecimal requireInRange(BigDecimal number) throws EvaluationException {
    if (!isInRange(number)) {
      throw EvaluationException.ofOverflow("decimal");
    }
    return number;
  }
}
