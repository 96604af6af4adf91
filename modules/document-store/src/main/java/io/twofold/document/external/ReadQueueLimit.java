package io.twofold.document.external;

/**
 * How many keys a shard's database reads in time, at the rate of the last read. Any more would be
 * read after their requests have timed out, and would take the capacity that the flushes need.
 */
final class ReadQueueLimit {
  private static final long TARGET_DURATION_MS = 500;

  /** A faster read mostly measures the fixed cost of a call. */
  private static final long MIN_SLOW_DURATION_MS = 100;

  private static final int MIN_LIMIT = 4;

  /** That of the last read of up to {@link #MIN_LIMIT} keys, which fewer keys would not shorten. */
  private long latencyMs;

  private long limit = Long.MAX_VALUE;

  boolean isExceededBy(int keyCount) {
    return keyCount > limit;
  }

  void recordRead(int keyCount, long durationMs) {
    if (keyCount <= MIN_LIMIT) {
      latencyMs = durationMs;
    }
    long targetMs = Math.max(TARGET_DURATION_MS, 2 * latencyMs);
    limit =
        durationMs < MIN_SLOW_DURATION_MS
            ? Long.MAX_VALUE
            : Math.max(MIN_LIMIT, keyCount * targetMs / durationMs);
  }
}
