package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Settings;
import io.twofold.transaction.TransactionSettings;
import io.twofold.transaction.inspection.FrequentKeys;
import io.twofold.transaction.lock.WaitQueue.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The contended locks of a {@link LockTable}: queues their requests and passes the locks on. */
@SuppressWarnings("ReferenceEquality") // Locks and waiters have identity.
final class WaitScheduler {
  private static final long STALL_CHECK_INTERVAL_MS = 5;
  private static final long SWEEP_INTERVAL_MS = 25;

  /** A queue this short is never refused for the sake of other keys. */
  private static final int MIN_QUEUE_LIMIT = 4;

  /** A queue may hold this many waiters for each that the table still has room for. */
  private static final int QUEUE_LENGTH_PER_FREE_SLOT = 8;

  /** How long a writer waits for a preemptible reader. */
  private static final long PREEMPTION_DELAY_MS = 100;

  private static final TransactionError PREEMPTION_ERROR =
      new TransactionError(
          ErrorCode.LOCK_LOST, "a writer needed a key that the transaction has read");

  final Set<Lock> contendedLocks = new LinkedHashSet<>();
  final Set<Hold> refusingHolds = new LinkedHashSet<>();
  final RefusalSeries refusalSeries = new RefusalSeries();
  final FrequentKeys awaitedKeys = new FrequentKeys();
  final ProbeScheduler probes;
  final StallTimeouts stalls;
  private final EventLoop loop;
  private final LockTable table;
  private final LockStore store;
  private final int maxQueueLength;
  private final int waiterBudget;
  private final Counter waitCounter;

  private int waiterCount;
  private long nextWaiterSequence;
  private long nextQueueNumber;
  private boolean isSweepScheduled;

  WaitScheduler(
      EventLoop loop,
      LockTable table,
      LockStore store,
      Settings settings,
      int waiterBudget,
      MeterRegistry meters,
      ProbeStarter probeStarter) {
    this.loop = loop;
    this.table = table;
    this.store = store;
    this.probes = new ProbeScheduler(loop, contendedLocks, probeStarter);
    this.maxQueueLength = settings.get(TransactionSettings.LOCK_QUEUE_LIMIT);
    this.waiterBudget = waiterBudget;
    this.stalls = new StallTimeouts(settings.get(TransactionSettings.LOCK_STALL_TIMEOUT));
    this.waitCounter = meters.counter("twofold.lock.waits");
  }

  /** Grants a lock that has waiters or a conflicting holder, or queues or refuses the request. */
  @Nullable Hold acquire(Lock lock, LockOwner owner, LockMode mode, Runnable onGranted) {
    Waiter preclaim = table.preclaims.findWaiter(owner, lock);
    if (preclaim != null && preclaim.mode == mode) {
      table.preclaims.removeWaiter(preclaim);
      preclaim.continuation = onGranted;
      startWait(preclaim, false);
      return null;
    }
    if (preclaim != null) {
      cancelWaiter(preclaim);
    }
    Hold hold = tryJoinHolders(lock, owner, mode);
    if (hold == null) {
      enqueue(lock, owner, mode, null, onGranted);
    }
    return hold;
  }

  /** Like {@link #acquire}, for a preclaim. It is omitted where a request would be refused. */
  void preclaim(Lock lock, LockOwner owner, LockMode mode) {
    if (requireNonNull(owner.waiter).lock == lock
        || table.preclaims.findWaiter(owner, lock) != null) {
      return;
    }
    Hold hold = tryJoinHolders(lock, owner, mode);
    if (hold != null) {
      table.preclaims.addHold(hold);
    } else if (lock.queue == null || findRefusal(lock.queue, owner) == null) {
      table.preclaims.addWaiter(addWaiter(lock, owner, mode, null, () -> {}));
    }
  }

