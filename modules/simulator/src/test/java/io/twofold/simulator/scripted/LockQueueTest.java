package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.runtime.Cancellable;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A flood on one key is bounded, and delays neither other keys nor the commit that ends it. */
final class LockQueueTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void thousandsOfWaitersAreRefusedEarlyOrServedAndDelayNoOtherKey(StoreKind kind) {
    // In a write group the waiters would not reach the lock queue.
    world.setLimits(limit -> limit.name().equals("group_member_bytes") ? 1 : limit.defaultValue());
    startCluster(kind, "lock_queue_limit=200");
    Tally neighbor = createTally(first.shard());
    String handle = beginWith(ID, first.readForUpdate());
    List<CompletableFuture<Reply>> waiters = submitWaiters(3_000);
    world.runFor(100);
    assertThat(waiters)
        .filteredOn(CompletableFuture::isDone)
        .hasSize(2_800)
        .allMatch(reply -> reply.join().error().code() == ErrorCode.OVERLOADED);
    assertThat(call(createOneShot(createId(), 20, neighbor.increment())).isCommitted()).isTrue();

    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(waiters).filteredOn(reply -> waitFor(reply).isCommitted()).hasSize(200);
    assertThat(readCounts(first)).containsExactly(200L);
  }

  @ParameterizedTest
  @EnumSource
  void commitOfAPreparedHolderPassesEveryFullQueue(StoreKind kind) {
    startCluster(
        kind, "lock_queue_limit=4", "participant_attempt_limit=5", "max_running_transactions=4");
    Cancellable loss = network.drop(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    assertThat(waitFor(submit(ID, first.readForUpdate(), first.increment())).isCommitted())
        .isTrue();
    List<CompletableFuture<Reply>> waiters = submitWaiters(4);
    world.runFor(50);
    assertThat(waitFor(submit(createId(), first.increment())).error().code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(waiters).noneMatch(CompletableFuture::isDone);

    loss.cancel();
    assertThat(waiters).allMatch(reply -> waitFor(reply).isCommitted());
    assertThat(readCounts(first)).containsExactly(5L);
  }

  @ParameterizedTest
  @EnumSource
  void manySaturatedKeysLeaveRoomForOtherTransactions(StoreKind kind) {
    startCluster(kind, "participant_attempt_limit=1600", "max_running_transactions=2000");
    List<Tally> hotKeys = Stream.generate(() -> createTally(first.shard())).limit(100).toList();
    String handle =
        beginWith(ID, hotKeys.stream().map(Tally::readForUpdate).toArray(Operation[]::new));
    List<CompletableFuture<Reply>> waiters = new ArrayList<>();
    for (Tally hotKey : hotKeys) {
      waiters.addAll(submitWaiters(hotKey, 30));
      world.runFor(5);
    }

    assertThat(
            call(createOneShot(createId(), 20, first.increment(), second.increment()))
                .isCommitted())
        .isTrue();
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    long commitCount = waiters.stream().filter(reply -> waitFor(reply).isCommitted()).count();
    List<Long> counts = readCounts(hotKeys.toArray(Tally[]::new));
    assertThat(counts).allMatch(count -> count >= 4);
    assertThat(counts.stream().mapToLong(Long::longValue).sum()).isEqualTo(commitCount);
    assertThat(submitWaiters(first, 200)).allMatch(reply -> waitFor(reply).isCommitted());
  }

  /** R221. */
  @ParameterizedTest
  @EnumSource
  void requestJoinsTheQueuesOfAllItsKeysAtOnce(StoreKind kind) {
    startCluster(kind);
    Tally neighbor = createTally(first.shard());
    String firstHolder = beginWith(createId(), first.readForUpdate());
    String secondHolder = beginWith(createId(), neighbor.readForUpdate());
    CompletableFuture<Reply> wide = submit(createId(), first.read(), neighbor.read());
    world.runFor(20);
    CompletableFuture<Reply> later = submit(createId(), neighbor.increment());
    assertThat(call(createCommit(secondHolder)).isCommitted()).isTrue();
    world.runFor(40);
    assertThat(later).isNotDone();

    assertThat(call(createCommit(firstHolder)).isCommitted()).isTrue();
    assertThat(List.of(wide, later)).allMatch(reply -> waitFor(reply).isCommitted());
  }

  private List<CompletableFuture<Reply>> submitWaiters(int count) {
    return submitWaiters(first, count);
  }

  private List<CompletableFuture<Reply>> submitWaiters(Tally tally, int count) {
    return Stream.generate(() -> submit(createId(), tally.readForUpdate(), tally.increment()))
        .limit(count)
        .toList();
  }
}
