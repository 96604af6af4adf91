package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeSharesTest {
  private static final int MAX_IN_FLIGHT = 40;
  private static final ShardMap SHARD_MAP = ShardMap.createFounding(new ShardCounts(2, 1, 1));

  private int idCount;

  @Test
  void backlogOfASlowNodeFailsNoCallOfAnotherAndDrainsOnceTheNodeAnswers() throws IOException {
    try (FakeNode slow = new FakeNode();
        FakeNode healthy = new FakeNode()) {
      for (FakeNode node : List.of(slow, healthy)) {
        node.shardCount = 2;
        node.advertisedPorts = List.of(slow.getPort(), healthy.getPort());
      }
      slow.ledShardEnd = 1;
      healthy.leaderlessShardCount = 1;
      try (TwofoldClient client = slow.createClientBuilder().maxInFlight(MAX_IN_FLIGHT).connect()) {
        while (slow.received.isEmpty() || healthy.received.isEmpty()) {
          submitTo(client, 0).join();
          submitTo(client, 1).join();
        }
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        slow.script = request -> resumption.thenCompose(unused -> FakeNode.succeed(request));
        slow.received.clear();

        List<CompletableFuture<Reply>> backlog = new ArrayList<>();
        for (int index = 0; index < 3 * MAX_IN_FLIGHT; index++) {
          backlog.add(submitTo(client, 0));
          assertThat(submitTo(client, 1).join().isCommitted()).isTrue();
        }

        FakeNode.waitUntil(() -> slow.received.size() == MAX_IN_FLIGHT / 2);
        resumption.complete(null);
        assertThat(backlog)
            .filteredOn(reply -> reply.join().isCommitted())
            .hasSizeGreaterThanOrEqualTo(MAX_IN_FLIGHT - 2);
      }
    }
  }

  private CompletableFuture<Reply> submitTo(TwofoldClient client, int shardIndex) {
    String id;
    do {
      id = "id@" + (1_800_000_000_000L + idCount++);
    } while (SHARD_MAP.locateId(id).index() != shardIndex);
    return client.submit(
        new Request.OneShot(id, List.of(Operations.putDocument("c", "k", "1")), 30_000));
  }
}
