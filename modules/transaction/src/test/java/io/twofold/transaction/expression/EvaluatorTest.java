package io.twofold.transaction.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.time.LocalDate;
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
        "int(-9223372036854775808) < 0"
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
    ByteWriter writer = new ByteWriter();
    BoundExpression.encodeSource(source, PARAMETERS, _ -> new BoundExpression.Slot(0), writer);
    return new Evaluator((_, _) -> Value.of(1), 1 << 20)
        .evaluateExpression(BoundExpression.decode(new ByteReader(writer.toByteArray())));
  }
}
