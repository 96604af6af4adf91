package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client tells a slow upload from a silent node. */
@Timeout(90)
final class SlowUploadTest {
  private static final int UPLOAD_BYTES_PER_SECOND = 100_000;

  @AutoClose private final StubCluster cluster = new StubCluster(1);

  @AutoClose
  private final PausableProxy proxy = new PausableProxy(cluster.servers.getFirst().getGrpcPort());

  @AutoClose private final TwofoldClient client;

  SlowUploadTest() throws IOException {
    proxy.uploadBytesPerSecond = UPLOAD_BYTES_PER_SECOND;
    cluster.advertisedPorts.put(0, proxy.getPort());
    client =
        TwofoldClient.builder(List.of("127.0.0.1:" + proxy.getPort()))
            .ioThreads(1)
            .timeout(Duration.ofMinutes(1))
            .connect();
  }

  @Test
  void slowUploadIsNotRestarted() {
    String json = '"' + "x".repeat(15 * UPLOAD_BYTES_PER_SECOND) + '"';
    CompletableFuture<Reply> reply =
        client.transactAsync("id", Operations.putDocument("c", "k", json));
    Waiting.waitUntil(
        "the upload ends", () -> reply.isDone() || client.getStatistics().resends() > 0);

    assertThat(client.getStatistics().resends()).isZero();
    assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
  }

  /** The node sees whole HTTP/2 frames of 16 KiB, each of which takes 6.5 s at this rate. */
  @Test
  void uploadWhoseFramesOutlastTheSilenceTimeoutArrives() {
    assertThat(client.transact("first", Operations.putDocument("c", "k", "1")).isCommitted())
        .isTrue();
    proxy.uploadBytesPerSecond = 2_500;

    Reply reply = client.transact("id", Operations.putDocument("c", "k", "1".repeat(25_000)));

    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadOfAnEndedCallDoesNotBlockLaterCalls(boolean isCancelled) {
    Operation smallPut = Operations.putDocument("c", "k", "1");
    assertThat(client.transact("first", smallPut).status()).isEqualTo(Status.COMMITTED);
    String json = '"' + "x".repeat(100 * UPLOAD_BYTES_PER_SECOND) + '"';
    CompletableFuture<Reply> large =
        client.submit(
            new Request.OneShot(
                "large", List.of(Operations.putDocument("c", "k", json)), isCancelled ? 0 : 2000));
    if (isCancelled) {
      Waiting.waitUntil(
          "the upload starts", () -> proxy.uploadedBytes.get() > UPLOAD_BYTES_PER_SECOND);
      large.cancel(false);
    } else {
      assertThat(large.join().isCommitted()).isFalse();
    }

    assertThat(client.call(new Request.OneShot("small", List.of(smallPut), 15_000)).status())
        .isEqualTo(Status.COMMITTED);
  }
}
