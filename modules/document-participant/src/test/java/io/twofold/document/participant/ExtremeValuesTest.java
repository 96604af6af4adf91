package io.twofold.document.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.json.ValueMapping;
import io.twofold.model.Operation;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** No value in a request or a document halts a participant (R27). */
final class ExtremeValuesTest extends ParticipantFixture {
  private static final List<String> NUMBERS =
      List.of(
          "0",
          "-0",
          "0e99999999999999999",
          "1e-2147483648",
          "1e2147483647",
          "-9223372036854775808",
          "9223372036854775808",
          "1e499",
          "1e-400",
          "0.5",
          "253402300800000",
          "9".repeat(2_000),
          "1." + "0".repeat(900));
  private static final List<String> FORMS =
      List.of(
          "%s",
          "\"%s\"",
          "[%s]",
          "{\"$numberLong\":\"%s\"}",
          "{\"$numberDecimal\":\"%s\"}",
          "{\"$numberDouble\":%s}",
          "{\"$date\":%s}",
          "{\"$date\":{\"$numberLong\":\"%s\"}}",
          "{\"$date\":\"+999999999-12-31T23:59:59-18:00\",\"a\":%s}",
          "{\"$date\":\"-999999999-01-01T00:00:00.000000001+18:00\"}",
          "\"\\ud800%s\"",
          "{\"$numberInt\":[%s]}");
  private static final List<String> EXPRESSIONS =
      List.of(
          "document.v",
          "document.v * document.w",
          "document.v / document.w",
          "document.v == document.w",
          "document.v < document.w",
          "string(document.v)",
          "int(document.v)",
          "double(document.v)",
          "size(document.v)",
          "math.round(document.v, document.w)",
          "math.least(document.v, document.w)");

  private final SplittableRandom random = new SplittableRandom(1);

  /** The simulated loop fails at a defect that a production node would only log. */
  @Test
  void everyRequestCommitsOrIsRejected() {
    int commitCount = 0;
    for (int index = 0; index < 3_000; index++) {
      Operation.DocumentOperation operation =
          random.nextInt(4) == 0
              ? new Operation.DocumentCheck(TRIPS, "a", "/v", null, generateValue(), null)
              : new Operation.DocumentExpressionSet(
                  TRIPS, "a", "/result", drawElement(EXPRESSIONS), false, Map.of(), null);
      ParticipantResponse.Executed vote =
          prepare(
              put("a", "{\"v\":%s,\"w\":%s}".formatted(generateValue(), generateValue())),
              operation);
      if (vote.rejection() == null) {
        commit(vote);
        commitCount++;
      } else {
        assertThat(vote.rejection().operationIndex()).isOne();
        send(new ParticipantRequest.Abort(vote.attempt()));
      }
    }
    assertThat(commitCount).isBetween(300, 2_700);
  }

  @Test
  void unexpectedFailureOfAComputationIsReportedAsADefect() {
    class FailingStore extends MemoryDocumentStore implements ValueMapping.Provider, ValueMapping {
      @Override
      public ValueMapping getValueMapping() {
        return this;
      }

      @Override
      public boolean areEqual(byte[] left, byte[] right) {
        throw new ArithmeticException();
      }
    }
    ParticipantFixture fixture = new ParticipantFixture(new FailingStore()) {};

    assertThatThrownBy(
            () ->
                fixture.prepare(
                    put("a", "1"), new Operation.DocumentCheck(TRIPS, "a", "", null, "1", null)))
        .hasStackTraceContaining("a computation on a request's data failed")
        .hasRootCauseInstanceOf(ArithmeticException.class);
  }

  private String generateValue() {
    return drawElement(FORMS).formatted(drawElement(NUMBERS));
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
