package io.twofold.transaction.lock;

/**
 * Decides when the holders that were granted past one waiter count as stalled. Each stalled holder
 * triples the timeout of the next, so slow holders of any one duration stop admitting each other.
 */
final class StallDetector {
  /** The grant time of the latest holder that has stalled. */
  private long stalledGrantTimeMs = Long.MIN_VALUE;

  private long stallFactor = 1;

  /** Returns whether {@code blocker}, the oldest holder, is stalled. */
  boolean detectStall(Hold blocker, long nowMs, long firstTimeoutMs) {
    if (blocker.grantTimeMs > stalledGrantTimeMs
        && nowMs - blocker.grantTimeMs >= stallFactor * firstTimeoutMs) {
      stalledGrantTimeMs = blocker.grantTimeMs;
      stallFactor *= 3;
    }
    return blocker.grantTimeMs <= stalledGrantTimeMs;
  }
}
