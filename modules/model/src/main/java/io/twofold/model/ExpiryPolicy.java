package io.twofold.model;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says when the records of a table or collection are deleted.
 *
 * @param column the timestamp or date column from which a row's age counts; null for a collection,
 *     whose documents count from their last write
 * @param afterMs the age from which a record is deleted
 * @param startTimeMs the Unix time from which a document without a write time counts
 * @param changeTimeMs the Unix time at which an operator last set or resumed the policy
 */
public record ExpiryPolicy(
    int storeId,
    @Nullable String column,
    long afterMs,
    long startTimeMs,
    long changeTimeMs,
    boolean isPaused) {
  /** Starts the id of each transaction that deletes expired records. */
  public static final String ID_PREFIX = "twofold-expiry/";

  private static final Pattern DELETION_ID =
      Pattern.compile(ID_PREFIX + "[a-z]+-\\d+/[0-9a-f]{16}@\\d{13}");
  private static final long MIN_DELAY_MS = 10_000;
  private static final long MAX_DELAY_MS = 86_400_000;

  /** Returns whether {@code id} is that of a deletion by a policy, which nobody resends. */
  public static boolean isDeletionId(String id) {
    return id.startsWith(ID_PREFIX) && DELETION_ID.matcher(id).matches();
  }

  /** Returns the time within which a record is deleted once it has expired. */
  public long getMaxDelayMs() {
    return Math.max(MIN_DELAY_MS, Math.min(MAX_DELAY_MS, afterMs / 10));
  }

  /** Returns the time from which a document counts, given its write time or 0. */
  public long resolveWriteTimeMs(long writeTimeMs) {
    return writeTimeMs == 0 ? startTimeMs : writeTimeMs;
  }

  public ExpiryPolicy withStartTimeMs(long timeMs) {
    return new ExpiryPolicy(storeId, column, afterMs, timeMs, changeTimeMs, isPaused);
  }

  ExpiryPolicy withColumn(String newColumn) {
    return new ExpiryPolicy(storeId, newColumn, afterMs, startTimeMs, changeTimeMs, isPaused);
  }

  ExpiryPolicy toPaused() {
    return new ExpiryPolicy(storeId, column, afterMs, startTimeMs, changeTimeMs, true);
  }

  ExpiryPolicy toResumed(long timeMs) {
    return new ExpiryPolicy(storeId, column, afterMs, startTimeMs, timeMs, false);
  }
}
