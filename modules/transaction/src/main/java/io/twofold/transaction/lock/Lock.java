package io.twofold.transaction.lock;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Invariants;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The holders and waiters of one key. It exists only while it has any. */
public final class Lock {
  final ByteKey key;
  final int hash;

  /** The next lock in the same bucket of the {@link LockIndex}. */
  @Nullable Lock nextInBucket;

  /** The mode of every holder. It has no meaning while there is none. */
  LockMode mode = LockMode.SHARED;

  /** The head of the list of holds, which is in grant order. */
  @Nullable Hold oldestHold;

  /** Null while the key has no waiter. */
  @Nullable WaitQueue queue;

  private @Nullable Hold newestHold;
  private @Nullable Object storeState;

  Lock(ByteKey key) {
    this.key = key;
    this.hash = key.hashCode();
  }

  public ByteKey getKey() {
    return key;
  }

  /** Returns the participant's state for this key, which all holders and waiters share. */
  public @Nullable Object getStoreState() {
    return storeState;
  }

  public void setStoreState(@Nullable Object storeState) {
    this.storeState = storeState;
  }

  public boolean hasWaiters() {
    return queue != null;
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
        ? oldestHold.next
        : oldestHold;
  }

  List<Contender> listHoldersExcept(@Nullable LockOwner excludedOwner) {
    List<Contender> holders = new ArrayList<>();
    for (Hold hold = oldestHold; hold != null; hold = hold.next) {
      if (!hold.owner.equals(excludedOwner)) {
        holders.add(hold.owner.getContender());
      }
    }
    return holders;
  }

  void addHold(Hold hold) {
    hold.previous = newestHold;
    if (newestHold == null) {
      oldestHold = hold;
    } else {
      newestHold.next = hold;
    }
    newestHold = hold;
  }

  void removeHold(Hold hold) {
    Invariants.check(hold.previous != null || hold == oldestHold, "a hold is released once");
    if (hold.previous == null) {
      oldestHold = hold.next;
    } else {
      hold.previous.next = hold.next;
    }
    if (hold.next == null) {
      newestHold = hold.previous;
    } else {
      hold.next.previous = hold.previous;
    }
    hold.previous = null;
    hold.next = null;
  }
}
