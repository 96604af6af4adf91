package io.twofold.topology.placement;

import io.twofold.topology.NodeConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Plans the replicas of one role's shards on its active nodes. In order of importance: a shard's
 * replicas span as many zones as possible, nodes form disjoint triples so that each replicates to
 * two peers only, nodes hold equal numbers of replicas and of leaders, and few replicas move.
 */
final class RolePlanner {
  private final Map<Integer, String> zonesByNodeId = new LinkedHashMap<>();
  private final int replicaCount;

  /** The node ids of each shard, preferred leader first. */
  private final List<List<Integer>> shards = new ArrayList<>();

  /** {@code currentReplicas} may name inactive nodes, and is empty for a new shard. */
  RolePlanner(List<NodeConfig> activeNodes, int replicaCount, List<List<Integer>> currentReplicas) {
    activeNodes.forEach(node -> zonesByNodeId.put(node.id(), node.zone()));
    this.replicaCount = replicaCount;
    currentReplicas.forEach(replicas -> shards.add(new ArrayList<>(replicas)));
  }

  /** Returns a plan that only replaces the replicas on inactive nodes, as far as others exist. */
  List<List<Integer>> repair() {
    shards.forEach(this::fillVacancies);
    return getPlan();
  }

  List<List<Integer>> rebalance() {
    List<List<Integer>> groups = formGroups();
    if (groups.isEmpty()) {
      shards.forEach(this::fillVacancies);
      boolean improved = true;
      while (improved) {
        improved = moveOneReplica();
      }
      // With uneven zones, the single moves may have found groups that interleaving misses.
      groups = formGroups();
    }
    if (!groups.isEmpty()) {
      assignToGroups(groups);
    }
    balanceLeaders();
    return getPlan();
  }

  private List<List<Integer>> getPlan() {
    return shards.stream().map(List::copyOf).toList();
  }

  /** Partitions the nodes into groups that span enough zones, or returns no group. */
  private List<List<Integer>> formGroups() {
    if (zonesByNodeId.size() % replicaCount != 0) {
      return List.of();
    }
    for (List<List<Integer>> keptGroups : List.of(findExistingGroups(), List.<List<Integer>>of())) {
      List<List<Integer>> groups = new ArrayList<>(keptGroups);
      List<Integer> remaining = interleaveZones();
      groups.forEach(remaining::removeAll);
      for (int i = 0; i < remaining.size(); i += replicaCount) {
        groups.add(remaining.subList(i, i + replicaCount));
      }
      if (groups.stream().allMatch(this::spansEnoughZones)) {
        return groups;
      }
    }
    return List.of();
  }

  /** Returns disjoint sets of active nodes that hold shards, preferring those that hold most. */
  private List<List<Integer>> findExistingGroups() {
    Map<List<Integer>, Integer> shardCounts = new LinkedHashMap<>();
    for (List<Integer> replicas : shards) {
      if (!replicas.isEmpty() && zonesByNodeId.keySet().containsAll(replicas)) {
        shardCounts.merge(replicas.stream().sorted().toList(), 1, Integer::sum);
      }
    }
    List<List<Integer>> candidates = new ArrayList<>(shardCounts.keySet());
    candidates.sort(Comparator.comparingInt(group -> -shardCounts.getOrDefault(group, 0)));
    List<List<Integer>> groups = new ArrayList<>();
    for (List<Integer> candidate : candidates) {
      if (groups.stream().allMatch(group -> Collections.disjoint(group, candidate))) {
        groups.add(candidate);
      }
    }
    return groups;
  }

  /** Orders the nodes so that neighbours are in different zones wherever possible. */
  private List<Integer> interleaveZones() {
    Map<String, Deque<Integer>> nodeIdsByZone = new LinkedHashMap<>();
    zonesByNodeId.forEach(
        (nodeId, zone) -> nodeIdsByZone.computeIfAbsent(zone, _ -> new ArrayDeque<>()).add(nodeId));
    List<Integer> ordered = new ArrayList<>();
    while (!nodeIdsByZone.isEmpty()) {
      nodeIdsByZone.values().forEach(nodeIds -> ordered.add(nodeIds.remove()));
      nodeIdsByZone.values().removeIf(Deque::isEmpty);
    }
    return ordered;
  }

