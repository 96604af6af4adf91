package io.twofold.node;

import java.util.function.IntPredicate;

/**
 * Delays the return of one shard's leadership to a node that lost it for slow links. A link with
 * too little bandwidth recovers once its node leads nothing, so only a return can test it.
 */
final class ReturnBackoff {
  private static final int MIN_DELAY_MS = 10_000;
  private static final int MAX_DELAY_MS = 270_000;
  private static final int DELAY_FACTOR = 3;

  /** A node that is not deposed for this long after its delay starts again at the minimum. */
  private static final int RESET_AFTER_MS = 60_000;

  /** A leader that is replaced within this time after it was slow counts as deposed for that. */
  private static final int MAX_ELECTION_DURATION_MS = 1_000;

  private int slowLeaderId = -1;
  private long lastSlowTimeMs;
  private int deposedNodeId = -1;
  private boolean wasDeposedNodeSlow;
  private long delayMs;
  private long delayEndMs;

  /** Called at each poll with the last known leader. {@code isSlow} tests a node id. */
  void observeLeader(int leaderId, IntPredicate isSlow, long nowMs) {
    // The node's other shards return at other times, and the first failure delays all of them.
    boolean isDeposedNodeSlow = isSlow.test(deposedNodeId);
    if (isDeposedNodeSlow && !wasDeposedNodeSlow && isRecentlyDeposed(deposedNodeId, nowMs)) {
      startDelay(deposedNodeId, nowMs);
    }
    wasDeposedNodeSlow = isDeposedNodeSlow;
    if (slowLeaderId >= 0 && leaderId != slowLeaderId) {
      if (nowMs - lastSlowTimeMs <= MAX_ELECTION_DURATION_MS) {
        startDelay(slowLeaderId, nowMs);
      }
      slowLeaderId = -1;
    }
    if (isSlow.test(leaderId)) {
      slowLeaderId = leaderId;
      lastSlowTimeMs = nowMs;
    }
  }

  boolean isDelayed(int nodeId, long nowMs) {
    return nodeId == deposedNodeId && nowMs < delayEndMs;
  }

  private boolean isRecentlyDeposed(int nodeId, long nowMs) {
    return nodeId == deposedNodeId && nowMs < delayEndMs + RESET_AFTER_MS;
  }

  private void startDelay(int nodeId, long nowMs) {
    if (isDelayed(nodeId, nowMs)) {
      return;
    }
    delayMs =
        isRecentlyDeposed(nodeId, nowMs)
            ? Math.min(DELAY_FACTOR * delayMs, MAX_DELAY_MS)
            : MIN_DELAY_MS;
    delayEndMs = nowMs + delayMs;
    deposedNodeId = nodeId;
  }
}
