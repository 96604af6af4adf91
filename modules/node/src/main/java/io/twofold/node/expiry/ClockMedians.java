package io.twofold.node.expiry;

import io.twofold.topology.Topology;

/** The medians of the nodes' clocks, computed once in an interval for all shards. Thread-safe. */
final class ClockMedians {
  private static final long REFRESH_INTERVAL_MS = 50;

  /** See {@link Topology#getClusterTimeMs} and {@link Topology#getLatestClusterTimeMs}. */
  record Sample(long lowerMs, long upperMs, long expiryTimeMs) {}

  private final Topology topology;
  private volatile Sample sample = new Sample(0, 0, Long.MIN_VALUE);

  ClockMedians(Topology topology) {
    this.topology = topology;
  }

  /** {@code nowMs} is the node's monotonic time. */
  Sample getSample(long nowMs) {
    Sample current = sample;
    if (nowMs >= current.expiryTimeMs) {
      current =
          new Sample(
              topology.getClusterTimeMs(),
              topology.getLatestClusterTimeMs(),
              nowMs + REFRESH_INTERVAL_MS);
      sample = current;
    }
    return current;
  }
}
