package io.twofold.document.external;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits the concurrent flushes of one node's shards to one database. A saturated database divides
 * its time among all open transactions, so without a limit each would exceed its timeout and be
 * repeated. Shards take turns, and their batches grow while they wait. Thread-safe.
 */
public final class FlushLimiter {
  /** The limit shrinks after a longer flush, unless that is the database's usual latency. */
  private static final long TARGET_DURATION_MS = 750;

  /** A flush of a very large document can take minutes, and must not block the other shards. */
  private static final long PERMIT_TIMEOUT_MS = 5_000;

  private static final int MAX_LIMIT = 1_024;

  /**
   * How far the records in running flushes may exceed their recent average. The duration limit acts
   * only after a slow flush, and this keeps a sudden slowdown from timing out the first ones.
   */
  private static final int MAX_BURST_FACTOR = 2;

  private static final int MIN_BURST_RECORD_COUNT = 16;

  private static final int MIN_BATCH_COUNT = 10;

  /** The least time that a flush may take beyond the database's latency. */
  private static final long MIN_MARGIN_MS = 250;

  /** The time constant of {@link #averageRecordCount}. */
  private static final double AVERAGING_PERIOD_MS = 1_000;

  /** Both lists are in the order of arrival. */
  private final List<Permit> running = new ArrayList<>();

  private final List<Permit> waiting = new ArrayList<>();
  private volatile boolean hasWaiter;
  private int limit = MAX_LIMIT;

  /**
   * The database's latency, which no smaller limit or batch shortens: the shortest flush since the
   * last small one that ran alone, inclusive.
   */
  private long minDurationMs = Integer.MAX_VALUE;

  /** The records in the running flushes, averaged over the ended ones up to {@link #lastEndMs}. */
  private double averageRecordCount;

  private long lastEndMs;

  /** Lets a shard that has waited learn from the slow flushes of the others. */
  private final BatchSizer batchSizer = new BatchSizer(MIN_BATCH_COUNT, Integer.MAX_VALUE / 2);

  /** One leader's permission to flush, which it acquires and releases repeatedly. */
  final class Permit {
    private long startMs;
    private int recordCount;

    /** The most flushes that have run at once since {@link #startMs}. */
    private int concurrency;

    /** After a result of false, the caller keeps its position and must repeat this or release. */
    boolean tryAcquire(long nowMs) {
      synchronized (FlushLimiter.this) {
        while (!running.isEmpty() && nowMs - running.getFirst().startMs > PERMIT_TIMEOUT_MS) {
          recordUnfinishedFlush(running.removeFirst().recordCount, PERMIT_TIMEOUT_MS);
        }
        if (!running.isEmpty() && nowMs - running.getFirst().startMs > getTargetMs()) {
          limit = Math.min(limit, running.size());
        }
        if (!waiting.contains(this)) {
          waiting.add(this);
        }
        if (running.size() + waiting.indexOf(this) >= limit) {
          hasWaiter = true;
          return false;
        }
        if (isBurst(nowMs)) {
          return false;
        }
        waiting.remove(this);
        hasWaiter &= !waiting.isEmpty();
        running.add(this);
        startMs = nowMs;
        recordCount = 0;
        concurrency = 0;
        running.forEach(
            permit -> permit.concurrency = Math.max(permit.concurrency, running.size()));
        return true;
      }
    }

    private boolean isBurst(long nowMs) {
      long runningCount = running.stream().mapToLong(permit -> permit.recordCount).sum();
      return runningCount
          > Math.max(MIN_BURST_RECORD_COUNT, MAX_BURST_FACTOR * getAverageRecordCount(nowMs));
    }

    void recordBatch(int count) {
      synchronized (FlushLimiter.this) {
        recordCount = count;
      }
    }

    int getMaxRecordCount() {
      synchronized (FlushLimiter.this) {
        return batchSizer.getLimit();
      }
    }

    /** Adapts the limit to the duration of this permit's flush, which has just ended. */
    void recordFlushEnd(long nowMs, boolean hasCommitted) {
      synchronized (FlushLimiter.this) {
        long durationMs = nowMs - startMs;
        if (durationMs > getTargetMs()) {
          limit = Math.clamp(concurrency * getTargetMs() / durationMs, 1, limit);
        } else if (hasCommitted) {
          limit = Math.min(limit + 1, MAX_LIMIT);
        }
        if (hasCommitted) {
          boolean isMinimal = concurrency == 1 && recordCount <= MIN_BATCH_COUNT;
          minDurationMs = isMinimal ? durationMs : Math.min(minDurationMs, durationMs);
          batchSizer.recordSuccess(
              recordCount,
              durationMs
                  * BatchSizer.TARGET_DURATION_MS
                  / Math.max(BatchSizer.TARGET_DURATION_MS, getTargetMs()));
          averageRecordCount =
              getAverageRecordCount(nowMs)
                  + recordCount * -StrictMath.expm1(-durationMs / AVERAGING_PERIOD_MS);
          lastEndMs = nowMs;
        } else if (durationMs > BatchSizer.TARGET_DURATION_MS) {
          recordUnfinishedFlush(recordCount, durationMs);
        }
      }
    }

    /** Also ends a wait. Does nothing if this permit is neither held nor awaited. */
    void release() {
      synchronized (FlushLimiter.this) {
        running.remove(this);
        waiting.remove(this);
        hasWaiter &= !waiting.isEmpty();
      }
    }

    /** Returns whether any of the node's shards waits for its turn. */
    boolean isContended() {
      return hasWaiter;
    }
  }

  Permit createPermit() {
    return new Permit();
  }

  /** Assumes that half of it was done. Only a shard's own sizer goes down to one record. */
  private void recordUnfinishedFlush(int recordCount, long durationMs) {
    batchSizer.recordSuccess(recordCount, 2 * durationMs);
  }

  private double getAverageRecordCount(long nowMs) {
    return averageRecordCount
        * StrictMath.exp(-Math.max(0, nowMs - lastEndMs) / AVERAGING_PERIOD_MS);
  }

  private long getTargetMs() {
    return minDurationMs == Integer.MAX_VALUE
        ? TARGET_DURATION_MS
        : Math.max(
            minDurationMs + MIN_MARGIN_MS,
            Math.clamp(minDurationMs * 3 / 2, TARGET_DURATION_MS, 2 * TARGET_DURATION_MS));
  }
}
