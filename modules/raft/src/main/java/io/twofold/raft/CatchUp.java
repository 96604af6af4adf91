package io.twofold.raft;

import java.util.function.LongUnaryOperator;

/**
 * A peer's progress from the start of a snapshot until it reaches the end of the leader's log.
 *
 * <p>The leader retains the entries that the peer will need for as long as the peer acknowledges
 * data and also gains: it acknowledges a chunk, or its lag falls to a new minimum. Both can happen
 * only finitely often, so a peer that is stuck, or slower than the log grows, cannot make the log
 * grow without bound.
 */
final class CatchUp {
  /** For how long the peer may acknowledge nothing, or be unreachable. */
  static final long STALL_TIMEOUT_MS = 10_000;

  /** For how long the lag may grow, as it does while the peer's node installs other snapshots. */
  private static final long GAIN_TIMEOUT_MS = 120_000;

  private final int stallTimeoutTicks;
  private final int gainTimeoutTicks;
  private final long snapshotIndex;
  private final boolean isRepeated;
  private long lowestLag = Long.MAX_VALUE;
  private long previousMatchIndex;
  private boolean hasAcknowledgedChunk;
  private long stalledTicks;
  private boolean isStalled;
  private long ticksSinceGain;

  /** {@code isRepeated} if the peer has not caught up from the previous snapshot. */
  CatchUp(Timing timing, long snapshotIndex, boolean isRepeated) {
    this.isRepeated = isRepeated;
    this.stallTimeoutTicks = timing.toTicks(STALL_TIMEOUT_MS);
    this.gainTimeoutTicks = timing.toTicks(GAIN_TIMEOUT_MS);
    this.snapshotIndex = snapshotIndex;
  }

  boolean isRepeated() {
    return isRepeated;
  }

  void onChunkAcknowledged() {
    hasAcknowledgedChunk = true;
    stalledTicks = 0;
    isStalled = false;
    ticksSinceGain = 0;
  }

  /** {@code timeoutScaler} extends a timeout while the link to the peer is saturated. */
  void onTick(long matchIndex, long lastIndex, LongUnaryOperator timeoutScaler) {
    stalledTicks = matchIndex > previousMatchIndex ? 0 : stalledTicks + 1;
    isStalled =
        stalledTicks > 0
            && (isStalled || stalledTicks >= timeoutScaler.applyAsLong(stallTimeoutTicks));
    previousMatchIndex = matchIndex;
    ticksSinceGain++;
    if (matchIndex >= snapshotIndex && lastIndex - matchIndex < lowestLag) {
      lowestLag = lastIndex - matchIndex;
      ticksSinceGain = 0;
    }
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Returns the last index that the leader's log may discard. */
  long getReleasableIndex(long matchIndex) {
    return isStalled()
            || (isRepeated && !hasAcknowledgedChunk)
            || ticksSinceGain >= gainTimeoutTicks
        ? Long.MAX_VALUE
        : Math.max(snapshotIndex, matchIndex);
  }
}
