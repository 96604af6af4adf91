package io.twofold.simulator;

import io.twofold.checker.workload.ExpiryWorkload;
import io.twofold.node.Node;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Watches the nodes' clocks, and computes how far their errors may have moved an expiry forward. A
 * clock that is behind, or a minority that is ahead, excuses no early expiry.
 */
final class ClockMonitor implements ExpiryWorkload.ClockErrors {
  private static final long POLL_INTERVAL_MS = 1;

  /** A heartbeat may report a wrong clock for this long after it was corrected. */
  private static final long MAX_HEARTBEAT_AGE_MS = 4_000;

  /** The part of that for which a heartbeat counts without a newer one. */
  private static final long MAX_READING_AGE_MS = 1_000;

  /** A node takes a smaller step of the clocks for no jump (R83). */
  private static final long JUMP_TOLERANCE_MS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Map<Integer, Long> lastAheadTimesByNodeId = new TreeMap<>();
  private final Map<Integer, Node> processesByNodeId = new TreeMap<>();
  private long lastStartMs = NEVER;
  private long lastErrorMs = NEVER;
  private long maxOffsetMs;
  private int minMemberCount;
  private boolean hasStartedUnderFastClock;

  /** The latest time at which the lower median may have been ahead, and for how long in all. */
  private long lastFastMedianMs = NEVER;

  private long fastMedianDurationMs;

  /** For how long, without an interruption, a clock has been ahead while that median may be. */
  private long errorDurationMs;

  private long maxErrorDurationMs;

  ClockMonitor(SimulatedCluster cluster, SimulatedClient client) {
    this.cluster = cluster;
    this.client = client;
    this.minMemberCount = cluster.config().foundingNodeCount();
  }

  /** Called once the cluster is healthy, so that its nodes have read the right time. */
  void start() {
    listRunningHosts().forEach(host -> processesByNodeId.put(host.id(), host.node()));
    pollClocks();
  }

  /** Runs until no heartbeat can report a wrong clock. */
  void awaitRightClocks() {
    cluster.world().runFor(Math.max(0, lastErrorMs + MAX_HEARTBEAT_AGE_MS - client.wallClockMs()));
  }

  /** Only most clocks that are ahead for a whole retention move the watermark forward (R17). */
  long getWatermarkLeadMs(long retentionMs) {
    return lastFastMedianMs != NEVER && maxErrorDurationMs + MAX_READING_AGE_MS >= retentionMs
        ? maxOffsetMs
        : 0;
  }

  /** A jump is slewed, unless it is small or a node has seen no earlier time (R83). */
  @Override
  public long getCutoffLeadMs(long rowTimeMs) {
    long leadMs =
        hasStartedUnderFastClock
            ? maxOffsetMs
            : Math.min(maxOffsetMs, JUMP_TOLERANCE_MS + fastMedianDurationMs);
    return rowTimeMs <= lastFastMedianMs + leadMs ? leadMs : 0;
  }

  @Override
  public boolean hasClockBeenAhead() {
    return maxOffsetMs > 0;
  }

  private List<Host> listRunningHosts() {
    return cluster.hosts().stream().filter(host -> host.machine().isRunning()).toList();
  }

  private void pollClocks() {
    long timeMs = client.wallClockMs();
    boolean isAnyAhead = false;
    for (Host host : cluster.hosts()) {
      long offsetMs = host.machine().getWallClockOffsetMs();
      lastErrorMs = offsetMs == 0 ? lastErrorMs : timeMs;
      if (offsetMs > 0) {
        isAnyAhead = true;
        maxOffsetMs = Math.max(maxOffsetMs, offsetMs);
        lastAheadTimesByNodeId.put(host.id(), timeMs);
      }
      recordStart(host, timeMs);
    }
    lastAheadTimesByNodeId.values().removeIf(aheadMs -> aheadMs < timeMs - MAX_HEARTBEAT_AGE_MS);
    if (!lastAheadTimesByNodeId.isEmpty()) {
      hasStartedUnderFastClock |= timeMs - lastStartMs <= MAX_HEARTBEAT_AGE_MS;
      recordFastClocks(timeMs, isAnyAhead);
    }
    client.schedule(POLL_INTERVAL_MS, this::pollClocks);
  }

  private void recordStart(Host host, long timeMs) {
    if (host.machine().isRunning()
        && !host.node().equals(processesByNodeId.put(host.id(), host.node()))) {
      lastStartMs = timeMs;
    }
  }

  private void recordFastClocks(long timeMs, boolean isAnyAhead) {
    // A recovery removes members at once, and a stale node may count other members.
    minMemberCount =
        Math.min(
            minMemberCount,
            cluster.listReplicaSets().stream().mapToInt(List::size).min().orElse(1));
    if (lastAheadTimesByNodeId.size() <= minMemberCount / 2) {
      return;
    }
    lastFastMedianMs = timeMs;
    fastMedianDurationMs += POLL_INTERVAL_MS;
    errorDurationMs = isAnyAhead ? errorDurationMs + POLL_INTERVAL_MS : 0;
    maxErrorDurationMs = Math.max(maxErrorDurationMs, errorDurationMs);
  }
}
