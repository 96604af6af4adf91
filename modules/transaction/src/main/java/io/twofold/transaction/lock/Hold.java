package io.twofold.transaction.lock;

import org.jspecify.annotations.Nullable;

/** One owner's granted lock on one key. */
public final class Hold {
  final Lock lock;
  final LockOwner owner;
  final long grantTimeMs;

  /** Whether it was granted ahead of its turn, because the waiters were stalled anyway. */
  boolean hasPassedWaiters;

  @Nullable Hold previous;
  @Nullable Hold next;
  private @Nullable Object storeState;

  Hold(Lock lock, LockOwner owner, long grantTimeMs) {
    this.lock = lock;
    this.owner = owner;
    this.grantTimeMs = grantTimeMs;
  }

  public Lock getLock() {
    return lock;
  }

  public LockMode getMode() {
    return lock.mode;
  }

  /** Returns the participant's state for this owner and key, such as a pending write. */
  public @Nullable Object getStoreState() {
    return storeState;
  }

  public void setStoreState(@Nullable Object storeState) {
    this.storeState = storeState;
  }
}
