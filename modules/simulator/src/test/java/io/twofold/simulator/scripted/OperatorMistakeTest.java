package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.node.Node;
import io.twofold.replication.ReplicaSeed;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.BootstrapRequest;
import io.twofold.topology.identity.ClusterIdentityFile;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes with directories and files cost time, and never change an answer (R20, R21, R23). */
class OperatorMistakeTest extends ScriptedCluster {
  private static final String RETENTION = "outcome_retention";
  private static final int FOREIGN_CATALOG_VERSION = 20;

  private final List<String> haltMessages = new ArrayList<>();

  @BeforeEach
  void startClusterWithOneCommit() {
    world.setHaltHandler((_, cause) -> haltMessages.add(cause.getMessage()));
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.increment())).status()).isEqualTo(Status.COMMITTED);
    cluster.waitUntilSettled();
  }

  @Test
  void nodeRefusesTheDirectoryOfAnotherCluster() {
    Host.Image foreign = createForeignDirectory(3, "other");

    restartAfter(host -> host.restoreImage(foreign), 3);

    assertHalted("cluster_id is other in the data directory but simulated in the configuration");
    assertCommitIsIntact();
  }

  @Test
  void peersRefuseADirectoryFromAnotherFoundingOfTheSameConfiguration() {
    Host.Image foreign = createForeignDirectory(3, "simulated");

    restartAfter(host -> host.restoreImage(foreign), 3);

    assertThat(getWarnings(0, 3)).contains("refused", "founding id is");
    assertCommitIsIntact();
  }

  @Test
  void foreignNodeDoesNotReadASnapshotWithItsOwnCatalogOfTheSameVersion() {
    Host.Image foreign = createForeignDirectory(2, "simulated");
    restartAfter(host -> host.restoreImage(foreign), 2);

    // The cluster's catalog takes each version that the foreign directory may have stored.
    for (int index = 0; index < FOREIGN_CATALOG_VERSION; index++) {
      assertSnapshotReadIsRetryable(2);
      cluster.changeSchema(new SchemaChange.CreateCollection("own-" + index));
    }
  }

  @Test
  void emptyNodeWithOtherShardCountsDoesNotCallASnapshotMalformed() {
    getHost(2).setClusterConfig(createConfig("simulated", 3));
    restartAfter(Host::eraseDisk, 2);

    assertSnapshotReadIsRetryable(2);
  }

  @Test
  void emptyDirectoryDoesNotFollowASingleForeignPeer() {
    Host.Image foreign = createForeignDirectory(6, "simulated");
    restartAfter(host -> host.restoreImage(foreign), 6);
    network.partition(List.of(3), List.of(0, 1, 2, 4, 5, 7, 8));
    restartAfter(Host::eraseDisk, 3);

    network.heal();
    world.runFor(3_000);

    assertThat(getStatus(0).nodes().get(3).reachable()).isTrue();
  }

  @Test
  void nodeThatHasYetToLearnTheFoundingIdIsNotCalledRefused() {
    network.partition(List.of(3), List.of(1, 2, 4, 5, 6, 7, 8));

    restartAfter(Host::eraseDisk, 3);

    assertThat(getWarnings(3, 3)).contains("waiting to hear from the cluster");
    assertThat(getStatus(0).nodes().get(3).reachable()).isFalse();
    assertThat(getWarnings(0, 3)).isEmpty();
    assertThat(getWarnings(3, 0)).isEmpty();
  }

  @Test
  void nodeRefusesACopyOfAPeersDirectory() {
    restartAfter(host -> host.restoreImage(getHost(4).takeImage()), 3);

    assertHalted("the node's id is 4 in the data directory but 3 in the configuration");
  }

  @Test
  void nodeRefusesAFileWithOtherShardCounts() {
    restartAfter(host -> host.setClusterConfig(createConfig("simulated", 3)), 0);

    assertHalted("shards.row is 2 in the data directory but 3 in the configuration");
    assertCommitIsIntact();
  }

  @Test
  void peersRefuseAnEmptyNodeWithOtherShardCounts() {
    getHost(2).setClusterConfig(createConfig("simulated", 3));
    restartAfter(Host::eraseDisk, 2);
    assertThat(getWarnings(0, 2)).contains("shards.row is 3 there but 2 on node-0");

    restartAfter(host -> host.setClusterConfig(cluster.config()), 2);
    cluster.waitUntilSettled();
  }

  @Test
  void nodeRefusesAFileThatChangesAFixedSetting() {
    restartAfter(host -> setInFile(host, "document_participant_placement", "coordinator"), 0);

    assertHalted("document_participant_placement is store in the data directory");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void shardWithAMajorityOfEmptyReplicasIsLostUntilTheirDirectoriesReturn(int emptyCount) {
    List<Host.Image> originals = cluster.hosts().stream().map(Host::takeImage).toList();
    int[] nodeIds = IntStream.range(3, 3 + emptyCount).toArray();

    restartAfter(Host::eraseDisk, nodeIds);
    restartAfter(_ -> {}, nodeIds);

    assertThat(getStatus(0).toString()).contains("the shard is lost");
    assertThat(call(createOneShot(createId(), 2_000, first.read())).status())
        .isEqualTo(Status.RETRY);

    restartAfter(host -> host.restoreImage(originals.get(host.id())), nodeIds);
    assertCommitIsIntact();
  }

  @Test
  void clusterOfEmptyDirectoriesIsFoundedOnlyOnRequest() throws IOException {
    restartAfter(Host::eraseDisk, IntStream.range(0, 9).toArray());
    new BootstrapRequest(getHost(0).machine().disk()).write(getWallClockMs() - 1);
    world.runFor(3_000);

    assertThat(getStatus(0).shards()).allMatch(shard -> shard.leader() == null);
    assertThat(getWarnings(0, 0)).contains("twofold cluster found");

    getHost(0).requestBootstrap();
    cluster.waitUntilHealthy();
    assertThat(getHost(0).machine().disk().list("")).doesNotContain("founding-request");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evacuatedFoundersThatRestartEmptyCauseNoSplitBrain(boolean areRemoved) {
    List<String> founders = cluster.hosts().stream().map(Host::toString).toList();
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    changeCluster(
        new ClusterChange.AddNodes(
            Stream.generate(() -> cluster.startJoiningHost(roles).config().toNewNode())
                .limit(3)
                .toList()));
    changeCluster(
        areRemoved
            ? new ClusterChange.RemoveNodes(founders)
            : new ClusterChange.DrainNodes(founders));
    cluster.waitUntilSettled();
    // The founders hear from the cluster just long enough to learn its cluster identity.
    network.partition(IntStream.range(0, 9).boxed().toList(), List.of(9, 10, 11));
    restartAfter(Host::eraseDisk, IntStream.range(0, 9).toArray());
    network.heal();
    network.drop(envelope -> envelope.senderNodeId() < 9 && envelope.receiverNodeId() >= 9);
    world.runFor(2_000);
    assertThat(IntStream.range(0, 9))
        .as("drained founders have adopted the lineage, and removed ones have none")
        .allMatch(nodeId -> getWarnings(nodeId, nodeId).contains("belongs to none") == areRemoved);
    network.partition(IntStream.range(0, 9).boxed().toList(), List.of(9, 10, 11));
    world.runFor(5_000);

    assertThat(getStatus(0).shards()).allMatch(shard -> shard.leader() == null);
    assertThat(cluster.hosts().subList(0, 9))
        .allMatch(
            host ->
                host
                    .machine()
                    .runtime()
                    .meters()
                    .find("twofold.raft.elections.won")
                    .counters()
                    .stream()
                    .allMatch(counter -> counter.count() == 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tuesday", "none"})
  void clusterIsNotFoundedUntilEveryMachineHasTheSameBackup(String otherBackupId) {
    restartAfter(
        host -> restore(host, host.id() == 4 ? otherBackupId : "monday"),
        IntStream.range(0, 9).toArray());

    assertThat(getStatus(0).shards()).allMatch(shard -> shard.leader() == null);
    assertThat(getWarnings(0, 4))
        .contains("restored backup is " + otherBackupId + " there but monday on node-0");

    restartAfter(host -> restore(host, "monday"), 4);
    cluster.waitUntilHealthy();
  }

  @Test
  void peersRefuseAMachineThatAloneWasRestored() {
    restartAfter(host -> restore(host, "monday"), 3);

    assertThat(getWarnings(0, 3)).contains("restored backup is monday there but none on node-0");
    assertCommitIsIntact();
  }

  @Test
  void retentionInTheLeadersFileChangesNothing() {
    String id = commitWithTimedId();
    Host leader = getLeader(COORDINATOR);

    restartAfter(host -> setInFile(host, RETENTION, "1s"), leader.id());
    cluster.waitUntilSettled();
    world.runFor(15_000);

    assertThat(waitFor(submit(id, second.increment())).duplicate()).isTrue();
    assertThat(getWarnings(1, leader.id())).contains("outcome_retention is 1s in its file", "35d");
  }

  @Test
  void newClusterTakesTheRetentionOfMostFiles() {
    setInFile(getHost(0), RETENTION, "35m");
    restartAfter(Host::eraseDisk, IntStream.range(0, 9).toArray());
    getHost(0).requestBootstrap();
    cluster.waitUntilHealthy();

    assertThat(getStatus(0).settings()).containsEntry(RETENTION, "35d");
    assertThat(getStatus(0).clusterVersion()).isEqualTo(ProductVersions.MAX_CLUSTER);
    assertThat(getStatus(0).nodes())
        .allMatch(node -> ProductVersions.RELEASE.equals(node.version()));
  }

  @Test
  void commandChangesTheRetentionWithoutARestart() {
    String id = commitWithTimedId();

    changeCluster(new ClusterChange.SetSetting(RETENTION, "1s"));
    world.runFor(15_000);

    assertThat(waitFor(submit(id, second.increment())).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void commandRefusesInvalidSettings() {
    assertThatThrownBy(() -> changeCluster(new ClusterChange.SetSetting(RETENTION, "35")))
        .hasMessageContaining("invalid value '35'");
    assertThatThrownBy(() -> changeCluster(new ClusterChange.SetSetting("disk_reserve", "1MiB")))
        .hasMessageContaining("is not a cluster-wide setting");
  }

  private String commitWithTimedId() {
    String id = "timed@" + getWallClockMs();
    assertThat(waitFor(submit(id, second.increment())).status()).isEqualTo(Status.COMMITTED);
    return id;
  }

  private void assertCommitIsIntact() {
    assertThat(waitFor(submit(ID, first.increment())).duplicate()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  private void assertHalted(String expectedMessage) {
    assertThat(haltMessages).singleElement().asString().contains(expectedMessage);
  }

  /** The foreign catalog is newer than this cluster's, and lacks its table. */
  private Host.Image createForeignDirectory(int nodeId, String clusterId) {
    SimulatedCluster foreign =
        new SimulatedCluster(new SimulatedWorld(2), createConfig(clusterId, 2), 1);
    foreign.waitUntilHealthy();
    for (int index = 0; index < FOREIGN_CATALOG_VERSION; index++) {
      foreign.changeSchema(new SchemaChange.CreateCollection("foreign-" + index));
    }
    return foreign.hosts().get(nodeId).takeImage();
  }

  private ClusterConfig createConfig(String clusterId, int rowShardCount) {
    ClusterConfig config = cluster.config();
    return new ClusterConfig(
        clusterId, new ShardCounts(1, rowShardCount, 2), 3, config.nodes(), config.settings());
  }

  private void setInFile(Host host, String key, String value) {
    ClusterConfig config = cluster.config();
    host.setClusterConfig(
        new ClusterConfig(
            config.clusterId(),
            config.shardCounts(),
            3,
            config.nodes(),
            config.settings().with(key, value)));
  }

  private void restore(Host host, String backupId) {
    host.eraseDisk();
    try {
      ClusterMetadata metadata = ClusterMetadata.createInitial(cluster.config());
      for (ShardId shard : metadata.placement().keySet()) {
        if (metadata.getReplicas(shard).contains(host.id())) {
          try (ReplicaSeed seed =
              new ReplicaSeed(host.engine(), shard, metadata.getReplicas(shard))) {
            seed.commit();
          }
        }
      }
      new ClusterIdentityFile(
              host.machine().disk(), cluster.config(), Node.SHARED_SETTINGS, host.id())
          .recordRestore(backupId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restartAfter(Consumer<Host> change, int... nodeIds) {
    List<Host> hosts = IntStream.of(nodeIds).mapToObj(this::getHost).toList();
    hosts.forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    hosts.forEach(change);
    hosts.forEach(host -> host.machine().start());
    world.runFor(5_000);
  }

  /** Asserts that a read of a new snapshot gets RETRY on {@code nodeId}, and commits on node 0. */
  private void assertSnapshotReadIsRetryable(int nodeId) {
    String snapshot = call(new Request.OpenSnapshot(LONG_TIMEOUT_MS)).handle();
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read()), SHORT_TIMEOUT_MS);
    assertThat(waitFor(getHost(nodeId).node().transactions().submit(read)).status())
        .isEqualTo(Status.RETRY);
    assertThat(call(read).status()).isEqualTo(Status.COMMITTED);
    call(new Request.CloseSnapshot(snapshot));
  }

  private void changeCluster(ClusterChange change) {
    waitFor(getGateway().node().cluster().changeCluster(change, null));
  }

  private String getWarnings(int observerId, int nodeId) {
    return String.join("\n", getStatus(observerId).nodes().get(nodeId).warnings());
  }

  private ClusterStatus getStatus(int observerId) {
    return getHost(observerId).node().cluster().getStatus().join();
  }

  private long getWallClockMs() {
    return getHost(0).machine().loop().wallClockMs();
  }

  private Host getHost(int nodeId) {
    return cluster.hosts().get(nodeId);
  }
}
