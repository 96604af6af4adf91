package io.twofold.raft;

/**
 * A peer's progress from the start of a snapshot until it reaches the end of the leader's log.
 *
 * <p>The leader retains the entries that the peer will need for as long as the peer advances: it
 * acknowledges a chunk, or its lag falls to a new minimum. Both can happen only finitely often, so
 * a peer that is stuck, or slower than the log grows, cannot make the log grow without bound.
 */
final class CatchUp {
  private static final long STALL_TIMEOUT_MS = 10_000;

  private final int stallTimeoutTicks;
  private final long snapshotIndex;
  private long lowestLag = Long.MAX_VALUE;
  private int stalledTicks;

  CatchUp(Timing timing, long snapshotIndex) {
    this.stallTimeoutTicks = timing.toTicks(STALL_TIMEOUT_MS);
    this.snapshotIndex = snapshotIndex;
  }

  void onChunkAcknowledged() {
    stalledTicks = 0;
  }

  void onTick(long matchIndex, long lastIndex) {
    if (matchIndex >= snapshotIndex && lastIndex - matchIndex < lowestLag) {
      lowestLag = lastIndex - matchIndex;
      stalledTicks = 0;
    } else if (stalledTicks < stallTimeoutTicks) {
      stalledTicks++;
    }
  }

  /** Returns the last index that the leader's log may discard. */
  long getReleasableIndex(long matchIndex) {
    return stalledTicks < stallTimeoutTicks ? Math.max(snapshotIndex, matchIndex) : Long.MAX_VALUE;
  }
}
