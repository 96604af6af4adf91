package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import java.util.List;

/** The wait-for edges of one queued request. It is valid until the lock table changes. */
public final class LockWait {
  private final Waiter waiter;
  private final WaitQueue queue;
  private final ProbeScheduler probes;

  LockWait(Waiter waiter, ProbeScheduler probes) {
    this.waiter = waiter;
    this.queue = requireNonNull(waiter.lock.queue);
    this.probes = probes;
  }

  public LockOwner getOwner() {
    return waiter.owner;
  }

  /** Returns the {@link Blocker#blockedWaiterCount} of {@code holder}. */
  public int countBlockedWaiters(LockOwner holder) {
    return probes.countBlockedWaiters(holder);
  }

  /** Returns a number that no other queue of the lock table has had. */
  public long getQueueNumber() {
    return queue.number;
  }

  public String describeKey() {
    return queue.describeKey();
  }

  /** Returns whether {@code owner} holds the key. An upgrader does not wait for itself. */
  public boolean isBlockedBy(LockOwner owner) {
    return !owner.equals(waiter.owner) && waiter.lock.findHold(owner) != null;
  }

  public boolean isOwnerRestartable() {
    return waiter.owner.isRestartable();
  }

  /** Asks the owner's coordinator to abort it, because others wait for its locks meanwhile. */
  public void preemptOwner() {
    waiter.owner.requestPreemption(queue.getError(WaitQueue.Refusal.BLOCKED_HOLDER));
  }

  public List<Blocker> listBlockers() {
    return probes.listBlockers(waiter.lock, waiter.owner);
  }
}
