package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.SweepCursor;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.transaction.ScanPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes stored values from the outcomes of ids without a time, once the {@link Retention}
 * watermark has passed their decision (R85). Such values are a commit's results, and the message of
 * an abort, which may quote a key or a column.
 */
public final class ResultExpiry {
  private static final byte[] STATE_KEY = {CoordinatorKeys.RESULT_EXPIRY};
  private static final byte[] FIRST_KEY = {CoordinatorKeys.PERMANENT_OUTCOME};
  private static final byte[] END_KEY = {CoordinatorKeys.PERMANENT_OUTCOME + 1};
  private static final int FORMAT_VERSION = 1;

  private static final InternalLimit PAGE_SIZE =
      new InternalLimit("result_expiry_page_count", 256, 1);
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int PASSES_PER_RETENTION = 20;
  private static final long MIN_PASS_INTERVAL_MS = 2_000;
  private static final long MAX_DELAY_MS = 1_000;

  private final ReplicatedStore store;
  private final Retention retention;
  private final Retention.Policy policy;
  private SweepCursor cursor = new SweepCursor();

  /** The Unix time of the first pass, or 0. Commits of release 0.1.0 count from it. */
  private long startTimeMs;

  public ResultExpiry(ReplicatedStore store, Retention retention, Retention.Policy policy) {
    this.store = store;
    this.retention = retention;
    this.policy = policy;
  }

  public void start() {
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            decodeState(new ByteReader(value));
          }
          store.loop().schedule(MAX_DELAY_MS, this::continueIfDue);
        });
  }

  /** Returns the outcome under {@code key} without its expired values. */
  public Outcome removeExpiredValues(byte[] key, Outcome outcome) {
    long timeMs =
        outcome.commitTimeMs() == 0 && outcome.error() == null
            ? startTimeMs
            : outcome.commitTimeMs();
    if (key[0] != CoordinatorKeys.PERMANENT_OUTCOME
        || timeMs == 0
        || timeMs >= retention.getResultWatermarkMs()
        || !hasValues(outcome)) {
      return outcome;
    }
    TransactionError error = outcome.error();
    return error == null ? outcome.withoutResults() : outcome.withAbort(error.toExpired(), timeMs);
  }

  private static boolean hasValues(Outcome outcome) {
    TransactionError error = outcome.error();
    if (error == null) {
      return outcome.results() != null && !outcome.results().values().isEmpty();
    }
    return error.code() != ErrorCode.RESOLVED
        && error.code() != ErrorCode.ROLLED_BACK
        && !error.equals(error.toExpired());
  }

  private void continueIfDue() {
    long timeMs = policy.getTimeMs();
    long intervalMs =
        Math.max(MIN_PASS_INTERVAL_MS, policy.getRetentionMs() / PASSES_PER_RETENTION);
    long delayMs =
        timeMs == 0 || store.isCongested()
            ? MAX_DELAY_MS
            : cursor.computeDelayMs(intervalMs, timeMs);
    if (delayMs > 0) {
      store.loop().schedule(Math.min(delayMs, MAX_DELAY_MS), this::continueIfDue);
      return;
    }
    startTimeMs = startTimeMs == 0 ? timeMs : startTimeMs;
    byte[] fromKey = cursor.beginPage(timeMs).bytes();
    store.scan(
        fromKey.length == 0 ? FIRST_KEY : fromKey,
        END_KEY,
        store.loop().getLimit(PAGE_SIZE),
        MAX_PAGE_BYTES,
        page ->
            Countdown.runAll(
                page.stream()
                    .filter(entry -> findReplacement(entry.key(), entry.value(), timeMs) != null)
                    .toList(),
                (entry, onRewritten) -> rewriteOutcome(entry.key(), timeMs, onRewritten),
                () -> completePage(page)));
  }

  /** An abort has no time until a pass gives it one. */
  private @Nullable Outcome findReplacement(byte[] key, byte[] value, long timeMs) {
    Outcome stored = Outcome.decode(new ByteReader(value));
    if (!hasValues(stored)) {
      return null;
    }
    if (stored.error() != null && stored.commitTimeMs() == 0) {
      return stored.withAbort(stored.error(), retention.raiseToReadings(timeMs));
    }
    Outcome remainder = removeExpiredValues(key, stored);
    return hasValues(remainder) ? null : remainder;
  }

  /** Reads the outcome again, because an import may have replaced it since the scan. */
  private void rewriteOutcome(byte[] key, long timeMs, Runnable onRewritten) {
    store.get(
        key,
        value -> {
          Outcome replacement = value == null ? null : findReplacement(key, value, timeMs);
          if (replacement != null) {
            store.put(key, replacement.toBytes());
          }
          onRewritten.run();
        });
  }

  private void completePage(List<ReplicatedStore.Entry> page) {
    cursor.completePage(
        page.size(),
        page.isEmpty() ? null : new ByteKey(ScanPage.getResumeKey(page.getLast().key(), false)));
    if (cursor.getScannedCount() > 0) {
      Message state =
          writer -> cursor.encode(writer.writeByte(FORMAT_VERSION).writeLong(startTimeMs));
      store.put(STATE_KEY, state.toBytes());
    }
    store.whenDurable(() -> store.loop().schedule(1, this::continueIfDue));
  }

  private void decodeState(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "result expiry has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    startTimeMs = reader.readLong();
    cursor = SweepCursor.decode(reader);
  }
}