  private @Nullable Hold tryJoinHolders(Lock lock, LockOwner owner, LockMode mode) {
    if (lock.queue == null
        || !lock.queue.canJoinHolders(mode, owner.isCommitting(), loop.nowMs())) {
      return null;
    }
    probes.onChanged(lock.queue);
    return table.grant(lock, owner, mode, isPassingWaiters(lock));
  }

  /** Queues or refuses the upgrade of a lock that has other holders. */
  void awaitUpgrade(Hold hold, Runnable onGranted) {
    Lock lock = hold.lock;
    WaitQueue queue = getOrCreateQueue(lock);
    Waiter otherUpgrader = queue.upgrader;
    if (otherUpgrader != null) {
      // Two upgraders wait for each other, which needs no probe to detect.
      boolean isYounger =
          hold.owner.getContender().isYoungerThan(otherUpgrader.owner.getContender());
      refuse(isYounger ? hold.owner : otherUpgrader.owner, queue.getError(Refusal.SECOND_UPGRADE));
      if (isYounger) {
        return;
      }
    }
    queue.upgrader = createWaiter(lock, hold.owner, LockMode.EXCLUSIVE, null, onGranted);
    startWait(queue.upgrader, false);
  }

  void cancelWait(LockOwner owner) {
    Waiter waiter = owner.waiter;
    owner.waiter = null;
    if (waiter != null && waiter.lock.queue != null) {
      recordRefusal(waiter.lock, owner);
      cancelWaiter(waiter);
    }
  }

  void cancelWaiter(Waiter waiter) {
    WaitQueue queue = requireNonNull(waiter.lock.queue);
    dequeue(queue, waiter);
    onLockChanged(waiter.lock, queue);
  }

  boolean enqueue(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation) {
    WaitQueue queue = getOrCreateQueue(lock);
    Refusal refusal = findRefusal(queue, owner);
    if (refusal != null) {
      recordRefusal(lock, owner);
      refuse(owner, queue.getError(refusal));
      return false;
    }
    startWait(addWaiter(lock, owner, mode, condition, continuation), condition == null);
    return true;
  }

  private @Nullable Refusal findRefusal(WaitQueue queue, LockOwner owner) {
    if (queue.getSizeFor(owner) >= getQueueLimit()) {
      return Refusal.QUEUE_FULL;
    }
    // Without the margin, a queue settles at the length at which half of its waiters time out.
    // The estimate is for the end of the queue.
    boolean isTooSlow =
        owner.getEarlierWaitMs() == 0
            && loop.nowMs() + 2 * queue.estimateWaitMs() > owner.getLockDeadlineMs();
    return isTooSlow ? Refusal.QUEUE_TOO_SLOW : null;
  }

  /**
   * Returns a limit that falls as the budget is used up. Saturated keys thus get equal shares, and
   * their waiters cannot fill the admission limits that all transactions depend on.
   */
  private long getQueueLimit() {
    long share = (long) QUEUE_LENGTH_PER_FREE_SLOT * (waiterBudget - waiterCount);
    return Math.min(maxQueueLength, Math.max(MIN_QUEUE_LIMIT, share));
  }

  /** Notes, for inspections, that the request of {@code owner} ends without {@code lock}. */
  private void recordRefusal(Lock lock, LockOwner owner) {
    Hold hold = lock.findOldestHoldExcept(owner);
    refusalSeries.recordRefusal(
        lock.getKey(), hold != null && hold.refusalCount == 0, loop.nowMs());
    if (hold != null && hold.refusalCount < Integer.MAX_VALUE && hold.refusalCount++ == 0) {
      refusingHolds.add(hold);
    }
  }

  private void dequeue(WaitQueue queue, Waiter waiter) {
    if (queue.remove(waiter)) {
      if (waiter.isPreclaim) {
        table.preclaims.removeWaiter(waiter);
      } else {
        Invariants.check(--waiterCount >= 0, "a waiter is dequeued once");
      }
      probes.onChanged(queue);
    }
  }

