package io.twofold.raft;

import io.twofold.runtime.Settings;

/**
 * The settings in ticks. Timeouts count ticks instead of reading the clock: a paused process misses
 * its ticks, so it does not mistake its own pause for a peer's silence.
 */
record Timing(
    long tickMs, int electionTicks, long catchUpBytesPerTick, boolean throttlesSnapshots) {
  private static final int MIN_ELECTION_TICKS = 4;

  /** In bytes a second. A peer must also apply these entries, which no acknowledgement shows. */
  private static final long DEFAULT_CATCH_UP_RATE = 64 << 20;

  static Timing of(Settings settings) {
    long tickMs = Math.max(1, settings.get(RaftSettings.HEARTBEAT_INTERVAL));
    long electionTicks = Math.ceilDiv(settings.get(RaftSettings.ELECTION_TIMEOUT), tickMs);
    long catchUpRate = settings.get(RaftSettings.CATCH_UP_RATE);
    boolean isAutomatic = catchUpRate == RaftSettings.AUTOMATIC_RATE;
    return new Timing(
        tickMs,
        Math.clamp(electionTicks, MIN_ELECTION_TICKS, 100_000),
        Math.max(1, (isAutomatic ? DEFAULT_CATCH_UP_RATE : catchUpRate) * tickMs / 1000),
        !isAutomatic);
  }

  /** Returns for how long after a leader's message a follower refuses pre-votes. */
  int leaderLeaseTicks() {
    return electionTicks - 1;
  }

  /** Returns the silence after which a leader regards a peer as unreachable. */
  int unreachableTicks() {
    return 2 * electionTicks;
  }

  int toTicks(long durationMs) {
    return (int) Math.ceilDiv(durationMs, tickMs);
  }
}
