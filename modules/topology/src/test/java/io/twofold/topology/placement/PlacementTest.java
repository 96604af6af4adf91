package io.twofold.topology.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Settings;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  @Test
  void sixNodesFormTwoTriplesAcrossZonesWithEqualLeaderCounts() {
    ClusterMetadata metadata = createMetadata(6);
    List<List<Integer>> placements =
        ShardMap.createFounding(new ShardCounts(6, 12, 12)).listShards(Role.ROW).stream()
            .map(metadata::getReplicas)
            .toList();

    assertThat(placements.stream().map(Set::copyOf).distinct())
        .containsExactlyInAnyOrder(Set.of(0, 2, 4), Set.of(1, 3, 5));
    assertThat(
            placements.stream()
                .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()))
                .values())
        .hasSize(6)
        .containsOnly(2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | 5    | replicas is 5, but 4 nodes have the role coordinator
          6 | 4    | replicas must be 1, 3 or 5, got 4
          6 | many | replicas must be 1, 3 or 5, got many
          """)
  void impossibleReplicaCountIsRefused(int nodeCount, String value, String message) {
    assertThatThrownBy(() -> ReplicaCount.applyChange(createMetadata(nodeCount), value))
        .hasMessageContaining(message);
  }

  @Test
  void foundingIsRefusedWithOneReplicaOnSeveralHostsOrWithAMajorityInOneOfThreeZones() {
    List<String> zones = List.of("a", "a", "a", "b", "c");
    List<NodeConfig> nodes =
        IntStream.range(0, 5)
            .mapToObj(
                id -> new NodeConfig(id, "n" + id, ALL_ROLES, zones.get(id), "h" + id, 1, 2, 3))
            .toList();

    assertThat(ReplicaCount.findFoundingError(1, nodes).orElseThrow()).contains("single host");
    assertThat(ReplicaCount.findFoundingError(3, nodes)).isEmpty();
    assertThat(ReplicaCount.findFoundingError(5, nodes).orElseThrow()).contains("majority");
  }

  @Test
  void lastNodesOfAZoneCanBeRemovedButNotDrained() {
    ClusterMetadata metadata = createMetadata(6);
    List<String> names = List.of("node-4", "node-5");

    assertThatThrownBy(() -> MemberChanges.evacuateNodes(metadata, names, NodeState.DRAINED))
        .hasMessageContaining("one zone would hold a majority of the 3 replicas");
    assertThat(MemberChanges.evacuateNodes(metadata, names, NodeState.LEAVING).placement().values())
        .allSatisfy(placement -> assertThat(placement.desired()).hasSize(3).isSubsetOf(0, 1, 2, 3));
  }

  @Test
  void lowerCountLeavesADeadZoneItsReplica() {
    ClusterMetadata metadata = ReplicaCount.applyChange(createZonedMetadata("aabbc", 5), "3");

    assertThat(withState(metadata, 4, NodeState.DEAD).placement().values())
        .allSatisfy(
            placement ->
                assertThat(listZones("aabbc", placement)).containsExactlyInAnyOrder('a', 'b', 'c'));
  }

  @Test
  void nodeOfAThirdZoneLeavesNoZoneAMajorityWhileAnotherIsDead() {
    ClusterMetadata metadata = withState(createZonedMetadata("acc", 3), 0, NodeState.DEAD);
    NodeConfig added = createZonedMetadata("accb", 3).members().get(3).node();

    assertThat(MemberChanges.addNodes(metadata, List.of(added)).placement().values())
        .allSatisfy(
            placement ->
                assertThat(listZones("accb", placement)).containsExactlyInAnyOrder('a', 'b', 'c'));
  }

  @Test
  void removalWhileAZoneIsDeadReplacesTheLeavingNode() {
    ClusterMetadata metadata = withState(createZonedMetadata("abcab", 3), 2, NodeState.DEAD);

    assertThat(
            MemberChanges.evacuateNodes(metadata, List.of("node-0"), NodeState.LEAVING)
                .placement()
                .values())
        .allSatisfy(
            placement ->
                assertThat(placement.desired()).hasSize(3).contains(2, 3).doesNotContain(0));
  }

  @Test
  void changeOfAZoneThatWouldGiveOneAMajorityIsRefused() {
    ClusterMetadata metadata = createZonedMetadata("aabbc", 5);
    NodeConfig moved = createZonedMetadata("aaabc", 5).members().get(2).node();

    assertThatThrownBy(() -> MemberChanges.addNodes(metadata, List.of(moved)))
        .hasMessageContaining("one zone would hold a majority of the 5 replicas");
  }

  @Test
  void nodeOfAThirdZoneEndsAMajorityAlthoughAnotherNodeIsDead() {
    ClusterMetadata metadata = withState(createZonedMetadata("acc", 3), 0, NodeState.DEAD);
    NodeConfig added = createZonedMetadata("accb", 3).members().get(3).node();

    assertThat(MemberChanges.addNodes(metadata, List.of(added)).placement().values())
        .allSatisfy(
            placement ->
                assertThat(listZones("accb", placement)).containsExactlyInAnyOrder('a', 'b', 'c'));
  }

  @Test
  void restoredSplitShardsHaveBalancedLeaders() {
    ClusterMetadata metadata = createZonedMetadata("abc", 3);
    ShardMap shardMap = ShardMap.createFounding(new ShardCounts(4, 4, 4));
    for (int index = 0; index < 4; index++) {
      shardMap = shardMap.withSplit(ShardId.of(Role.ROW, index), index + 1);
    }

    ClusterMetadata restored = metadata.withRestoredCatalog(Catalog.EMPTY.withShardMap(shardMap));

    assertThat(
            shardMap.listShards(Role.ROW).stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> restored.getReplicas(shard).getFirst(), Collectors.counting()))
                .values())
        .containsExactlyInAnyOrder(3L, 3L, 2L);
  }

  private static List<Character> listZones(String zones, ShardPlacement placement) {
    return placement.desired().stream().map(zones::charAt).toList();
  }

  private static ClusterMetadata withState(ClusterMetadata metadata, int nodeId, NodeState state) {
    return metadata.withMembers(
        metadata.members().stream()
            .map(member -> member.id() == nodeId ? member.withState(state) : member)
            .toList());
  }

  /** Each character of {@code zones} is the zone of one node. */
  private static ClusterMetadata createZonedMetadata(String zones, int replicaCount) {
    List<NodeConfig> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(
                id ->
                    new NodeConfig(
                        id,
                        "node-" + id,
                        ALL_ROLES,
                        zones.substring(id, id + 1),
                        "h" + id,
                        1,
                        2,
                        3))
            .toList();
    return ClusterMetadata.createInitial(
        new ClusterConfig(
            "test", new ShardCounts(4, 4, 4), replicaCount, nodes, Settings.DEFAULTS));
  }

  @Test
  void metadataSurvivesEncoding() {
    TableSchema schema =
        new TableSchema(
            "depots",
            List.of("id"),
            List.of(),
            List.of(
                Column.of("id", ColumnType.STRING),
                Column.of("stock", ColumnType.INT64)
                    .withMin(Value.of(0))
                    .withDefault(Value.of(5))));
    ClusterMetadata metadata =
        createMetadata(4)
            .withCatalog(
                Catalog.EMPTY
                    .apply(new SchemaChange.CreateTable(schema))
                    .apply(new SchemaChange.CreateCollection("trips")));

    assertThat(ClusterMetadata.decode(new ByteReader(metadata.toBytes()))).isEqualTo(metadata);
  }

  private static ClusterMetadata createMetadata(int nodeCount) {
    List<NodeConfig> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                id ->
                    new NodeConfig(
                        id, "node-" + id, ALL_ROLES, "zone-" + id / 2, "127.0.0.1", 1, 2, 3))
            .toList();
    return ClusterMetadata.createInitial(
        new ClusterConfig("test", new ShardCounts(6, 12, 12), 3, nodes, Settings.DEFAULTS));
  }
}
