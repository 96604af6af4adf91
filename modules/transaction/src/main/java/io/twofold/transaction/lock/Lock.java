package io.twofold.transaction.lock;

import io.twofold.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The holders and waiters of one key. It exists only while it has any. A store extends it with the
 * state that they share.
 */
@SuppressWarnings("ReferenceEquality") // Holds have identity.
public class Lock {
  private static final byte[] NO_KEY = {};

  byte[] key = NO_KEY;
  int hash;
  boolean isIndexed;

  /** The neighbours in its bucket of the {@link LockIndex}. */
  @Nullable Lock previousInBucket;

  @Nullable Lock nextInBucket;

  /** The mode of every holder. It has no meaning while there is none. */
  LockMode mode = LockMode.SHARED;

  /** The head of the list of holds, which is in grant order. */
  @Nullable Hold oldestHold;

  /** Null while the key has no waiter. */
  @Nullable WaitQueue queue;

  private @Nullable Hold newestHold;

  /** Returns the key, which must not be modified. */
  public final byte[] getKey() {
    return key;
  }

  public final boolean hasWaiters() {
    return queue != null;
  }

  /** Returns whether the key has several holders, or any waiter. */
  public final boolean isShared() {
    return queue != null || oldestHold != newestHold;
  }

  boolean isHeld() {
    return oldestHold != null;
  }

  /** Returns whether a new holder in {@code requestedMode} conflicts with no current one. */
  boolean admitsMode(LockMode requestedMode) {
    return !isHeld() || mode.isCompatibleWith(requestedMode);
  }

  /** Returns the oldest hold of an owner other than {@code excludedOwner}. */
  @Nullable Hold findOldestHoldExcept(@Nullable LockOwner excludedOwner) {
    return oldestHold != null && oldestHold.owner.equals(excludedOwner)
        ? oldestHold.nextHolder
        : oldestHold;
  }

  /** Returns the hold of {@code owner}, or null. */
  @Nullable Hold findHold(LockOwner owner) {
    Hold hold = owner.getHoldCount() == 0 ? null : newestHold;
    if (hold == null || hold.owner.equals(owner)) {
      return hold;
    }
    return hold.previousHolder == null ? null : owner.findHold(this);
  }

  void addHold(Hold hold) {
    hold.previousHolder = newestHold;
    if (newestHold == null) {
      oldestHold = hold;
    } else {
      newestHold.nextHolder = hold;
    }
    newestHold = hold;
  }

  void removeHold(Hold hold) {
    Invariants.check(hold.previousHolder != null || hold == oldestHold, "a hold is released once");
    if (hold.previousHolder == null) {
      oldestHold = hold.nextHolder;
    } else {
      hold.previousHolder.nextHolder = hold.nextHolder;
    }
    if (hold.nextHolder == null) {
      newestHold = hold.previousHolder;
    } else {
      hold.nextHolder.previousHolder = hold.previousHolder;
    }
    hold.previousHolder = null;
    hold.nextHolder = null;
  }
}
