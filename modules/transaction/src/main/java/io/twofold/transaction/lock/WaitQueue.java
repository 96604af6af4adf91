package io.twofold.transaction.lock;

import static io.twofold.transaction.lock.Waiter.GRANT_ORDER;
import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one key, and the order in which they are granted.
 *
 * <p>Each mode has its own queue, in {@link Waiter#GRANT_ORDER}. A free lock goes to the mode with
 * the oldest waiter, and shared or escrow waiters are granted all together, so readers and adders
 * alternate in groups. An upgrade precedes them all.
 */
final class WaitQueue {
  /** Why a request for the key fails. */
  enum Refusal {
    QUEUE_FULL(ErrorCode.OVERLOADED, "too many transactions already wait for ", ""),
    QUEUE_TOO_SLOW(ErrorCode.LOCK_TIMEOUT, "the queue for ", " is longer than the timeout allows"),
    TIMEOUT(ErrorCode.LOCK_TIMEOUT, "the request's timeout passed while it waited for ", ""),
    PREEMPTION(ErrorCode.LOCK_LOST, "an earlier request needed the lock on ", ""),
    BLOCKED_HOLDER(
        ErrorCode.OVERLOADED, "others needed the request's locks while it waited for ", ""),
    SECOND_UPGRADE(
        ErrorCode.DEADLOCK,
        "deadlock with an older transaction that also upgrades its lock on ",
        "");

    private final ErrorCode code;
    private final String prefix;
    private final String suffix;

    Refusal(ErrorCode code, String prefix, String suffix) {
      this.code = code;
      this.prefix = prefix;
      this.suffix = suffix;
    }
  }

  /** Bounds {@link #shortHoldSurplus}, so that it describes the recent holds. */
  private static final int MAX_SHORT_HOLD_SURPLUS = 16;

  /** Bounds the time by which a delay or a clock jump moves a request in a queue. */
  private static final long MAX_CLOCK_SKEW_MS = 1_000;

  final ByteKey key;
  final Lock lock;
  final long number;

  /** Requests that wait for a condition, such as an add whose bounds depend on pending adds. */
  final SequencedSet<Waiter> conditionWaiters = new LinkedHashSet<>();

  /** The waiters that may hold other locks. No other can be part of a deadlock. */
  final SequencedSet<Waiter> blockingWaiters = new LinkedHashSet<>();

  /** The holder that waits to become the only one. A second would be a deadlock. */
  @Nullable Waiter upgrader;

  private int preemptibleCount;

  /** When the {@link ProbeScheduler} last probed the key, and how long after that it repeats. */
  long probeTimeMs;

  long probeIntervalMs;
  boolean isProbeScheduled;
  boolean isDispatchScheduled;
  boolean isStallCheckScheduled;

  private final List<SequencedSet<Waiter>> waitersByMode =
      List.of(new TreeSet<>(GRANT_ORDER), new TreeSet<>(GRANT_ORDER), new TreeSet<>(GRANT_ORDER));
  private final LockStore store;
  private final StallTimeouts stalls;

  /** Made on demand, since most queues end without a probe or a refusal. */
  private @Nullable String keyDescription;

  private @Nullable Map<Refusal, TransactionError> errors;
  private long lastGrantTimeMs;
  private boolean wasLastHolderCommitting;

  /**
   * Of the interactive holds that have passed a waiter and ended, the short minus the slow ones.
   */
  private int shortHoldSurplus;

  /** By {@link LockOwner#isCommitting}, since only interactive holds include the client's time. */
  private final WaitEstimator committingEstimator = new WaitEstimator();

  private final WaitEstimator interactiveEstimator = new WaitEstimator();

  WaitQueue(Lock lock, long number, LockStore store, StallTimeouts stalls, long nowMs) {
    this.key = new ByteKey(lock.key);
    this.lock = lock;
    this.number = number;
    this.store = store;
    this.stalls = stalls;
    this.lastGrantTimeMs = nowMs;
    this.wasLastHolderCommitting = lock.oldestHold != null && lock.oldestHold.wasOwnerCommitting;
  }

  /** Returns the time by which a request that {@code owner} makes now is ordered. */
  long computeOrderTimeMs(LockOwner owner, long nowMs) {
    return Math.clamp(
            owner.getStepStartTimeMs(), nowMs - MAX_CLOCK_SKEW_MS, nowMs + MAX_CLOCK_SKEW_MS)
        - owner.getEarlierWaitMs();
  }

  /** Returns an error that is built once, since a saturated key refuses most of its requests. */
  TransactionError getError(Refusal refusal) {
    if (errors == null) {
      errors = new EnumMap<>(Refusal.class);
    }
    return errors.computeIfAbsent(
        refusal,
        _ -> new TransactionError(refusal.code, refusal.prefix + describeKey() + refusal.suffix));
  }

  String describeKey() {
    if (keyDescription == null) {
      keyDescription = store.describeKey(key.bytes());
    }
    return keyDescription;
  }

  void add(Waiter waiter) {
    (waiter.condition == null ? getWaiters(waiter.mode) : conditionWaiters).add(waiter);
    updateWaiterCount(waiter, 1);
    preemptibleCount += waiter.owner.isPreemptible() ? 1 : 0;
  }

  /** Returns whether the waiter was in the queue. */
  boolean remove(Waiter waiter) {
    if (waiter.timeout != null) {
      waiter.timeout.cancel();
    }
    blockingWaiters.remove(waiter);
    if (waiter == upgrader) {
      upgrader = null;
      return true;
    }
    boolean wasQueued =
        (waiter.condition == null ? getWaiters(waiter.mode) : conditionWaiters).remove(waiter);
    if (wasQueued) {
      updateWaiterCount(waiter, -1);
      preemptibleCount -= waiter.owner.isPreemptible() ? 1 : 0;
    }
    return wasQueued;
  }

  int size() {
    int size = conditionWaiters.size() + (upgrader == null ? 0 : 1);
    for (SequencedSet<Waiter> waiters : waitersByMode) {
      size += waiters.size();
    }
    return size;
  }

  /** Returns the size that limits {@code owner}. Preemptible readers take no room from others. */
  int getSizeFor(LockOwner owner) {
    return size() - (owner.isPreemptible() ? 0 : preemptibleCount);
  }

  List<Waiter> listWaiters() {
    List<Waiter> all = new ArrayList<>(conditionWaiters);
    waitersByMode.forEach(all::addAll);
    if (upgrader != null) {
      all.add(upgrader);
    }
    return all;
  }

  /** Returns whether a waiter is compatible with the holders, and so waits only for its turn. */
  boolean hasCompatibleWaiter() {
    return lock.mode != LockMode.EXCLUSIVE && !getWaiters(lock.mode).isEmpty();
  }

  /** Returns how long a new request would wait, by the recent rate of hand-overs. */
  long estimateWaitMs() {
    return committingEstimator.estimateWaitMs() + interactiveEstimator.estimateWaitMs();
  }

  private WaitEstimator getEstimator(boolean isCommitting) {
    return isCommitting ? committingEstimator : interactiveEstimator;
  }

  private void updateWaiterCount(Waiter waiter, int delta) {
    if (waiter.condition == null && waiter.mode == LockMode.EXCLUSIVE) {
      getEstimator(waiter.isCommitting).waiterCount += delta;
    }
  }

  /** Returns the waiters that can be granted now. They stay in the queue. */
  List<Waiter> selectGrantable(long nowMs) {
    if (upgrader != null && lock.findOldestHoldExcept(upgrader.owner) == null) {
      return List.of(upgrader);
    }
    if (lock.isHeld()) {
      if (canJoinHolders(lock.mode, false, nowMs)) {
        return List.copyOf(getWaiters(lock.mode));
      }
      return canJoinHolders(lock.mode, true, nowMs)
          ? getWaiters(lock.mode).stream().filter(waiter -> waiter.owner.isCommitting()).toList()
          : List.of();
    }
    Waiter oldest = findOldestWaiterExcept(null);
    if (oldest == null) {
      return List.of();
    }
    getEstimator(wasLastHolderCommitting).addSample(nowMs - lastGrantTimeMs);
    wasLastHolderCommitting = oldest.isCommitting;
    lastGrantTimeMs = nowMs;
    return oldest.mode == LockMode.EXCLUSIVE
        ? List.of(oldest)
        : List.copyOf(getWaiters(oldest.mode));
  }

  /**
   * Returns whether a request may be granted now: it is compatible with the holders, and either no
   * waiter conflicts with it or the waiters are blocked by a stalled holder anyway.
   *
   * @param isCommitting {@link LockOwner#isCommitting} of the request's owner
   */
  boolean canJoinHolders(LockMode mode, boolean isCommitting, long nowMs) {
    if (!lock.admitsMode(mode)) {
      return false;
    }
    Waiter blocked = findConflictingWaiter(mode);
    if (blocked == null) {
      return true;
    }
    Hold blocker = lock.findOldestHoldExcept(blocked.owner);
    if (blocker == null) {
      return false;
    }
    long ageMs = nowMs - blocker.grantTimeMs;
    if (!blocker.hasPassedWaiters) {
      return ageMs >= stalls.getHoldTimeoutMs();
    }
    long firstTimeoutMs = stalls.getLateHoldTimeoutMs();
    if (blocker.wasOwnerCommitting) {
      return blocked.committingHolderStalls.detectStall(blocker, nowMs, firstTimeoutMs);
    }
    // A succession of interactive holders ends without keeping committing requests out.
    return blocked.interactiveHolderStalls.detectStall(blocker, nowMs, firstTimeoutMs)
        || (isCommitting && ageMs >= firstTimeoutMs);
  }

  void recordRelease(Hold hold, long nowMs) {
    if (hold.hasPassedWaiters && !hold.wasOwnerCommitting && !hold.isPreemptionRequested) {
      boolean isShort = nowMs - hold.grantTimeMs < stalls.getLateHoldTimeoutMs();
      shortHoldSurplus =
          Math.clamp(
              shortHoldSurplus + (isShort ? 1L : -1L),
              -MAX_SHORT_HOLD_SURPLUS,
              MAX_SHORT_HOLD_SURPLUS);
    }
  }

  /**
   * Lists the slow holders that have passed a waiter, once they keep compatible requests waiting
   * too. Where most interactive holders are slow, they keep their locks, since most would abort.
   */
  List<Hold> listHoldsToPreempt(long nowMs) {
    if (!hasCompatibleWaiter() || canJoinHolders(lock.mode, false, nowMs)) {
      return List.of();
    }
    if (!canJoinHolders(lock.mode, true, nowMs)) {
      return listLateHolds(true, nowMs - stalls.getLateHoldTimeoutMs());
    }
    if (shortHoldSurplus <= 0) {
      return List.of();
    }
    LockOwner blockedOwner = requireNonNull(findConflictingWaiter(lock.mode)).owner;
    List<Hold> holds = listLateHolds(false, nowMs - stalls.getInteractivePreemptionTimeoutMs());
    holds.removeIf(hold -> hold.owner.equals(blockedOwner));
    return holds;
  }

  private List<Hold> listLateHolds(boolean wasOwnerCommitting, long latestGrantTimeMs) {
    List<Hold> holds = new ArrayList<>();
    for (Hold hold = lock.oldestHold;
        hold != null && hold.grantTimeMs <= latestGrantTimeMs;
        hold = hold.nextHolder) {
      if (hold.hasPassedWaiters
          && hold.wasOwnerCommitting == wasOwnerCommitting
          && !hold.isPreemptionRequested) {
        holds.add(hold);
      }
    }
    return holds;
  }

  /** Returns the first waiter that a new holder in {@code mode} would delay. */
  @Nullable Waiter findConflictingWaiter(LockMode mode) {
    if (upgrader != null) {
      return upgrader;
    }
    Waiter oldest = findOldestWaiterExcept(mode == LockMode.EXCLUSIVE ? null : mode);
    if (mode != LockMode.ESCROW || conditionWaiters.isEmpty()) {
      return oldest;
    }
    Waiter first = conditionWaiters.getFirst();
    return oldest == null || first.sequence < oldest.sequence ? first : oldest;
  }

  private @Nullable Waiter findOldestWaiterExcept(@Nullable LockMode excludedMode) {
    Waiter oldest = null;
    for (SequencedSet<Waiter> waiters : waitersByMode) {
      Waiter first = waiters.isEmpty() ? null : waiters.getFirst();
      if (first != null
          && first.mode != excludedMode
          && (oldest == null || GRANT_ORDER.compare(first, oldest) < 0)) {
        oldest = first;
      }
    }
    return oldest;
  }

  private SequencedSet<Waiter> getWaiters(LockMode mode) {
    return waitersByMode.get(mode.ordinal());
  }
}
