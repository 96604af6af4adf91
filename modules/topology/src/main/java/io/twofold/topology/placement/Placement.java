package io.twofold.topology.placement;

import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Decides which nodes should hold each shard, role by role. */
public final class Placement {
  private Placement() {}

  public static NavigableMap<ShardId, ShardPlacement> createInitial(ClusterConfig config) {
    return createInitial(
        config.getFoundingNodes(), config.replicationFactor(), config.createFoundingMap());
  }

  public static NavigableMap<ShardId, ShardPlacement> createInitial(
      List<NodeConfig> allNodes, int replicaCount, ShardMap shardMap) {
    NavigableMap<ShardId, ShardPlacement> placement = new TreeMap<>();

    for (Role role : Role.values()) {
      List<NodeConfig> nodes = allNodes.stream().filter(node -> node.canHold(role)).toList();
      List<ShardId> shards = shardMap.listShards(role);
      List<List<Integer>> planned =
          new RolePlanner(
                  nodes,
                  new ZoneLimit(nodes, replicaCount),
                  LeaderZones.NONE,
                  replicaCount,
                  Collections.nCopies(shards.size(), List.of()))
              .rebalance();
      for (int i = 0; i < shards.size(); i++) {
        placement.put(shards.get(i), ShardPlacement.of(planned.get(i)));
      }
    }
    return placement;
  }

  /** Sets the desired replicas for the active ones among {@code members}. */
  public static NavigableMap<ShardId, ShardPlacement> plan(
      List<Member> members,
      int replicaCount,
      LeaderZones leaderZones,
      NavigableMap<ShardId, ShardPlacement> current) {
    NavigableMap<ShardId, ShardPlacement> placement = new TreeMap<>(current);
    for (Role role : Role.values()) {
      List<Map.Entry<ShardId, ShardPlacement>> shards =
          current.entrySet().stream().filter(entry -> entry.getKey().role() == role).toList();
      List<List<Integer>> replicas =
          shards.stream().map(entry -> entry.getValue().getEventualReplicas()).toList();
      RolePlanner planner =
          new RolePlanner(
              listActiveNodes(members, role),
              getZoneLimit(members, role, replicaCount),
              leaderZones,
              replicaCount,
              replicas);
      // The metadata shard has no load to balance.
      List<List<Integer>> planned = role == Role.METADATA ? planner.repair() : planner.rebalance();
      for (int i = 0; i < shards.size(); i++) {
        placement.put(shards.get(i).getKey(), shards.get(i).getValue().withDesired(planned.get(i)));
      }
    }
    return placement;
  }

  public static List<NodeConfig> listActiveNodes(List<Member> members, Role role) {
    return listNodes(members, role, NodeState.ACTIVE);
  }

  public static ZoneLimit getZoneLimit(List<Member> members, Role role, int replicaCount) {
    return new ZoneLimit(
        listNodes(members, role, NodeState.ACTIVE, NodeState.DEAD, NodeState.DRAINED),
        listNodes(members, role, NodeState.values()),
        replicaCount);
  }

  public static List<NodeConfig> listNodes(List<Member> members, Role role, NodeState... states) {
    return members.stream()
        .filter(member -> List.of(states).contains(member.state()) && member.node().canHold(role))
        .map(Member::node)
        .toList();
  }
}
