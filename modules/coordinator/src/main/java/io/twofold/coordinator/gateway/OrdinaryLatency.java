package io.twofold.coordinator.gateway;

import java.util.Arrays;

/**
 * Follows the latency of a gateway's ordinary transactions, and their base latency: the lowest of
 * the last 20 to 40 s. Its owner synchronizes it.
 */
final class OrdinaryLatency {
  static final int INTERVAL_MS = 100;

  /** Two of these make the horizon of the base latency. */
  private static final int BASE_PERIOD_MS = 20_000;

  private static final int MAX_SAMPLE_COUNT = 64;
  private static final double QUANTILE = 0.75;

  /** Smooths the intervals, since the minimum of noisy values would be too low. */
  private static final double SMOOTHING_WEIGHT = 0.3;

  /** Rarer transactions, such as those of a health check, do not slow a backlog down. */
  private static final double MIN_STARTS_PER_SECOND = 5;

  /** A pause of the callers must not release a whole backlog, which their next calls would meet. */
  private static final double IDLE_MS_PER_DOUBLING = 300;

  private final int[] samplesMs = new int[MAX_SAMPLE_COUNT];
  private int sampleCount;
  private int startCount;
  private int runningCount;

  /** For how long no sample has started or run. */
  private long idleMs;

  private long intervalStartMs;

  /** The starts of about the last second, as a decaying sum. */
  private double recentStartCount;

  private double latencyMs = Double.NaN;
  private double smoothedMs = Double.NaN;
  private double baseMs = Double.POSITIVE_INFINITY;
  private double previousBaseMs = Double.POSITIVE_INFINITY;
  private long basePeriodNumber;

  OrdinaryLatency(long nowMs) {
    intervalStartMs = nowMs;
  }

  void recordStart() {
    startCount++;
    runningCount++;
    idleMs = 0;
  }

  void recordLatency(long sampleMs) {
    runningCount--;
    samplesMs[sampleCount++ % MAX_SAMPLE_COUNT] = Math.clamp(sampleMs, 0, Integer.MAX_VALUE);
  }

  /** Returns whether it has ended an interval. */
  boolean endIntervalIfDue(long nowMs) {
    long elapsedMs = nowMs - intervalStartMs;
    if (elapsedMs < INTERVAL_MS) {
      return false;
    }
    recentStartCount =
        recentStartCount * Math.max(0, 1 - elapsedMs / 1000.0)
            + startCount * Math.min(1, 1000.0 / elapsedMs);
    idleMs = startCount == 0 && runningCount == 0 ? idleMs + elapsedMs : 0;
    int count = Math.min(sampleCount, MAX_SAMPLE_COUNT);
    Arrays.sort(samplesMs, 0, count);
    latencyMs = count == 0 ? Double.NaN : samplesMs[(int) (QUANTILE * count)];
    if (count > 0) {
      updateBase(nowMs);
    }
    intervalStartMs = nowMs;
    sampleCount = 0;
    startCount = 0;
    return true;
  }

  private void updateBase(long nowMs) {
    smoothedMs =
        Double.isNaN(smoothedMs)
            ? latencyMs
            : smoothedMs + SMOOTHING_WEIGHT * (latencyMs - smoothedMs);
    long periodNumber = nowMs / BASE_PERIOD_MS;
    if (periodNumber != basePeriodNumber) {
      basePeriodNumber = periodNumber;
      previousBaseMs = baseMs;
      baseMs = Double.POSITIVE_INFINITY;
    }
    baseMs = Math.min(baseMs, smoothedMs);
  }

  /** Returns whether there are ordinary transactions to protect. */
  boolean hasTraffic() {
    return recentStartCount >= MIN_STARTS_PER_SECOND;
  }

  /** Returns the multiple of its window that a class may use while no ordinary transaction runs. */
  double getWindowFactor() {
    return hasTraffic() ? Math.pow(2, idleMs / IDLE_MS_PER_DOUBLING) : Double.POSITIVE_INFINITY;
  }

  /** Returns the upper quartile of the last interval, or NaN if no sample has ended in it. */
  double getLatencyMs() {
    return latencyMs;
  }

  double getBaseMs() {
    return Math.min(baseMs, previousBaseMs);
  }
}
