package io.twofold.node.leadership;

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

/**
 * Chooses the loop of each of a node's replicas. The followers that would take over from one leader
 * together are spread over all follower loops, so that its failure saturates none of them.
 */
public final class LoopAssignment {
  /** {@code leaderOrder} is empty for a replica that does not usually follow. */
  private record Slot(EventLoop loop, List<Integer> leaderOrder) {}

  private final NodeRuntime runtime;
  private final Map<EventLoop, Integer> replicaCountsByLoop = new HashMap<>();
  private final Map<Slot, Integer> replicaCountsBySlot = new HashMap<>();

  public LoopAssignment(NodeRuntime runtime) {
    this.runtime = runtime;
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
    return preferredNodeId == nodeId || isStandby
        ? assignLoop(runtime.loops(), List.of())
        : assignLoop(
            runtime.followerLoops(),
            metadata.placement().containsKey(shard)
                ? metadata.listLeadersByPreference(shard)
                : List.of());
  }

  EventLoop assignLoop(List<EventLoop> loops, List<Integer> leaderOrder) {
    List<EventLoop> candidates = new ArrayList<>(loops);
    // The first loop also runs the node's own services.
    Collections.rotate(candidates, -1);
    EventLoop loop =
        Collections.min(
            candidates,
            Comparator.comparingInt(
                    (EventLoop candidate) ->
                        replicaCountsBySlot.getOrDefault(new Slot(candidate, leaderOrder), 0))
                .thenComparingInt(candidate -> replicaCountsByLoop.getOrDefault(candidate, 0)));
    replicaCountsByLoop.merge(loop, 1, Integer::sum);
    replicaCountsBySlot.merge(new Slot(loop, leaderOrder), 1, Integer::sum);
    return loop;
  }
}
