package io.twofold.server;

import static io.twofold.server.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.Requests;
import io.twofold.client.ClientBuilder;
import io.twofold.client.ClientStatistics;
import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's routing and resending, against real servers with scripted replies. */
@Timeout(60)
class ClientFailoverTest {
  private static final Operation WRITE = Operations.putDocument("c", "k", "1");

  private StubCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new StubCluster(2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void resendsTheSameRequestUntilTheReplyIsFinal() {
    cluster.replyInTurn(Status.RETRY, Status.UNKNOWN, Status.COMMITTED);
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
      assertThat(cluster.received)
          .hasSize(3)
          .extracting(StubCluster.Received::request)
          .containsOnly(new Request.OneShot("id", List.of(WRITE)));
      assertThat(client.getStatistics()).isEqualTo(new ClientStatistics(1, 2));
    }
  }

  @Test
  void refusalAfterUnknownIsReportedAsUnknown() {
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      waitUntilRoutedTo(client, 0);
      for (Status refusal : List.of(Status.RETRY, Status.INVALID)) {
        cluster.replyInTurn(Status.UNKNOWN, refusal);
        assertThat(client.call(new Request.OneShot("id", List.of(WRITE), 1000)).status())
            .isEqualTo(Status.UNKNOWN);
      }
    }
  }

  @Test
  void withoutResendingEachReplyReachesTheCaller() {
    cluster.replyInTurn(Status.RETRY, Status.UNKNOWN);
    try (TwofoldClient client = cluster.createClientBuilder().resend(false).connect()) {
      assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.RETRY);
      assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.UNKNOWN);
      assertThat(cluster.received).hasSize(2);
    }
  }

  @Test
  void unansweredWriteTimesOutAsUnknownAndUnansweredReadAsRetry() {
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      waitUntilRoutedTo(client, 0);
      cluster.script = call -> new CompletableFuture<>();
      assertThat(client.call(new Request.OneShot("id", List.of(WRITE), 1000)).status())
          .isEqualTo(Status.UNKNOWN);
      assertThat(client.call(new Request.OneShot(null, List.of(), 50)).status())
          .isEqualTo(Status.RETRY);
    }
  }

  @Test
  void ignoresANodeOfAnotherClusterAtAnAdvertisedAddress() throws IOException {
    try (StubCluster foreign = new StubCluster(1)) {
      cluster.advertisedPorts.put(1, foreign.servers.getFirst().getGrpcPort());
      String address = "127.0.0.1:" + cluster.servers.getFirst().getGrpcPort();
      try (TwofoldClient client =
          TwofoldClient.builder(List.of(address)).timeout(Duration.ofSeconds(5)).connect()) {
        cluster.servers.getFirst().close();
        CompletableFuture<?> status = client.getStatus();
        CompletableFuture<Reply> reply = client.transactAsync("id", WRITE);

        assertThat(reply.join().status()).isIn(Status.RETRY, Status.UNKNOWN);
        assertThatThrownBy(status::join).hasCauseInstanceOf(TwofoldException.class);
        assertThat(foreign.received).isEmpty();
      }
    }
  }

  @Test
  void followsALeaderChange() {
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      waitUntilRoutedTo(client, 0);
      cluster.leaderIndex = 1;
      waitUntilRoutedTo(client, 1);
    }
  }

  @Test
  void leavesASilentLeaderForAnotherNode() throws IOException {
    try (PausableProxy proxy = new PausableProxy(cluster.servers.get(0).getGrpcPort())) {
      cluster.advertisedPorts.put(0, proxy.getPort());
      try (TwofoldClient client = cluster.createClientBuilder().connect()) {
        waitUntilRoutedTo(client, 0);
        proxy.pause();
        assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
        assertThat(cluster.received).extracting(StubCluster.Received::nodeIndex).containsExactly(1);
      }
    }
  }

  /** The kernel accepts connections for a socket that nothing serves, as for a paused process. */
  @Test
  void connectsAlthoughTheFirstAddressesAreSilent() throws IOException {
    try (ServerSocket firstNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ServerSocket secondNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ServerSocket thirdNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      List<String> addresses =
          Stream.of(
                  firstNode.getLocalPort(),
                  secondNode.getLocalPort(),
                  thirdNode.getLocalPort(),
                  cluster.servers.get(0).getGrpcPort())
              .map(port -> "127.0.0.1:" + port)
              .toList();

      try (TwofoldClient client = TwofoldClient.connect(addresses)) {
        assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
      }
    }
  }

  @Test
  void resendsWhatWasInFlightOnAClosedNode() {
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      waitUntilRoutedTo(client, 0);
      cluster.script =
          call ->
              call.nodeIndex() == 0
                  ? new CompletableFuture<>()
                  : StubCluster.replyWith(Status.COMMITTED);
      CompletableFuture<Reply> reply = client.transactAsync("id", WRITE);
      waitUntil("the leader has the request", () -> !cluster.received.isEmpty());
      cluster.servers.get(0).close();
      assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
      assertThat(client.await(client.getCatalog())).isEqualTo(Catalog.EMPTY);
    }
  }

  @Test
  void refusesRequestsOverMaxInFlightAndCompletesTheRestOnClose() {
    cluster.script = call -> new CompletableFuture<>();
    TwofoldClient client = cluster.createClientBuilder().maxInFlight(1).connect();
    CompletableFuture<Reply> first = client.transactAsync("first", WRITE);
    assertThat(client.transact("second", WRITE).error().code()).isEqualTo(ErrorCode.OVERLOADED);
    waitUntil("a node has the request", () -> !cluster.received.isEmpty());
    client.close();
    assertThat(first.join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(client.transact("third", WRITE).status()).isEqualTo(Status.RETRY);
  }

  @Test
  void openTransactionCommitsWhileOthersFillMaxInFlight() {
    cluster.script =
        call ->
            call.request() instanceof Request.OneShot
                ? new CompletableFuture<>()
                : StubCluster.replyWith(
                    call.request() instanceof Request.Begin ? Status.ACTIVE : Status.COMMITTED);
    try (TwofoldClient client = cluster.createClientBuilder().maxInFlight(1).connect()) {
      Reply reply =
          client.runInTransaction("id", transaction -> client.transactAsync("waiter", WRITE));
      assertThat(reply.status()).isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void matchesConcurrentRepliesToTheirRequests() {
    cluster.script =
        call ->
            CompletableFuture.supplyAsync(
                () ->
                    new Reply(
                        Requests.getId(call.request()),
                        Status.COMMITTED,
                        List.of(),
                        null,
                        false,
                        false,
                        null,
                        null));
    try (TwofoldClient client =
        cluster.createClientBuilder().ioThreads(2).timeout(Duration.ofSeconds(50)).connect()) {
      List<CompletableFuture<Reply>> replies =
          IntStream.range(0, 20_000)
              .parallel()
              .mapToObj(i -> client.transactAsync("id-" + i, WRITE))
              .toList();
      for (int i = 0; i < replies.size(); i++) {
        assertThat(replies.get(i).join())
            .isEqualTo(
                new Reply("id-" + i, Status.COMMITTED, List.of(), null, false, false, null, null));
      }
    }
  }

  @Test
  void runInTransactionRunsTheBodyAgainAfterARefusedStep() {
    cluster.replyInTurn(
        Status.ACTIVE, Status.RETRY, Status.ACTIVE, Status.ACTIVE, Status.COMMITTED);
    AtomicInteger runCount = new AtomicInteger();
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      Reply reply =
          client.runInTransaction(
              "id",
              transaction -> {
                runCount.incrementAndGet();
                transaction.execute(WRITE);
              });
      assertThat(reply.status()).isEqualTo(Status.COMMITTED);
      assertThat(runCount).hasValue(2);
    }
  }

  @Test
  void blockingOnAnIoThreadFailsInsteadOfDeadlocking() {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    cluster.script = call -> answer;
    try (TwofoldClient client = cluster.createClientBuilder().connect()) {
      CompletableFuture<Reply> nested =
          client.transactAsync("id", WRITE).thenApply(reply -> client.resolve("id"));
      answer.complete(StubCluster.replyWith(Status.COMMITTED).join());
      waitUntil("the callback has run", nested::isDone);
      assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void connectNamesTheAddressThatFailed() {
    ClientBuilder builder = cluster.createClientBuilder().timeout(Duration.ofMillis(300));
    cluster.close();
    assertThatThrownBy(builder::connect)
        .isInstanceOf(TwofoldException.class)
        .hasMessageContaining("127.0.0.1:");
  }

  private void waitUntilRoutedTo(TwofoldClient client, int nodeIndex) {
    waitUntil(
        "requests go to node " + nodeIndex,
        () -> {
          cluster.received.clear();
          IntStream.range(0, 30).forEach(i -> client.transact("probe-" + i, WRITE));
          return cluster.received.stream().allMatch(call -> call.nodeIndex() == nodeIndex);
        });
    cluster.received.clear();
  }
}
