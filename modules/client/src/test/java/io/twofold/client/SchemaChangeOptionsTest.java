package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.GrpcErrors;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The resends and timeouts of schema changes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SchemaChangeOptionsTest {
  private final Throwable refusal =
      GrpcErrors.toGrpc(TwofoldException.invalid(ErrorCode.MALFORMED, "scripted"));

  @Test
  void changeIsSentOnceWithoutResend() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().resend(false).connect()) {
      node.changeFailures.addAll(List.of(io.grpc.Status.UNAVAILABLE.asException(), refusal));
      assertThatThrownBy(() -> client.createCollection("c")).isInstanceOf(TwofoldException.class);

      assertThat(node.changeTokens).hasSize(1);
    }
  }

  @Test
  void onlySendOfAChangeGetsTheWholeTimeout() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client =
            node.createClientBuilder().resend(false).timeout(Duration.ofMinutes(1)).connect()) {
      node.changeFailures.add(refusal);
      assertThatThrownBy(() -> client.createCollection("c")).isInstanceOf(TwofoldException.class);

      assertThat(node.changeTimeoutMs).isGreaterThan(10_000);
    }
  }

  @Test
  void staleChangeIsSentOnceWithoutResend() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().resend(false).connect()) {
      node.changeFailures.add(
          GrpcErrors.toGrpc(TwofoldException.invalid(ErrorCode.STALE_CHANGE, "scripted")));
      assertThatThrownBy(() -> client.createCollection("c")).isInstanceOf(TwofoldException.class);

      assertThat(node.changeTokens).hasSize(1);
    }
  }

  @Test
  void expiredChangeIsNotResent() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect()) {
      TransactionError expiry = new TransactionError(ErrorCode.EXPIRED, "scripted");
      node.changeFailures.addAll(
          List.of(GrpcErrors.toGrpc(new TwofoldException(Status.UNKNOWN, expiry)), refusal));

      assertThatThrownBy(() -> client.await(client.changeSchema(new SchemaChange.AttachTable("t"))))
          .isInstanceOfSatisfying(
              TwofoldException.class,
              failure -> {
                assertThat(failure.getStatus()).isEqualTo(Status.UNKNOWN);
                assertThat(failure.getError()).isEqualTo(expiry);
              });
      assertThat(node.changeTokens).hasSize(1);
    }
  }

  @Test
  void collectionAttachOutlastsTheDefaultTimeout() throws IOException {
    assertThat(measureTimeoutMs(new SchemaChange.AttachCollection("c"))).isGreaterThan(10_000);
  }

  @Test
  void tableAttachOutlastsTheDefaultTimeout() throws IOException {
    long timeoutMs = measureTimeoutMs(new SchemaChange.AttachTable("t"));

    assertThat(timeoutMs).isGreaterThan(10_000);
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
