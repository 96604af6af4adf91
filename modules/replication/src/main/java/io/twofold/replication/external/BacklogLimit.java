package io.twofold.replication.external;

/**
 * Limits the writes that a shard has admitted and not yet flushed, while its database is too slow
 * for the load. Each flushed write then admits another, so commits continue at the database's rate.
 */
final class BacklogLimit {
  /** Above this lag the limit shrinks. A shorter stall of the database delays no commit. */
  private static final long MAX_LAG_MS = 2_000;

  /** Below this lag the limit grows. */
  private static final long MIN_LAG_MS = 1_000;

  /** The share of the database's rate that shortens an excessive backlog. */
  private static final double DRAIN_FRACTION = 1 / 16.0;

  /** The limit ends once the lag has stayed below {@link #MIN_LAG_MS} for this long. */
  private static final long RECOVERY_MS = 3_000;

  private static final double NONE = Double.POSITIVE_INFINITY;

  /** The advance grows to its maximum within this time, however slow the flushes are. */
  private static final double MAX_ADVANCE_DELAY_MS = 10_000;

  private final int minLimit;
  private double limit = NONE;
  private WriteBuffer.Backlog previous = new WriteBuffer.Backlog(0, 0, 0);
  private long lastLagTimeMs;

  /**
   * The writes that are admitted beyond the limit, as of {@link #advanceTimeMs}. A shard may wait
   * seconds for its turn to flush, and would otherwise commit only in bursts.
   */
  private double advanceCount;

  private long advanceTimeMs;
  private double advancePerMs;

  /** Is 0 for a store that does not call {@link #recordBatch}. */
  private int maxAdvanceCount;

  BacklogLimit(int minLimit) {
    this.minLimit = minLimit;
  }

  boolean isActive() {
    return limit != NONE;
  }

  boolean isExceededBy(long admittedCount, long nowMs) {
    return admittedCount > limit && admittedCount > limit + getAdvanceCount(nowMs);
  }

  private double getAdvanceCount(long nowMs) {
    return Math.min(
        maxAdvanceCount, advanceCount + advancePerMs * (double) (nowMs - advanceTimeMs));
  }

  /** A batch repays the advance, which then grows again at the rate of the flushes. */
  void recordBatch(int count, long nowMs) {
    advanceCount = Math.max(0, getAdvanceCount(nowMs) - count);
    advancePerMs =
        Math.max(
            minLimit / MAX_ADVANCE_DELAY_MS,
            (1 - 2 * DRAIN_FRACTION) * count / Math.max(1.0, (double) (nowMs - advanceTimeMs)));
    advanceTimeMs = nowMs;
    maxAdvanceCount = minLimit;
  }

  /** Removes the limit, until the next {@link #update} with a long lag. */
  void reset(WriteBuffer.Backlog backlog) {
    limit = NONE;
    previous = backlog;
  }

  void update(WriteBuffer.Backlog backlog, long admittedCount, long nowMs) {
    long flushedCount = backlog.flushedCount() - previous.flushedCount();
    // The writes that were flushed since the previous measurement had about its lag.
    long lagMs = Math.max(backlog.lagMs(), previous.lagMs());
    previous = backlog;
    if (lagMs >= MIN_LAG_MS) {
      lastLagTimeMs = nowMs;
    }
    if (!isActive()) {
      limit = backlog.lagMs() > MAX_LAG_MS ? Math.max(minLimit, admittedCount) : NONE;
      advanceCount = 0;
      advanceTimeMs = nowMs;
      advancePerMs = minLimit / MAX_ADVANCE_DELAY_MS;
    } else if (lagMs > MAX_LAG_MS) {
      limit = Math.max(minLimit, limit - DRAIN_FRACTION * (double) flushedCount);
    } else if (lagMs < MIN_LAG_MS) {
      limit = nowMs - lastLagTimeMs >= RECOVERY_MS ? NONE : limit + (double) flushedCount;
    }
  }
}
