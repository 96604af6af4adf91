package io.twofold.coordinator;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Invariants;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a coordinator shard: outcomes, commit records and the expiry watermark.
 *
 * <p>The store accepts writes only in this leader's term and shows them at once, so checking and
 * writing an outcome on the loop is the same as letting the first applied outcome win (R1).
 */
final class DecisionLog {
  private final ReplicatedStore store;
  private final Retention retention;
  private final TransientLog commitRecords;

  DecisionLog(ReplicatedStore store, Retention.Policy retentionPolicy) {
    this.store = store;
    this.commitRecords = new TransientLog(store, CoordinatorKeys.COMMIT_RECORD);
    store.excludeFromCache(CoordinatorKeys.TIMED_OUTCOME);
    store.excludeFromCache(CoordinatorKeys.PERMANENT_OUTCOME);
    this.retention = new Retention(store, retentionPolicy);
  }

  /**
   * Loads the watermark, and visits the commits that earlier leaders did not finish, with their
   * handles.
   */
  void recover(ObjLongConsumer<CommitRecord> visitor, Runnable onRecovered) {
    retention.load(
        () ->
            commitRecords.recover(
                (entry, handle) -> visitor.accept(CommitRecord.decode(entry), handle),
                onRecovered));
  }

  /** Looks up an outcome, which is a fact only after {@link ReplicatedStore#whenDurable}. */
  void findOutcome(TransactionKey key, Consumer<@Nullable Outcome> callback) {
    store.get(
        key.outcomeKey(),
        value -> callback.accept(value == null ? null : Outcome.decode(new ByteReader(value))));
  }

  boolean isExpired(TransactionKey key) {
    return retention.isExpired(key.timeMs());
  }

  /** Makes the expiry of all ids with a time up to {@code idTimeMs} final. */
  void logExpiry(long idTimeMs, Runnable onDurable) {
    retention.expire(idTimeMs);
    store.whenDurable(onDurable);
  }

  /**
   * Logs a commit and returns its record's handle. The commit point is when that is durable (R1).
   */
  long logCommit(TransactionKey key, Outcome outcome, CommitRecord commit) {
    writeOutcome(key, outcome);
    return commit.getVoteCount() == 0
        ? TransientLog.NO_RECORD
        : commitRecords.add(commit.getAttempt(), commit);
  }

  void logOutcome(TransactionKey key, Outcome outcome, Runnable onDurable) {
    writeOutcome(key, outcome);
    store.whenDurable(onDurable);
  }

  private void writeOutcome(TransactionKey key, Outcome outcome) {
    Invariants.check(!isExpired(key), "an expired id gets no outcome");
    retention.onOutcomeLogged(key.timeMs());
    store.put(key.outcomeKey(), outcome.toBytes());
  }

  /** Deletes a commit record. If a crash loses the deletion, the commit is merely sent again. */
  void forgetCommit(long recordHandle) {
    commitRecords.remove(recordHandle);
  }
}
