package io.twofold.topology.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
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

class PlacementTest {
  private static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  @Test
  void sixNodesFormTwoTriplesAcrossZonesWithEqualLeaderCounts() {
    ClusterMetadata metadata = createMetadata(6);
    List<List<Integer>> placements =
        new ShardCounts(6, 12, 12)
            .listShards(Role.ROW).stream().map(metadata::getReplicas).toList();

    assertThat(placements.stream().map(Set::copyOf).distinct())
        .containsExactlyInAnyOrder(Set.of(0, 2, 4), Set.of(1, 3, 5));
    assertThat(
            placements.stream()
                .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()))
                .values())
        .hasSize(6)
        .containsOnly(2L);
  }

  @Test
  void tooFewNodesAreRefused() {
    assertThatThrownBy(() -> createMetadata(2)).hasMessageContaining("replication factor is 3");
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
