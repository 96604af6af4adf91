package io.twofold.topology.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.log.migration.LogSample;
import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.recovery.Epoch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nine nodes, of which each three hold the same two shards. */
class LegacyConfirmationTest {
  private static final List<Integer> NODE_IDS = IntStream.range(0, 9).boxed().toList();
  private static final ClusterIdentity EMPTY =
      new ClusterIdentity(
          Map.of(),
          ClusterIdentity.NONE,
          ClusterIdentity.NONE,
          ProductVersions.NO_CLUSTER,
          ProductVersions.BASE_CLUSTER,
          Epoch.FIRST);
  private static final LogSample OWN = createSample(8, 1);
  private static final LogSample FOREIGN = createSample(8, 2);

  private final Map<Integer, PeerIdentity> identities = new TreeMap<>();
  private final Set<Integer> rebootedIds = new TreeSet<>();
  private ClusterIdentity clusterIdentity = EMPTY;
  private int replicaCount = 3;
  private List<Integer> memberIds = NODE_IDS;

  @BeforeEach
  void mountOwnDirectories() {
    NODE_IDS.forEach(nodeId -> mountDirectory(nodeId, OWN, OWN));
  }

  @Test
  void foreignMajorityOfAShardIsConfirmedNowhere() {
    mountDirectory(3, OWN, FOREIGN);
    mountDirectory(4, OWN, FOREIGN);

    assertAllNodesWait("nodes [5] has another history than on the other replicas");
  }

  @Test
  void foreignReplicasOfAWholeShardDoNotConfirmTheirOwnCatalog() {
    IntStream.range(3, 6).forEach(nodeId -> mountDirectory(nodeId, FOREIGN, FOREIGN));

    assertAllNodesWait("nodes [3, 4, 5]");
  }

  @Test
  void directoryWithoutACatalogDoesNotLinkTwoClusters() {
    IntStream.range(3, 6).forEach(nodeId -> mountDirectory(nodeId, FOREIGN, FOREIGN));
    mountDirectory(8, null, OWN);

    assertThat(listWaitReasons().subList(0, 8))
        .allMatch(reason -> reason.contains("another history"));
  }

  @Test
  void absentMemberIsAwaitedUntilItStartsEmpty() {
    identities.remove(8);
    assertAllNodesWait("nodes [8] must run release");

    identities.put(8, EMPTY.toIdentity(Map.of()));
    assertThat(listWaitReasons()).hasSize(8).containsOnly("");
  }

  @Test
  void memberOfAnUpgradedClusterIsNoPartOfTheUpgrade() {
    identities.put(8, EMPTY.withFounding("id", 2).toIdentity(Map.of()));

    assertAllNodesWait("nodes [8] must run release");
  }

  @Test
  void directoryThatMissedASchemaChangeIsLinkedThroughItsShards() {
    mountDirectory(4, createSample(7, 3), OWN);

    assertThat(listWaitReasons()).hasSize(9).containsOnly("");
  }

  @Test
  void equalCatalogsAloneConfirmNoDirectory() {
    replicaCount = 1;
    memberIds = List.of(0, 3);
    identities.clear();
    rebootNodes(memberIds);

    assertAllNodesWait("write the same word to the file 'upgrade-id'");
  }

  @Test
  void replicasOfAShardNeedOneSyncMarkerAmongThem() {
    rebootNodes(List.of(3, 4));
    assertThat(listWaitReasons()).hasSize(9).containsOnly("");

    rebootNodes(List.of(5));
    assertAllNodesWait("on nodes [3, 4, 5] and on the other nodes is of one cluster");
  }

  @Test
  void upgradeIdConfirmsRebootedNodes() {
    clusterIdentity = EMPTY.withUpgradeId("tuesday");
    rebootNodes(NODE_IDS);

    assertThat(listWaitReasons()).hasSize(9).containsOnly("");
  }

  private void rebootNodes(List<Integer> nodeIds) {
    rebootedIds.addAll(nodeIds);
    nodeIds.forEach(nodeId -> mountDirectory(nodeId, OWN, OWN));
  }

  private void assertAllNodesWait(String expectedReason) {
    assertThat(listWaitReasons()).isNotEmpty().allMatch(reason -> reason.contains(expectedReason));
  }

  /** Returns the reason of each node with data of release 0.1.0, or "" if it is confirmed. */
  private List<String> listWaitReasons() {
    return identities.keySet().stream()
        .filter(nodeId -> EMPTY.parsePeerClusterIdentity(identities.get(nodeId)).isUnconfirmed())
        .map(
            nodeId ->
                new LegacyConfirmation(nodeId, memberIds, replicaCount)
                    .findWaitReason(clusterIdentity.withUnconfirmedLegacy(nodeId), identities)
                    .orElse(""))
        .toList();
  }

  private void mountDirectory(int nodeId, LogSample catalog, LogSample shard) {
    int groupId = nodeId / 3 * 2;
    Map<Integer, LogSample> samples = new TreeMap<>(Map.of(groupId, shard, groupId + 1, shard));
    if (catalog != null) {
      samples.put(LegacyHistory.CATALOG_ID, catalog);
    }
    identities.put(
        nodeId,
        clusterIdentity
            .withUnconfirmedLegacy(nodeId)
            .toIdentity(
                Map.of(
                    LegacyConfirmation.HISTORY_KEY,
                    new LegacyHistory(samples).toText(),
                    LegacyConfirmation.SYNC_MARKER_KEY,
                    Boolean.toString(!rebootedIds.contains(nodeId)))));
  }

  private static LogSample createSample(long index, int crc) {
    return new LogSample(index, List.of(new LogSample.Command(index, 1, crc)));
  }
}
