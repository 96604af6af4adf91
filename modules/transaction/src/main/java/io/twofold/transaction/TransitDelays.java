package io.twofold.transaction;

import java.util.Arrays;

/**
 * Measures how long each request has spent in queues, so that its deadline holds on the participant
 * although the two nodes share no clock.
 *
 * <p>A request's delay is its arrival time minus its send time, less the smallest such difference
 * in its coordinator's term. It errs low, so a request may run late, but does not expire early.
 */
final class TransitDelays {
  /** The smallest difference rises by a millisecond in this many, which outruns clock drift. */
  private static final int MS_PER_DRIFT_MS = 32;

  /** By coordinator shard. One term is one process, and so has one monotonic clock. */
  private long[] terms;

  /** Differences of the low 32 bits of two clocks, so they wrap around. */
  private int[] minOffsetsMs;

  private long[] minOffsetTimesMs;

  TransitDelays(int coordinatorShardCount) {
    terms = new long[coordinatorShardCount];
    minOffsetsMs = new int[coordinatorShardCount];
    minOffsetTimesMs = new long[coordinatorShardCount];
  }

  int measureDelayMs(AttemptRef attempt, int sendTimeMs, long nowMs) {
    int index = attempt.coordinatorShard();
    if (index >= terms.length) {
      terms = Arrays.copyOf(terms, index + 1);
      minOffsetsMs = Arrays.copyOf(minOffsetsMs, index + 1);
      minOffsetTimesMs = Arrays.copyOf(minOffsetTimesMs, index + 1);
    }
    if (attempt.term() < terms[index]) {
      return 0;
    }
    int offsetMs = (int) nowMs - sendTimeMs;
    int excessMs = offsetMs - minOffsetsMs[index];
    long delayMs = excessMs - (nowMs - minOffsetTimesMs[index]) / MS_PER_DRIFT_MS;
    if (attempt.term() == terms[index] && delayMs > 0) {
      return (int) delayMs;
    }
    terms[index] = attempt.term();
    minOffsetsMs[index] = offsetMs;
    minOffsetTimesMs[index] = nowMs;
    return 0;
  }
}
