package io.twofold.transaction.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluatorTest {
  private static final Map<String, Value> PARAMETERS =
      Map.of("n", Value.of(7), "f", Value.of(0.5), "day", Value.of(LocalDate.of(2027, 1, 7)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 + 2 * 3 - 4 - 1 == 2",
        "-n / 2 == -3 && -n % 2 == -1",
        "0.1 + 0.2 == 0.3",
        "string(1234567890123456.78 + 0.01) == '1234567890123456.79'",
        "(n < 5 ? 1 / 0 : n < 9 ? 2 : 3) == 2",
        "1 / 0 == 1 || true",
        "!(1 / 0 == 1 && false)",
        "math.round(2.345, 2) == 2.35 && math.floor(-f) == -1",
        "math.least(3, n, 2.5) == 2.5",
        "n in [1, 7] && !(n in [])",
        "day < '2027-02-01' && day != null",
        "('a' + \"b\\n\").size() == 3",
        "!has(n.member)",
        "int(-9223372036854775808) < 0",
        "math.least(150.00, 100) / 8 == 12.5 && math.greatest(n, 0.5) / 2 == 3.5",
        "(n > 0 ? n : 0.5) / 2 == 3.5 && (n > 0 ? n : 1.5 / 0) / 2 == 3.5",
        "(n > 0 ? n : f) / 2 == 3.5 && (n > 0 ? n : n.member) / 2 == 3",
        "string(math.greatest('2027-01-01T00:00:00Z', '2027-01-01T00:00:00.500Z', timestamp('2026-01-01T00:00:00Z'))) == '2027-01-01T00:00:00.500Z'",
        "'2027-01-07T10:00:00.500Z' > (n > 0 ? '2027-01-07T10:00:00Z' : timestamp('2026-01-01T00:00:00Z'))",
        "(n > 0 ? 'none' : day) == 'none'",
        "double(10.0 / 3) == 10.0 / 3 && double(0.1) in [0.10000000000000001]",
        "double(1152921504606846976) == 1152921504606846976 && f * -0.0 == -f * 0",
        "int(double(1152921504606846976)) == 1152921504606846976",
        "math.floor(double(1152921504606846976)) == 1152921504606846976",
        "math.floor(double(0.29), 2) == 0.29 && math.least(f, 1e400) == f",
        "math.round(150.00 * (1 + 0.05 / 12) * (1 + 0.05 / 12) * (1 + 0.05 / 12), 2) == 151.88",
        "-1e150 + 0 < 0 && 1e200 * 1e250 > 1e400"
      })
  void conditionIsTrue(String source) throws EvaluationException {
    assertThat(evaluateSource(source)).isEqualTo(Value.of(true));
  }

  @ParameterizedTest
  @CsvSource({
    "9223372036854775807 + 1, BOUND_VIOLATED",
    "-9223372036854775808 / -1, BOUND_VIOLATED",
    "f / 0, BOUND_VIOLATED",
    "n % 0, BOUND_VIOLATED",
    "1e400 * 1e400, BOUND_VIOLATED",
    "int(1e19), BOUND_VIOLATED",
    "1e150 + 1, BOUND_VIOLATED",
    "1e-300 * 1e-300, BOUND_VIOLATED",
    "decimal(\"100e2147483647\"), BOUND_VIOLATED",
    "n + null, TYPE_MISMATCH",
    "n == '7', TYPE_MISMATCH",
    "n ? 1 : 2, TYPE_MISMATCH",
    "n.member, TYPE_MISMATCH"
  })
  void evaluationFailsWithItsCode(String source, ErrorCode expectedCode) {
    assertThatThrownBy(() -> evaluateSource(source))
        .isInstanceOfSatisfying(
            EvaluationException.class,
            error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }

  @ParameterizedTest
  @ValueSource(strings = {"100e2147483647", "1e-401", "1e500"})
  void parameterOutOfRangeIsRefusedByTheGatewayAndTheShard(String number) {
    Value parameter = Value.of(new BigDecimal(number));
    assertThatThrownBy(
            () -> BoundExpression.validateSource("p", Map.of("p", parameter), _ -> false))
        .hasMessageContaining("parameter p");

    // A gateway of release 0.6.0 binds any decimal.
    ByteWriter writer = new ByteWriter();
    BoundExpression.encodeSource(
        "p", Map.of(), _ -> new BoundExpression.Constant(parameter), writer);
    assertThatThrownBy(() -> evaluateEncoded(writer, (_, _) -> null))
        .hasMessageContaining("decimal overflow");
  }

  @Test
  void unpairedSurrogatesAreDistinct() throws EvaluationException {
    Scope scope =
        (_, path) -> Value.of(path.equals(List.of(Value.of("a"))) ? "ok\ud83d" : "ok\ud83e");
    assertThat(evaluateSource("d.a != 'ok?' && d.a < d.b && d.b < 'ok\\ue000'", scope))
        .isEqualTo(Value.of(true));
  }

  @Test
  void halfOfASurrogatePairIsNoPrefixOrSuffix() throws EvaluationException {
    Scope scope = (_, path) -> Value.of(path.equals(List.of(Value.of("a"))) ? "\ud83d" : "\ude00");
    assertThat(evaluateSource("'😀'.startsWith(d.a) || '😀'.endsWith(d.b)", scope))
        .isEqualTo(Value.of(false));
  }

  @Test
  void conversionReadsAStringAsADecimal() throws EvaluationException {
    assertThat(evaluateSource("int('1.5') == int(1.5) && int('9.00') == 9"))
        .isEqualTo(Value.of(true));
  }

  @Test
  void numberOutOfRangeIsPresent() throws EvaluationException {
    Scope scope =
        (_, _) -> {
          throw new EvaluationException(ErrorCode.BOUND_VIOLATED, "out of range");
        };
    assertThat(evaluateSource("has(d.a)", scope)).isEqualTo(Value.of(true));
  }

  @Test
  void referenceCountsOnceTowardTheLimit() throws EvaluationException {
    Value text = Value.of("x".repeat(300_000));
    assertThat(evaluateSource("size(s) + size(s) + size(s)", (_, _) -> text))
        .isEqualTo(Value.of(900_000));
  }

  @Test
  void sourcePastALimitIsRefused() {
    assertThatThrownBy(() -> evaluateSource("(".repeat(4_000))).hasMessageContaining("nesting");
    assertThatThrownBy(() -> evaluateSource("!".repeat(4_000))).hasMessageContaining("operands");
    assertThatThrownBy(() -> evaluateSource("1+".repeat(2_000))).hasMessageContaining("operands");
    assertThatThrownBy(() -> evaluateSource(" ".repeat(4_097))).hasMessageContaining("characters");
  }

  @Test
  void randomSourceYieldsAValueOrADeclaredError() {
    String[] tokens =
        "n n f day 0 1 2.5 1e400 1e99999999999 9223372036854775807 null true 'a' ' \" \\ \\u + + - * / % ! == < && || ? : . , ( ) [ ] in has( int( size( string( math.round( é"
            .split(" ", -1);
    SplittableRandom random = new SplittableRandom(41);
    int valueCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      String source =
          random
              .ints(random.nextInt(9), 0, tokens.length)
              .mapToObj(index -> tokens[index])
              .collect(Collectors.joining(random.nextBoolean() ? " " : ""));
      try {
        assertThat(evaluateSource(source)).isInstanceOf(Value.class);
        valueCount++;
      } catch (TwofoldException e) {
        assertThat(e.getError().code()).as(source).isEqualTo(ErrorCode.MALFORMED);
      } catch (EvaluationException e) {
        assertThat(e.getCode()).as(source).isIn(ErrorCode.TYPE_MISMATCH, ErrorCode.BOUND_VIOLATED);
      }
    }
    assertThat(valueCount).isGreaterThan(1_000);
  }

  private static Object evaluateSource(String source) throws EvaluationException {
    return evaluateSource(source, (_, _) -> Value.of(1));
  }

  private static Object evaluateSource(String source, Scope scope) throws EvaluationException {
    ByteWriter writer = new ByteWriter();
    BoundExpression.encodeSource(source, PARAMETERS, _ -> new BoundExpression.Slot(0), writer);
    return evaluateEncoded(writer, scope);
  }

  private static Object evaluateEncoded(ByteWriter writer, Scope scope) throws EvaluationException {
    return new Evaluator(scope, 1 << 20)
        .evaluateExpression(BoundExpression.decode(new ByteReader(writer.toByteArray())));
  }
}
