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

  /** Both lists are in the order of arrival. */
  private final List<Permit> running = new ArrayList<>();

  private final List<Permit> waiting = new ArrayList<>();
  private volatile boolean hasWaiter;
  private int limit = MAX_LIMIT;
  private long minDurationMs = Integer.MAX_VALUE;

  /** One leader's permission to flush, which it acquires and releases repeatedly. */
  final class Permit {
    private long startMs;

    /** The most flushes that have run at once since {@link #startMs}. */
    private int concurrency;

    /** After a result of false, the caller keeps its position and must repeat this or release. */
    boolean tryAcquire(long nowMs) {
      synchronized (FlushLimiter.this) {
        running.removeIf(permit -> nowMs - permit.startMs > PERMIT_TIMEOUT_MS);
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
        waiting.remove(this);
        hasWaiter = !waiting.isEmpty();
        running.add(this);
        startMs = nowMs;
        concurrency = 0;
        running.forEach(
            permit -> permit.concurrency = Math.max(permit.concurrency, running.size()));
        return true;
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
          minDurationMs = Math.min(minDurationMs, durationMs);
        }
      }
    }

    /** Also ends a wait. Does nothing if this permit is neither held nor awaited. */
    void release() {
      synchronized (FlushLimiter.this) {
        running.remove(this);
        waiting.remove(this);
        hasWaiter = !waiting.isEmpty();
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

  private long getTargetMs() {
    return minDurationMs == Integer.MAX_VALUE
        ? TARGET_DURATION_MS
        : Math.clamp(minDurationMs * 3 / 2, TARGET_DURATION_MS, 2 * TARGET_DURATION_MS);
  }
}
