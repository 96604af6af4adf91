package io.twofold.topology.health;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The graph of the links on which fragments wait. Link reports overtake fragments, so round trips
 * do not show these backlogs.
 *
 * <p>An overloaded link counts against one end only if the other end has had no recent backlog on
 * any other link. Otherwise the network is slow everywhere, and the backlog would follow a leader.
 */
final class BackloggedLinks {
  private static final int SATURATION_RETENTION_INTERVALS = 10;

  /** Long enough to recognize an overload that has moved with the leaderships. */
  private static final int OVERLOAD_RETENTION_INTERVALS = 600;

  /** A single link does not show which end is slow, and may only carry a snapshot. */
  private static final int MIN_BOTTLENECK_LINK_COUNT = 2;

  /** For each node and peer, the interval in which their last backlog stops being recent. */
  private final Map<Integer, Map<Integer, Long>> expiryIntervals = new TreeMap<>();

  /** For each node, the other ends of its links that are overloaded in either direction. */
  private final Map<Integer, Set<Integer>> overloadedPeerIds = new TreeMap<>();

  private long interval;

  /** Must precede the {@link #addLinks} calls of each heartbeat interval. */
  void startInterval() {
    interval++;
    overloadedPeerIds.clear();
    expiryIntervals.values().forEach(peers -> peers.values().removeIf(end -> end <= interval));
  }

  /** Adds the links that {@code nodeId} reports. */
  void addLinks(int nodeId, List<Integer> saturatedIds, List<Integer> overloadedIds) {
    for (int peerId : saturatedIds) {
      recordBacklog(nodeId, peerId, SATURATION_RETENTION_INTERVALS);
      recordBacklog(peerId, nodeId, SATURATION_RETENTION_INTERVALS);
    }
    for (int peerId : overloadedIds) {
      recordOverload(nodeId, peerId);
      recordOverload(peerId, nodeId);
    }
  }

  /** Returns whether {@code nodeId} has had a recent backlog with any node but {@code peerId}. */
  boolean hasOtherBacklog(int nodeId, int peerId) {
    return expiryIntervals.getOrDefault(nodeId, Map.of()).keySet().stream()
        .anyMatch(id -> id != peerId);
  }

  /** Returns the nodes against which several overloaded links count. */
  List<Integer> findBottlenecks() {
    return overloadedPeerIds.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().stream().filter(id -> !hasOtherBacklog(id, entry.getKey())).count()
                    >= MIN_BOTTLENECK_LINK_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void recordOverload(int nodeId, int peerId) {
    overloadedPeerIds.computeIfAbsent(nodeId, _ -> new TreeSet<>()).add(peerId);
    recordBacklog(nodeId, peerId, OVERLOAD_RETENTION_INTERVALS);
  }

  private void recordBacklog(int nodeId, int peerId, int retentionIntervals) {
    expiryIntervals
        .computeIfAbsent(nodeId, _ -> new TreeMap<>())
        .merge(peerId, interval + retentionIntervals, Math::max);
  }
}
