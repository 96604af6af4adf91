package io.twofold.node.leadership;

import io.twofold.node.MachineLoad;
import io.twofold.raft.log.SyncLatency;
import io.twofold.topology.health.LatencyMonitor;

/** The waits of a node's threads and of its log. */
public record NodeWaits(MachineLoad load, SyncLatency syncLatency)
    implements LatencyMonitor.WaitSource {
  @Override
  public double pollMaxWakeUpDelayMs() {
    return load.pollMaxWakeUpDelayMs();
  }

  @Override
  public long pollMaxSyncMs() {
    return syncLatency.pollMaxMs();
  }

  @Override
  public long measurePendingSyncMs() {
    return syncLatency.measurePendingMs();
  }

  @Override
  public boolean isLoopSaturated(int loopIndex) {
    return load.isLoopSaturated(loopIndex);
  }

  @Override
  public boolean hasBusyLoop() {
    return load.hasBusyLoop();
  }
}
