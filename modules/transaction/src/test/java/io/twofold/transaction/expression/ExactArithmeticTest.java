package io.twofold.transaction.expression;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Compares random expressions with the guide's rules, computed on unbounded numbers. Each operand
 * is at random a literal, a parameter, a column or a document's text, in a random spelling.
 */
class ExactArithmeticTest {
  private static final List<ColumnType> TYPES_BY_WIDTH =
      List.of(ColumnType.INT64, ColumnType.DECIMAL, ColumnType.FLOAT64);
  private static final String[] INTEGERS =
      "0 1 -1 2 7 -8 100 9007199254740993 1152921504606846976 9223372036854775807 -9223372036854775808"
          .split(" ", -1);
  private static final String[] FRACTIONS =
      "0 0.1 0.2 -0.5 2.5 150 0.10000000000000001 1152921504606846976 1e60 1e-60 -1e150 1e300 1e-300"
          .split(" ", -1);

  private final SplittableRandom random = new SplittableRandom(7);
  private final Map<String, Value> parameters = new HashMap<>();
  private final List<Value> storedValues = new ArrayList<>();

  /** {@code expected} is the exact value, or null for BOUND_VIOLATED. */
  private record Term(String source, ColumnType type, @Nullable BigDecimal expected) {}

  @Test
  void resultDependsOnlyOnValuesAndTypes() {
    int valueCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      parameters.clear();
      storedValues.clear();
      Term term = generateTerm(1 + iteration % 3);
      String description = term.source + " with " + parameters + " and " + storedValues;
      try {
        Value actual = evaluateSource(term.source);
        assertThat(Operands.findType(actual)).as(description).isEqualTo(term.type);
        assertThat(term.expected).as(description).isEqualByComparingTo(toExactNumber(actual));
        valueCount++;
      } catch (EvaluationException e) {
        assertThat(e.getCode()).as(description).isEqualTo(ErrorCode.BOUND_VIOLATED);
        assertThat(term.expected).as(description).isNull();
      }
    }
    assertThat(valueCount).isGreaterThan(10_000);
  }

  private Term generateTerm(int depth) {
    if (depth == 0) {
      return generateOperand();
    }
    Term left = generateTerm(depth - 1);
    Term right = generateTerm(random.nextInt(depth));
    return switch (random.nextInt(10)) {
      case 0 -> combineTerms("(%s + %s)", left, right, BigDecimal::add, Double::sum);
      case 1 -> combineTerms("(%s - %s)", left, right, BigDecimal::subtract, (x, y) -> x - y);
      case 2 -> combineTerms("(%s * %s)", left, right, BigDecimal::multiply, (x, y) -> x * y);
      case 3 -> divideTerms(left, right);
      case 4 -> combineTerms("math.least(%s, %s)", left, right, BigDecimal::min, Math::min);
      case 5 -> combineTerms("math.greatest(%s, %s)", left, right, BigDecimal::max, Math::max);
      case 6 -> compareTerms(left, right);
      case 7 -> {
        ColumnType type = getWiderType(left, right);
        yield new Term(
            "(true ? %s : %s)".formatted(left.source, right.source),
            type,
            fitNumber(left.expected, type));
      }
      case 8 -> roundTerm("int", left, ColumnType.INT64, RoundingMode.DOWN);
      default -> roundTerm("math.floor", left, ColumnType.DECIMAL, RoundingMode.FLOOR);
    };
  }

  private Term generateOperand() {
    ColumnType type = TYPES_BY_WIDTH.get(random.nextInt(5) / 2);
    String[] numbers = type == ColumnType.INT64 ? INTEGERS : FRACTIONS;
    BigDecimal number = new BigDecimal(numbers[random.nextInt(numbers.length)]);
    BigDecimal padded = number.setScale(Math.max(1, number.scale()) + random.nextInt(200));
    Value value =
        switch (type) {
          case INT64 -> Value.of(number.longValueExact());
          case DECIMAL -> Value.of(random.nextBoolean() ? number : padded);
          default -> Value.of(number.doubleValue());
        };
    String text =
        type == ColumnType.INT64
            ? number.toString()
            : number.unscaledValue() + "e" + -number.scale();
    String source =
        switch (random.nextInt(4)) {
          case 0 -> type == ColumnType.FLOAT64 ? "double(" + text + ")" : text;
          case 1 ->
              addStoredValue(
                  type == ColumnType.DECIMAL
                      ? requireNonNull(Operands.parseNumber(padded.toPlainString()))
                      : value);
          case 2 -> addStoredValue(value);
          default -> {
            String name = "p" + parameters.size();
            parameters.put(name, value);
            yield name;
          }
        };
    return new Term(source, type, toExactNumber(value));
  }

  private String addStoredValue(Value value) {
    storedValues.add(value);
    return "s" + (storedValues.size() - 1);
  }

  private static Term combineTerms(
      String format,
      Term left,
      Term right,
      BinaryOperator<BigDecimal> exactOperator,
      DoubleBinaryOperator floatOperator) {
    ColumnType type = getWiderType(left, right);
    String source = format.formatted(left.source, right.source);
    if (left.expected == null || right.expected == null) {
      return new Term(source, type, null);
    }
    return new Term(
        source,
        type,
        type == ColumnType.FLOAT64
            ? fitFloat(
                floatOperator.applyAsDouble(
                    left.expected.doubleValue(), right.expected.doubleValue()))
            : fitNumber(exactOperator.apply(left.expected, right.expected), type));
  }

  private static Term divideTerms(Term left, Term right) {
    boolean isZero = right.expected != null && right.expected.signum() == 0;
    return combineTerms(
        "(%s / %s)",
        left,
        isZero ? new Term(right.source, right.type, null) : right,
        getWiderType(left, right) == ColumnType.INT64
            ? BigDecimal::divideToIntegralValue
            : (x, y) -> x.divide(y, new MathContext(34, RoundingMode.HALF_EVEN)),
        (x, y) -> x / y);
  }

  private static Term compareTerms(Term left, Term right) {
    Term order =
        combineTerms(
            "(%1$s < %2$s ? -1 : %1$s == %2$s ? 0 : 1)",
            left,
            right,
            (x, y) -> BigDecimal.valueOf(x.compareTo(y)),
            (x, y) -> x < y ? -1 : x > y ? 1 : 0);
    return new Term(order.source, ColumnType.INT64, order.expected);
  }

  private static Term roundTerm(String function, Term term, ColumnType type, RoundingMode mode) {
    return new Term(
        function + "(" + term.source + ")",
        type,
        term.expected == null ? null : fitNumber(term.expected.setScale(0, mode), type));
  }

  private static ColumnType getWiderType(Term left, Term right) {
    return TYPES_BY_WIDTH.get(
        Math.max(TYPES_BY_WIDTH.indexOf(left.type), TYPES_BY_WIDTH.indexOf(right.type)));
  }

  private static @Nullable BigDecimal fitNumber(@Nullable BigDecimal number, ColumnType type) {
    if (number == null || type == ColumnType.FLOAT64) {
      return number == null ? null : fitFloat(number.doubleValue());
    }
    if (type == ColumnType.INT64) {
      return number.toBigInteger().bitLength() < Long.SIZE ? number : null;
    }
    BigDecimal rounded =
        number.round(new MathContext(100, RoundingMode.HALF_EVEN)).stripTrailingZeros();
    boolean losesIntegerDigits =
        number.abs().compareTo(new BigDecimal("1e100")) >= 0 && rounded.compareTo(number) != 0;
    return losesIntegerDigits
            || rounded.scale() > 400
            || rounded.abs().compareTo(new BigDecimal("1e500")) >= 0
        ? null
        : rounded;
  }

  private static @Nullable BigDecimal fitFloat(double number) {
    return Double.isFinite(number) ? new BigDecimal(number) : null;
  }

  private static BigDecimal toExactNumber(Value value) {
    return switch (value) {
      case Value.Int64(long number) -> BigDecimal.valueOf(number);
      case Value.Float64(double number) -> new BigDecimal(number);
      default -> value.asDecimal();
    };
  }

  private Value evaluateSource(String source) throws EvaluationException {
    ByteWriter writer = new ByteWriter();
    BoundExpression.encodeSource(
        source,
        parameters,
        name -> new BoundExpression.Slot(Integer.parseInt(name.substring(1))),
        writer);
    return (Value)
        new Evaluator((slot, _) -> storedValues.get(slot), Long.MAX_VALUE)
            .evaluateExpression(BoundExpression.decode(new ByteReader(writer.toByteArray())));
  }
}
