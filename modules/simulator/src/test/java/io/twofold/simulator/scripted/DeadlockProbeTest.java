package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The speed, accuracy and cost of deadlock probes, on three coordinator shards. */
final class DeadlockProbeTest extends ScriptedCluster {
  private static final int SHARD_COUNT = 3;

  /** From the submission of the request that closes a cycle to the victim's reply. */
  private static final long MAX_BREAK_TIME_MS = 15;

  private Tally otherStoreTally;

  private record CycleReplies(CompletableFuture<Reply> older, CompletableFuture<Reply> younger) {}

  @ParameterizedTest
  @EnumSource
  void everyCycleIsBrokenInTimeWithOneVictim(StoreKind kind) {
    startCoordinatorShards(kind);
    int cycleCount = 100;
    for (int index = 0; index < cycleCount; index++) {
      assertYoungerIsVictim(
          createCycle(index, index / SHARD_COUNT, otherStoreTally), MAX_BREAK_TIME_MS);
    }
    assertThat(countVictims()).isEqualTo(cycleCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void cyclesAreBrokenWhileACoordinatorShardHasNoLeader(int shardIndex) {
    startCoordinatorShards(StoreKind.ROWS);
    network.drop(matchEndpoint(Endpoint.RAFT, getCoordinator(shardIndex)));
    world.runFor(2_000);

    for (int index = 0; index < 30; index++) {
      assertYoungerIsVictim(
          createCycle(shardIndex + 1, shardIndex + 1 + index % 2, second), MAX_BREAK_TIME_MS);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COORDINATOR", "ROW", "DOCUMENT"})
  void cyclesAreBrokenJustAfterAFailover(Role role) {
    startCoordinatorShards(StoreKind.ROWS);
    ShardId shard =
        switch (role) {
          case ROW -> first.shard();
          case DOCUMENT -> otherStoreTally.shard();
          default -> COORDINATOR;
        };
    getLeader(shard).machine().pause();
    // The first cycle's requests wait for the election, so it forms right after that.
    world.runFor(100);

    for (int index = 0; index < 30; index++) {
      assertYoungerIsVictim(createCycle(0, index + 1, otherStoreTally), MAX_BREAK_TIME_MS);
    }
  }

  @Test
  void lostProbesAreRepeated() {
    startCoordinatorShards(StoreKind.ROWS);
    Cancellable loss = network.drop(DeadlockProbeTest::isDeadlockMessage);
    CycleReplies replies = createCycle(0, 1, otherStoreTally);
    world.runFor(20);
    assertThat(replies.younger()).isNotDone();

    loss.cancel();

    assertYoungerIsVictim(replies, 75);
  }

  /** R87. */
  @Test
  void cycleWhoseMemberEndedBehindTheProbeHasNoVictim() {
    startCoordinatorShards(StoreKind.ROWS);
    String oldest = beginOn(0, first.readForUpdate());
    String middle = beginOn(1, second.readForUpdate());
    String youngest = beginOn(2, otherStoreTally.readForUpdate());
    var _ = submit(createStep(middle, 2, otherStoreTally.increment()));
    world.runFor(10);
    Interceptor probes = network.hold(matchEndpoint(Endpoint.DEADLOCK_PROBES, getCoordinator(2)));
    // The oldest stays open, and so keeps the lock on which the delayed probe started.
    CompletableFuture<Reply> oldestStep = submit(createStep(oldest, 2, second.increment()));
    world.runFor(5);
    CompletableFuture<Reply> oneShot = submit(createId(), first.increment());
    world.runFor(10);
    call(new Request.Rollback(middle));
    assertThat(waitFor(oldestStep).error()).isNull();
    CompletableFuture<Reply> youngestReply = submit(createCommit(youngest, first.increment()));
    world.runFor(10);

    probes.release();
    world.runFor(20);

    assertThat(countVictims()).isZero();
    assertThat(List.of(submit(createCommit(oldest)), oneShot, youngestReply))
        .allMatch(reply -> waitFor(reply).isCommitted());
  }

  @Test
  void longCycleHasOneVictim() {
    startCoordinatorShards(StoreKind.ROWS);
    int length = 40;
    List<Tally> rows = new ArrayList<>();
    List<String> handles = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      rows.add(createTally(first.shard()));
      handles.add(beginOn(index, rows.getLast().readForUpdate()));
    }
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      Operation write = rows.get((index + 1) % length).increment();
      replies.add(submit(createCommit(handles.get(index), write)));
    }

    world.runUntil("the victim is answered", 200, replies.getLast()::isDone);

    assertThat(replies.removeLast().join().error().code()).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(replies).allMatch(reply -> waitFor(reply).isCommitted());
  }

  @Test
  void uncontendedTransactionsSendNoProbe() {
    startCoordinatorShards(StoreKind.ROWS);
    Interceptor messages = network.record(DeadlockProbeTest::isDeadlockMessage);
    for (int index = 0; index < 20; index++) {
      commit(first.increment(), otherStoreTally.increment());
      world.runFor(20);
    }
    assertThat(messages.messages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500})
  void messagesGrowLinearlyWithTheQueueOfOneKey(int waiterCount) {
    startCoordinatorShards(StoreKind.ROWS);
    String holder = beginOn(0, first.readForUpdate());
    Interceptor messages = network.record(DeadlockProbeTest::isDeadlockMessage);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < waiterCount; index++) {
      replies.add(submit(createId(), first.readForUpdate(), first.increment(), second.increment()));
    }
    world.runFor(20);
    call(new Request.Rollback(holder));

    assertThat(replies).allMatch(reply -> waitFor(reply).isCommitted());
    assertThat(messages.messages().size()).isBetween(1, 8 * waiterCount);
    assertThat(countVictims()).isZero();
  }

  @Test
  void escrowHoldersGetOneProbeForEachCoordinatorShard() {
    startCoordinatorShards(StoreKind.ROWS);
    for (int index = 0; index < 60; index++) {
      beginOn(index, first.increment());
    }
    Interceptor messages = network.record(DeadlockProbeTest::isDeadlockMessage);

    CompletableFuture<Reply> reader = submit(createId(), first.read(), otherStoreTally.increment());
    world.runFor(20);

    assertThat(reader).isNotDone();
    assertThat(messages.messages()).hasSize(SHARD_COUNT);
  }

  private void startCoordinatorShards(StoreKind kind) {
    coordinatorShardCount = SHARD_COUNT;
    startCluster(kind);
    cluster.waitUntilSettled();
    otherStoreTally = createTallyInOtherStore();
  }

  /** Deadlocks two transactions on {@link #first} and {@code other}. */
  private CycleReplies createCycle(int olderShardIndex, int youngerShardIndex, Tally other) {
    String older = beginOn(olderShardIndex, first.readForUpdate());
    String younger = beginOn(youngerShardIndex, other.readForUpdate());
    return new CycleReplies(
        submit(createCommit(older, other.increment())),
        submit(createCommit(younger, first.increment())));
  }

  private void assertYoungerIsVictim(CycleReplies replies, long timeoutMs) {
    world.runUntil("the victim is answered", timeoutMs, replies.younger()::isDone);
    assertThat(replies.younger().join().error().code()).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(waitFor(replies.older()).isCommitted()).isTrue();
  }

  private String beginOn(int shardIndex, Operation... operations) {
    return beginWith(createIdOn(getCoordinator(shardIndex)), operations);
  }

  private long countVictims() {
    return world.getCounter("twofold.deadlock.wounds");
  }

  private static ShardId getCoordinator(int shardIndex) {
    return ShardId.of(Role.COORDINATOR, shardIndex % SHARD_COUNT);
  }

  private static boolean isDeadlockMessage(Envelope envelope) {
    return Endpoint.DEADLOCK_PROBES.hasAddress(envelope.address());
  }

  /** Each layer's two transactions share a lock that both of the previous layer wait for. */
  @Test
  void probesDoNotMultiplyOnceTheirVisitsAreEvicted() {
    world.setLimits(
        limit -> limit.name().equals("deadlock_probe_visits") ? 2 : limit.defaultValue());
    startCoordinatorShards(StoreKind.ROWS);
    int layerCount = 15;
    List<Tally> rows =
        Stream.generate(() -> createTally(first.shard())).limit(2L * layerCount).toList();
    List<String> handles = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      handles.add(beginOn(index, rows.get(index).read(), rows.get(index ^ 1).read()));
    }
    Interceptor messages = network.record(DeadlockProbeTest::isDeadlockMessage);

    for (int index = 0; index < rows.size() - 2; index++) {
      var _ = submit(createStep(handles.get(index), 2, rows.get(index + 2).readForUpdate()));
    }
    world.runFor(100);

    assertThat(messages.messages().size()).isBetween(1, 3_000);
    assertThat(countVictims()).isZero();
  }
}
