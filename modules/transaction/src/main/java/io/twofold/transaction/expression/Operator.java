package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The operators and functions that evaluate all of their arguments. A method starts with a dot. */
enum Operator {
  ADD("+", 2, 2),
  SUBTRACT("-", 2, 2),
  MULTIPLY("*", 2, 2),
  DIVIDE("/", 2, 2),
  REMAINDER("%", 2, 2),
  NEGATE("-", 1, 1),
  NOT("!", 1, 1),
  EQUAL("==", 2, 2),
  NOT_EQUAL("!=", 2, 2),
  LESS("<", 2, 2),
  LESS_OR_EQUAL("<=", 2, 2),
  GREATER(">", 2, 2),
  GREATER_OR_EQUAL(">=", 2, 2),
  SIZE("size", 1, 1),
  SIZE_METHOD(".size", 1, 1),
  STARTS_WITH(".startsWith", 2, 2),
  ENDS_WITH(".endsWith", 2, 2),
  TO_INT("int", 1, 1),
  TO_DOUBLE("double", 1, 1),
  TO_DECIMAL("decimal", 1, 1),
  TO_STRING("string", 1, 1),
  TO_TIMESTAMP("timestamp", 1, 1),
  LEAST("math.least", 2, Integer.MAX_VALUE),
  GREATEST("math.greatest", 2, Integer.MAX_VALUE),
  ABS("math.abs", 1, 1),
  ROUND("math.round", 1, 2),
  FLOOR("math.floor", 1, 2),
  CEIL("math.ceil", 1, 2);

  final String symbol;
  private final int minArity;
  private final int maxArity;

  Operator(String symbol, int minArity, int maxArity) {
    this.symbol = symbol;
    this.minArity = minArity;
    this.maxArity = maxArity;
  }

  static @Nullable Operator findOperator(String symbol, int arity) {
    for (Operator operator : values()) {
      if (operator.symbol.equals(symbol)
          && arity >= operator.minArity
          && arity <= operator.maxArity) {
        return operator;
      }
    }
    return null;
  }

  boolean ordersOrAdds() {
    return switch (this) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, LEAST, GREATEST, ADD -> true;
      default -> false;
    };
  }

  /** Returns the arguments whose numbers or times this operator computes with. */
  List<Node> selectResultArguments(List<Node> arguments) {
    return switch (this) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, NEGATE, ABS, LEAST, GREATEST -> arguments;
      case TO_INT, TO_DOUBLE, TO_DECIMAL, TO_TIMESTAMP, ROUND, FLOOR, CEIL ->
          arguments.subList(0, 1);
      default -> List.of();
    };
  }

  Object applyTo(Object[] operands) throws EvaluationException {
    Object first = operands[0];
    Object last = operands[operands.length - 1];
    return switch (this) {
      case ADD ->
          first instanceof Value.Text(String prefix) && last instanceof Value.Text(String suffix)
              ? Value.of(prefix + suffix)
              : Arithmetic.applyOperator(this, first, last);
      case SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> Arithmetic.applyOperator(this, first, last);
      case NEGATE -> Arithmetic.negateNumber(this, first);
      case NOT -> Value.of(!Operands.requireBoolean(symbol, first));
      case EQUAL -> Value.of(Operands.areEqual(this, first, last));
      case NOT_EQUAL -> Value.of(!Operands.areEqual(this, first, last));
      case LESS -> Value.of(Operands.compareOperands(this, first, last) < 0);
      case LESS_OR_EQUAL -> Value.of(Operands.compareOperands(this, first, last) <= 0);
      case GREATER -> Value.of(Operands.compareOperands(this, first, last) > 0);
      case GREATER_OR_EQUAL -> Value.of(Operands.compareOperands(this, first, last) >= 0);
      case SIZE, SIZE_METHOD -> Value.of(measureSize(first));
      case STARTS_WITH -> Value.of(hasPrefix(requireText(first), requireText(last)));
      case ENDS_WITH -> Value.of(hasSuffix(requireText(first), requireText(last)));
      case TO_INT ->
          Arithmetic.truncateToInteger(Arithmetic.toRoundableDecimal(this, parseNumber(first)));
      case TO_DOUBLE ->
          Arithmetic.createFloat(Arithmetic.toDecimal(this, parseNumber(first)).doubleValue());
      case TO_DECIMAL -> Value.of(Arithmetic.toDecimal(this, parseNumber(first)));
      case TO_STRING -> Value.of(formatOperand(first));
      case TO_TIMESTAMP ->
          first instanceof Value.Timestamp
              ? first
              : Operands.parseText(ColumnType.TIMESTAMP, requireText(first));
      case LEAST, GREATEST -> selectExtreme(Operands.convertToCommonType(operands));
      case ABS ->
          Arithmetic.toDecimal(this, first).signum() < 0
              ? Arithmetic.negateNumber(this, first)
              : first;
      case ROUND -> Arithmetic.roundNumber(this, operands, RoundingMode.HALF_UP);
      case FLOOR -> Arithmetic.roundNumber(this, operands, RoundingMode.FLOOR);
      case CEIL -> Arithmetic.roundNumber(this, operands, RoundingMode.CEILING);
    };
  }

  private static boolean hasPrefix(String text, String prefix) {
    return text.startsWith(prefix) && isCodePointBoundary(text, prefix.length());
  }

  private static boolean hasSuffix(String text, String suffix) {
    return text.endsWith(suffix) && isCodePointBoundary(text, text.length() - suffix.length());
  }

  private static boolean isCodePointBoundary(String text, int offset) {
    return offset == 0 || !Character.isSupplementaryCodePoint(text.codePointAt(offset - 1));
  }

  private String requireText(Object operand) throws EvaluationException {
    if (operand instanceof Value.Text(String text)) {
      return text;
    }
    throw EvaluationException.ofOperandTypes(symbol, operand);
  }

  private static Object parseNumber(Object operand) throws EvaluationException {
    return operand instanceof Value.Text(String text)
        ? Arithmetic.requireInRange(Operands.parseText(ColumnType.DECIMAL, text))
        : operand;
  }

  private long measureSize(Object operand) throws EvaluationException {
    return switch (operand) {
      case Value.Text(String text) -> text.codePointCount(0, text.length());
      case Value.Bytes(byte[] bytes) -> bytes.length;
      case Structure structure -> structure.countChildren();
      default -> throw EvaluationException.ofOperandTypes(symbol, operand);
    };
  }

  private String formatOperand(Object operand) throws EvaluationException {
    return switch (operand) {
      case Value.Int64(long number) -> Long.toString(number);
      case Value.Float64 _, Value.Decimal _ -> Arithmetic.toDecimal(this, operand).toPlainString();
      case Value.Bool(boolean flag) -> Boolean.toString(flag);
      case Value.Timestamp(Instant time) -> time.toString();
      case Value.Date(LocalDate date) -> date.toString();
      case Value.Uuid(UUID uuid) -> uuid.toString();
      default -> requireText(operand);
    };
  }

  private Object selectExtreme(Object[] operands) throws EvaluationException {
    Object extreme = operands[0];
    for (int index = 1; index < operands.length; index++) {
      int order = Operands.compareOperands(this, extreme, operands[index]);
      if (this == LEAST ? order > 0 : order < 0) {
        extreme = operands[index];
      }
    }
    return Arithmetic.requireFinite(extreme);
  }
}
