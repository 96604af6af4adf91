package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client with unusual host names, outdated nodes and congested connections. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConnectivityTest {
  private static final Operation PUT = Operations.putDocument("c", "k", "1");

  @ParameterizedTest
  @ValueSource(strings = {"node_1.localhost", "node-.localhost", "::1%missing"})
  void callIsAnsweredIfAnAdvertisedHostIsNotValidInAUri(String host) throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.advertisedHost = host;
      try (TwofoldClient client = node.createClientBuilder().connect()) {
        assertThat(client.transactAsync("id", PUT))
            .succeedsWithin(Duration.ofSeconds(15))
            .matches(Reply::isCommitted);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"node_1.localhost:0", "[::1]:0", "[:]:0", "127.0.0.1:99999"})
  void connectSkipsAnUnusableAddress(String address) throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client =
            TwofoldClient.connect(List.of(address, "127.0.0.1:" + node.getPort()))) {
      assertThat(client.transact("id", PUT).status()).isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void addedNodeIsLearnedWhileARemovedNodeStillAnswers() throws IOException {
    try (FakeNode removed = new FakeNode();
        FakeNode member = new FakeNode();
        FakeNode added = new FakeNode()) {
      removed.knowsLeaders = false;
      removed.advertisedPorts = List.of(removed.getPort(), member.getPort());
      member.advertisedPorts = List.of(member.getPort(), added.getPort());
      added.advertisedPorts = member.advertisedPorts;
      for (FakeNode node : List.of(removed, member)) {
        node.leaderlessShardCount = node.shardCount;
        node.script = request -> FakeNode.fail(Status.RETRY, ErrorCode.UNAVAILABLE);
      }
      try (TwofoldClient client =
          removed.createClientBuilder().timeout(Duration.ofSeconds(25)).connect()) {
        assertThat(client.transact("id", PUT).status()).isEqualTo(Status.COMMITTED);

        assertThat(client.getStatus().join().nodes())
            .map(ClusterStatus.NodeStatus::grpcPort)
            .contains(added.getPort());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statusOfARemovedNodeIsReturnedOnlyIfNoMemberAnswers(boolean isPeerMember)
      throws IOException {
    try (FakeNode removed = new FakeNode();
        FakeNode peer = new FakeNode()) {
      removed.shardWarnings = List.of(ClusterStatus.REMOVED_NODE_WARNING);
      removed.advertisedPorts = List.of(removed.getPort(), peer.getPort());
      peer.shardWarnings = isPeerMember ? List.of() : removed.shardWarnings;
      try (TwofoldClient client = removed.createClientBuilder().connect()) {
        assertThat(client.getStatus().join().isFromRemovedNode()).isNotEqualTo(isPeerMember);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusWithoutLeadersIsReplacedOnlyIfAMemberOmitsItsNode(boolean isRemoved)
      throws IOException {
    try (FakeNode isolated = new FakeNode();
        FakeNode member = new FakeNode()) {
      isolated.knowsLeaders = false;
      isolated.advertisedPorts = List.of(isolated.getPort(), member.getPort());
      member.advertisedPorts = isRemoved ? List.of(member.getPort()) : isolated.advertisedPorts;
      try (TwofoldClient client = isolated.createClientBuilder().connect()) {
        assertThat(client.getStatus().join().shards().get(0).leader())
            .isEqualTo(isRemoved ? "n" : null);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_100})
  void statusWithoutLeadersIsReplacedByThatOfAnotherGivenAddress(int handshakeMs)
      throws IOException {
    try (FakeNode isolated = new FakeNode();
        FakeNode member = new FakeNode();
        DelayingProxy proxy = new DelayingProxy(member.getPort(), Duration.ofMillis(handshakeMs))) {
      isolated.knowsLeaders = false;
      isolated.advertisedPorts = List.of(isolated.getPort(), proxy.getPort());
      member.advertisedPorts = isolated.advertisedPorts;
      try (TwofoldClient client =
          TwofoldClient.connect(List.of("127.0.0.1:" + isolated.getPort(), proxy.getAddress()))) {
        assertThat(client.getStatus().join().shards().get(0).leader()).isNotNull();
      }
    }
  }

  @Test
  void statusOfANodeThatHasNotBeenAddedIsReplaced() throws IOException {
    try (FakeNode unlisted = new FakeNode();
        FakeNode member = new FakeNode()) {
      unlisted.knowsLeaders = false;
      unlisted.advertisedPorts = List.of(member.getPort());
      try (TwofoldClient client = unlisted.createClientBuilder().connect()) {
        assertThat(client.getStatus().join().shards().get(0).leader()).isNotNull();
      }
    }
  }

  @Test
  void statusOfRemovedNodesThatReachEachOtherIsReplaced() throws IOException {
    try (FakeNode removed = new FakeNode();
        FakeNode otherRemoved = new FakeNode();
        FakeNode member = new FakeNode()) {
      removed.knowsLeaders = false;
      otherRemoved.knowsLeaders = false;
      removed.advertisedPorts =
          List.of(removed.getPort(), otherRemoved.getPort(), member.getPort());
      removed.reachablePorts = List.of(otherRemoved.getPort());
      try (TwofoldClient client = removed.createClientBuilder().connect()) {
        assertThat(client.getStatus().join().shards().get(0).leader()).isNotNull();
      }
    }
  }

  @Test
  void resolvesThatTimeOutOnACongestedConnectionAreNotSent() throws IOException {
    int callCount = 100_000; // 13 MB, which is more than the largest flow control window.
    try (FakeNode node = new FakeNode()) {
      node.readGate = new CompletableFuture<>();
      try (TwofoldClient client =
          node.createClientBuilder().timeout(Duration.ofSeconds(2)).connect()) {
        Request resolve = new Request.Resolve("x".repeat(Limits.MAX_ID_BYTES));
        List<CompletableFuture<Reply>> replies =
            Stream.generate(() -> client.submit(resolve)).limit(callCount).toList();
        long unknownCount =
            replies.stream().filter(reply -> reply.join().status() == Status.UNKNOWN).count();
        node.readGate.complete(null);
        assertThat(client.call(new Request.OneShot("id", List.of(PUT), 30_000)).error()).isNull();

        assertThat(node.received.stream().filter(resolve::equals).count())
            .isLessThan(callCount * 3L / 4)
            .isLessThanOrEqualTo(unknownCount);
      }
    }
  }
}
