package io.twofold.topology.health;

/**
 * Keeps leaderships from returning to this node after it has lost some for slow links. A link with
 * too little bandwidth recovers once its node leads nothing, so only a return can test it.
 */
final class LeaderBackoff {
  private static final int MIN_DELAY_MS = 10_000;
  private static final int MAX_DELAY_MS = 270_000;
  private static final int DELAY_FACTOR = 3;

  /** A node that is not deposed for this long after its delay starts again at the minimum. */
  private static final int RESET_AFTER_MS = 60_000;

  /** The loss of a leadership within this time of slow links is attributed to them. */
  private static final int MAX_ELECTION_DURATION_MS = 1_000;

  private long lastSlowTimeMs = Long.MIN_VALUE;
  private long lastLossTimeMs = Long.MIN_VALUE;
  private long delayEndMs = Long.MIN_VALUE;
  private long delayMs;
  private int previousLeadershipCount;

  void onInterval(boolean isSlow, int leadershipCount, long nowMs) {
    lastSlowTimeMs = isSlow ? nowMs : lastSlowTimeMs;
    lastLossTimeMs = leadershipCount < previousLeadershipCount ? nowMs : lastLossTimeMs;
    previousLeadershipCount = leadershipCount;
    if (!isActive(nowMs)
        && Math.min(lastSlowTimeMs, lastLossTimeMs) + MAX_ELECTION_DURATION_MS >= nowMs) {
      delayMs =
          nowMs < delayEndMs + RESET_AFTER_MS
              ? Math.min(DELAY_FACTOR * delayMs, MAX_DELAY_MS)
              : MIN_DELAY_MS;
      delayEndMs = nowMs + delayMs;
    }
  }

  boolean isActive(long nowMs) {
    return nowMs < delayEndMs;
  }

  String describeDelay() {
    return "its links were slow while it led, so its shards return to it only after %d s"
        .formatted(delayMs / 1000);
  }
}
