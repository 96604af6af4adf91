package io.twofold.topology.health;

/**
 * Keeps leaderships from returning to this node after it has lost some for being slow (R252). A
 * slow machine is usually slow again within minutes, and only leading shows some causes.
 */
final class LeaderBackoff {
  private static final int MIN_DELAY_MS = 120_000;
  private static final int MAX_DELAY_MS = 960_000;

  /** After the first shard of a trial, the others wait for this long. */
  private static final int TRIAL_MS = 10_000;

  /** A node that loses no shard for this long after its delay starts again at the minimum. */
  private static final int RESET_AFTER_MS = 300_000;

  /** The loss of a leadership within this time of being slow is attributed to that. */
  private static final int MAX_ELECTION_DURATION_MS = 1_000;

  private enum Phase {
    INACTIVE,
    DELAY,
    AWAITING_FIRST_SHARD,
    TRIAL
  }

  private Phase phase = Phase.INACTIVE;
  private long lastSlowTimeMs = Long.MIN_VALUE;
  private long lastLossTimeMs = Long.MIN_VALUE;
  private long delayEndMs = Long.MIN_VALUE;
  private long trialEndMs;
  private long delayMs;
  private int previousLeadershipCount;

  void onInterval(boolean isSlow, int leadershipCount, long nowMs) {
    lastSlowTimeMs = isSlow ? nowMs : lastSlowTimeMs;
    lastLossTimeMs = leadershipCount < previousLeadershipCount ? nowMs : lastLossTimeMs;
    boolean hasGainedShard = leadershipCount > previousLeadershipCount;
    previousLeadershipCount = leadershipCount;
    if (phase != Phase.DELAY
        && Math.min(lastSlowTimeMs, lastLossTimeMs) + MAX_ELECTION_DURATION_MS >= nowMs) {
      delayMs =
          nowMs < delayEndMs + RESET_AFTER_MS ? Math.min(2 * delayMs, MAX_DELAY_MS) : MIN_DELAY_MS;
      phase = Phase.DELAY;
    }
    if (phase == Phase.DELAY) {
      delayEndMs = lastSlowTimeMs + delayMs;
      phase = nowMs < delayEndMs ? Phase.DELAY : Phase.AWAITING_FIRST_SHARD;
    } else if (phase == Phase.AWAITING_FIRST_SHARD && hasGainedShard) {
      trialEndMs = nowMs + TRIAL_MS;
      phase = Phase.TRIAL;
    } else if (phase == Phase.TRIAL && nowMs >= trialEndMs) {
      phase = Phase.INACTIVE;
    }
  }

  /** Returns whether the node accepts no further shard that another could lead as well. */
  boolean isActive() {
    return phase == Phase.DELAY || phase == Phase.TRIAL;
  }

  boolean isDelaying() {
    return phase == Phase.DELAY;
  }

  String describeDelay() {
    return "it was slow while it led, so its shards return once it has not been slow for %d s"
        .formatted(delayMs / 1000);
  }
}