  /** Gives each group an equal share, assigning first the shards that need the fewest copies. */
  private void assignToGroups(List<List<Integer>> groups) {
    int share = shards.size() / groups.size();
    int extraCount = shards.size() % groups.size();
    int[] loads = new int[groups.size()];
    boolean[] assigned = new boolean[shards.size()];
    for (int overlap = replicaCount; overlap >= 0; overlap--) {
      for (int shard = 0; shard < shards.size(); shard++) {
        int best = -1;
        for (int group = 0; group < groups.size() && !assigned[shard]; group++) {
          boolean hasRoom = loads[group] < share || (loads[group] == share && extraCount > 0);
          if (hasRoom
              && (best < 0 || loads[group] < loads[best])
              && groups.get(group).stream().filter(shards.get(shard)::contains).count()
                  == overlap) {
            best = group;
          }
        }
        if (best >= 0) {
          assigned[shard] = true;
          extraCount -= loads[best]++ == share ? 1 : 0;
          setReplicas(shards.get(shard), groups.get(best));
        }
      }
    }
  }

  private static void setReplicas(List<Integer> replicas, List<Integer> group) {
    replicas.retainAll(group);
    group.stream().filter(nodeId -> !replicas.contains(nodeId)).toList().forEach(replicas::add);
  }

  private void fillVacancies(List<Integer> replicas) {
    List<Integer> inactive =
        replicas.stream().filter(nodeId -> !zonesByNodeId.containsKey(nodeId)).toList();
    replicas.removeAll(inactive);
    while (replicas.size() < Math.min(replicaCount, zonesByNodeId.size())) {
      replicas.add(findBestAddition(replicas, countReplicas()));
    }
    // Without a substitute, an inactive node keeps its replica.
    replicas.addAll(inactive.subList(0, replicaCount - replicas.size()));
  }

  /** Returns the least loaded of the nodes that would add a zone, or else of all other nodes. */
  private int findBestAddition(List<Integer> replicas, Map<Integer, Integer> loads) {
    Set<String> zones = getZones(replicas);
    return zonesByNodeId.keySet().stream()
        .filter(nodeId -> !replicas.contains(nodeId))
        .min(
            Comparator.comparing((Integer nodeId) -> zones.contains(zonesByNodeId.get(nodeId)))
                .thenComparingInt(nodeId -> loads.getOrDefault(nodeId, 0)))
        .orElseThrow();
  }

  /** Makes the single move that most improves zones or else balance. Returns false if none does. */
  private boolean moveOneReplica() {
    if (zonesByNodeId.size() <= replicaCount) {
      return false;
    }
    Map<Integer, Integer> loads = countReplicas();
    Runnable bestMove = null;
    int bestGain = 1;
    for (List<Integer> replicas : shards) {
      for (int source : replicas) {
        List<Integer> changed = new ArrayList<>(replicas);
        changed.remove(Integer.valueOf(source));
        int target = findBestAddition(changed, loads);
        changed.add(target);
        int gain =
            (getZones(changed).size() - getZones(replicas).size()) * (shards.size() + 2)
                + loads.getOrDefault(source, 0)
                - loads.getOrDefault(target, 0);
        if (gain > bestGain) {
          bestGain = gain;
          bestMove = () -> Collections.copy(replicas, changed);
        }
      }
    }
    if (bestMove != null) {
      bestMove.run();
    }
    return bestMove != null;
  }

  /** Moves preferences from busier to idler active nodes until no shard can improve the balance. */
  private void balanceLeaders() {
    Map<Integer, Integer> loads = new HashMap<>();
    shards.forEach(replicas -> loads.merge(replicas.getFirst(), 1, Integer::sum));
    boolean improved = true;
    while (improved) {
      improved = false;
      for (List<Integer> replicas : shards) {
        int leader = replicas.getFirst();
        int idlest =
            replicas.stream()
                .filter(zonesByNodeId::containsKey)
                .min(Comparator.comparingInt(nodeId -> loads.getOrDefault(nodeId, 0)))
                .orElse(leader);
        if (loads.getOrDefault(leader, 0) > loads.getOrDefault(idlest, 0) + 1) {
          loads.merge(leader, -1, Integer::sum);
          loads.merge(idlest, 1, Integer::sum);
          Collections.rotate(replicas, -replicas.indexOf(idlest));
          improved = true;
        }
      }
    }
  }

  private Map<Integer, Integer> countReplicas() {
    Map<Integer, Integer> loads = new HashMap<>();
    shards.forEach(replicas -> replicas.forEach(nodeId -> loads.merge(nodeId, 1, Integer::sum)));
    return loads;
  }

  private boolean spansEnoughZones(List<Integer> group) {
    return getZones(group).size()
        == Math.min(replicaCount, getZones(zonesByNodeId.keySet()).size());
  }

  private Set<String> getZones(Collection<Integer> nodeIds) {
    return nodeIds.stream().map(zonesByNodeId::get).collect(Collectors.toSet());
  }
}
