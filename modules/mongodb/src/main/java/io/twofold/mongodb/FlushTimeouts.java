package io.twofold.mongodb;

import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.runtime.ByteKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Raises the timeout of a document's flush after each expiry, until that commits (R9). */
final class FlushTimeouts {
  /**
   * A server ends a transaction sooner, unless its {@code transactionLifetimeLimitSeconds} is
   * raised.
   */
  private static final long MAX_TIMEOUT_MS = 600_000;

  /**
   * The default of that parameter. A single document's third attempt gets it, since each attempt
   * that expires wastes its work, and a backoff follows the third.
   */
  private static final long TRANSACTION_LIFETIME_MS = 60_000;

  /** Several batches. */
  private static final int MAX_KEY_COUNT = 2_000;

  private final long initialTimeoutMs;
  private final SequencedMap<ByteKey, Long> timeoutsMs = new LinkedHashMap<>();

  FlushTimeouts(long initialTimeoutMs) {
    this.initialTimeoutMs = initialTimeoutMs;
  }

  long getTimeoutMs(List<Write> writes) {
    return writes.stream()
        .mapToLong(write -> timeoutsMs.getOrDefault(write.key(), 0L))
        .reduce(initialTimeoutMs, Math::max);
  }

  void recordTimeout(List<Write> writes) {
    boolean isRepeatedAlone = writes.size() == 1 && timeoutsMs.containsKey(writes.getFirst().key());
    long nextTimeoutMs =
        Math.clamp(
            2 * getTimeoutMs(writes),
            isRepeatedAlone ? TRANSACTION_LIFETIME_MS : 0,
            MAX_TIMEOUT_MS);
    writes.forEach(write -> timeoutsMs.putLast(write.key(), nextTimeoutMs));
    while (timeoutsMs.size() > MAX_KEY_COUNT) {
      timeoutsMs.pollFirstEntry();
    }
  }

  void recordCommit(List<Write> writes) {
    writes.forEach(write -> timeoutsMs.remove(write.key()));
  }
}
