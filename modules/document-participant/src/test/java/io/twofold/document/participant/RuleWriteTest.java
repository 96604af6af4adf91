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
          {"$numberLong":"7"}              | document.v / 2                                  | {"$numberLong":"3"}
          {"$numberLong":"5"}              | document.v + 1                                  | {"$numberLong":"6"}
          {"$numberLong":"0"}              | document.v > 0 ? document.v % 2 : 1             | {"$numberLong":"1"}
          {"$numberLong":"5"}              | document.v > 0 ? 1 : 2                          | 1
          {"$numberDecimal":"5"}           | document.v > 0 ? 1.5 : 2.5                      | 1.5
          {"$numberDecimal":"0"}           | document.v > 0 ? math.round(document.v) : 1     | {"$numberDecimal":"1"}
          {"$numberDouble":"0.25"}         | document.v * 2                                  | {"$numberDouble":"0.5"}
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
          {"$numberInt":"5000000000"}      | size(document.v)                                | 1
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
    scope.addResultOperand(List.of(Value.of("v")));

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
    scope.addResultOperand(List.of(Value.of("v")));

    assertThat(
            DECIMAL_MAPPING.normalize(
                scope.encodeOperand(new Value.Decimal(new BigDecimal(result)))))
        .asString(UTF_8)
        .isEqualTo("{\"$numberDecimal\":\"%s\"}", expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"$numberLong":"0"} | document.end - document.start | {"$numberLong":"7"}
          0                   | document.end - document.start | 7
          {"$numberLong":"0"} | document.small + 4            | 7
          """)
  void resultOfLargeLongsKeepsTheWrapperThatItReplaces(
      String value, String expression, String expected) {
    String others = ",\"start\":5000000000,\"end\":5000000007,\"small\":3}";
    runTransaction(put("a", "{\"v\":" + value + others), setByExpression(expression));

    assertThat(readBody("a")).isEqualTo("{\"v\":" + expected + others);
  }

  @Test
  void decimalMinusADoubleIsADecimalEvenIfItEqualsTheDouble() {
    runTransaction(
        put("a", "{\"v\":{\"$numberDecimal\":\"1.0\"},\"w\":{\"$numberDouble\":\"0.5\"}}"),
        setByExpression("document.v - document.w"));

    assertThat(readBody("a")).startsWith("{\"v\":{\"$numberDecimal\":\"0.5\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "has(document.list[0].name) && has(document.object['0'][0]), true",
    "has(document.list['0']), false",
    "has(document.list['0'].name), false",
    "has(document.object[0]), false",
    "has(document.object[-1]), false"
  })
  void indexSelectsOnlyInAnArrayAndANameOnlyInAnObject(String expression, String expected) {
    runTransaction(
        put("a", "{\"v\":0,\"list\":[{\"name\":1}],\"object\":{\"0\":[1],\"-1\":1}}"),
        setByExpression(expression));

    assertThat(readBody("a")).startsWith("{\"v\":" + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          77                               | {"$numberLong":"77"}                     | true
          [{"a":{"$numberInt":"7"}},"x"]   | [{"a":{"$numberDecimal":"7.00"}},"x"]    | true
          {"$date":"1970-01-01T00:00:01Z"} | {"$date":{"$numberLong":"1000"}}         | true
          {"$date":"1970-01-01T00:00:01Z"} | 1000                                     | false
          77                               | {"$numberLong":"78"}                     | false
          77                               | {"$numberLong":"77","a":1}               | false
          1.5                              | {"$numberLong":"1.5"}                    | false
          5000000000                       | {"$numberInt":"5000000000"}              | false
          0.1                              | {"$numberDouble":"0.10000000000000001"}  | true
          {"$date":{"$numberLong":"1","x":1}} | {"$date":{"$numberLong":"1","x":2}}   | false
          "77"                             | {"$numberLong":"77"}                     | false
          """)
  void checkAndFilterCompareWrappersByValue(String expected, String actual, boolean isEqual) {
    ValueCondition condition = new ValueCondition(null, expected.getBytes(UTF_8), null);

    assertThat(condition.findViolation(actual.getBytes(UTF_8), ValueMapping.VERBATIM) == null)
        .isEqualTo(isEqual);
  }

  private boolean addsData(Operation.DocumentOperation operation) {
    return participant.addsData(ByteSlice.of(binder.bind(operation, catalog).command()));
  }

  private static Operation.DocumentOperation setByExpression(String expression) {
    return new Operation.DocumentExpressionSet(TRIPS, "a", "/v", expression, false, Map.of(), null);
  }
}
