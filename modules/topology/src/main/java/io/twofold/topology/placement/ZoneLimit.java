package io.twofold.topology.placement;

import io.twofold.topology.NodeConfig;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps a majority of a shard's replicas out of any one zone (R38).
 *
 * <p>The limit follows from all nodes of a role, dead and drained ones included. So the outage of a
 * zone does not move a quorum into another.
 */
public final class ZoneLimit {
  /** With fewer zones, one of them must hold a majority. */
  private static final int MIN_ZONE_COUNT = 3;

  private final Map<Integer, String> zonesByNodeId;
  private final boolean hasEnoughZones;
  private final int replicaCount;
  private final int maxReplicasPerZone;

  public ZoneLimit(List<NodeConfig> nodes, int replicaCount) {
    this(nodes, nodes, replicaCount);
  }

  /**
   * {@code allNodes} adds those that are leaving or removed, whose replicas count in their zones.
   */
  ZoneLimit(List<NodeConfig> nodes, List<NodeConfig> allNodes, int replicaCount) {
    this.hasEnoughZones = nodes.stream().map(NodeConfig::zone).distinct().count() >= MIN_ZONE_COUNT;
    this.zonesByNodeId =
        allNodes.stream().collect(Collectors.toMap(NodeConfig::id, NodeConfig::zone));
    this.replicaCount = replicaCount;
    int limit = hasEnoughZones ? getMinoritySize() : replicaCount;
    while (limit < replicaCount && computeCapacity(nodes, limit) < replicaCount) {
      limit++;
    }
    this.maxReplicasPerZone = limit;
  }

  /** Returns whether there are enough zones, but too few nodes outside the largest one. */
  public boolean isUnbalanced() {
    return hasEnoughZones && maxReplicasPerZone > getMinoritySize();
  }

  /** Describes the consequence of too few nodes outside one zone, and the remedy. */
  public String describeImbalance(String roleLabel) {
    return "one zone would hold a majority of the %d replicas of each %s shard; add %<s nodes in other zones"
        .formatted(replicaCount, roleLabel);
  }

  /** Returns whether {@code nodes} can hold all replicas of a shard within the limit. */
  public boolean isSatisfiableBy(List<NodeConfig> nodes) {
    return computeCapacity(nodes, maxReplicasPerZone) >= replicaCount;
  }

  boolean permitsAddition(Collection<Integer> replicas, int nodeId) {
    return countInZoneOf(nodeId, replicas) < maxReplicasPerZone;
  }

  boolean isExceededBy(Collection<Integer> replicas) {
    return replicas.stream()
        .anyMatch(nodeId -> countInZoneOf(nodeId, replicas) > maxReplicasPerZone);
  }

  /** Returns how many of {@code replicas} are in the zone of {@code nodeId}. */
  int countInZoneOf(int nodeId, Collection<Integer> replicas) {
    String zone = zonesByNodeId.get(nodeId);
    int count = 0;
    for (int replicaNodeId : replicas) {
      count += zone != null && zone.equals(zonesByNodeId.get(replicaNodeId)) ? 1 : 0;
    }
    return count;
  }

  /** Returns the sum of the squared replica counts of all zones, which an even spread minimizes. */
  int computeSkew(Collection<Integer> replicas) {
    return replicas.stream().mapToInt(nodeId -> countInZoneOf(nodeId, replicas)).sum();
  }

  private int getMinoritySize() {
    return Math.max(1, replicaCount / 2);
  }

  private static long computeCapacity(List<NodeConfig> nodes, int maxReplicasPerZone) {
    return nodes.stream()
        .collect(Collectors.groupingBy(NodeConfig::zone, Collectors.counting()))
        .values()
        .stream()
        .mapToLong(nodeCount -> Math.min(nodeCount, maxReplicasPerZone))
        .sum();
  }
}
