package io.twofold.topology.placement;

import io.twofold.model.ShardId;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Selects the voters of a shard's next move. The desired voters stay as planned, so a replica moves
 * on from a substitute once the planned node has space.
 */
final class MoveTargets {
  private final PeerDirectory peers;

  /**
   * The nodes that have lacked space during each shard's repair. Such a node stops reporting that
   * once a substitute replaces it.
   */
  private final Map<ShardId, Set<Integer>> rejectedIdsByShard = new ConcurrentHashMap<>();

  MoveTargets(PeerDirectory peers) {
    this.peers = peers;
  }

  /** Returns whether a node would need a copy of the shard, and has no space for it. */
  boolean lacksSpace(int nodeId, ShardId shard, ShardPlacement placement) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat != null
        && !placement.replicas().contains(nodeId)
        && (peers.isFull(nodeId)
            || heartbeat
                .warnings()
                .contains(new Heartbeat.Warning(shard, Heartbeat.Warning.NO_SPACE_FOR_COPY)));
  }

  /**
   * Returns the desired voters. If {@code shard} has a replica on an inactive node, those that lack
   * space are replaced, as far as substitutes exist.
   */
  List<Integer> selectVoters(ShardId shard, ClusterMetadata metadata) {
    ShardPlacement placement = metadata.getPlacement(shard);
    List<NodeConfig> activeNodes = Placement.listActiveNodes(metadata.members(), shard.role());
    if (activeNodes.stream().map(NodeConfig::id).toList().containsAll(placement.replicas())) {
      rejectedIdsByShard.remove(shard);
      return placement.desired();
    }
    Set<Integer> rejectedIds = new HashSet<>(rejectedIdsByShard.getOrDefault(shard, Set.of()));
    activeNodes.stream()
        .map(NodeConfig::id)
        .filter(nodeId -> lacksSpace(nodeId, shard, placement))
        .forEach(rejectedIds::add);
    rejectedIds.removeAll(placement.replicas());
    rejectedIdsByShard.put(shard, rejectedIds);
    List<NodeConfig> candidates =
        activeNodes.stream().filter(node -> !rejectedIds.contains(node.id())).toList();
    List<Integer> voters = new ArrayList<>(placement.desired());
    voters.removeAll(rejectedIds);
    while (voters.size() < placement.desired().size()) {
      Optional<NodeConfig> substitute = findSubstitute(voters, candidates, shard, metadata);
      if (substitute.isEmpty()) {
        // Any of the rejected nodes may get more space.
        rejectedIdsByShard.remove(shard);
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
      List<Integer> voters, List<NodeConfig> candidates, ShardId shard, ClusterMetadata metadata) {
    ShardPlacement placement = metadata.getPlacement(shard);
    ZoneLimit zoneLimit =
        Placement.getZoneLimit(metadata.members(), shard.role(), metadata.getReplicaCount());
    return candidates.stream()
        .filter(node -> !voters.contains(node.id()))
        .filter(node -> peers.isUsable(node.id()) && zoneLimit.permitsAddition(voters, node.id()))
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
