package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
  void outcomeQueriesThatWaitForTheDiskDoNotFillTheWindow() {
    startCluster(StoreKind.ROWS, "admission_window=2", "memtable_memory=32KiB");
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    // These cause a checkpoint, which moves the outcome to the disk.
    for (int i = 0; i < 500; i++) {
      commit(first.increment());
    }
    Host gateway = getLeader(COORDINATOR);
    gateway.machine().setMaxWorkerDelayMs(10_000);
    List<CompletableFuture<Reply>> queries =
        Stream.generate(() -> gateway.node().transactions().submit(new Request.GetOutcome(ID)))
            .limit(2)
            .toList();

    CompletableFuture<Reply> read = submitTo(gateway, first.read());
    world.runFor(20);

    assertThat(queries).noneMatch(CompletableFuture::isDone);
    assertThat(read).isCompletedWithValueMatching(Reply::isCommitted);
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

  @Test
  void transactionWhoseTimeoutPassedInTheQueueDoesNotStart() {
    startCluster(StoreKind.ROWS);
    CompletableFuture<Reply> future = new CompletableFuture<>();
    ClientCall call =
        new ClientCall(RequestWire.encode(createOneShot(ID, 100, first.increment()))) {
          @Override
          protected void onReply(Reply reply) {
            future.complete(reply);
          }
        };
    call.setQueuedMs(100);

    getLeader(COORDINATOR).node().transactions().start(call);

    assertThat(waitFor(future).status()).isEqualTo(Status.RETRY);
    assertThat(waitFor(future).error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(call(new Request.GetOutcome(ID)).status()).isEqualTo(Status.UNDECIDED);
  }

  @Test
  void timeInTheQueueOfALocalLeaderCountsTowardTheTimeout() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(COORDINATOR);
    leader.machine().pause();
    CompletableFuture<Reply> reply =
        leader.node().transactions().submit(createOneShot(ID, 50, first.increment()));
    world.runFor(60);
    leader.machine().resume();

    assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
    assertThat(reply.join().error().message()).contains("the timeout passed in the queue");
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void requestThatStaysStaleEndsAfterItsTimeout() {
    startCluster(StoreKind.ROWS);
    Gateway gateway = (Gateway) getLeader(COORDINATOR).node().transactions();
    waitFor(gateway.requireCatalogVersion(1_000_000));

    CompletableFuture<Reply> read = gateway.submit(createOneShot(null, 200, first.read()));
    CompletableFuture<Reply> write = gateway.submit(createOneShot(ID, 200, first.increment()));
    world.runFor(500);

    assertThat(read).isCompletedWithValueMatching(reply -> reply.status() == Status.RETRY);
    assertThat(write).isCompletedWithValueMatching(reply -> reply.status() == Status.UNKNOWN);
  }

  @Test
  void requestThatIsBoundAgainGetsNoNewTimeout() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(COORDINATOR);
    Gateway gateway = (Gateway) leader.node().transactions();
    waitFor(gateway.requireCatalogVersion(1_000_000));
    leader.machine().pause();
    CompletableFuture<Reply> read = gateway.submit(createOneShot(null, 200, first.read()));
    world.runFor(150);
    leader.machine().resume();
    world.runFor(100);

    assertThat(read).isCompletedWithValueMatching(reply -> reply.status() == Status.RETRY);
  }

  @Test
  void nodeThatReachesNoMetadataLeaderRefusesLongBeforeTheTimeout() {
    startCluster(StoreKind.ROWS);
    Host unadded = cluster.startJoiningHost(List.of(Role.COORDINATOR));
    world.runFor(2_500);

    CompletableFuture<Reply> read = submitTo(unadded, first.read());
    world.runFor(200);

    assertThat(read).isCompletedWithValueMatching(reply -> reply.status() == Status.RETRY);
  }

  @Test
  void stepGoesAheadOfAWaitingTransaction() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, second.read());
    Host gateway = getLeader(COORDINATOR);

    CompletableFuture<Reply> read = submitTo(gateway, first.read());
    Request step = new Request.Execute(handle, 2, List.of(first.increment()), LONG_TIMEOUT_MS);
    assertThat(waitFor(gateway.node().transactions().submit(step)).status())
        .isEqualTo(Status.ACTIVE);

    assertThat(read).as("the read waits for the step's lock").isNotDone();
  }

  private CompletableFuture<Reply> submitTo(Host gateway, Operation operation) {
    return gateway.node().transactions().submit(createOneShot(null, LONG_TIMEOUT_MS, operation));
  }
}
