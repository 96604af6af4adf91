package io.twofold.transaction.lock;

import org.jspecify.annotations.Nullable;

/** One owner's granted lock on one key. A store extends it with the owner's pending write. */
public class Hold {
  @SuppressWarnings("NullAway.Init") // The table sets it before it returns the hold.
  Lock lock;

  @SuppressWarnings("NullAway.Init")
  LockOwner owner;

  long grantTimeMs;

  /** Whether it was granted ahead of its turn, because the waiters were stalled anyway. */
  boolean hasPassedWaiters;

  /** The value of {@link LockOwner#isCommitting} at the grant. */
  boolean wasOwnerCommitting;

  boolean isPreemptionRequested;

  /** See {@link Preclaims}. */
  boolean isPreclaim;

  /** The requests that have ended without the lock while this was its oldest other hold. */
  int refusalCount;

  /** The neighbours among the holds of the lock. */
  @Nullable Hold previousHolder;

  @Nullable Hold nextHolder;

  /** The next hold of the owner. */
  @Nullable Hold next;

  public final Lock getLock() {
    return lock;
  }

  /** Returns the hold that the same owner was granted next, or null. */
  public final @Nullable Hold getNext() {
    return next;
  }

  public final LockMode getMode() {
    return lock.mode;
  }
}
