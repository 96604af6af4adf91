package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.runtime.Cancellable;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The orders that keep queued requests from deadlocking one after another. */
final class LockOrderTest extends ScriptedCluster {
  private static final String WOUND_COUNTER = "twofold.deadlock.wounds";

  @Test
  void requestsThatReachTwoQueuesInDifferentOrdersDoNotDeadlock() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(ID, first.readForUpdate(), second.readForUpdate());
    Cancellable loss =
        network.drop(matchRequests(ParticipantRequest.Execute.class, second.shard()));
    CompletableFuture<Reply> earlier =
        submit(createId(), first.readForUpdate(), second.readForUpdate());
    world.runFor(10);
    loss.cancel();
    CompletableFuture<Reply> later =
        submit(createId(), first.readForUpdate(), second.readForUpdate());
    world.runFor(700);

    call(new Request.Rollback(holder));

    assertThat(List.of(earlier, later)).allMatch(reply -> waitFor(reply).isCommitted());
    assertThat(world.getCounter(WOUND_COUNTER)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "0, -2000", "300, 0", "3600000, -3600000"})
  void wrongClockLetsNoLaterRequestOvertakeAWaiter(long earlierOffsetMs, long laterOffsetMs) {
    coordinatorShardCount = 3;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    ShardId laterShard = new ShardId(Role.COORDINATOR, 1);
    assertThat(getLeader(laterShard)).isNotEqualTo(getLeader(COORDINATOR));
    getLeader(COORDINATOR).machine().setWallClockOffsetMs(earlierOffsetMs);
    getLeader(laterShard).machine().setWallClockOffsetMs(laterOffsetMs);
    world.runFor(2_000);
    String holder = beginWith(ID, first.readForUpdate());
    CompletableFuture<Reply> earlier = submit(createIdOn(COORDINATOR), first.increment());
    world.runFor(100);
    String later = call(new Request.Begin(createIdOn(laterShard), LONG_TIMEOUT_MS, null)).handle();
    var _ = submit(createStep(later, 1, first.readForUpdate()));
    world.runFor(20);

    call(new Request.Rollback(holder));
    world.runFor(100);

    assertThat(earlier).isCompletedWithValueMatching(Reply::isCommitted);
  }

  @Test
  void afterADeadlockANewWriteAwaitsItsRowWithoutTheDocument() {
    Tally document = startClusterWithDeadlock();

    assertThat(isReadableWhileAWriteAwaitsItsRow(document)).isTrue();
    world.runFor(10_000);
    assertThat(isReadableWhileAWriteAwaitsItsRow(document)).isFalse();
    assertThat(readCounts(first, document)).containsExactly(3L, 3L);
  }

  @Test
  void rejectionByARowDoesNotHideThatOfAnEarlierDocumentOperation() {
    Tally document = startClusterWithDeadlock();

    Reply reply = waitFor(submit(createId(), document.insert(), first.insert()));

    assertThat(reply.status()).isEqualTo(Status.ABORTED);
    assertThat(reply.error().operationIndex()).isZero();
  }

  /** Returns a document whose write has been the victim of a deadlock, and has then committed. */
  private Tally startClusterWithDeadlock() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    String holder = beginWith(ID, first.readForUpdate());
    CompletableFuture<Reply> victim = submit(createId(), first.increment(), document.increment());
    world.runFor(20);
    call(createCommit(holder, document.read()));
    assertThat(waitFor(victim).isCommitted()).isTrue();
    assertThat(world.getCounter(WOUND_COUNTER)).isOne();
    return document;
  }

  private boolean isReadableWhileAWriteAwaitsItsRow(Tally document) {
    String holder = beginWith(createId(), first.readForUpdate());
    CompletableFuture<Reply> write = submit(createId(), first.increment(), document.increment());
    world.runFor(20);
    Reply read = call(createOneShot(createId(), SHORT_TIMEOUT_MS, document.read()));
    call(new Request.Rollback(holder));
    assertThat(waitFor(write).isCommitted()).isTrue();
    return read.isCommitted();
  }
}
