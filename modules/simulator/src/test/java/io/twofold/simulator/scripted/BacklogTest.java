package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BacklogTest extends ScriptedCluster {
  @Test
  void burstAboveTheLimitIsRefusedAndTheNodeAcceptsWorkAfterIt() {
    startCluster(StoreKind.ROWS, "max_queued_requests=10", "admission_window=2");
    for (Host gateway : List.of(getLeader(COORDINATOR), findFollowerGateway())) {
      for (int round = 0; round < 2; round++) {
        List<CompletableFuture<Reply>> futures = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
          futures.add(submitTo(gateway, first.read()));
        }
        List<Reply> replies = futures.stream().map(this::waitFor).toList();
        assertThat(replies).filteredOn(Reply::isCommitted).hasSizeBetween(10, 12);
        assertThat(replies)
            .filteredOn(reply -> !reply.isCommitted())
            .allMatch(reply -> reply.error().code() == ErrorCode.OVERLOADED);
      }
    }
  }

  @Test
  void requestsThatWaitForALockDoNotCountTowardTheLimit() {
    startCluster(StoreKind.ROWS, "max_queued_requests=4");
    beginWith(ID, first.increment());
    for (Host gateway : List.of(getLeader(COORDINATOR), findFollowerGateway())) {
      List<CompletableFuture<Reply>> waiters = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        waiters.add(submitTo(gateway, first.read()));
      }
      world.runFor(100);
      assertThat(waiters).noneMatch(CompletableFuture::isDone);
      assertThat(waitFor(submitTo(gateway, second.read())).isCommitted()).isTrue();
    }
  }

  @Test
  void silentShardFillsNeitherTheWindowNorTheLimitOfOtherShards() {
    startCluster(StoreKind.ROWS, "max_running_transactions=20", "admission_window=4");
    Host gateway = getLeader(COORDINATOR);
    Interceptor answers =
        network.hold(Messages.matchResponses(ParticipantResponse.Executed.class, first.shard()));
    List<CompletableFuture<Reply>> waiters = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      waiters.add(submitTo(gateway, first.read()));
      world.runFor(20);
    }

    CompletableFuture<Reply> unrelated = submitTo(gateway, second.read());
    world.runFor(20);
    assertThat(unrelated).isCompletedWithValueMatching(Reply::isCommitted);
    answers.release();
    assertThat(waiters.stream().map(this::waitFor))
        .filteredOn(reply -> !reply.isCommitted())
        .hasSize(84)
        .allMatch(reply -> reply.error().message().contains(first.shard() + " has used its share"));
  }

  private CompletableFuture<Reply> submitTo(Host gateway, Operation operation) {
    return gateway.node().transactions().submit(createOneShot(null, LONG_TIMEOUT_MS, operation));
  }
}
