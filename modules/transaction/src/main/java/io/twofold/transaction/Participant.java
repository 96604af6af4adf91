package io.twofold.transaction;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.lock.LockStore;

/**
 * A store's side of two-phase commit. A {@link ParticipantServer} calls it, and has already dealt
 * with lost, repeated and stale messages.
 *
 * <p>An attempt has one {@code execute}, {@code confirm} or {@code prepare} in progress at a time.
 * Each ends with the method of {@link Branch} that it names or with {@link Branch#refuse}, either
 * of which may be synchronous. {@code commit} and {@code abort} can interrupt them: their
 * completions are then ignored, and the store must check {@link Branch#isActive} before it
 * continues after any I/O.
 *
 * @param <A> the store's state for one attempt
 */
public interface Participant<A extends Branch> extends LockStore {
  /**
   * Restores prepared attempts and their locks with {@link ParticipantServer#adoptPrepared} (R11).
   * No request is served before {@code onRecovered}.
   */
  void recover(Runnable onRecovered);

  /** Returns empty state for an attempt. */
  A createBranch();

  /**
   * Locks keys and runs {@link Branch#getCommands} in order, with {@link Branch#completeCommand}
   * for each. Writes stay private to the attempt. Ends with {@link Branch#completeExecution} or
   * {@link Branch#reject}.
   */
  void execute(A branch);

  /** Preclaims the lock that a later command of the running request will take on its key (R221). */
  void preclaimLock(A branch, ByteSlice command);

  /**
   * Proves that everything the attempt has read is still current, with no trust in clocks (R12).
   * Ends with {@link Branch#completeConfirmation}.
   */
  void confirm(A branch);

  /**
   * Makes the attempt's writes durable, and ends with {@link Branch#completePrepare} or {@link
   * Branch#completePrepareInLog}. From this call on, only the coordinator ends the attempt, even
   * after a refusal (R2).
   */
  void prepare(A branch);

  /**
   * Writes what identifies a completed prepare among all prepares of the attempt (R6), or nothing
   * if it has nothing to commit. It is called again whenever the vote is repeated.
   */
  void encodeVoteToken(A branch, ByteWriter writer);

  /**
   * Applies the prepare that {@code voteToken} names, discards any other, and calls {@link
   * Branch#end} and {@link Branch#acknowledgeCommit}. The attempt is new and empty if this instance
   * did not know it.
   */
  void commit(A branch, ByteSlice voteToken);

  /** Discards the attempt's writes and its prepare, if any, and calls {@link Branch#end}. */
  void abort(A branch);

  /**
   * Hints that a command is about to run, and returns the key that it will lock. {@link
   * #preloadAnnounced} follows a group of these.
   */
  ByteSlice announceCommand(ByteSlice command);

  /** Loads into the CPU cache the values that the announced commands will read. */
  default void preloadAnnounced() {}

  /** Returns whether new prepares should be refused because the store lags. */
  boolean isCongested();

  /** Returns whether a command writes anything but a deletion, which a full shard refuses. */
  boolean addsData(ByteSlice command);

  /** Returns whether a key of the lock table is one row or document, not a table or partition. */
  boolean isLeafKey(byte[] key);
}
