package io.twofold.client;

import static io.twofold.client.FakeNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.micrometer.core.instrument.search.Search;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.api.GrpcErrors;
import io.twofold.api.IdentityHeaders;
import io.twofold.api.Requests;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Routing, resending and blocking. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TwofoldClientTest {
  private static final Operation WRITE = Operations.putDocument("c", "k", "1");
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  private static final String HANDLE = new Handle(0, 1, 1, "id").format();
  private static final ChangeToken TOKEN = new ChangeToken(1, 1, 1);

  private FakeNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new FakeNode();
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void callsToAnUnavailableShardYieldMaxInFlightToOthers() {
    refuseIdsStartingWith("unavailable");
    try (TwofoldClient client =
        node.createClientBuilder().maxInFlight(100).timeout(LONG_TIMEOUT).connect()) {
      List<CompletableFuture<Reply>> refused = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        refused.add(client.transactAsync("unavailable-" + i, WRITE));
        assertThat(client.transact("healthy-" + i, WRITE).status()).isEqualTo(Status.COMMITTED);
      }
      assertThat(refused.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
          .hasSizeBetween(200, 201)
          .allMatch(reply -> reply.error().code() == ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void backupPageMayTakeLongerThanTheTimeout() {
    Duration timeout = FakeNode.BACKUP_REPLY_DELAY.minusMillis(500);
    try (TwofoldClient client = node.createClientBuilder().timeout(timeout).connect()) {
      assertThat(client.await(client.exchangeBackupMessage(new byte[] {7}))).containsExactly(7);
    }
  }

  @Test
  void onlyNewTransactionsWaitForTheRequestLimit() {
    node.initialRequestLimit = 1;
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      client.transact("first", WRITE);
      CompletableFuture<Reply> second = client.transactAsync("second", WRITE);
      client.submit(new Request.Resolve("other")).join();
      client.submit(new Request.Rollback(HANDLE)).join();
      assertThat(node.listReceivedKinds()).containsExactly("OneShot", "Resolve", "Rollback");
      node.sendRequestLimit(4);
      assertThat(second.join().status()).isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void oldestUnsentCallYieldsMaxInFlight() {
    node.initialRequestLimit = 1;
    try (TwofoldClient client =
        node.createClientBuilder().maxInFlight(1).timeout(LONG_TIMEOUT).connect()) {
      client.transact("first", WRITE);
      CompletableFuture<Reply> oldest = client.transactAsync("oldest", WRITE);
      waitUntil(() -> !client.transactAsync("newer", WRITE).isDone());
      assertThat(oldest.join().status()).isEqualTo(Status.RETRY);
      assertThat(node.received).hasSize(1);
    }
  }

  @Test
  void callThatWasKeptBackAndThenSentCountsAgainstMaxInFlight() {
    node.initialRequestLimit = 1;
    try (TwofoldClient client =
        node.createClientBuilder().maxInFlight(1).timeout(LONG_TIMEOUT).connect()) {
      client.transact("first", WRITE);
      node.script = request -> new CompletableFuture<>();
      CompletableFuture<Reply> second = client.transactAsync("second", WRITE);
      waitForTick();
      node.sendRequestLimit(10);
      waitUntil(() -> node.received.size() == 2);
      waitForTick();

      assertThat(client.transactAsync("third", WRITE))
          .isCompletedWithValueMatching(reply -> reply.error().code() == ErrorCode.OVERLOADED);
      assertThat(second).isNotDone();
    }
  }

  /** A dispatcher pings only from its tick, and the first ping may already be in transit. */
  private void waitForTick() {
    int expectedPingCount = node.pingCount.get() + 2;
    waitUntil(() -> node.pingCount.get() >= expectedPingCount);
  }

  @Test
  void beginsOfRefusedIdsAreNotAllSent() {
    node.script =
        request ->
            request instanceof Request.Begin
                ? FakeNode.succeed(request)
                : FakeNode.fail(Status.RETRY, ErrorCode.LOCK_TIMEOUT);
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      client.submit(new Request.Execute(HANDLE, 1, List.of(WRITE), 0)).join();
      Request begin = new Request.Begin("id", 0, null);
      waitUntil(
          () ->
              Stream.generate(() -> client.submit(begin).getNow(null))
                  .limit(RetryBudget.MAX_TOKENS)
                  .anyMatch(
                      reply ->
                          reply != null
                              && reply.status() == Status.RETRY
                              && reply.error().code() == ErrorCode.LOCK_TIMEOUT));
      assertThat(client.submit(new Request.Begin("new", 0, null)).join().status())
          .isEqualTo(Status.ACTIVE);
    }
  }

  @Test
  void throttledResendsAllCompleteOnceTheShardIsBack() {
    refuseIdsStartingWith("id");
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (int i = 0; i < 5_000; i++) {
        replies.add(client.transactAsync("id-" + i, WRITE));
      }
      waitUntil(() -> node.received.size() > 6_100);
      node.script = FakeNode::succeed;
      assertThat(replies).allMatch(reply -> reply.join().isCommitted());
    }
  }

  @Test
  void slowCallOnAQuietStreamIsSentOnce() throws IOException {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    try (FakeNode other = new FakeNode()) {
      node.advertisedPorts = List.of(node.getPort(), other.getPort());
      node.script = request -> answer;
      other.script = node.script;
      try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
        CompletableFuture<Reply> reply = client.transactAsync("id", WRITE);
        waitUntil(() -> node.pingCount.get() + other.pingCount.get() >= 10);
        answer.complete(FakeNode.fail(Status.ABORTED, ErrorCode.CHECK_FAILED).join());
        assertThat(reply.join().status()).isEqualTo(Status.ABORTED);
        assertThat(client.getStatistics().resends()).isZero();
      }
    }
  }

  @Test
  void refusalAfterAnUnknownSendOfAnyChangingRequestIsUnknown() {
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      node.script =
          request ->
              node.received.size() % 2 == 1
                  ? FakeNode.fail(Status.UNKNOWN, ErrorCode.UNAVAILABLE)
                  : FakeNode.fail(Status.INVALID, ErrorCode.UNAUTHENTICATED);
      for (Request request :
          List.of(
              new Request.Resolve("id"),
              new Request.Rollback(HANDLE),
              new Request.EnableFeed(TOKEN),
              new Request.DisableFeed(TOKEN))) {
        assertThat(client.call(request).status()).as("%s", request).isEqualTo(Status.UNKNOWN);
      }
      assertThat(client.getOutcome("id").status()).isEqualTo(Status.INVALID);
    }
  }

  @Test
  void schemaChangeIsRetryOnlyIfEverySendWasRefused() {
    Throwable refusal = GrpcErrors.toGrpc(TwofoldException.unavailable("scripted"));
    Throwable lostReply = io.grpc.Status.UNAVAILABLE.asRuntimeException();
    try (TwofoldClient client =
        node.createClientBuilder().timeout(Duration.ofSeconds(2)).connect()) {
      node.changeFailures.addAll(List.of(lostReply, refusal));
      for (Status expected : List.of(Status.UNKNOWN, Status.RETRY)) {
        assertThatThrownBy(
                () -> client.await(client.changeSchema(new SchemaChange.DropTable("t"), TOKEN)))
            .isInstanceOfSatisfying(
                TwofoldException.class, e -> assertThat(e.getStatus()).isEqualTo(expected));
      }
    }
  }

  @Test
  void advertisedNodeThatSendsNoClusterIdGetsNoRequest() throws IOException {
    Metadata headers = new Metadata();
    headers.put(IdentityHeaders.toKey(IdentityHeaders.CLUSTER_ID), "own");
    try (FakeNode ownNode = new FakeNode(headers)) {
      ownNode.advertisedPorts = List.of(node.getPort());
      try (TwofoldClient client = ownNode.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
        // A second stream shows that the client has rejected the first.
        waitUntil(() -> node.countStreams() > 1);

        assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
        assertThat(node.received).isEmpty();
      }
    }
  }

  @Test
  void nodeIsToldHowMuchOfTheTimeoutRemains() {
    node.script =
        request ->
            node.received.size() < 8
                ? FakeNode.fail(Status.RETRY, ErrorCode.UNAVAILABLE)
                : FakeNode.succeed(request);
    try (TwofoldClient client =
        node.createClientBuilder().timeout(Duration.ofMillis(4_900)).connect()) {
      assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
      List<Integer> timeoutsMs = node.received.stream().map(Requests::getTimeoutMs).toList();
      assertThat(timeoutsMs.get(0)).isBetween(1, 4_900);
      assertThat(timeoutsMs.get(7)).isBetween(1, timeoutsMs.get(0) - 1);
    }
  }

  @Test
  void usesTheGivenAddressWhenTheAdvertisedOnesAreUnreachable() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      node.advertisedPorts = List.of(silent.getLocalPort());
      try (TwofoldClient client = node.createClientBuilder().connect()) {
        assertThat(client.transact("id", WRITE).status()).isEqualTo(Status.COMMITTED);
        assertThat(client.await(client.getStatus()).nodes()).hasSize(1);
      }
    }
  }

  @Test
  void reconnectsToAClusterWithMoreCoordinatorShards() {
    try (TwofoldClient client = node.createClientBuilder().connect()) {
      assertThat(client.transact("before", WRITE).status()).isEqualTo(Status.COMMITTED);
      node.shardCount = 16;
      node.closeStreams();
      assertThat(client.transact("after", WRITE).status()).isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void interruptEndsABlockingCallAndPreventsTheNext() {
    Thread caller = Thread.currentThread();
    node.script =
        request -> {
          caller.interrupt();
          return new CompletableFuture<>();
        };
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      assertThat(client.transact("sent", WRITE).status()).isEqualTo(Status.UNKNOWN);
      assertThat(client.transact("unsent", WRITE).status()).isEqualTo(Status.RETRY);
      assertThatThrownBy(() -> client.await(new CompletableFuture<>()))
          .isInstanceOf(TwofoldException.class)
          .hasMessageContaining("interrupted");
      assertThat(Thread.interrupted()).isTrue();
      assertThat(node.received).hasSize(1);
    }
  }

  @Test
  void cancelledCallIsNotResent() {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    node.script = request -> answer;
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      CompletableFuture<Reply> cancelled = client.transactAsync("cancelled", WRITE);
      client.transactAsync("resent", WRITE);
      waitUntil(() -> node.received.size() == 2);
      cancelled.cancel(false);
      answer.complete(FakeNode.fail(Status.RETRY, ErrorCode.UNAVAILABLE).join());
      waitUntil(() -> node.received.size() > 6);
      assertThat(node.received).map(Requests::getId).containsOnlyOnce("cancelled");
    }
  }

  @Test
  void stepPassesABacklogWhoseLateCallsAreNeverSent() {
    CompletableFuture<Void> nodeResumed = new CompletableFuture<>();
    node.script =
        request -> {
          nodeResumed.join();
          return FakeNode.succeed(request);
        };
    Operation largeWrite = Operations.putDocument("c", "k", "1".repeat(100_000));
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        replies.add(client.transactAsync("backlog-" + i, largeWrite));
      }
      waitUntil(() -> !node.received.isEmpty());
      Reply lateReply = client.call(new Request.OneShot("late", List.of(WRITE), 1));
      replies.add(client.submit(new Request.Commit(HANDLE, 1, List.of(), 0)));
      nodeResumed.complete(null);

      assertThat(lateReply.status()).isEqualTo(Status.RETRY);
      assertThat(replies).allMatch(reply -> reply.join().isCommitted());
      assertThat(node.received).map(Requests::getId).doesNotContain("late");
      assertThat(node.listReceivedKinds().indexOf("Commit")).isBetween(0, 199);
    }
  }

  @Test
  void lateStepIsSentSoThatItsLocksAreFreed() {
    try (TwofoldClient client = node.createClientBuilder().timeout(LONG_TIMEOUT).connect()) {
      CompletableFuture<Reply> answer = new CompletableFuture<>();
      node.script = request -> answer;
      CompletableFuture<?> callback =
          client
              .transactAsync("id", WRITE)
              .thenRun(
                  () -> {
                    client.submit(new Request.OneShot("late", List.of(WRITE), 1));
                    client.submit(new Request.Commit(HANDLE, 1, List.of(), 1));
                    // Both timeouts pass while this callback occupies the I/O thread.
                    long endNanos = System.nanoTime() + 2_000_000;
                    waitUntil(() -> System.nanoTime() - endNanos > 0);
                  });
      answer.complete(FakeNode.succeed(new Request.Resolve("id")).join());
      callback.join();

      client.resolve("last");
      assertThat(node.listReceivedKinds()).containsExactly("OneShot", "Commit", "Resolve");
    }
  }

  @Test
  void metricsCountFinalRepliesAndResends() {
    node.script =
        request ->
            node.received.size() == 1
                ? FakeNode.fail(Status.RETRY, ErrorCode.DEADLOCK)
                : FakeNode.fail(Status.ABORTED, ErrorCode.CHECK_FAILED);
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    try (TwofoldClient client = node.createClientBuilder().connect()) {
      new TwofoldClientMetrics(client, "cluster", "a").bindTo(registry);
      client.transact("id", WRITE);
      Search timers =
          registry
              .find("twofold.client.requests")
              .tags(
                  "cluster",
                  "a",
                  "request",
                  "one_shot",
                  "status",
                  "ABORTED",
                  "code",
                  "CHECK_FAILED");
      waitUntil(() -> timers.timer() != null && timers.timer().count() == 1);
      assertThat(registry.get("twofold.client.requests").timers()).hasSize(1);
      assertThat(registry.get("twofold.client.resends").functionCounter().count()).isEqualTo(1);
      assertThat(registry.get("twofold.client.in.flight").gauge().value()).isZero();
    }
  }

  private void refuseIdsStartingWith(String prefix) {
    node.script =
        request ->
            Requests.getId(request).startsWith(prefix)
                ? FakeNode.fail(Status.RETRY, ErrorCode.UNAVAILABLE)
                : FakeNode.succeed(request);
  }
}
