package io.twofold.coordinator.admission;

/**
 * Sizes the admission window as rate times latency, with headroom (journal/flat-coordinator.md).
 *
 * <p>A window that is too large raises the latency, which must not enlarge it further. So the
 * latency that counts can rise only while no more transactions run than the smallest window admits.
 */
final class WindowSizer {
  private static final double HEADROOM = 1.5;

  /** A slower cluster is cold or overloaded, and more transactions would not help it. */
  private static final double MAX_BASE_LATENCY_MS = 100;

  /** After a full window for this long, the smallest one shows whether the latency has fallen. */
  private static final int PROBE_INTERVAL_MS = 10_000;

  /** A fast shard gets this much of its recent peak rate, so that a slow sync does not fill it. */
  private static final double MIN_WINDOW_MS = 60;

  private static final double PEAK_RATE_DECAY = 0.9;

  private final int minLimit;
  private double peakRatePerMs;
  private double baseLatencyMs;
  private int fullDurationMs;

  WindowSizer(int minLimit) {
    this.minLimit = minLimit;
  }

  /**
   * Returns the window for the next period.
   *
   * @param wasFull whether requests were queued throughout the period that has ended
   */
  int computeLimit(int periodMs, double meanRunningCount, int endedCount, boolean wasFull) {
    double ratePerMs = (double) endedCount / periodMs;
    double latencyMs = endedCount == 0 ? MAX_BASE_LATENCY_MS : meanRunningCount / ratePerMs;
    baseLatencyMs =
        Math.min(latencyMs, meanRunningCount <= minLimit ? MAX_BASE_LATENCY_MS : baseLatencyMs);
    fullDurationMs = wasFull && meanRunningCount > minLimit ? fullDurationMs + periodMs : 0;
    peakRatePerMs = Math.max(ratePerMs, PEAK_RATE_DECAY * peakRatePerMs);
    double limit = Math.max(HEADROOM * ratePerMs * baseLatencyMs, MIN_WINDOW_MS * peakRatePerMs);
    return fullDurationMs >= PROBE_INTERVAL_MS ? minLimit : Math.max(minLimit, (int) limit);
  }
}
