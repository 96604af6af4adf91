package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client moves a slow upload to another node, but only once. */
@Timeout(90)
final class UploadFailoverTest {
  @AutoClose private final StubCluster cluster = new StubCluster(2);

  @AutoClose
  private final PausableProxy leaderProxy =
      new PausableProxy(cluster.servers.getFirst().getGrpcPort());

  @AutoClose
  private final PausableProxy followerProxy =
      new PausableProxy(cluster.servers.getLast().getGrpcPort());

  @AutoClose private TwofoldClient client;

  UploadFailoverTest() throws IOException {}

  private void connectClient(boolean resend) {
    cluster.advertisedPorts.put(0, leaderProxy.getPort());
    cluster.advertisedPorts.put(1, followerProxy.getPort());
    client =
        TwofoldClient.builder(List.of("127.0.0.1:" + leaderProxy.getPort()))
            .ioThreads(1)
            .resend(resend)
            .timeout(Duration.ofSeconds(30))
            .connect();
    moveLeadership(1);
    moveLeadership(0);
  }

  @Test
  void slowUploadMovesToANodeWithAFastLink() {
    connectClient(true);
    leaderProxy.uploadBytesPerSecond = 100_000;

    assertThat(putDocument(4_000_000)).isEqualTo(Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadCompletesIfEveryLinkIsSlow(boolean resend) {
    connectClient(resend);
    // An HTTP/2 frame of 16 KiB takes longer than the client's shortest silence timeout.
    leaderProxy.uploadBytesPerSecond = 25_000;
    followerProxy.uploadBytesPerSecond = 25_000;

    assertThat(putDocument(200_000)).isEqualTo(Status.COMMITTED);
  }

  /** Returns once the client has a ready stream to the node, and routes to it. */
  private void moveLeadership(int nodeIndex) {
    cluster.leaderIndex = nodeIndex;
    Waiting.waitUntil(
        "calls go to node " + nodeIndex,
        () -> {
          cluster.received.clear();
          for (int i = 0; i < 20; i++) {
            assertThat(putDocument(1)).isEqualTo(Status.COMMITTED);
          }
          return cluster.received.stream().allMatch(call -> call.nodeIndex() == nodeIndex);
        });
  }

  private Status putDocument(int byteCount) {
    String json = '"' + "x".repeat(byteCount) + '"';
    return client.transact("id", Operations.putDocument("c", "k", json)).status();
  }
}
