package io.twofold.raft;

/** Tells a leader when its own disk, and not that of its followers, delays the commits. */
final class SlowDiskDetector {
  private static final double MAX_TOLERANCE_TICKS = 20;
  private static final double TOLERANCE_DECAY = 0.95;

  private final int thresholdTicks;

  /** An index that a quorum of the other voters had synced {@link #lagTicks} ago. */
  private long awaitedIndex;

  private int lagTicks;
  private long previousLastIndex;

  /** Grows while the other voters are slow too, since a handover would then gain nothing. */
  private double toleranceTicks;

  SlowDiskDetector(Timing timing) {
    this.thresholdTicks = timing.diskLagTicks();
  }

  /** Takes the ends of the leader's log, of its synced part, and of what the others have synced. */
  void onTick(long lastIndex, long syncedIndex, long peerSyncedIndex) {
    if (syncedIndex < awaitedIndex) {
      lagTicks++;
    } else {
      lagTicks = 0;
      awaitedIndex = peerSyncedIndex;
    }
    toleranceTicks =
        peerSyncedIndex < previousLastIndex
            ? Math.min(toleranceTicks + 1, MAX_TOLERANCE_TICKS)
            : toleranceTicks * TOLERANCE_DECAY;
    previousLastIndex = lastIndex;
  }

  boolean isLocalDiskSlow() {
    return lagTicks >= thresholdTicks + (int) toleranceTicks;
  }
}
