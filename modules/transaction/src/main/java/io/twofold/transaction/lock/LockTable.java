package io.twofold.transaction.lock;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Settings;
import io.twofold.transaction.inspection.FrequentKeys;
import java.util.Collection;
import java.util.Collections;
import java.util.function.BooleanSupplier;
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
  /** An owner of more holds keeps them sorted by key. */
  static final InternalLimit MAX_UNSORTED_HOLD_COUNT =
      new InternalLimit("unsorted_hold_count", 1024, 1);

  private static final int MAX_ANNOUNCED_COUNT = 192;

  final WaitScheduler waits;
  final Preclaims preclaims;
  private final EventLoop loop;
  private final LockStore store;
  private final int maxUnsortedHoldCount;
  private final LockIndex locks = new LockIndex();
  private final int[] announcedHashes = new int[MAX_ANNOUNCED_COUNT];
  private int announcedCount;

  /**
   * Creates a table.
   *
   * @param waiterBudget the number of waiters that the queues of all keys share
   * @param probeStarter starts a deadlock probe at the holders of a contended key
   */
  public LockTable(
      EventLoop loop,
      Settings settings,
      int waiterBudget,
      MeterRegistry meters,
      ProbeStarter probeStarter,
      LockStore store) {
    this.loop = loop;
    this.store = store;
    this.maxUnsortedHoldCount = loop.getLimit(MAX_UNSORTED_HOLD_COUNT);
    this.preclaims = new Preclaims(this, loop.getLimit(Preclaims.MAX_COUNT));
    this.waits = new WaitScheduler(loop, this, store, settings, waiterBudget, meters, probeStarter);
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
    if (hold == null) {
      return lock.queue == null && lock.admitsMode(mode)
          ? grant(lock, owner, mode, false)
          : waits.acquire(lock, owner, mode, onGranted);
    }
    preclaims.removeHold(hold);
    if (lock.mode.covers(mode)) {
      return hold;
    }
    if (lock.findOldestHoldExcept(owner) == null) {
      lock.mode = LockMode.EXCLUSIVE;
      return hold;
    }
    waits.awaitUpgrade(hold, onGranted);
    return null;
  }

  /**
   * Asks for a lock that a waiting owner will {@link #acquire} later, so that its waits overlap. It
   * may have no effect, and never refuses the owner. See {@link Preclaims}.
   */
  public void preclaim(LockOwner owner, ByteSlice key, LockMode mode) {
    if (preclaims.isFull()) {
      return;
    }
    int hash = LockIndex.hashKey(key.array(), key.offset(), key.length());
    Lock known = locks.find(hash, key.array(), key.offset(), key.length());
    Lock lock = known != null ? known : locks.add(store.createLock(), hash, key.toByteArray());
    if (lock.findHold(owner) != null) {
      return;
    }
    if (lock.queue == null && lock.admitsMode(mode)) {
      preclaims.addHold(grant(lock, owner, mode, false));
    } else {
      waits.preclaim(lock, owner, mode);
    }
  }

  /** Ends the owner's preclaims. It keeps the granted ones like any other lock. */
  public void endPreclaims(LockOwner owner) {
    if (owner.hasPreclaimed) {
      preclaims.listWaiters(owner).forEach(waits::cancelWaiter);
      preclaims.removeOwner(owner);
    }
  }

  /**
   * Waits until {@code condition}, which depends on the other holders of a key, is true. It is
   * evaluated after releases of that key and must be true when no other holder remains. The lock
   * survives the wait, even if the caller releases {@code hold} meanwhile.
   *
   * @return whether the request was queued rather than refused
   */
  public boolean awaitCondition(Hold hold, BooleanSupplier condition, Runnable onSatisfied) {
    return waits.enqueue(hold.lock, hold.owner, hold.getMode(), condition, onSatisfied);
  }

  /** Releases one lock early. The owner must not have revealed or written anything under it. */
  public void release(Hold hold) {
    preclaims.removeHold(hold);
    hold.owner.removeHold(hold);
    removeFromLock(hold);
  }

  private void removeFromLock(Hold hold) {
    if (hold.refusalCount > 0) {
      waits.refusingHolds.remove(hold);
    }
    hold.lock.removeHold(hold);
    if (hold.lock.queue != null) {
      waits.recordRelease(hold, hold.lock.queue);
    }
    onLockChanged(hold.lock);
  }

  /** Cancels the owner's request, if it has one, and releases its locks. */
  public void releaseAll(LockOwner owner) {
    cancelWait(owner);
    Hold last = owner.getLastHold();
    if (last != null && last.wasOwnerCommitting) {
      waits.stalls.recordHold(last.grantTimeMs, loop.nowMs());
    }
    for (Hold hold = owner.getFirstHold(); hold != null; hold = hold.next) {
      removeFromLock(hold);
    }
    owner.clearHolds();
  }

  /** Cancels the owner's request, if any, whose continuation will not run, and its preclaims. */
  public void cancelWait(LockOwner owner) {
    if (owner.isWaiting()) {
      waits.cancelWait(owner);
    }
    endPreclaims(owner);
  }

  /** Returns the queued request of {@code owner}, or null if it has none. */
  public @Nullable LockWait findWait(LockOwner owner) {
    return owner.waiter == null ? null : new LockWait(owner.waiter, waits.probes);
  }

  /** Hints that {@code key} is about to be locked. */
  public void announceKey(ByteSlice key) {
    announceHash(LockIndex.hashKey(key.array(), key.offset(), key.length()));
  }

  /** Hints that {@code owner} is about to release its locks, usually only one. */
  public void announceRelease(LockOwner owner) {
    Hold hold = owner.getLastHold();
    if (hold != null) {
      announceHash(hold.lock.hash);
    }
  }

  private void announceHash(int hash) {
    if (announcedCount < announcedHashes.length) {
      announcedHashes[announcedCount++] = hash;
    }
  }

  /** Loads the announced buckets into the CPU cache, and returns a checksum. */
  public long preloadAnnounced() {
    long checksum = 0;
    for (int index = 0; index < announcedCount; index++) {
      checksum += locks.findFirst(announcedHashes[index]) == null ? 0 : 1;
    }
    announcedCount = 0;
    return checksum;
  }

  /** Returns whether a key has a holder or a waiter. */
  public boolean isLocked(byte[] key) {
    return locks.find(LockIndex.hashKey(key, 0, key.length), key, 0, key.length) != null;
  }

  public @Nullable Hold findHold(LockOwner owner, byte[] key) {
    Lock lock = locks.find(LockIndex.hashKey(key, 0, key.length), key, 0, key.length);
    return lock == null ? null : lock.findHold(owner);
  }

  /** Returns the number of keys that have a holder or a waiter. */
  public int getLockCount() {
    return locks.size();
  }

  /** Returns the locks that have a waiter, as a view, the longest contended first. */
  public Collection<Lock> getContendedLocks() {
    return Collections.unmodifiableSet(waits.contendedLocks);
  }

  /** Returns the present holds that have made a request fail, as a view. */
  public Collection<Hold> getRefusingHolds() {
    return Collections.unmodifiableSet(waits.refusingHolds);
  }

  /** Returns the recent refusals on the key of {@code lock}, also under earlier holders. */
  public int countRecentRefusals(Lock lock, long nowMs) {
    return waits.refusalSeries.getCount(lock.getKey(), nowMs);
  }

  /** Returns the keys for which requests have recently waited most often. */
  public FrequentKeys getAwaitedKeys() {
    return waits.awaitedKeys;
  }

  Hold grant(Lock lock, LockOwner owner, LockMode mode, boolean hasPassedWaiters) {
    Invariants.check(lock.admitsMode(mode), "a granted mode is compatible with every holder");
    Hold hold = store.createHold();
    hold.lock = lock;
    hold.owner = owner;
    hold.grantTimeMs = loop.nowMs();
    hold.hasPassedWaiters = hasPassedWaiters;
    hold.wasOwnerCommitting = owner.isCommitting();
    lock.mode = mode;
    lock.addHold(hold);
    owner.addHold(hold, maxUnsortedHoldCount);
    return hold;
  }

  void onLockChanged(Lock lock) {
    if (lock.queue != null) {
      waits.onLockChanged(lock, lock.queue);
    } else if (!lock.isHeld()) {
      locks.remove(lock);
      store.onLockRemoved(lock);
    }
  }
}
