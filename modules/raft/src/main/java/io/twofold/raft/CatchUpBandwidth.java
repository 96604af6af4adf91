package io.twofold.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's {@code catch_up_rate} equally among the lagging replicas of all its groups. A
 * restarted peer lags in every group at once, and their backlogs share one connection with the
 * heartbeats. Also counts the snapshots and large entries that the node is sending to each peer.
 * Thread-safe.
 */
public final class CatchUpBandwidth {
  private final AtomicInteger consumerCount = new AtomicInteger();
  private final Map<Integer, Integer> transferCountsByNodeId = new HashMap<>();
  private final Map<Integer, Long> entryBytesByNodeId = new HashMap<>();

  /** Counts a transfer to {@code nodeId}, unless {@code maxCount} of them are in progress. */
  synchronized boolean tryBeginTransfer(int nodeId, int maxCount) {
    boolean isPermitted = transferCountsByNodeId.getOrDefault(nodeId, 0) < maxCount;
    if (isPermitted) {
      transferCountsByNodeId.merge(nodeId, 1, Integer::sum);
    }
    return isPermitted;
  }

  synchronized void endTransfer(int nodeId) {
    transferCountsByNodeId.merge(nodeId, -1, Integer::sum);
  }

  /** Returns the size of the large entries that are in memory for {@code nodeId}. */
  synchronized long getEntryBytes(int nodeId) {
    return entryBytesByNodeId.getOrDefault(nodeId, 0L);
  }

  synchronized void addEntryBytes(int nodeId, long byteCount) {
    entryBytesByNodeId.merge(nodeId, byteCount, Long::sum);
  }

  void addConsumers(int count) {
    consumerCount.addAndGet(count);
  }

  long getShare(long totalBytes) {
    return Math.ceilDiv(totalBytes, Math.max(1, consumerCount.get()));
  }
}
