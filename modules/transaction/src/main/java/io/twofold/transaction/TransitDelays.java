package io.twofold.transaction;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Measures how long each request has spent in queues, so that its deadline holds on the receiver
 * although the two nodes share no clock (R72).
 *
 * <p>A request's delay is its arrival time minus its send time, less the smallest such difference
 * for its sender's clock. A clock that stops, as in a suspended machine, makes that difference too
 * small, so it expires unless requests confirm it.
 */
public final class TransitDelays {
  /** The smallest difference rises by a millisecond in this many, which outruns clock drift. */
  private static final int MS_PER_DRIFT_MS = 32;

  /** After requests have seemed late for so long, the fastest of them sets the difference. */
  private static final int MIN_OFFSET_EXPIRY_MS = 5_000;

  private static final class MinOffset {
    long clockId;

    /** A difference of the low 32 bits of two clocks, so it wraps around. */
    int offsetMs;

    long sampleTimeMs;

    /** Whether every request since {@link #firstLateTimeMs} has had a delay. */
    boolean hasLateRequests;

    long firstLateTimeMs;
    int minLateOffsetMs;
    long minLateSampleTimeMs;

    void setSample(int newOffsetMs, long timeMs) {
      offsetMs = newOffsetMs;
      sampleTimeMs = timeMs;
      hasLateRequests = false;
    }

    /**
     * The interval starts with a late request, and not with the last punctual one, so that a pause
     * of the receiver expires nothing.
     */
    void expireIfUnconfirmed(long nowMs) {
      if (hasLateRequests && nowMs - firstLateTimeMs >= MIN_OFFSET_EXPIRY_MS) {
        setSample(minLateOffsetMs, minLateSampleTimeMs);
      }
    }

    void recordLateRequest(int lateOffsetMs, long nowMs) {
      if (!hasLateRequests) {
        firstLateTimeMs = nowMs;
      }
      if (!hasLateRequests || lateOffsetMs - minLateOffsetMs <= 0) {
        minLateOffsetMs = lateOffsetMs;
        minLateSampleTimeMs = nowMs;
      }
      hasLateRequests = true;
    }
  }

  private final Int2ObjectOpenHashMap<MinOffset> offsetsBySenderId = new Int2ObjectOpenHashMap<>();

  /** One term of a coordinator shard is one process, and so has one monotonic clock. */
  int measureDelayMs(AttemptRef attempt, int sendTimeMs, long nowMs) {
    MinOffset minimum = offsetsBySenderId.get(attempt.coordinatorShard());
    return minimum != null && attempt.term() < minimum.clockId
        ? 0
        : measureDelayMs(attempt.coordinatorShard(), attempt.term(), sendTimeMs, nowMs);
  }

  /**
   * {@code clockId} must change whenever the sender's monotonic clock does. {@code nowMs} must be
   * read after the request has arrived.
   */
  public int measureDelayMs(int senderId, long clockId, int sendTimeMs, long nowMs) {
    int offsetMs = (int) nowMs - sendTimeMs;
    MinOffset minimum = offsetsBySenderId.get(senderId);
    if (minimum == null) {
      minimum = new MinOffset();
      offsetsBySenderId.put(senderId, minimum);
    } else if (clockId == minimum.clockId) {
      minimum.expireIfUnconfirmed(nowMs);
      int excessMs = offsetMs - minimum.offsetMs;
      long delayMs = excessMs - (nowMs - minimum.sampleTimeMs) / MS_PER_DRIFT_MS;
      if (delayMs > 0) {
        minimum.recordLateRequest(offsetMs, nowMs);
        return (int) delayMs;
      }
    }
    minimum.clockId = clockId;
    minimum.setSample(offsetMs, nowMs);
    return 0;
  }
}
