package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Settings;
import io.twofold.transaction.TransactionSettings;
import io.twofold.transaction.inspection.FrequentKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one participant.
 *
 * <p>A request that cannot be granted at once ends in one of three ways: its continuation runs, its
 * owner is {@linkplain LockOwner#refuse refused}, or the caller cancels it. Continuations run at
 * the end of the loop iteration or from a timer, never inside a call to this class. A refusal can
 * happen inside the call that made the request.
 */
public final class LockTable {
  private static final long STALL_CHECK_INTERVAL_MS = 5;

  /** A queue this short is never refused for the sake of other keys. */
  private static final int MIN_QUEUE_LIMIT = 4;

  /** A queue may hold this many waiters for each that the table still has room for. */
  private static final int QUEUE_LENGTH_PER_FREE_SLOT = 8;

  /** How long a writer waits for a preemptible reader. */
  private static final long PREEMPTION_DELAY_MS = 100;

  private final EventLoop loop;
  private final ConflictReporter reporter;
  private final LockStore store;
  private final int maxQueueLength;
  private final int waiterBudget;
  private final long stallTimeoutMs;
  private final Counter waitCounter;
  private final LockIndex locks = new LockIndex();
  private final Set<Lock> contendedLocks = new LinkedHashSet<>();
  private final FrequentKeys awaitedKeys = new FrequentKeys();
  private int waiterCount;
  private long nextWaiterSequence;

  /**
   * Creates a table.
   *
   * @param waiterBudget the number of waiters that the queues of all keys share
   * @param conflictListener gets the conflicts every few milliseconds while the table has waiters,
   *     and an empty list after the last waiter
   */
  public LockTable(
      EventLoop loop,
      Settings settings,
      int waiterBudget,
      MeterRegistry meters,
      Consumer<List<Conflict>> conflictListener,
      LockStore store) {
    this.loop = loop;
    this.reporter = new ConflictReporter(loop, this, conflictListener);
    this.store = store;
    this.maxQueueLength = settings.get(TransactionSettings.LOCK_QUEUE_LIMIT);
    this.waiterBudget = waiterBudget;
    this.stallTimeoutMs = settings.get(TransactionSettings.LOCK_STALL_TIMEOUT);
    this.waitCounter = meters.counter("twofold.lock.waits");
  }

  /**
   * Locks a key, or upgrades the owner's lock to exclusive if it does not cover {@code mode}.
   *
   * @param onGranted runs if the lock is granted later; the same call then returns the hold
   * @return the hold, or null if the request was queued or refused
   */
  public @Nullable Hold acquire(LockOwner owner, ByteSlice key, LockMode mode, Runnable onGranted) {
    int hash = LockIndex.hashKey(key.array(), key.offset(), key.length());
    Lock lock = locks.find(hash, key.array(), key.offset(), key.length());
    return lock == null
        ? grant(locks.add(store.createLock(), hash, key.toByteArray()), owner, mode, false)
        : acquireExisting(owner, lock, mode, onGranted);
  }

  /** Like the other {@code acquire}, but keeps {@code key} instead of a copy. */
  public @Nullable Hold acquire(LockOwner owner, byte[] key, LockMode mode, Runnable onGranted) {
    int hash = LockIndex.hashKey(key, 0, key.length);
    Lock lock = locks.find(hash, key, 0, key.length);
    return lock == null
        ? grant(locks.add(store.createLock(), hash, key), owner, mode, false)
        : acquireExisting(owner, lock, mode, onGranted);
  }

  private @Nullable Hold acquireExisting(
      LockOwner owner, Lock lock, LockMode mode, Runnable onGranted) {
    Hold hold = lock.findHold(owner);
    if (hold != null) {
      return lock.mode.covers(mode) ? hold : upgrade(hold, onGranted);
    }
    boolean isGrantable =
        lock.queue == null
            ? lock.admitsMode(mode)
            : lock.queue.canJoinHolders(lock, mode, loop.nowMs(), stallTimeoutMs);
    if (isGrantable) {
      return grant(lock, owner, mode, isPassingWaiters(lock));
    }
    enqueue(lock, owner, mode, null, onGranted);
    return null;
  }

  /**
   * Waits until {@code condition}, which depends on the other holders of a key, is true. It is
   * evaluated after releases of that key and must be true when no other holder remains. The lock's
   * store state survives the wait, even if the caller releases {@code hold} meanwhile.
   *
   * @return whether the request was queued rather than refused
   */
  public boolean awaitCondition(Hold hold, BooleanSupplier condition, Runnable onSatisfied) {
    return enqueue(hold.lock, hold.owner, hold.getMode(), condition, onSatisfied);
  }

  /** Releases one lock early. The owner must not have revealed or written anything under it. */
  public void release(Hold hold) {
    hold.owner.removeHold(hold);
    hold.lock.removeHold(hold);
    onLockChanged(hold.lock);
  }

  /** Cancels the owner's request, if it has one, and releases its locks. */
  public void releaseAll(LockOwner owner) {
    cancelWait(owner);
    for (Hold hold = owner.getFirstHold(); hold != null; hold = hold.next) {
      hold.lock.removeHold(hold);
      onLockChanged(hold.lock);
    }
    owner.clearHolds();
  }

  /** Cancels the owner's request, if it has one. Its continuation will not run. */
  public void cancelWait(LockOwner owner) {
    Waiter waiter = owner.waiter;
    owner.waiter = null;
    if (waiter != null && waiter.lock.queue != null) {
      dequeue(waiter.lock.queue, waiter);
      onLockChanged(waiter.lock);
    }
  }

  /** Returns whether a key has a holder or a waiter. */
  public boolean isLocked(byte[] key) {
    return locks.find(LockIndex.hashKey(key, 0, key.length), key, 0, key.length) != null;
  }

  /** Returns the number of keys that have a holder or a waiter. */
  public int getLockCount() {
    return locks.size();
  }

  /** Returns the locks that have a waiter, as a view, the longest contended first. */
  public Collection<Lock> getContendedLocks() {
    return Collections.unmodifiableSet(contendedLocks);
  }

  /** Returns the keys for which requests have recently waited most often. */
  public FrequentKeys getAwaitedKeys() {
    return awaitedKeys;
  }

  /**
   * Returns the conflicts that may be part of a deadlock and are at least {@code minWaitMs} old.
   */
  public List<Conflict> listConflicts(long minWaitMs) {
    List<Conflict> conflicts = new ArrayList<>();
    for (Lock lock : contendedLocks) {
      requireNonNull(lock.queue).collectConflicts(lock, loop.nowMs() - minWaitMs, conflicts);
    }
    return conflicts;
  }

  /** Refuses the preemptible holders for which a request has waited too long. */
  void preemptHolders() {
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
      refuse(victim, ErrorCode.LOCK_LOST, "a writer needed a key that the transaction has read");
    }
  }

  /** Returns whether a request that joins the holders now gets ahead of a waiter. */
  private static boolean isPassingWaiters(Lock lock) {
    return lock.queue != null
        && lock.isHeld()
        && lock.queue.findConflictingWaiter(lock.mode) != null;
  }

  private Hold grant(Lock lock, LockOwner owner, LockMode mode, boolean hasPassedWaiters) {
    Invariants.check(lock.admitsMode(mode), "a granted mode is compatible with every holder");
    Hold hold = store.createHold();
    hold.lock = lock;
    hold.owner = owner;
    hold.grantTimeMs = loop.nowMs();
    hold.hasPassedWaiters = hasPassedWaiters;
    lock.mode = mode;
    lock.addHold(hold);
    owner.addHold(hold);
    return hold;
  }

  private @Nullable Hold upgrade(Hold hold, Runnable onGranted) {
    Lock lock = hold.lock;
    if (lock.findOldestHoldExcept(hold.owner) == null) {
      lock.mode = LockMode.EXCLUSIVE;
      return hold;
    }
    WaitQueue queue = getOrCreateQueue(lock);
    Waiter rival = queue.upgrader;
    if (rival != null) {
      // Two upgraders wait for each other, which needs no detector to see.
      boolean isYounger = hold.owner.getContender().isYoungerThan(rival.owner.getContender());
      refuse(
          isYounger ? hold.owner : rival.owner,
          ErrorCode.DEADLOCK,
          "deadlock with an older transaction that also upgrades its lock on "
              + queue.keyDescription);
      if (isYounger) {
        return null;
      }
    }
    queue.upgrader = createWaiter(lock, hold.owner, LockMode.EXCLUSIVE, null, onGranted);
    return null;
  }

  private boolean enqueue(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation) {
    WaitQueue queue = getOrCreateQueue(lock);
    if (queue.size() >= getQueueLimit()) {
      refuse(
          owner,
          ErrorCode.OVERLOADED,
          queue.size() + " transactions already wait for " + queue.keyDescription);
      return false;
    }
    // Without the margin, a queue settles at the length at which half of its waiters time out.
    if (loop.nowMs() + 2 * queue.estimateWaitMs() > owner.getLockDeadlineMs()) {
      refuse(
          owner,
          ErrorCode.LOCK_TIMEOUT,
          "the queue for " + queue.keyDescription + " is longer than the timeout allows");
      return false;
    }
    queue.add(createWaiter(lock, owner, mode, condition, continuation));
    scheduleStallCheck(lock, queue);
    return true;
  }

  /**
   * Returns a limit that falls as the budget is used up. Saturated keys thus get equal shares, and
   * their waiters cannot fill the admission limits that all transactions depend on.
   */
  private long getQueueLimit() {
    long share = (long) QUEUE_LENGTH_PER_FREE_SLOT * (waiterBudget - waiterCount);
    return Math.min(maxQueueLength, Math.max(MIN_QUEUE_LIMIT, share));
  }

  private void dequeue(WaitQueue queue, Waiter waiter) {
    if (queue.remove(waiter)) {
      Invariants.check(--waiterCount >= 0, "a waiter is dequeued once");
    }
  }

  private Waiter createWaiter(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation) {
    Invariants.check(owner.waiter == null, "an owner waits for one key at a time");
    waitCounter.increment();
    waiterCount++;
    awaitedKeys.add(new ByteKey(lock.key), loop.nowMs());
    Waiter waiter =
        new Waiter(lock, owner, mode, condition, continuation, nextWaiterSequence++, loop.nowMs());
    waiter.timeout =
        loop.schedule(
            Math.max(1, owner.getLockDeadlineMs() - loop.nowMs()), () -> expireWaiter(waiter));
    owner.waiter = waiter;
    if (owner.isDistributed() || owner.getHoldCount() > 0) {
      requireNonNull(lock.queue).blockingWaiters.add(waiter);
    }
    return waiter;
  }

  private WaitQueue getOrCreateQueue(Lock lock) {
    if (lock.queue == null) {
      lock.queue = new WaitQueue(store.describeKey(lock.key), loop.nowMs());
      contendedLocks.add(lock);
      reporter.onContention();
    }
    return requireNonNull(lock.queue);
  }

  private void refuse(LockOwner owner, ErrorCode code, String message) {
    cancelWait(owner);
    owner.refuse(new TransactionError(code, message));
  }

  private void onLockChanged(Lock lock) {
    WaitQueue queue = lock.queue;
    if (queue == null) {
      if (!lock.isHeld()) {
        locks.remove(lock);
      }
    } else if (!queue.isDispatchScheduled) {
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
    List<Waiter> group = queue.selectGrantable(lock, loop.nowMs(), stallTimeoutMs);
    boolean isPassingWaiters = isPassingWaiters(lock);
    for (Waiter waiter : group) {
      if (waiter == queue.upgrader) {
        Invariants.check(
            lock.findOldestHoldExcept(waiter.owner) == null, "only a sole holder upgrades");
        lock.mode = LockMode.EXCLUSIVE;
      } else {
        grant(lock, waiter.owner, waiter.mode, isPassingWaiters);
      }
      dequeue(queue, waiter);
    }
    group.forEach(LockTable::resumeWaiter);
    if (queue.size() == 0) {
      lock.queue = null;
      contendedLocks.remove(lock);
      onLockChanged(lock);
    } else {
      scheduleStallCheck(lock, queue);
    }
  }

  private void resumeConditionWaiters(Lock lock, WaitQueue queue) {
    for (Waiter waiter : List.copyOf(queue.conditionWaiters)) {
      if (waiter.owner.waiter == waiter && requireNonNull(waiter.condition).getAsBoolean()) {
        dequeue(queue, waiter);
        // It has waited its turn already. Behind the queue, later requests could block it again.
        if (lock.findHold(waiter.owner) == null && lock.admitsMode(waiter.mode)) {
          grant(lock, waiter.owner, waiter.mode, isPassingWaiters(lock));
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
    if (!queue.isStallCheckScheduled && queue.hasCompatibleWaiter(lock)) {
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
    refuse(
        waiter.owner,
        ErrorCode.LOCK_TIMEOUT,
        "the request's timeout passed while it waited for "
            + requireNonNull(waiter.lock.queue).keyDescription);
  }
}
