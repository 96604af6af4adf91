package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The client with unusual host names, outdated nodes and slow links. */
@Timeout(60)
final class ConnectivityTest {
  private static final int UPLOAD_BYTES_PER_SECOND = 100_000;

  @Test
  @ExpectedToFail(
      value = "gRPC rejects the host name, and its exception cancels the dispatcher's timer",
      withExceptions = MultipleFailuresError.class)
  void callIsAnsweredIfAnAdvertisedHostHasAnUnderscore() throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.advertisedHost = "node_1.localhost";
      try (TwofoldClient client = node.createClientBuilder().connect()) {
        CompletableFuture<Reply> reply =
            client.transactAsync("id", Operations.putDocument("c", "k", "1"));

        Reply answer = reply.copy().completeOnTimeout(null, 4, TimeUnit.SECONDS).join();
        assertSoftly(softly -> softly.assertThat(answer).as("the reply after 4 s").isNotNull());
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "status calls stay with the node that answered last, even if it knows no leader",
      withExceptions = MultipleFailuresError.class)
  void nodeListIsNotAlwaysTakenFromARemovedNode() throws IOException {
    try (FakeNode removed = new FakeNode();
        FakeNode member = new FakeNode();
        FakeNode added = new FakeNode()) {
      removed.leaderlessShardCount = removed.shardCount;
      removed.advertisedPorts = List.of(removed.getPort(), member.getPort());
      member.advertisedPorts = List.of(member.getPort(), added.getPort());
      try (TwofoldClient client = removed.createClientBuilder().connect()) {
        List<Integer> ports =
            Stream.generate(() -> client.getStatus().join())
                .limit(3)
                .flatMap(status -> status.nodes().stream())
                .map(ClusterStatus.NodeStatus::grpcPort)
                .toList();

        assertSoftly(softly -> softly.assertThat(ports).contains(added.getPort()));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "only inbound bytes count as progress of a stream",
      withExceptions = MultipleFailuresError.class)
  void slowUploadIsNotRestarted() throws IOException {
    try (FakeNode node = new FakeNode();
        ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      new Thread(() -> acceptConnections(proxy, node.getPort())).start();
      node.advertisedPorts = List.of(proxy.getLocalPort());
      try (TwofoldClient client =
          TwofoldClient.builder(List.of("127.0.0.1:" + proxy.getLocalPort()))
              .ioThreads(1)
              .timeout(Duration.ofMinutes(1))
              .connect()) {
        String json = '"' + "x".repeat(15 * UPLOAD_BYTES_PER_SECOND) + '"';
        CompletableFuture<Reply> reply =
            client.transactAsync("id", Operations.putDocument("c", "k", json));
        FakeNode.waitUntil(() -> reply.isDone() || client.getStatistics().resends() > 0);

        assertSoftly(softly -> softly.assertThat(client.getStatistics().resends()).isZero());
        assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
      }
    }
  }

  private static void acceptConnections(ServerSocket proxy, int targetPort) {
    try {
      while (true) {
        Socket client = proxy.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        new Thread(() -> forwardBytes(client, server, UPLOAD_BYTES_PER_SECOND)).start();
        new Thread(() -> forwardBytes(server, client, Integer.MAX_VALUE)).start();
      }
    } catch (IOException closed) {
      // The test has closed the proxy.
    }
  }

  private static void forwardBytes(Socket source, Socket destination, int bytesPerSecond) {
    try (source;
        destination) {
      byte[] buffer = new byte[1024];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        destination.getOutputStream().write(buffer, 0, length);
        Thread.sleep(1_000L * length / bytesPerSecond);
      }
    } catch (IOException | InterruptedException closed) {
      // One side has closed the connection.
    }
  }
}
