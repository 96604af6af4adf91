package io.twofold.raft;

/**
 * Paces the committed entries and snapshot chunks that a leader sends to one lagging peer.
 *
 * <p>Each tick grants a share of the node's {@link CatchUpBandwidth} plus a multiple of the log's
 * growth, so the peer gains on the log at any write rate. An overdraft is repaid from later ticks.
 * The share shrinks while commits take longer than a tick, since the node is then busy with the
 * load of the peer.
 */
final class Throttle {
  private static final int GROWTH_MULTIPLIER = 2;

  /** What a peer may get before the first tick of its lag, when the shares are not yet known. */
  private static final int INITIAL_BUDGET_BYTES = 64 << 10;

  /** How many ticks' grants may be unacknowledged, so that a slow peer slows the sender. */
  private static final int WINDOW_TICKS = 4;

  private static final int MAX_SHARE_STEPS = 16;

  private final ReplicaState state;
  private long appendedByteCount;
  private long previousLastIndex;
  private int shareSteps = MAX_SHARE_STEPS;
  private long grantBytes;
  private long budgetBytes;
  private boolean requestedInTick;
  private boolean consuming;

  Throttle(ReplicaState state) {
    this.state = state;
    this.appendedByteCount = state.getAppendedByteCount();
    refill();
  }

  void refill() {
    long growthBytes = state.getAppendedByteCount() - appendedByteCount;
    appendedByteCount += growthBytes;
    setConsuming(requestedInTick || budgetBytes < 0);
    requestedInTick = false;
    adjustShare(growthBytes > 0);
    long totalBytes =
        Math.ceilDiv(state.timing.catchUpBytesPerTick() * shareSteps, MAX_SHARE_STEPS);
    grantBytes =
        consuming
            ? state.catchUpBandwidth.getShare(totalBytes) + GROWTH_MULTIPLIER * growthBytes
            : Math.min(totalBytes, INITIAL_BUDGET_BYTES);
    budgetBytes = Math.min(budgetBytes, 0) + grantBytes;
  }

  /** Returns about how many bytes may be sent now, or 0 or less if the sender must wait. */
  long requestBytes(long inFlightBytes) {
    requestedInTick = true;
    setConsuming(true);
    return Math.min(budgetBytes, WINDOW_TICKS * grantBytes - inFlightBytes);
  }

  void consume(long byteCount) {
    budgetBytes -= byteCount;
  }

  /** Returns this peer's share to the others. */
  void close() {
    setConsuming(false);
  }

  /** Additive increase and multiplicative decrease, from a low start in a group under load. */
  private void adjustShare(boolean hasLoad) {
    boolean isCommitSlow = state.getCommitIndex() < previousLastIndex;
    previousLastIndex = state.log.getLastIndex();
    if (!hasLoad) {
      shareSteps = MAX_SHARE_STEPS;
    } else if (isCommitSlow || !consuming) {
      shareSteps = Math.max(1, shareSteps / 2);
    } else {
      shareSteps = Math.min(shareSteps + 1, MAX_SHARE_STEPS);
    }
  }

  private void setConsuming(boolean value) {
    if (value != consuming) {
      consuming = value;
      state.catchUpBandwidth.addConsumers(value ? 1 : -1);
    }
  }
}
