package io.twofold.raft;

/**
 * Paces the committed entries and snapshot chunks that a leader sends to one lagging peer.
 *
 * <p>Each tick grants a share of the node's {@link CatchUpBandwidth} plus a multiple of the log's
 * growth, so the peer gains on the log at any write rate. An overdraft is repaid from later ticks,
 * and a sender that waits for its disk or its peer keeps its grants, up to the window.
 *
 * <p>The share shrinks while commits take longer than a tick, since the node is then busy with the
 * load of the peer. That protects clients from a short backlog. As a lag lasts, the minimum share
 * rises to half of the rate, and the window widens (R29).
 */
final class Throttle {
  private static final int GROWTH_MULTIPLIER = 2;

  /** What a peer may get before the first tick of its lag, when the shares are not yet known. */
  private static final int INITIAL_BUDGET_BYTES = 64 << 10;

  /**
   * How many ticks' grants may be unacknowledged at first, so that a slow peer slows the sender.
   */
  private static final int MIN_WINDOW_TICKS = 4;

  private static final int MAX_SHARE_STEPS = 16;
  private static final int MAX_GUARANTEED_STEPS = MAX_SHARE_STEPS / 2;
  private static final long GUARANTEE_STEP_MS = 500;

  /** Keeps the pause after an oversized chunk below {@link CatchUp#STALL_TIMEOUT_MS}. */
  private static final long MAX_REPAYMENT_MS = CatchUp.STALL_TIMEOUT_MS / 2;

  private final ReplicaState state;
  private long appendedByteCount;
  private long previousLastIndex;
  private int shareSteps = MAX_SHARE_STEPS;
  private int guaranteedSteps = 1;
  private long laggingTicks;
  private long grantBytes;
  private long budgetBytes;
  private boolean requestedInTick;
  private boolean consuming;

  Throttle(ReplicaState state) {
    this.state = state;
    this.appendedByteCount = state.getAppendedByteCount();
    refill(false);
  }

  /** {@code hasBacklog} says that the peer waits for throttled data, even if none was requested. */
  void refill(boolean hasBacklog) {
    long growthBytes = state.getAppendedByteCount() - appendedByteCount;
    appendedByteCount += growthBytes;
    setConsuming(hasBacklog || requestedInTick || budgetBytes < 0);
    requestedInTick = false;
    laggingTicks = consuming ? laggingTicks + 1 : 0;
    guaranteedSteps =
        Math.clamp(laggingTicks / state.timing.toTicks(GUARANTEE_STEP_MS), 1, MAX_GUARANTEED_STEPS);
    adjustShare(growthBytes > 0);
    long totalBytes =
        Math.ceilDiv(state.timing.catchUpBytesPerTick() * shareSteps, MAX_SHARE_STEPS);
    if (consuming) {
      grantBytes = state.catchUpBandwidth.getShare(totalBytes) + GROWTH_MULTIPLIER * growthBytes;
      long maxOverdraftBytes = grantBytes * state.timing.toTicks(MAX_REPAYMENT_MS);
      budgetBytes = Math.clamp(budgetBytes + grantBytes, -maxOverdraftBytes, getWindowBytes());
    } else {
      grantBytes = Math.min(totalBytes, INITIAL_BUDGET_BYTES);
      budgetBytes = grantBytes;
    }
  }

  /** Returns about how many bytes may be sent now, or 0 or less if the sender must wait. */
  long requestBytes(long inFlightBytes) {
    requestedInTick = true;
    setConsuming(true);
    return Math.min(budgetBytes, getWindowBytes() - inFlightBytes);
  }

  void consume(long byteCount) {
    budgetBytes -= byteCount;
  }

  /** Returns this peer's share to the others. */
  void close() {
    setConsuming(false);
  }

  private long getWindowBytes() {
    return grantBytes * MIN_WINDOW_TICKS * guaranteedSteps;
  }

  /** Additive increase and multiplicative decrease, from a low start in a group under load. */
  private void adjustShare(boolean hasLoad) {
    boolean isCommitSlow = state.getCommitIndex() < previousLastIndex;
    previousLastIndex = state.log.getLastIndex();
    if (!hasLoad) {
      shareSteps = MAX_SHARE_STEPS;
    } else if (isCommitSlow || !consuming) {
      shareSteps = Math.max(guaranteedSteps, shareSteps / 2);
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
