package io.twofold.node.leadership;

import io.twofold.raft.log.SyncLatency;
import io.twofold.topology.health.LatencyMonitor;
import java.util.function.DoubleSupplier;

/** The waits of a node's threads and of its log. */
public record NodeWaits(DoubleSupplier wakeUpDelayPoller, SyncLatency syncLatency)
    implements LatencyMonitor.WaitSource {
  @Override
  public double pollMaxWakeUpDelayMs() {
    return wakeUpDelayPoller.getAsDouble();
  }

  @Override
  public long pollMaxSyncMs() {
    return syncLatency.pollMaxMs();
  }

  @Override
  public long measurePendingSyncMs() {
    return syncLatency.measurePendingMs();
  }
}
