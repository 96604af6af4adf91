package io.twofold.coordinator;

import io.twofold.model.ShardId;
import java.util.List;

/** Decides when unanswered requests are resent: at once to a new leader, else with backoff. */
final class ResendTimer {
  /** The age below which a request needs no resend, so that a tick need not visit it. */
  static final int MIN_AGE_MS = 75;

  private static final int FIRST_DELAY_MS = 200;
  private static final int MAX_DELAY_MS = 1_600;

  private long sentAtMs;
  private int delayMs = FIRST_DELAY_MS;

  ResendTimer(long sentAtMs) {
    this.sentAtMs = sentAtMs;
  }

  /** Returns whether the requests to {@code participants} are due. If so, the timer restarts. */
  boolean restartIfDue(ParticipantLinks links, List<ShardId> participants) {
    boolean hasNewLeader = false;
    for (ShardId participant : participants) {
      hasNewLeader |= links.hasLeaderChangedSince(participant, sentAtMs);
    }
    if (!hasNewLeader && links.nowMs() - sentAtMs < delayMs) {
      return false;
    }
    // A new leader is announced just before it has recovered and serves.
    delayMs = hasNewLeader ? Coordinator.TICK_MS : Math.min(2 * delayMs, MAX_DELAY_MS);
    sentAtMs = links.nowMs();
    return true;
  }
}