  private Waiter addWaiter(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation) {
    WaitQueue queue = getOrCreateQueue(lock);
    Waiter waiter = createWaiter(lock, owner, mode, condition, continuation);
    queue.add(waiter);
    scheduleStallCheck(lock, queue);
    return waiter;
  }

  private Waiter createWaiter(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation) {
    return new Waiter(
        lock,
        owner,
        mode,
        condition,
        continuation,
        nextWaiterSequence++,
        loop.nowMs(),
        requireNonNull(lock.queue).computeOrderTimeMs(owner, loop.nowMs()));
  }

  /** Makes a queued waiter the one that its owner waits for. */
  private void startWait(Waiter waiter, boolean preclaimsLaterKeys) {
    LockOwner owner = waiter.owner;
    WaitQueue queue = requireNonNull(waiter.lock.queue);
    Invariants.check(owner.waiter == null, "an owner waits for one key at a time");
    waitCounter.increment();
    owner.onWaitStarted();
    waiterCount++;
    awaitedKeys.add(queue.key, loop.nowMs());
    waiter.timeout =
        loop.schedule(
            Math.max(1, owner.getLockDeadlineMs() - loop.nowMs()), () -> expireWaiter(waiter));
    owner.waiter = waiter;
    if (preclaimsLaterKeys) {
      owner.preclaimLaterKeys(loop.getLimit(Preclaims.MAX_COUNT));
    }
    table.preclaims.breakCycles(owner);
    if (owner.isDistributed()
        || owner.getHoldCount() > 0
        || owner.hasPreclaimed
        || owner.mayGainHoldWhileWaiting()) {
      queue.blockingWaiters.add(waiter);
      probes.onWaiterAdded(queue, waiter);
    }
  }

  private WaitQueue getOrCreateQueue(Lock lock) {
    if (lock.queue == null) {
      lock.queue = new WaitQueue(lock, nextQueueNumber++, store, stalls, loop.nowMs());
      contendedLocks.add(lock);
      scheduleSweep();
    }
    return requireNonNull(lock.queue);
  }

  private void refuse(LockOwner owner, TransactionError error) {
    cancelWait(owner);
    owner.refuse(error);
  }

  void recordRelease(Hold hold, WaitQueue queue) {
    queue.recordRelease(hold, loop.nowMs());
  }

  /** Schedules a dispatch for a lock that has lost a holder or a waiter. */
  void onLockChanged(Lock lock, WaitQueue queue) {
    probes.onChanged(queue);
    if (!queue.isDispatchScheduled) {
      queue.isDispatchScheduled = true;
      loop.runAtIterationEnd(() -> dispatchWaiters(lock));
    }
  }

  /** Resumes the waiters that can proceed, and discards the queue once it is empty. */
  private void dispatchWaiters(Lock lock) {
    WaitQueue queue = lock.queue;
    if (queue == null) {
      return;
    }
    queue.isDispatchScheduled = false;
    resumeConditionWaiters(lock, queue);
    List<Waiter> group = queue.selectGrantable(loop.nowMs());
    boolean isPassingWaiters = isPassingWaiters(lock);
    for (Waiter waiter : group) {
      if (waiter == queue.upgrader) {
        Invariants.check(
            lock.findOldestHoldExcept(waiter.owner) == null, "only a sole holder upgrades");
        lock.mode = LockMode.EXCLUSIVE;
      } else if (waiter.isPreclaim) {
        table.preclaims.addHold(table.grant(lock, waiter.owner, waiter.mode, isPassingWaiters));
      } else {
        table.grant(lock, waiter.owner, waiter.mode, isPassingWaiters);
      }
      dequeue(queue, waiter);
    }
    group.forEach(WaitScheduler::resumeWaiter);
    if (queue.size() == 0) {
      lock.queue = null;
      contendedLocks.remove(lock);
      table.onLockChanged(lock);
    } else {
      group.forEach(waiter -> table.preclaims.breakCycles(waiter.owner));
      scheduleStallCheck(lock, queue);
    }
  }

