package io.twofold.topology.placement;

import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.runtime.Settings;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The next step from the current placement toward the desired one, which the metadata shard's
 * leader takes repeatedly. A shard's own leader carries a move out and reports its completion.
 */
public final class Rebalancer {
  private final PeerDirectory peers;
  private final MoveTargets targets;
  private final Predicate<ShardId> hasLeader;
  private final long deadNodeTimeoutMs;
  private final int movesPerNode;

  public Rebalancer(PeerDirectory peers, Predicate<ShardId> hasLeader, Settings settings) {
    this.peers = peers;
    this.targets = new MoveTargets(peers);
    this.hasLeader = hasLeader;
    this.deadNodeTimeoutMs = settings.get(TopologySettings.DEAD_NODE_TIMEOUT);
    this.movesPerNode = settings.get(TopologySettings.MOVES_PER_NODE);
  }

  /** Returns the metadata after the step, which is {@code metadata} if there is nothing to do. */
  public ClusterMetadata takeStep(ClusterMetadata metadata) {
    List<Member> members =
        metadata.members().stream()
            .map(member -> member.withState(findNextState(member, metadata)))
            .toList();
    return startMoves(planDuringSplits(metadata.withMembers(members)));
  }

  /**
   * A child starts on its parent's voters, and the placement is planned again only after the last
   * split. That would wait for ever for a voter that has failed while it was leaving.
   */
  private static ClusterMetadata planDuringSplits(ClusterMetadata metadata) {
    if (metadata.state().splits().parents().isEmpty() || countMisplacedReplicas(metadata) == 0) {
      return metadata;
    }
    ClusterMetadata planned = metadata.withPlannedPlacement();
    return countMisplacedReplicas(planned) < countMisplacedReplicas(metadata) ? planned : metadata;
  }

  /** Counts the desired replicas on inactive nodes, and those above or below the replica count. */
  private static long countMisplacedReplicas(ClusterMetadata metadata) {
    List<Integer> inactiveIds =
        metadata.members().stream()
            .filter(member -> member.state() != NodeState.ACTIVE)
            .map(Member::id)
            .toList();
    return metadata.placement().values().stream()
        .map(ShardPlacement::desired)
        .mapToLong(
            nodeIds ->
                nodeIds.stream().filter(inactiveIds::contains).count()
                    + Math.abs(nodeIds.size() - metadata.getReplicaCount()))
        .sum();
  }

  private NodeState findNextState(Member member, ClusterMetadata metadata) {
    int nodeId = member.id();
    return switch (member.state()) {
      case ACTIVE ->
          peers.getOutageMs(nodeId) > deadNodeTimeoutMs ? NodeState.DEAD : NodeState.ACTIVE;
      case DEAD -> peers.isUsable(nodeId) ? NodeState.ACTIVE : NodeState.DEAD;
      case LEAVING ->
          metadata.placement().values().stream()
                  .anyMatch(placement -> placement.getHolders().contains(nodeId))
              ? NodeState.LEAVING
              : NodeState.REMOVED;
      case DRAINED, REMOVED -> member.state();
    };
  }

  private ClusterMetadata startMoves(ClusterMetadata metadata) {
    Map<Integer, Integer> moveCounts = new HashMap<>();
    List<ShardId> candidates = new ArrayList<>();
    metadata
        .placement()
        .forEach(
            (shard, placement) -> {
              if (placement.move() != null
                  && isFeasible(shard, placement, placement.move().voters())) {
                placement.getHolders().forEach(id -> moveCounts.merge(id, 1, Integer::sum));
              }
              if (placement.needsMove() || placement.move() != null) {
                candidates.add(shard);
              }
            });
    // Shards that lack a replica go first.
    candidates.sort(
        Comparator.comparing(
            shard -> metadata.getReplicas(shard).stream().allMatch(peers::isUsable)));
    ClusterMetadata result = metadata;
    for (ShardId shard : candidates) {
      ShardPlacement placement = metadata.getPlacement(shard);
      List<Integer> voters = targets.selectVoters(shard, result);
      if (Set.copyOf(placement.getEventualReplicas()).equals(Set.copyOf(voters))
          || !isFeasible(shard, placement, voters)
          || reversesReduction(shard, placement, voters)) {
        continue;
      }
      ShardPlacement started = placement.startMove(metadata.version() + 1, voters);
      if (started.getHolders().stream()
          .filter(peers::isUsable)
          .allMatch(
              nodeId -> moveCounts.getOrDefault(nodeId, 0) < getMoveLimit(nodeId, metadata))) {
        started.getHolders().forEach(nodeId -> moveCounts.merge(nodeId, 1, Integer::sum));
        result = result.withPlacement(shard, _ -> started);
      }
    }
    return result;
  }

  /**
   * Raft may have finished a reduction that it has not reported. A move back would then be a growth
   * that does not look like one, and would end before every voter knows of it.
   */
  private boolean reversesReduction(ShardId shard, ShardPlacement placement, List<Integer> voters) {
    List<Integer> pending = placement.getEventualReplicas();
    return pending.size() < Math.min(voters.size(), placement.replicas().size())
        && isFeasible(shard, placement, pending);
  }

  /** A node whose code is not yet compiled, or not yet in use, takes one shard at a time. */
  private int getMoveLimit(int nodeId, ClusterMetadata metadata) {
    boolean isCold =
        peers.isWarmingUp(nodeId)
            || metadata.placement().values().stream()
                .noneMatch(placement -> placement.replicas().contains(nodeId));
    return isCold ? Math.min(1, movesPerNode) : movesPerNode;
  }

  /**
   * A move that cannot progress is not started, and does not count toward the limit. An unreachable
   * voter may stay only while the move replaces another.
   */
  private boolean isFeasible(ShardId shard, ShardPlacement placement, List<Integer> voters) {
    List<Integer> replicas = placement.replicas();
    List<Integer> unreachable = listUnreachable(voters);
    boolean isPartialRepair =
        voters.size() == replicas.size()
            && replicas.containsAll(unreachable)
            && unreachable.size() < listUnreachable(replicas).size();
    return hasLeader.test(shard)
        && (unreachable.isEmpty() || isPartialRepair)
        && voters.stream().noneMatch(nodeId -> targets.lacksSpace(nodeId, shard, placement));
  }

  private List<Integer> listUnreachable(List<Integer> nodeIds) {
    return nodeIds.stream().filter(nodeId -> !peers.isUsable(nodeId)).toList();
  }
}
