package io.twofold.raft;

/**
 * The bytes that a leader may read from disk for one lagging peer. Each tick grants a fixed amount
 * plus a multiple of the log's growth, so the peer gains on the log at any write rate. An overdraft
 * is repaid from later ticks.
 */
final class Throttle {
  private static final int GROWTH_MULTIPLIER = 2;

  private final ReplicaState state;
  private long appendedByteCount;
  private long budgetBytes;

  Throttle(ReplicaState state) {
    this.state = state;
    this.appendedByteCount = state.getAppendedByteCount();
    this.budgetBytes = state.timing.catchUpBytesPerTick();
  }

  void refill() {
    long growthBytes = state.getAppendedByteCount() - appendedByteCount;
    appendedByteCount += growthBytes;
    long grantBytes = state.timing.catchUpBytesPerTick() + GROWTH_MULTIPLIER * growthBytes;
    budgetBytes = Math.min(budgetBytes, 0) + grantBytes;
  }

  void consume(long byteCount) {
    budgetBytes -= byteCount;
  }

  boolean isExhausted() {
    return budgetBytes <= 0;
  }
}
