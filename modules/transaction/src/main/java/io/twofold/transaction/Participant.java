package io.twofold.transaction;

import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Preloading;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's side of two-phase commit. A {@link ParticipantServer} calls it, and has already dealt
 * with lost, repeated and stale messages.
 *
 * <p>An attempt has one {@code execute}, {@code confirm} or {@code prepare} in progress at a time.
 * Each ends with its callback or with {@link Branch#refuse}, either of which may be synchronous.
 * {@code commit} and {@code abort} can interrupt them: their callbacks are then ignored, and the
 * store must check {@link Branch#isActive} before it continues after any I/O.
 *
 * @param <A> the store's state for one attempt
 */
public interface Participant<A extends Branch> {
  /**
   * The outcome of a request's commands.
   *
   * @param results one for each command, or none if there is a rejection
   * @param rejection the first command whose condition failed; its lock stays held (R12)
   */
  record Execution(List<byte[]> results, @Nullable TransactionError rejection) {
    public Execution {
      results = CommandResults.intern(results);
    }
  }

  /**
   * A promise that commit cannot fail (R9).
   *
   * @param token identifies this prepare among all prepares of the attempt (R6)
   * @param needsConfirmation whether the attempt has a read that the prepare does not cover (R13)
   */
  record Vote(byte[] token, boolean needsConfirmation) {}

  /**
   * Restores prepared attempts and their locks with {@link ParticipantServer#adoptPrepared} (R11).
   * No request is served before {@code onRecovered}.
   */
  void recover(Runnable onRecovered);

  /** Returns empty state for an attempt. */
  A createBranch();

  /** Locks keys and runs commands in order. Writes stay private to the attempt. */
  void execute(A branch, List<Command> commands, Consumer<Execution> onExecuted);

  /**
   * Proves that everything the attempt has read is still current, with no trust in clocks (R12).
   */
  void confirm(A branch, Runnable onConfirmed);

  /**
   * Makes the attempt's writes durable. From this call on, only the coordinator ends the attempt,
   * even after a refusal (R2).
   *
   * @param results the results of the request's commands, for a store that repeats its vote after a
   *     restart
   */
  void prepare(A branch, List<byte[]> results, Consumer<Vote> onPrepared);

  /**
   * Applies the prepare that {@code voteToken} names, discards any other, and calls {@link
   * Branch#end}. The attempt is new and empty if this instance did not know it.
   *
   * @param onDurable to be run once that prepare is certainly gone and its writes are durable (R4)
   */
  void commit(A branch, byte[] voteToken, Runnable onDurable);

  /** Discards the attempt's writes and its prepare, if any, and calls {@link Branch#end}. */
  void abort(A branch);

  /**
   * Returns the lock token of the attempt that probably cast a vote, which speeds up its lookup.
   */
  default long guessLockToken(byte[] voteToken) {
    return LockToken.NONE;
  }

  /** Loads into the CPU cache the locks and values that {@code commands} are about to use. */
  default void preloadValues(List<Command> commands) {}

  /** Reads what the commit of {@code branch} is about to use, for {@link Preloading}. */
  default int preload(A branch) {
    return 0;
  }

  /** Returns whether new prepares should be refused because the store lags. */
  boolean isCongested();

  /** Returns whether a command writes anything but a deletion, which a full shard refuses. */
  boolean addsData(Command command);

  /** Names a key of the lock table in error messages. */
  String describeKey(ByteKey key);

  /** Returns whether a key of the lock table is one row or document, not a table or partition. */
  default boolean isLeafKey(ByteKey key) {
    return true;
  }
}
