package io.twofold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcErrorsTest {
  @Test
  void longListOfViolationsArrivesWhole() {
    String message = "column c has the unsupported type jsonb; ".repeat(60);

    assertThat(GrpcErrors.fromGrpc(createFailure(message), "node").getError().message())
        .isEqualTo(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%", "é", "€", "😀"})
  void truncatedMessageSaysSoAndFitsTheTrailers(String character) {
    StatusRuntimeException failure = createFailure(character.repeat(9_000));
    String description = failure.getStatus().getDescription();
    String message = GrpcErrors.fromGrpc(failure, "node").getError().message();

    assertThat(description).startsWith(character).endsWith("(truncated)");
    assertThat(message).startsWith(character).endsWith("(truncated)");
    // The description is percent-encoded, and the message is in Base64.
    assertThat(description.getBytes(UTF_8).length * 3 + message.getBytes(UTF_8).length * 4 / 3)
        .isLessThan(7_000);
  }

  private static StatusRuntimeException createFailure(String message) {
    return GrpcErrors.toGrpc(TwofoldException.invalid(ErrorCode.MALFORMED, message));
  }
}
