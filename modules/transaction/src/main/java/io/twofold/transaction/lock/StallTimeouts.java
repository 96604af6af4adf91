package io.twofold.transaction.lock;

/**
 * The ages at which the holds of one table count as stalled (R223). Each is a multiple of {@code
 * lock_stall_timeout}, but never less than a few times the usual hold. On a slow cluster all holds
 * would otherwise count, and each request that passes a waiter adds a round of commits to its wait.
 */
final class StallTimeouts {
  private static final int PRECLAIM_FACTOR = 4;
  private static final int LATE_HOLD_FACTOR = 10;
  private static final int INTERACTIVE_PREEMPTION_FACTOR = 30;
  private static final int USUAL_HOLD_FACTOR = 3;
  private static final double MAX_USUAL_HOLD_MS = 500;

  /** Each hold moves the estimate by this fraction, so that it settles at their median. */
  private static final double STEP_FRACTION = 1.0 / 64;

  /** A shorter hold after a pause of this length halves the estimate. */
  private static final double HALVING_PAUSE_MS = 1_000;

  private final long stallTimeoutMs;
  private double usualHoldMs = 1;
  private long sampleTimeMs;

  StallTimeouts(long stallTimeoutMs) {
    this.stallTimeoutMs = stallTimeoutMs;
  }

  /** Records the release of a lock whose owner {@link LockOwner#isCommitting}. */
  void recordHold(long grantTimeMs, long nowMs) {
    double factor =
        nowMs - grantTimeMs > usualHoldMs
            ? 1 + STEP_FRACTION
            : 1 / (1 + Math.max(STEP_FRACTION, (nowMs - sampleTimeMs) / HALVING_PAUSE_MS));
    usualHoldMs = Math.clamp(usualHoldMs * factor, 1, MAX_USUAL_HOLD_MS);
    sampleTimeMs = nowMs;
  }

  /** For a hold that was granted in its turn. */
  long getHoldTimeoutMs() {
    return scaleTimeoutMs(1);
  }

  /** For a hold that was granted past a waiter. */
  long getLateHoldTimeoutMs() {
    return scaleTimeoutMs(LATE_HOLD_FACTOR);
  }

  /** An interactive holder loses no lock sooner. */
  long getInteractivePreemptionTimeoutMs() {
    return scaleTimeoutMs(INTERACTIVE_PREEMPTION_FACTOR);
  }

  /** For a preclaim that others wait for. */
  long getPreclaimTimeoutMs() {
    return scaleTimeoutMs(PRECLAIM_FACTOR);
  }

  private long scaleTimeoutMs(int factor) {
    return Math.max(factor * stallTimeoutMs, (long) (USUAL_HOLD_FACTOR * usualHoldMs));
  }
}
