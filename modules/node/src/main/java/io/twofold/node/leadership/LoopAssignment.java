package io.twofold.node.leadership;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Chooses the loop of each of a node's replicas, so that no loop saturates before the others. The
 * followers that would take over from one leader together are spread over all follower loops.
 */
public final class LoopAssignment {
  /** {@code failedLeaderIds} are the nodes that lead the shard before this one does. */
  private record Replica(List<Integer> failedLeaderIds, double weight) {
    boolean hasPreferredLeaderOf(Replica other) {
      return failedLeaderIds.stream()
          .findFirst()
          .equals(other.failedLeaderIds.stream().findFirst());
    }
  }

  private final NodeRuntime runtime;
  private final Map<EventLoop, List<Replica>> replicasByLoop = new HashMap<>();

  public LoopAssignment(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns all shards in the order in which they should get their loops: the heaviest first. */
  public static List<ShardId> listShardsByWeight(ClusterMetadata metadata) {
    List<ShardId> shards = new ArrayList<>(metadata.placement().keySet());
    shards.sort(Comparator.comparingDouble(createWeigher(metadata)).reversed());
    return shards;
  }

  /** Returns the loop for a shard that has none yet. */
  public EventLoop assignLoop(ShardId shard, ClusterMetadata metadata) {
    int nodeId = runtime.nodeId();
    int preferredNodeId =
        metadata.getPlacement(shard).desired().stream().findFirst().orElse(nodeId);
    // Outside the first leader zone a node leads nothing, or after a failover everything.
    boolean isStandby =
        metadata.hasMember(nodeId)
            && metadata.getZoneRank(nodeId) > metadata.getZoneRank(preferredNodeId);
    double weight = createWeigher(metadata).applyAsDouble(shard);
    if (preferredNodeId == nodeId || isStandby) {
      return assignLoop(runtime.loops(), List.of(), weight);
    }
    List<Integer> leaderIds =
        metadata.placement().containsKey(shard)
            ? metadata.listLeadersByPreference(shard)
            : List.of();
    return assignLoop(
        runtime.followerLoops(), leaderIds.stream().takeWhile(id -> id != nodeId).toList(), weight);
  }

  /** Balances the failure that brings the shard here, then that of its leader, then all loops. */
  EventLoop assignLoop(List<EventLoop> loops, List<Integer> failedLeaderIds, double weight) {
    Replica added = new Replica(failedLeaderIds, weight);
    List<EventLoop> candidates = new ArrayList<>(loops);
    // The first loop also runs the node's own services.
    Collections.rotate(candidates, -1);
    EventLoop loop =
        Collections.min(
            candidates,
            compareWeights(replica -> replica.failedLeaderIds.equals(failedLeaderIds))
                .thenComparing(compareWeights(added::hasPreferredLeaderOf))
                .thenComparing(compareWeights(_ -> true)));
    replicasByLoop.computeIfAbsent(loop, _ -> new ArrayList<>()).add(added);
    return loop;
  }

  private Comparator<EventLoop> compareWeights(Predicate<Replica> filter) {
    return Comparator.comparingDouble(
        loop ->
            replicasByLoop.getOrDefault(loop, List.of()).stream()
                .filter(filter)
                .mapToDouble(Replica::weight)
                .sum());
  }

  /** Each role has about the same work, which its shards share. The metadata shard has little. */
  private static ToDoubleFunction<ShardId> createWeigher(ClusterMetadata metadata) {
    Map<Role, Long> shardCounts =
        metadata.placement().keySet().stream()
            .collect(Collectors.groupingBy(ShardId::role, Collectors.counting()));
    return shard ->
        shard.role() == Role.METADATA ? 0 : 1.0 / shardCounts.getOrDefault(shard.role(), 1L);
  }
}
