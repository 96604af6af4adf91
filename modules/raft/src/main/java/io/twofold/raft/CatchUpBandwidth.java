package io.twofold.raft;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's {@code catch_up_rate} equally among the lagging replicas of all its groups. A
 * restarted peer lags in every group at once, and their backlogs share one connection with the
 * heartbeats. Thread-safe.
 */
public final class CatchUpBandwidth {
  private final AtomicInteger consumerCount = new AtomicInteger();

  void addConsumers(int count) {
    consumerCount.addAndGet(count);
  }

  long getShare(long totalBytes) {
    return Math.ceilDiv(totalBytes, Math.max(1, consumerCount.get()));
  }
}
