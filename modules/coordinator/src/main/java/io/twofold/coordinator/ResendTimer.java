package io.twofold.coordinator;

/** Decides when unanswered requests are resent: at once to a new leader, else with backoff. */
public final class ResendTimer {
  /** The age below which a request needs no resend, so that a tick need not visit it. */
  public static final int MIN_AGE_MS = 75;

  /** A late reply usually means an overloaded leader, not a lost request. */
  static final int FIRST_DELAY_MS = 500;

  /** Also bounds the first delay, because a receiver at its memory limit drops large messages. */
  private static final int MAX_DELAY_MS = 1_600;

  private static final int MIN_TRANSFER_BYTES_PER_MS = 4_000;

  private long sentAtMs;
  private int delayMs;

  /** Delays the first resend by the time that requests or replies of {@code byteCount} may take. */
  public ResendTimer(long sentAtMs, long byteCount) {
    this.sentAtMs = sentAtMs;
    this.delayMs =
        (int) Math.min(FIRST_DELAY_MS + byteCount / MIN_TRANSFER_BYTES_PER_MS, MAX_DELAY_MS);
  }

  int getDelayMs() {
    return delayMs;
  }

  public long getSentAtMs() {
    return sentAtMs;
  }

  /**
   * Returns whether the requests are due. If so, the timer restarts.
   *
   * @param hasNewLeader whether a receiver's leader has changed since {@link #getSentAtMs}
   */
  public boolean restartIfDue(
      ParticipantLinks links, boolean hasNewLeader, boolean areAllElecting) {
    if (!hasNewLeader
        && (areAllElecting || !links.hasResendBudget() || links.nowMs() - sentAtMs < delayMs)) {
      return false;
    }
    delayMs = hasNewLeader ? FIRST_DELAY_MS : Math.min(2 * delayMs, MAX_DELAY_MS);
    // After the leader changes of this tick, so that each causes one resend.
    sentAtMs = links.nowMs() + 1;
    return true;
  }
}
