package io.twofold.topology.placement;

import io.twofold.topology.NodeConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Plans the replicas of one role's shards on its active nodes. In order of importance: no zone
 * exceeds the {@link ZoneLimit}, a shard's replicas are spread evenly over the zones, they include
 * the {@link LeaderZones}, nodes form disjoint groups so that each replicates to few peers, nodes
 * hold equal numbers of replicas and of leaders, and few replicas move.
 */
final class RolePlanner {
  private final Map<Integer, String> zonesByNodeId = new LinkedHashMap<>();
  private final ZoneLimit zoneLimit;
  private final LeaderZones leaderZones;
  private final int replicaCount;

  /** The node ids of each shard, preferred leader first. */
  private final List<List<Integer>> shards = new ArrayList<>();

  /** {@code currentReplicas} may have any size and name inactive nodes. */
  RolePlanner(
      List<NodeConfig> activeNodes,
      ZoneLimit zoneLimit,
      LeaderZones leaderZones,
      int replicaCount,
      List<List<Integer>> currentReplicas) {
    activeNodes.forEach(node -> zonesByNodeId.put(node.id(), node.zone()));
    this.zoneLimit = zoneLimit;
    this.leaderZones = leaderZones;
    this.replicaCount = replicaCount;
    currentReplicas.forEach(replicas -> shards.add(new ArrayList<>(replicas)));
  }

  /** Returns a plan of single moves, which forms no groups. */
  List<List<Integer>> repair() {
    moveSingleReplicas();
    balanceLeaders();
    return getPlan();
  }

  private void moveSingleReplicas() {
    shards.forEach(this::fillVacancies);
    boolean improved = true;
    while (improved) {
      improved = moveOneReplica();
    }
  }

  List<List<Integer>> rebalance() {
    List<List<Integer>> groups = formGroups();
    if (groups.isEmpty()) {
      moveSingleReplicas();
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

  /** Partitions the nodes into groups that are spread evenly, or returns no group. */
  private List<List<Integer>> formGroups() {
    List<Integer> bestGroup = new ArrayList<>();
    fillVacancies(bestGroup);
    int lowestCost = computeZoneCost(bestGroup);
    if (zonesByNodeId.size() % replicaCount != 0 || bestGroup.size() < replicaCount) {
      return List.of();
    }
    for (List<List<Integer>> keptGroups : List.of(findExistingGroups(), List.<List<Integer>>of())) {
      List<List<Integer>> groups = new ArrayList<>(keptGroups);
      List<Integer> remaining = interleaveZones();
      groups.forEach(remaining::removeAll);
      for (int i = 0; i < remaining.size(); i += replicaCount) {
        groups.add(remaining.subList(i, i + replicaCount));
      }
      if (groups.stream().allMatch(group -> computeZoneCost(group) == lowestCost)) {
        return groups;
      }
    }
    return List.of();
  }

  /** Returns disjoint sets of active nodes that hold shards, preferring those that hold most. */
  private List<List<Integer>> findExistingGroups() {
    Map<List<Integer>, Integer> shardCounts = new LinkedHashMap<>();
    for (List<Integer> replicas : shards) {
      if (replicas.size() == replicaCount && zonesByNodeId.keySet().containsAll(replicas)) {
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
    List<Integer> inactive = new ArrayList<>(replicas);
    inactive.removeAll(zonesByNodeId.keySet());
    replicas.removeAll(inactive);
    Map<Integer, Integer> loads = countReplicas();
    List<Integer> surplus = new ArrayList<>();
    while (replicas.size() > replicaCount
        || (!inactive.isEmpty() && zoneLimit.isExceededBy(replicas))) {
      Integer removed = Collections.max(replicas.reversed(), compareByZoneAndLoad(replicas, loads));
      replicas.remove(/* element */ removed);
      surplus.addFirst(removed);
    }
    for (int size = replicas.size(); size < replicaCount; size++) {
      findBestAddition(replicas, loads).ifPresent(replicas::add);
    }
    // Without a substitute, a present holder keeps its replica: an inactive one if its zone is
    // emptier.
    List<Integer> holders = new ArrayList<>(surplus);
    holders.addAll(inactive);
    holders.removeAll(replicas);
    while (replicas.size() < replicaCount && !holders.isEmpty()) {
      holders.sort(Comparator.comparingInt(nodeId -> zoneLimit.countInZoneOf(nodeId, replicas)));
      replicas.add(holders.removeFirst());
    }
  }

  private Optional<Integer> findBestAddition(List<Integer> replicas, Map<Integer, Integer> loads) {
    return zonesByNodeId.keySet().stream()
        .filter(nodeId -> !replicas.contains(nodeId) && zoneLimit.permitsAddition(replicas, nodeId))
        .min(compareByZoneAndLoad(replicas, loads));
  }

  private Comparator<Integer> compareByZoneAndLoad(
      List<Integer> replicas, Map<Integer, Integer> loads) {
    return Comparator.comparingInt((Integer nodeId) -> zoneLimit.countInZoneOf(nodeId, replicas))
        .thenComparingInt(nodeId -> isAloneInZone(nodeId, replicas) ? getZoneRank(nodeId) : 0)
        .thenComparingInt(nodeId -> loads.getOrDefault(nodeId, 0));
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
        int target = findBestAddition(changed, loads).orElse(source);
        changed.add(target);
        int gain =
            (computeZoneCost(replicas) - computeZoneCost(changed)) * (shards.size() + 2)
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

  /** Moves preferences to the best leader zone, and there from busier to idler active nodes. */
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
                .min(
                    Comparator.comparingInt(this::getZoneRank)
                        .thenComparingInt(nodeId -> loads.getOrDefault(nodeId, 0)))
                .orElse(leader);
        if (getZoneRank(idlest) < getZoneRank(leader)
            || loads.getOrDefault(leader, 0) > loads.getOrDefault(idlest, 0) + 1) {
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

  /** Weights the skew so that no leader zone is worth an uneven spread. */
  private int computeZoneCost(List<Integer> replicas) {
    int lastRank = leaderZones.tiers().size();
    int leaderZoneScore =
        replicas.stream()
            .map(this::getActiveZone)
            .distinct()
            .mapToInt(zone -> lastRank - leaderZones.getRank(zone))
            .sum();
    return (lastRank + 1) * zoneLimit.computeSkew(replicas) - leaderZoneScore;
  }

  private boolean isAloneInZone(int nodeId, List<Integer> replicas) {
    return zoneLimit.countInZoneOf(nodeId, replicas) == (replicas.contains(nodeId) ? 1 : 0);
  }

  /** An inactive node has the last rank. */
  private int getZoneRank(int nodeId) {
    return leaderZones.getRank(getActiveZone(nodeId));
  }

  private String getActiveZone(int nodeId) {
    return zonesByNodeId.getOrDefault(nodeId, "");
  }
}
