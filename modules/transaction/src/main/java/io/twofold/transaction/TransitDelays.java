package io.twofold.transaction;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Measures how long each request has spent in queues, so that its deadline holds on the receiver
 * although the two nodes share no clock (R72).
 *
 * <p>A request's delay is its arrival time minus its send time, less the smallest such difference
 * for its sender's clock. It errs low, so a request may run late, but does not expire early.
 */
public final class TransitDelays {
  /** The smallest difference rises by a millisecond in this many, which outruns clock drift. */
  private static final int MS_PER_DRIFT_MS = 32;

  private static final class MinOffset {
    long clockId;

    /** A difference of the low 32 bits of two clocks, so it wraps around. */
    int offsetMs;

    long sampleTimeMs;
  }

  private final Int2ObjectOpenHashMap<MinOffset> offsetsBySenderId = new Int2ObjectOpenHashMap<>();

  /** One term of a coordinator shard is one process, and so has one monotonic clock. */
  int measureDelayMs(AttemptRef attempt, int sendTimeMs, long nowMs) {
    MinOffset minimum = offsetsBySenderId.get(attempt.coordinatorShard());
    return minimum != null && attempt.term() < minimum.clockId
        ? 0
        : measureDelayMs(attempt.coordinatorShard(), attempt.term(), sendTimeMs, nowMs);
  }

  /** {@code clockId} must change whenever the sender's monotonic clock does. */
  public int measureDelayMs(int senderId, long clockId, int sendTimeMs, long nowMs) {
    int offsetMs = (int) nowMs - sendTimeMs;
    MinOffset minimum = offsetsBySenderId.get(senderId);
    if (minimum == null) {
      minimum = new MinOffset();
      offsetsBySenderId.put(senderId, minimum);
    } else if (clockId == minimum.clockId) {
      int excessMs = offsetMs - minimum.offsetMs;
      long delayMs = excessMs - (nowMs - minimum.sampleTimeMs) / MS_PER_DRIFT_MS;
      if (delayMs > 0) {
        return (int) delayMs;
      }
    }
    minimum.clockId = clockId;
    minimum.offsetMs = offsetMs;
    minimum.sampleTimeMs = nowMs;
    return 0;
  }
}
