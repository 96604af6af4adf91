package io.twofold.transaction.lock;

/** Estimates the total hold time of one kind of exclusive waiter from recent holds of that kind. */
final class WaitEstimator {
  /** Caps one sample of the hold time, so that one idle holder does not cause early refusals. */
  private static final long MAX_HOLD_SAMPLE_MS = 100;

  private static final double HOLD_SAMPLE_WEIGHT = 0.125;

  int waiterCount;
  private double meanHoldTimeMs;

  void addSample(long holdTimeMs) {
    meanHoldTimeMs +=
        HOLD_SAMPLE_WEIGHT * (Math.min(holdTimeMs, MAX_HOLD_SAMPLE_MS) - meanHoldTimeMs);
  }

  long estimateWaitMs() {
    return (long) (waiterCount * meanHoldTimeMs);
  }
}
