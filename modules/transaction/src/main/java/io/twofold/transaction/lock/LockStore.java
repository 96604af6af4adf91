package io.twofold.transaction.lock;

/** The store whose keys a {@link LockTable} locks. It keeps its state in the table's entries. */
public interface LockStore {
  /** Returns a blank entry for a key, with the state that all its holders and waiters share. */
  default Lock createLock() {
    return new Lock();
  }

  /** Returns a blank entry for one owner's state of a key, such as a pending write. */
  default Hold createHold() {
    return new Hold();
  }

  /** Signals that {@code lock} has lost its last holder or waiter. */
  default void onLockRemoved(Lock lock) {}

  /** Names a key in error messages. */
  String describeKey(byte[] key);
}
