package io.twofold.topology.placement;

import io.twofold.model.ShardId;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects the voters of a shard's next move. The desired voters stay as planned, so a replica moves
 * on from a substitute once the planned node has space.
 */
final class MoveTargets {
  private final PeerDirectory peers;

  MoveTargets(PeerDirectory peers) {
    this.peers = peers;
  }

  /** Returns whether a node would need a copy of the shard, and has a full disk. */
  boolean lacksSpace(int nodeId, ShardPlacement placement) {
    return peers.isFull(nodeId) && !placement.replicas().contains(nodeId);
  }

  /**
   * Returns the desired voters. If {@code shard} has a replica on an inactive node, those that lack
   * space are replaced, as far as substitutes exist.
   */
  List<Integer> selectVoters(ShardId shard, ClusterMetadata metadata) {
    ShardPlacement placement = metadata.getPlacement(shard);
    List<NodeConfig> activeNodes = Placement.listActiveNodes(metadata.members(), shard.role());
    if (activeNodes.stream().map(NodeConfig::id).toList().containsAll(placement.replicas())) {
      return placement.desired();
    }
    List<Integer> voters = new ArrayList<>(placement.desired());
    voters.removeIf(nodeId -> lacksSpace(nodeId, placement));
    while (voters.size() < placement.desired().size()) {
      Optional<NodeConfig> substitute = findSubstitute(voters, activeNodes, shard, metadata);
      if (substitute.isEmpty()) {
        return placement.desired();
      }
      voters.add(substitute.get().id());
    }
    return List.copyOf(voters);
  }

  /**
   * Prefers the emptiest zone, then a node that has or is receiving the shard, then the lowest
   * load.
   */
  private Optional<NodeConfig> findSubstitute(
      List<Integer> voters, List<NodeConfig> activeNodes, ShardId shard, ClusterMetadata metadata) {
    ShardPlacement placement = metadata.getPlacement(shard);
    ZoneLimit zoneLimit =
        Placement.getZoneLimit(metadata.members(), shard.role(), metadata.getReplicaCount());
    return activeNodes.stream()
        .filter(node -> !voters.contains(node.id()) && !lacksSpace(node.id(), placement))
        .filter(
            node -> peers.isReachable(node.id()) && zoneLimit.permitsAddition(voters, node.id()))
        .min(
            Comparator.comparingInt((NodeConfig node) -> zoneLimit.countInZoneOf(node.id(), voters))
                .thenComparing(node -> !placement.getEventualReplicas().contains(node.id()))
                .thenComparingLong(node -> countReplicas(node.id(), metadata)));
  }

  private static long countReplicas(int nodeId, ClusterMetadata metadata) {
    return metadata.placement().values().stream()
        .filter(placement -> placement.getEventualReplicas().contains(nodeId))
        .count();
  }
}
