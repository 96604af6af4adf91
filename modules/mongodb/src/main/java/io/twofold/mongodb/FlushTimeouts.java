package io.twofold.mongodb;

import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.runtime.ByteKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Doubles the timeout of a document's flush after each expiry, until that commits (R9). */
final class FlushTimeouts {
  /**
   * A server ends a transaction sooner, unless its {@code transactionLifetimeLimitSeconds} is
   * raised.
   */
  private static final long MAX_TIMEOUT_MS = 600_000;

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
    long nextTimeoutMs = Math.min(2 * getTimeoutMs(writes), MAX_TIMEOUT_MS);
    writes.forEach(write -> timeoutsMs.putLast(write.key(), nextTimeoutMs));
    while (timeoutsMs.size() > MAX_KEY_COUNT) {
      timeoutsMs.pollFirstEntry();
    }
  }

  void recordCommit(List<Write> writes) {
    writes.forEach(write -> timeoutsMs.remove(write.key()));
  }
}
