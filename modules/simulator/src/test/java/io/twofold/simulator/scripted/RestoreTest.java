package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Handle;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ServedHistory;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster serves only the backup's data, and no handle or token of another cluster. */
class RestoreTest extends RestorableCluster {
  @BeforeEach
  void backUpClusterWithOneCommit() throws IOException {
    startCluster(StoreKind.ROWS);
    commit(first.increment());
    takeBackup("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithoutItsRestoredCheckpointsIsLost(boolean isMetadataShard) throws IOException {
    ShardId shard = isMetadataShard ? ShardId.METADATA : first.shard();

    restoreDisks(listReplicaNodeIds(shard));
    startAllNodes();
    world.runFor(10_000);

    ClusterStatus.ShardStatus status =
        cluster.hosts().getFirst().node().cluster().getStatus().join().shards().stream()
            .filter(candidate -> candidate.shard().equals(shard))
            .findFirst()
            .orElseThrow();
    assertThat(status.leader()).isNull();
    assertThat(status.toString()).contains("the shard is lost");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void nodeThatMissedARepeatedRestoreIsNamedAndNotFollowed(int nodeId) throws IOException {
    restoreWholeCluster();
    commit(first.increment());
    Host missed = cluster.hosts().get(nodeId);
    Host.Image earlier = missed.takeImage();
    restoreDisks(List.of());
    Host.Image restored = missed.takeImage();
    missed.restoreImage(earlier);
    startAllNodes();
    world.runFor(5_000);

    assertThat(
            cluster
                .hosts()
                .get(1)
                .node()
                .cluster()
                .getStatus()
                .join()
                .nodes()
                .get(1)
                .warnings()
                .toString())
        .contains("the data directories of " + missed + " are from another restore");

    missed.machine().crash(CrashMode.POWER_LOSS);
    missed.restoreImage(restored);
    missed.machine().start();
    cluster.waitUntilSettled();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void oneReplicaWithoutItsRestoredCheckpointCopiesTheShard() throws IOException {
    restoreDisks(listReplicaNodeIds(first.shard()).subList(0, 1));
    startAllNodes();

    cluster.waitUntilSettled();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  /** A copy of a restored directory may predate the addition of the other listed nodes. */
  @ParameterizedTest
  @CsvSource({"true,60000,true", "true,-1,false", "false,60000,false"})
  void onlyOriginalDirectoriesAreFoundedWithoutTheOtherListedNodes(
      boolean isOriginal, long remainingMs, boolean expectedServing) throws IOException {
    long deadlineMs = getGateway().machine().loop().wallClockMs() + remainingMs;
    List<Host> founders = List.copyOf(cluster.hosts());
    restoreDisks(List.of());
    cluster.startJoiningHost(List.of(Role.COORDINATOR)).machine().crash(CrashMode.POWER_LOSS);
    cluster.startJoiningHost(List.of(Role.COORDINATOR)).machine().crash(CrashMode.POWER_LOSS);
    for (Host host : founders) {
      host.setClusterConfig(cluster.config());
      if (isOriginal) {
        new BootstrapRequest(host.machine().disk()).extendTo(deadlineMs);
      }
      host.machine().start();
    }
    world.runFor(10_000);

    assertThat(getService().getStatus().join().isServing()).isEqualTo(expectedServing);
  }

  /** The earlier cluster may have had the same term, or a higher one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void handleOfAnEarlierClusterDoesNotJoinAnAttemptOfTheSameId(int termOffset) throws IOException {
    restoreWholeCluster();
    Handle earlier = Handle.parse(beginWith(ID, first.read()));
    restoreWholeCluster();
    String handle = beginWith(ID, first.read());
    String staleHandle =
        new Handle(0, Handle.parse(handle).term() + termOffset, earlier.sequence(), ID).format();

    assertThat(call(createCommit(staleHandle, first.increment())).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle, first.increment())).status()).isEqualTo(Status.COMMITTED);
    assertThat(call(createCommit(staleHandle, first.increment())).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first)).containsExactly(2L);
  }

  @Test
  void dropThatAppliedBeforeTheBackupNeverAppliesAgain() throws IOException {
    SchemaChange create = new SchemaChange.CreateCollection("trips");
    SchemaChange drop = new SchemaChange.DropCollection("trips");
    cluster.changeSchema(create);
    ChangeToken token = waitFor(getService().issueChangeToken());
    waitFor(getService().changeSchema(drop, token));
    cluster.changeSchema(create);
    takeBackup("second");

    restoreWholeCluster();
    for (int index = 0; index < token.metadataVersion(); index++) {
      cluster.changeSchema(new SchemaChange.CreateCollection("unrelated-" + index));
    }

    assertThatThrownBy(() -> waitFor(getService().changeSchema(drop, token)))
        .hasMessageContaining("from another cluster");
    assertThat(waitFor(getService().getCatalog()).collections()).containsKey("trips");
  }

  @Test
  void nodeOfNoClusterIssuesNoToken() {
    eraseAllDisks();
    Host host = cluster.hosts().getFirst();
    host.machine().start();
    world.runFor(1_000);

    assertThatThrownBy(() -> waitFor(host.node().cluster().issueChangeToken()))
        .hasMessageContaining("has not heard from its cluster");
  }

  @Test
  void eachRestoreBeginsAHistoryThatNamesTheOneOfItsBackup() throws IOException {
    String originalId = getGateway().node().getServedHistory().historyId();
    restoreWholeCluster();
    ServedHistory restored = getGateway().node().getServedHistory();
    restartNodes(Role.COORDINATOR);
    assertThat(getGateway().node().getServedHistory()).isEqualTo(restored);
    restoreWholeCluster();

    assertThat(restored.restoredHistoryId()).isEqualTo(originalId);
    assertThat(
            List.of(
                originalId,
                restored.historyId(),
                getGateway().node().getServedHistory().historyId()))
        .doesNotHaveDuplicates();
  }
}
