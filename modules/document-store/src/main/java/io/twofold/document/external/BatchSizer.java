package io.twofold.document.external;

/** Sizes a shard's reads or writes, so that an overloaded database still answers in time. */
final class BatchSizer {
  static final long TARGET_DURATION_MS = 1_000;

  private final int minSlowCount;
  private final int maxCount;
  private int limit;

  /** Below {@code minSlowCount}, a batch's fixed cost would lower the throughput. */
  BatchSizer(int minSlowCount, int maxCount) {
    this.minSlowCount = minSlowCount;
    this.maxCount = maxCount;
    this.limit = maxCount;
  }

  int getLimit() {
    return limit;
  }

  void recordSuccess(int count, long durationMs) {
    if (count > 0) {
      long timelyCount = count * TARGET_DURATION_MS / Math.max(1, durationMs);
      // A small batch mostly measures the fixed cost, so only a slow one lowers the limit.
      long floor = Math.max(minSlowCount, durationMs > TARGET_DURATION_MS ? 0 : limit);
      limit = (int) Math.min(Math.min(2 * limit, maxCount), Math.max(floor, timelyCount));
    }
  }

  /** At least halves the limit, down to 1, so that one record cannot fail the others for ever. */
  void recordFailure(int count, long durationMs) {
    if (count > 0) {
      limit = Math.ceilDiv(count, Math.clamp(durationMs / TARGET_DURATION_MS, 2, count + 1));
    }
  }
}
