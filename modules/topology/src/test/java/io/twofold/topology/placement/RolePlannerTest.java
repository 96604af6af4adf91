package io.twofold.topology.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RolePlannerTest {
  @Test
  void doublingTheNodesMovesHalfOfTheShardsAndBalancesLeaders() {
    List<List<Integer>> before = planNew(createNodes(3, 3), 32);
    List<List<Integer>> after = createPlanner(createNodes(6, 3), 3, before).rebalance();

    assertThat(after.stream().map(Set::copyOf).distinct())
        .containsExactlyInAnyOrder(Set.of(0, 1, 2), Set.of(3, 4, 5));
    assertThat(countCopies(before, after)).isEqualTo(16 * 3);
    assertThat(countByNode(after.stream().map(List::getFirst))).hasSize(6).containsOnly(5L, 6L);
  }

  @Test
  void losingANodeCopiesOnlyItsReplicasAndItsReturnRestoresTheTriples() {
    List<NodeConfig> nodes = createNodes(9, 3);
    List<List<Integer>> before = planNew(nodes, 12);
    List<List<Integer>> degraded = createPlanner(nodes.subList(1, 9), 3, before).rebalance();
    List<List<Integer>> restored = createPlanner(nodes, 3, degraded).rebalance();

    assertThat(countCopies(before, degraded)).isEqualTo(4);
    assertThat(countCopies(degraded, restored)).isEqualTo(4);
    assertThat(restored.stream().map(Set::copyOf).distinct()).hasSize(3);
  }

  @Test
  void replicaStaysOnAnInactiveNodeThatHasNoSubstitute() {
    List<NodeConfig> nodes = createNodes(3, 3);
    List<List<Integer>> planned =
        createPlanner(nodes.subList(1, 3), 3, planNew(nodes, 6)).rebalance();
    assertThat(planned).allMatch(replicas -> replicas.size() == 3 && replicas.indexOf(0) > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPlanSpansTheZonesUsesOnlyActiveNodesAndIsStable(boolean changesCount) {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 300; trial++) {
      int zoneCount = random.nextInt(1, 6);
      List<NodeConfig> pool = new ArrayList<>(createNodes(15, zoneCount));
      List<List<Integer>> plan = Collections.nCopies(random.nextInt(1, 40), List.of());
      for (int step = 0; step < 4; step++) {
        Collections.shuffle(pool, random);
        int count = changesCount && random.nextInt(3) > 0 ? 5 : 3;
        List<NodeConfig> active = List.copyOf(pool.subList(0, random.nextInt(count, 16)));
        plan = createPlanner(active, count, plan).rebalance();

        long zoneSpan = Math.min(count, active.stream().map(NodeConfig::zone).distinct().count());
        for (List<Integer> replicas : plan) {
          assertThat(replicas).hasSize(count).doesNotHaveDuplicates();
          assertThat(replicas).isSubsetOf(active.stream().map(NodeConfig::id).toList());
          assertThat(replicas.stream().map(id -> id % zoneCount).distinct().count())
              .isEqualTo(zoneSpan);
          if (zoneSpan >= 3 && !new ZoneLimit(active, count).isUnbalanced()) {
            assertThat(countByNode(replicas.stream().map(id -> id % zoneCount)))
                .allMatch(size -> size <= count / 2);
          }
        }
        assertThat(countCopies(plan, createPlanner(active, count, plan).rebalance())).isZero();
      }
    }
  }

  @Test
  void nodeCountThatFormsNoTriplesStillBalancesReplicas() {
    List<List<Integer>> plan =
        createPlanner(createNodes(5, 5), 3, planNew(createNodes(3, 5), 16)).rebalance();
    assertThat(countByNode(plan.stream().flatMap(List::stream))).hasSize(5).containsOnly(9L, 10L);
  }

  @Test
  void fifteenNodesInThreeZonesFormThreeGroupsOfFive() {
    List<NodeConfig> nodes = createNodes(15, 3);
    List<List<Integer>> plan = createPlanner(nodes, 5, planNew(nodes, 30)).rebalance();

    assertThat(plan.stream().map(Set::copyOf).distinct())
        .hasSize(3)
        .allSatisfy(
            group ->
                assertThat(countByNode(group.stream().map(id -> id % 3)))
                    .containsExactlyInAnyOrder(2L, 2L, 1L));
    assertThat(countByNode(plan.stream().map(List::getFirst))).hasSize(15).containsOnly(2L);
  }

  @Test
  void reductionToThreeOfFiveNodesCopiesNothingAndBalancesReplicas() {
    List<NodeConfig> nodes = createNodes(5, 5);
    List<List<Integer>> before = createPlanner(nodes, 5, planNew(nodes, 20)).rebalance();
    List<List<Integer>> after = createPlanner(nodes, 3, before).rebalance();

    assertThat(countCopies(before, after)).isZero();
    assertThat(countByNode(after.stream().flatMap(List::stream))).hasSize(5).containsOnly(12L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void outageOfAZoneGivesNoOtherZoneAMajority(int count) {
    List<NodeConfig> nodes = createNodes(15, 3);
    List<NodeConfig> active = nodes.stream().filter(node -> node.id() % 3 != 0).toList();
    List<List<Integer>> before = createPlanner(nodes, count, planNew(nodes, 30)).rebalance();

    List<List<Integer>> after =
        new RolePlanner(active, new ZoneLimit(nodes, count), LeaderZones.NONE, count, before)
            .rebalance();

    for (List<Integer> replicas : after) {
      assertThat(replicas).hasSize(count).doesNotHaveDuplicates();
      assertThat(countByNode(replicas.stream().map(id -> id % 3)))
          .allMatch(size -> size <= count / 2);
      assertThat(replicas.getFirst() % 3).isNotZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,3", "3,6", "5,3"})
  void everyShardIsLedInTheFirstLeaderZoneAndHasAReplicaInTheSecond(int count, int zoneCount) {
    List<NodeConfig> nodes = createNodes(12, zoneCount);

    List<List<Integer>> plan =
        new RolePlanner(
                nodes,
                new ZoneLimit(nodes, count),
                LeaderZones.parse("z2,z0"),
                count,
                planNew(nodes, 24))
            .rebalance();

    assertThat(plan)
        .allMatch(replicas -> replicas.getFirst() % zoneCount == 2)
        .allMatch(replicas -> replicas.stream().anyMatch(id -> id % zoneCount == 0));
    assertThat(countByNode(plan.stream().map(List::getFirst)))
        .hasSize(12 / zoneCount)
        .allMatch(leaderCount -> Math.abs(leaderCount - 2L * zoneCount) <= 1);
  }

  @ParameterizedTest
  @CsvSource({"3,3", "3,6", "5,3"})
  void zonesOfOneTierShareTheLeadersAndEachHasAReplica(int count, int zoneCount) {
    List<NodeConfig> nodes = createNodes(12, zoneCount);

    List<List<Integer>> plan =
        new RolePlanner(
                nodes,
                new ZoneLimit(nodes, count),
                LeaderZones.parse("z2+z0"),
                count,
                planNew(nodes, 24))
            .rebalance();

    assertThat(plan)
        .allMatch(replicas -> List.of(0, 2).contains(replicas.getFirst() % zoneCount))
        .allSatisfy(replicas -> assertThat(replicas).map(id -> id % zoneCount).contains(0, 2));
    assertThat(countByNode(plan.stream().map(List::getFirst)))
        .hasSize(24 / zoneCount)
        .allMatch(leaderCount -> Math.abs(leaderCount - zoneCount) <= 1);
  }

  private static RolePlanner createPlanner(
      List<NodeConfig> nodes, int count, List<List<Integer>> current) {
    return new RolePlanner(nodes, new ZoneLimit(nodes, count), LeaderZones.NONE, count, current);
  }

  private static List<List<Integer>> planNew(List<NodeConfig> nodes, int shardCount) {
    return createPlanner(nodes, 3, Collections.nCopies(shardCount, List.of())).rebalance();
  }

  private static List<NodeConfig> createNodes(int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            id ->
                new NodeConfig(id, "n" + id, List.of(Role.ROW), "z" + id % zoneCount, "h", 1, 2, 3))
        .toList();
  }

  private static long countCopies(List<List<Integer>> before, List<List<Integer>> after) {
    return IntStream.range(0, before.size())
        .mapToLong(i -> after.get(i).stream().filter(id -> !before.get(i).contains(id)).count())
        .sum();
  }

  private static Collection<Long> countByNode(Stream<Integer> nodeIds) {
    return nodeIds.collect(Collectors.groupingBy(id -> id, Collectors.counting())).values();
  }
}
