package io.twofold.coordinator.commit;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.ImportVisibility;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.OutcomeStore;
import io.twofold.coordinator.outcome.ResultExpiry;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.model.Catalog;
import io.twofold.model.TimeRanges;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptRef;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a coordinator shard: outcomes and the expiry watermark.
 *
 * <p>The store accepts writes only in this leader's term and shows them at once, so checking and
 * writing an outcome on the loop is the same as letting the first applied outcome win (R1).
 */
public final class DecisionLog {
  private final ReplicatedStore store;
  private final OutcomeStore outcomes;
  private final Retention retention;
  private final ResultExpiry resultExpiry;
  private final DecisionGate gate;
  private final ByteWriter outcomeBytes = new ByteWriter();
  private final Supplier<Catalog> localCatalog;
  private ImportVisibility importVisibility = new ImportVisibility(Catalog.EMPTY);

  public DecisionLog(
      ReplicatedStore store,
      DecisionGate gate,
      Retention.Policy retentionPolicy,
      Supplier<Catalog> localCatalog) {
    this.localCatalog = localCatalog;
    this.store = store;
    this.gate = gate;
    this.outcomes = new OutcomeStore(store);
    this.retention = new Retention(store, retentionPolicy);
    this.resultExpiry = new ResultExpiry(store, retention, retentionPolicy);
  }

  /** Loads the watermark. */
  public void recover(Runnable onRecovered) {
    resultExpiry.start();
    retention.load(onRecovered);
  }

  /** Looks up an outcome, which is a fact only after {@link #whenReportable}. */
  public void findOutcome(byte[] key, Consumer<@Nullable Outcome> callback) {
    outcomes.findOutcome(
        key,
        value -> callback.accept(value == null ? null : resolveImport(decodeOutcome(key, value))));
  }

  /**
   * Runs {@code report} once the outcomes that were found or logged are durable, and no cut holds
   * the shard (B1). A client answers ABORTED with a derived id, which a shard whose hold has not
   * begun yet would commit into a cut that lacks the abort.
   */
  public void whenReportable(Runnable report) {
    store.whenDurable(() -> gate.runWhenReleased(report));
  }

  public boolean isExpired(byte[] key) {
    return retention.isExpired(CoordinatorKeys.decodeTimeMs(key));
  }

  public boolean isRetained(byte[] key) {
    return retention.isRetained(CoordinatorKeys.decodeTimeMs(key));
  }

  public String describeExpiry(byte[] key) {
    return retention.describeExpiry(CoordinatorKeys.decodeTimeMs(key));
  }

  /**
   * Raises {@code wallClockMs}, so that a leader whose clock is behind expires no results early.
   */
  public long computeCommitTimeMs(long wallClockMs) {
    return retention.raiseToReadings(wallClockMs);
  }

  public void logImportedWatermark(long watermarkMs, Runnable onDurable) {
    retention.raiseImportedWatermark(watermarkMs);
    store.whenDurable(onDurable);
  }

  public void logExpiredTimes(TimeRanges times, Runnable onDurable) {
    retention.addExpiredTimes(times);
    store.whenDurable(onDurable);
  }

  /** Logs an outcome of commit. The commit point is when that is durable (R1). */
  public void logCommit(
      byte[] key,
      AttemptRef attempt,
      byte[] fingerprint,
      Outcome.@Nullable StoredResults results,
      long commitTimeMs,
      List<Integer> stepDigests) {
    outcomeBytes.truncate(0);
    Outcome.encodeFields(
        attempt, fingerprint, null, results, commitTimeMs, stepDigests, outcomeBytes);
    checkRetained(key);
    if (results == null) {
      outcomes.putImmutableOutcome(key, outcomeBytes, commitTimeMs);
    } else {
      outcomes.putOutcome(key, outcomeBytes);
    }
  }

  public void logOutcome(byte[] key, Outcome outcome, Runnable report) {
    outcomeBytes.truncate(0);
    outcome.encode(outcomeBytes);
    checkRetained(key);
    outcomes.putOutcome(key, outcomeBytes);
    whenReportable(report);
  }

  private void checkRetained(byte[] key) {
    long idTimeMs = CoordinatorKeys.decodeTimeMs(key);
    Invariants.check(retention.isRetained(idTimeMs), "an expired id gets no outcome");
  }

  private Outcome decodeOutcome(byte[] key, byte[] value) {
    return resultExpiry.removeExpiredValues(key, Outcome.decode(new ByteReader(value)));
  }

  private @Nullable Outcome resolveImport(Outcome stored) {
    if (stored.origin() != null
        && localCatalog.get().version() != importVisibility.getCatalogVersion()) {
      importVisibility = new ImportVisibility(localCatalog.get());
    }
    return importVisibility.resolveOutcome(stored);
  }
}
