package io.twofold.api;

/**
 * Chooses how long an I/O thread collects work between two batches. Confined to that thread.
 *
 * <p>A batch costs a wake-up and a system call for each stream, whatever its size. The interval is
 * a small fraction of the recent requests' latency, since each request waits for four batches. It
 * uses their harmonic mean, in which requests that wait for a lock hardly count.
 */
final class BatchInterval {
  private static final long WINDOW_NANOS = 20_000_000;
  private static final int INTERVALS_PER_LATENCY = 16;

  /** Below this, the timer's slack would be much of the interval. */
  private static final long MIN_NANOS = 150_000;

  /** Beyond these, a longer interval adds latency and saves little. */
  private static final long MAX_NANOS = 800_000;

  private static final long MAX_NANOS_PER_STREAM = 250_000;

  /** A slow or overloaded cluster gets longer intervals, since its packets cost it capacity. */
  private static final int INTERVALS_PER_HIGH_LATENCY = 32;

  private static final long MAX_HIGH_LATENCY_NANOS = 4_000_000;

  /** With fewer requests in an interval, waiting would save no wake-up. */
  private static final int MIN_REQUESTS_PER_INTERVAL = 2;

  private long windowStartNanos;
  private int requestCount;
  private double inverseLatencySum;
  private int maxStreamCount;
  private long intervalNanos;

  BatchInterval(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordLatency(long latencyNanos) {
    requestCount++;
    inverseLatencySum += 1.0 / Math.max(latencyNanos, MIN_NANOS);
  }

  void recordBatch(int streamCount) {
    maxStreamCount = Math.max(maxStreamCount, streamCount);
  }

  /** Returns the interval, or 0 if each item should be handled at once. */
  long getNanos(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long harmonicMeanNanos = requestCount == 0 ? 0 : (long) (requestCount / inverseLatencySum);
      long highLatencyNanos =
          Math.min(harmonicMeanNanos / INTERVALS_PER_HIGH_LATENCY, MAX_HIGH_LATENCY_NANOS);
      long maxNanos =
          Math.max(Math.max(MAX_NANOS, highLatencyNanos), maxStreamCount * MAX_NANOS_PER_STREAM);
      long nanos = Math.min(harmonicMeanNanos / INTERVALS_PER_LATENCY, maxNanos);
      boolean savesWakeUps = nanos * requestCount >= MIN_REQUESTS_PER_INTERVAL * elapsedNanos;
      intervalNanos = nanos >= MIN_NANOS && savesWakeUps ? nanos : 0;
      windowStartNanos = nowNanos;
      requestCount = 0;
      maxStreamCount = 0;
      inverseLatencySum = 0;
    }
    return intervalNanos;
  }
}
