package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.json.ValueMapping;
import io.twofold.model.Operation;
import io.twofold.model.Value;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.expression.EvaluationException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes with a condition or an expression. */
final class RuleWriteTest extends ParticipantFixture {
  /** Like MongoDB, reads a decimal back without its wrapper if no double has its spelling. */
  private static final ValueMapping DECIMAL_MAPPING =
      new ValueMapping() {
        @Override
        public byte[] normalize(byte[] value) {
          return new String(value, UTF_8)
              .replaceAll("\\{\"\\$numberDecimal\":\"(\\d+\\.\\d+0)\"}", "$1")
              .getBytes(UTF_8);
        }
      };

  @Test
  void onlyAConditionalDeleteAddsNoData() {
    Operation.DocumentOperation delete = new Operation.DocumentDelete(TRIPS, "a");

    assertThat(addsData(new Operation.DocumentConditionalWrite(put("a", "1"), Map.of(), "true")))
        .isTrue();
    assertThat(addsData(setByExpression("1 + 1"))).isTrue();
    assertThat(addsData(put("a", "1"))).isTrue();
    assertThat(addsData(new Operation.DocumentConditionalWrite(delete, Map.of(), "true")))
        .isFalse();
    assertThat(addsData(delete)).isFalse();
    assertThat(addsData(get("a", ""))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"document.v / 0.5", "decimal(21)", "math.round(20.6)", "2.1e1"})
  void wholeDecimalIsStillADecimalInTheNextExpression(String expression) {
    runTransaction(put("a", "{\"v\":10.5}"), setByExpression(expression));
    runTransaction(setByExpression("document.v / 2"));

    assertThat(readBody("a")).isEqualTo("{\"v\":10.5}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"$numberLong":"7"}              | document.v / 2                                  | 3
          {"$numberDecimal":"7"}           | document.v / 2                                  | {"$numberDecimal":"3.5"}
          {"$numberDecimal":"21"}          | document.v                                      | {"$numberDecimal":"21"}
          {"$numberDecimal":"20.5"}        | document.v * 2                                  | {"$numberDecimal":"41.0"}
          {"$numberDouble":"0.5"}          | document.v                                      | {"$numberDouble":"0.5"}
          {"$date":"2027-01-08T05:00:00Z"} | math.greatest(document.v, '2027-01-09T02:00:00+02:00') | {"$date":"2027-01-09T00:00:00Z"}
          {"$numberDecimal":"12.34"}       | document.v >= 10                                | true
          {"$numberDecimal":"12.34"}       | math.greatest(document.v, 1.0)                  | {"$numberDecimal":"12.34"}
          {"$numberLong":"7"}              | document.v                                      | {"$numberLong":"7"}
          {"$date":"2027-01-08T05:00:00Z"} | document.v < timestamp('2027-01-09T00:00:00Z')  | true
          {"$date":{"$numberLong":"-1"}}   | document.v                                      | {"$date":{"$numberLong":"-1"}}
          {"$numberDouble":"NaN"}          | size(document.v)                                | 1
          """)
  void wrappedNumberOrDateIsAScalarWhoseCopyKeepsItsType(
      String value, String expression, String expected) {
    runTransaction(put("a", "{\"v\":" + value + "}"), setByExpression(expression));

    assertThat(readBody("a")).isEqualTo("{\"v\":" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource({"2027-01-07T10:00:00.123456Z", "0000-06-01T00:00:00Z"})
  void timestampThatNoDateRepresentsIsRejected(String time) throws EvaluationException {
    DocumentScope scope =
        new DocumentScope(
            "{\"v\":{\"$date\":\"2027-01-07T09:00:00Z\"}}".getBytes(UTF_8), ValueMapping.VERBATIM);
    scope.readOperand(0, List.of("v"));

    assertThatThrownBy(() -> scope.encodeOperand(new Value.Timestamp(Instant.parse(time))))
        .isInstanceOf(EvaluationException.class)
        .hasMessageContaining("whole milliseconds");
  }

  @ParameterizedTest
  @CsvSource({"12.50, 12.5", "100.00, 100", "12.71, 12.71", "41.0, 41.0"})
  void decimalResultIsReadBackInItsWrapper(String result, String expected)
      throws EvaluationException {
    DocumentScope scope =
        new DocumentScope(
            "{\"v\":{\"$numberDecimal\":\"12.34\"}}".getBytes(UTF_8), DECIMAL_MAPPING);
    scope.readOperand(0, List.of("v"));

    assertThat(
            DECIMAL_MAPPING.normalize(
                scope.encodeOperand(new Value.Decimal(new BigDecimal(result)))))
        .asString(UTF_8)
        .isEqualTo("{\"$numberDecimal\":\"%s\"}", expected);
  }

  @Test
  @ExpectedToFail(value = "imports7-2 after a put of 12.50", withExceptions = AssertionError.class)
  void sumOfADecimalThatIsReadBackPlainIsADecimal() throws EvaluationException {
    byte[] body =
        DECIMAL_MAPPING.normalize("{\"v\":{\"$numberDecimal\":\"12.50\"}}".getBytes(UTF_8));
    DocumentScope scope = new DocumentScope(body, DECIMAL_MAPPING);
    scope.readOperand(0, List.of("v"));

    assertThat(scope.encodeOperand(new Value.Decimal(new BigDecimal("12.71"))))
        .asString(UTF_8)
        .isEqualTo("{\"$numberDecimal\":\"12.71\"}");
  }

  private boolean addsData(Operation.DocumentOperation operation) {
    return participant.addsData(ByteSlice.of(binder.bind(operation, catalog).command()));
  }

  private static Operation.DocumentOperation setByExpression(String expression) {
    return new Operation.DocumentExpressionSet(TRIPS, "a", "/v", expression, false, Map.of(), null);
  }
}
