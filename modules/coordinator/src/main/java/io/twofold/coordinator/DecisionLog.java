package io.twofold.coordinator;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptId;
import java.util.List;
import java.util.function.Consumer;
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

  DecisionLog(ReplicatedStore store, Retention.Policy retentionPolicy) {
    this.store = store;
    store.excludeFromCache(CoordinatorKeys.TIMED_OUTCOME);
    store.excludeFromCache(CoordinatorKeys.PERMANENT_OUTCOME);
    this.retention = new Retention(store, retentionPolicy);
  }

  /** Loads the watermark, and passes on the commits that earlier leaders did not finish. */
  void recover(Consumer<List<CommitRecord>> callback) {
    byte[] fromKey = {CoordinatorKeys.COMMIT_RECORD};
    byte[] toKey = {CoordinatorKeys.COMMIT_RECORD + 1};
    retention.load(
        () ->
            store.scan(
                fromKey,
                toKey,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                entries ->
                    callback.accept(
                        entries.stream()
                            .map(entry -> CommitRecord.decode(entry.key(), entry.value()))
                            .toList())));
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

  /** Logs a commit. The moment at which {@code onDurable} becomes due is the commit point (R1). */
  void logCommit(TransactionKey key, Outcome outcome, CommitRecord commit, Runnable onDurable) {
    if (!commit.votes().isEmpty()) {
      store.putTransient(CoordinatorKeys.encodeCommitKey(commit.attempt()), commit.encodeVotes());
    }
    logOutcome(key, outcome, onDurable);
  }

  void logOutcome(TransactionKey key, Outcome outcome, Runnable onDurable) {
    Invariants.check(!isExpired(key), "an expired id gets no outcome");
    retention.onOutcomeLogged(key.timeMs());
    store.put(key.outcomeKey(), outcome.toBytes());
    store.whenDurable(onDurable);
  }

  /** Deletes a commit record. If a crash loses the deletion, the commit is merely sent again. */
  void forgetCommit(AttemptId attempt) {
    store.deleteTransient(CoordinatorKeys.encodeCommitKey(attempt));
  }
}