  private void resumeConditionWaiters(Lock lock, WaitQueue queue) {
    for (Waiter waiter : List.copyOf(queue.conditionWaiters)) {
      if (waiter.owner.waiter == waiter && requireNonNull(waiter.condition).getAsBoolean()) {
        dequeue(queue, waiter);
        // It has waited its turn already. Behind the queue, later requests could block it again.
        if (lock.findHold(waiter.owner) == null && lock.admitsMode(waiter.mode)) {
          table.grant(lock, waiter.owner, waiter.mode, isPassingWaiters(lock));
        }
        resumeWaiter(waiter);
      }
    }
  }

  private static void resumeWaiter(Waiter waiter) {
    if (waiter.owner.waiter == waiter) {
      waiter.owner.waiter = null;
      waiter.continuation.run();
    }
  }

  /** Dispatches again later, when compatible waiters may be able to pass a stalled holder. */
  private void scheduleStallCheck(Lock lock, WaitQueue queue) {
    if (!queue.isStallCheckScheduled && queue.hasCompatibleWaiter()) {
      queue.isStallCheckScheduled = true;
      loop.schedule(
          STALL_CHECK_INTERVAL_MS,
          () -> {
            queue.isStallCheckScheduled = false;
            dispatchWaiters(lock);
          });
    }
  }

  private void expireWaiter(Waiter waiter) {
    refuse(waiter.owner, requireNonNull(waiter.lock.queue).getError(Refusal.TIMEOUT));
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !contendedLocks.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(
          SWEEP_INTERVAL_MS - Math.floorMod(loop.nowMs(), SWEEP_INTERVAL_MS),
          () -> {
            isSweepScheduled = false;
            revokeStalledPreclaims();
            preemptHolders();
            contendedLocks.forEach(lock -> requestPreemptions(requireNonNull(lock.queue)));
            probes.repeatDueProbes();
            scheduleSweep();
          });
    }
  }

  private void revokeStalledPreclaims() {
    long latestGrantTimeMs = loop.nowMs() - stalls.getPreclaimTimeoutMs();
    List<Hold> stalled = table.preclaims.listHolds(contendedLocks, latestGrantTimeMs);
    stalled.forEach(table::release);
    stalled.forEach(hold -> dispatchWaiters(hold.lock));
  }

  /** Refuses the preemptible holders for which a request has waited too long. */
  private void preemptHolders() {
    List<LockOwner> victims = new ArrayList<>();
    for (Lock lock : contendedLocks) {
      Waiter blocked =
          lock.mode == LockMode.SHARED
              ? requireNonNull(lock.queue).findConflictingWaiter(lock.mode)
              : null;
      if (blocked != null && loop.nowMs() - blocked.startTimeMs >= PREEMPTION_DELAY_MS) {
        for (Hold hold = lock.oldestHold; hold != null; hold = hold.nextHolder) {
          if (hold.owner.isPreemptible()) {
            victims.add(hold.owner);
          }
        }
      }
    }
    for (LockOwner victim : victims) {
      refuse(victim, PREEMPTION_ERROR);
    }
  }

  /** A holder may have voted, so only its coordinator can abort it (R2). */
  private void requestPreemptions(WaitQueue queue) {
    for (Hold hold : queue.listHoldsToPreempt(loop.nowMs())) {
      hold.isPreemptionRequested = true;
      hold.owner.requestPreemption(queue.getError(Refusal.PREEMPTION));
    }
  }

  /** Returns whether a request that joins the holders now gets ahead of a waiter. */
  private static boolean isPassingWaiters(Lock lock) {
    return lock.queue != null
        && lock.isHeld()
        && lock.queue.findConflictingWaiter(lock.mode) != null;
  }
}
