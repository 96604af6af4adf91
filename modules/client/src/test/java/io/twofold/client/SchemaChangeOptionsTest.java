package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.api.GrpcErrors;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The resends and timeouts of schema changes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SchemaChangeOptionsTest {
  private final Throwable refusal =
      GrpcErrors.toGrpc(TwofoldException.invalid(ErrorCode.MALFORMED, "scripted"));

  @Test
  @ExpectedToFail(
      value = "unary calls ignore resend(false)",
      withExceptions = MultipleFailuresError.class)
  void changeIsSentOnceWithoutResend() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().resend(false).connect()) {
      node.changeFailures.addAll(List.of(io.grpc.Status.UNAVAILABLE.asException(), refusal));
      assertThatThrownBy(() -> client.createCollection("c")).isInstanceOf(TwofoldException.class);

      assertSoftly(softly -> softly.assertThat(node.changeTokens).hasSize(1));
    }
  }

  @Test
  void collectionAttachOutlastsTheDefaultTimeout() throws IOException {
    assertThat(measureTimeoutMs(new SchemaChange.AttachCollection("c"))).isGreaterThan(10_000);
  }

  @Test
  void tableAttachOutlastsTheDefaultTimeout() throws IOException {
    long timeoutMs = measureTimeoutMs(new SchemaChange.AttachTable("t"));

    assertSoftly(softly -> softly.assertThat(timeoutMs).isGreaterThan(10_000));
  }

  private long measureTimeoutMs(SchemaChange change) throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect()) {
      node.changeFailures.add(refusal);
      assertThatThrownBy(client.changeSchema(change)::join)
          .hasCauseInstanceOf(TwofoldException.class);
      assertThat(node.changeTokens).isNotEmpty();
      return node.changeTimeoutMs;
    }
  }
}
