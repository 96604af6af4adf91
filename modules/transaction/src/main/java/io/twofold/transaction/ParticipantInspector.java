package io.twofold.transaction;

import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.inspection.FrequentKeys;
import io.twofold.transaction.inspection.InspectionOrder;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.Lock;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockReports;
import io.twofold.transaction.lock.LockTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Answers inspections of one row or document shard. */
final class ParticipantInspector {
  /** One attempt in this many is counted towards the hot keys. A prime avoids periodic patterns. */
  private static final int SAMPLE_INTERVAL = 61;

  private static final int MAX_SAMPLED_HOLDS = 16;
  private static final int MAX_DESCRIBED_LOCKS = 200;

  private final EventLoop loop;
  private final String shardName;
  private final Participant<?> participant;
  private final LockTable lockTable;
  private final FrequentKeys sampledKeys = new FrequentKeys();
  private int attemptsUntilSample = SAMPLE_INTERVAL;

  ParticipantInspector(
      EventLoop loop, ShardId shard, Participant<?> participant, LockTable lockTable) {
    this.loop = loop;
    this.shardName = shard.toString();
    this.participant = participant;
    this.lockTable = lockTable;
  }

  /** Runs before an attempt releases its locks. */
  void onBranchEnded(Branch branch) {
    if (--attemptsUntilSample == 0) {
      attemptsUntilSample = SAMPLE_INTERVAL;
      Hold hold = branch.getFirstHold();
      for (int count = 0; hold != null && count < MAX_SAMPLED_HOLDS; count++) {
        sampledKeys.add(new ByteKey(hold.getLock().getKey()), loop.nowMs());
        hold = hold.getNext();
      }
    }
  }

  /** Takes the shard's attempts, oldest first. */
  Inspection inspect(Collection<? extends Branch> branches) {
    List<Inspection.InDoubtAttempt> inDoubt =
        branches.stream()
            .filter(Branch::isPrepared)
            .limit(InspectionOrder.MAX_ENTRIES)
            .map(
                branch ->
                    new Inspection.InDoubtAttempt(
                        branch.attempt().toString(),
                        shardName,
                        loop.nowMs() - branch.arrivalTimeMs))
            .toList();
    return new Inspection(
        List.of(), inDoubt, listLocks(branches), listHotKeys(), List.of(), List.of(), List.of());
  }

  private List<Inspection.LockedKey> listLocks(Collection<? extends Branch> branches) {
    Stream<Lock> oldestLocks =
        branches.stream()
            .limit(InspectionOrder.MAX_ENTRIES)
            .flatMap(
                branch ->
                    streamHolds(branch).filter(this::isNotable).limit(InspectionOrder.MAX_ENTRIES))
            .map(Hold::getLock)
            .distinct();
    return InspectionOrder.selectFirst(
        Stream.of(
                lockTable.getContendedLocks().stream(),
                lockTable.getRefusingHolds().stream().map(Hold::getLock),
                oldestLocks)
            .flatMap(locks -> locks.limit(MAX_DESCRIBED_LOCKS))
            .distinct()
            .map(
                lock ->
                    LockReports.describeLock(
                        lock,
                        shardName,
                        participant.describeKey(lock.getKey()),
                        participant.isLeafKey(lock.getKey()),
                        lockTable.countRecentRefusals(lock, loop.nowMs()),
                        loop.nowMs())),
        InspectionOrder.LOCKS);
  }

  private List<Inspection.HotKey> listHotKeys() {
    Map<ByteKey, Long> sampleCounts = sampledKeys.getCounts(loop.nowMs());
    Map<ByteKey, Long> waitCounts = lockTable.getAwaitedKeys().getCounts(loop.nowMs());
    // A single sample says nothing about a key's rate.
    sampleCounts.values().removeIf(count -> count < 2);
    sampleCounts.keySet().removeIf(key -> !participant.isLeafKey(key.bytes()));
    return InspectionOrder.selectFirst(
        Stream.concat(waitCounts.keySet().stream(), sampleCounts.keySet().stream())
            .distinct()
            .map(
                key -> {
                  long waitCount = waitCounts.getOrDefault(key, 0L);
                  long lockCount =
                      Math.max(waitCount, sampleCounts.getOrDefault(key, 0L) * SAMPLE_INTERVAL);
                  return new Inspection.HotKey(
                      shardName, participant.describeKey(key.bytes()), lockCount, waitCount);
                }),
        InspectionOrder.HOT_KEYS);
  }

  /** Every writer has intention locks, so those are reported only when they block a request. */
  private boolean isNotable(Hold hold) {
    return hold.getMode() != LockMode.INTENTION || participant.isLeafKey(hold.getLock().getKey());
  }

  private static Stream<Hold> streamHolds(Branch branch) {
    return Stream.iterate(branch.getFirstHold(), Objects::nonNull, Hold::getNext);
  }
}
