package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ClusterChange;
import io.twofold.model.SchemaChange;
import io.twofold.model.ServedHistory;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster recover} without {@code --salvage} (R40). */
final class ClusterRecoveryTest extends RecoverableCluster {
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 4;
  private static final int REPORT_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 5;

  @ParameterizedTest
  @CsvSource({
    "ROWS, row_store_servers=0",
    "ROWS, row_store_servers=1",
    "DOCUMENTS, document_store_servers=1",
    "DOCUMENTS_AT_COORDINATOR, row_store_servers=0"
  })
  void clusterResumesAfterAZoneOutageAndAReboot(StoreKind kind, String setting) {
    startCluster(kind, setting);
    commit(first.increment(), second.increment());
    Host[] zone = {getHost(2), getHost(5), getHost(8)};
    stopAndRebootOthers(zone);
    assertThat(getStatus(getGateway()).shards()).allMatch(shard -> shard.leader() == null);

    assertThat(recoverWithout(zone).recovery().expelledNodes())
        .containsExactly("node-2", "node-5", "node-8");

    commit(first.increment(), second.increment());
    cluster.changeSchema(new SchemaChange.CreateCollection("invoices"));
    stopAndRebootOthers(zone);
    assertThat(readCounts(first, second)).containsExactly(2L, 2L);
    assertThat(getStatus(getGateway()).nodes()).hasSize(6);
    assertThat(recoverWithout(zone).recovery().epoch()).isEqualTo(1);
  }

  @Test
  void expelledNodeThatStillRenewsTheDatabaseLeaseDoesNotKeepIt() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    commit(first.increment(), second.increment());
    world.runFor(2_000);
    network.hold(envelope -> (envelope.senderNodeId() == 5) != (envelope.receiverNodeId() == 5));
    cluster.hosts().stream()
        .filter(host -> host.id() != 5)
        .forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(3_000);

    recoverWithout(getHost(5));
    world.runFor(2_000);

    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void fiveReplicasResumeFromTheOnlySurvivorWithACommit() {
    nodeRoles = Collections.nCopies(5, ALL_ROLES);
    replicationFactor = 5;
    startCluster(StoreKind.ROWS);
    List.of(1, 2).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    world.runFor(3_000);
    commit(first.increment(), second.increment());
    stopAndRebootOthers(getHost(3), getHost(4));

    recoverWithout(getHost(3), getHost(4));

    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expelledNodeNeverReturnsAndIsReplaced(boolean isDirectoryEmpty) {
    startThreeNodes();
    stopAndRebootOthers(getHost(2));
    recoverWithout(getHost(2));
    commit(first.increment());
    if (isDirectoryEmpty) {
      getHost(2).eraseDisk();
    }

    getHost(2).machine().start();
    world.runFor(5_000);

    assertThat(getNodeWarnings(getHost(2), getHost(2))).contains("was expelled");
    assertThat(getHost(2).node().getServedHistory().membershipVersion())
        .isLessThan(getHost(0).node().getServedHistory().membershipVersion());
    assertThat(callGateway(getHost(2), createOneShot(ID, 2_000, first.read())).isCommitted())
        .isFalse();
    assertThat(getWarnings(getGateway(), first.shard()))
        .contains("no active node can take the replica of node-2");
    addNodes(1, ALL_ROLES);
    assertThat(cluster.listReplicaSets()).allMatch(hosts -> hosts.contains(getHost(3)));
    getHost(1).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void requestThatDoesNotNameExactlyTheSilentNodesIsRefused() {
    startCluster(StoreKind.ROWS);
    List.of(5, 8).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    world.runFor(2_000);

    assertThat(getRefusalWithout()).contains("name at least one node");
    assertThat(getRefusalWithout(getHost(5))).contains("no heartbeat from node-8");
    assertThat(getRefusalWithout(getHost(2), getHost(5), getHost(8)))
        .contains("node-2, which still answers");
    commit(first.increment());
  }

  @Test
  void nodeThatAnyMemberHearsIsNotExpelled() {
    startCluster(StoreKind.ROWS);
    network.drop(matchSender(getHost(5)).and(matchReceiver(getHost(0))));
    world.runFor(2_000);

    assertThat(getRefusalWithout(getHost(5))).contains("node-1: it still hears from node-5");
  }

  @Test
  void refusedRecoveryResumesTheShardsThatServed() {
    startCluster(StoreKind.ROWS);
    List.of(5, 8).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    rebootOnEmptyDisk(getHost(7));
    world.runFor(5_000);

    assertThat(getRefusalWithout(getHost(5), getHost(8)))
        .contains(
            "document-0: 1 of 3 replicas are usable",
            "the replica on node-7 is empty",
            "node-8 is absent")
        .doesNotContain("row-0");

    commit(first.increment(), second.increment());
    startAllNodes();
    cluster.waitUntilSettled();
  }

  /** The original directory has its witness, and would form a quorum with the expelled node. */
  @Test
  void movedDirectoryCountsAsEmpty() {
    startThreeNodes();
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    var _ = getHost(1).machine().moveToNewHost();
    getHost(1).machine().start();
    world.runFor(3_000);

    assertThat(getRefusalWithout(getHost(2)))
        .contains("the data directory of node-1 comes from another host");
  }

  @Test
  void directoryThatIsBehindItsSyncMarkerCountsAsEmpty() {
    startThreeNodes();
    Host.Image image = getHost(1).takeImage();
    commit(first.increment());
    List.of(1, 2).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    getHost(1).restoreImage(image);
    getHost(1).machine().start();
    world.runFor(1_000);
    getHost(1).machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);

    assertThat(getRefusalWithout(getHost(2))).contains("older than what its host has synced");
  }

  @Test
  void olderImageOfASurvivorTakesTheEpochAndCatchesUp() {
    startThreeNodes();
    Host.Image image = getHost(1).takeImage();
    commit(first.increment());
    stopAndRebootOthers(getHost(2));
    recoverWithout(getHost(2));
    commit(first.increment());

    network.isolate(0);
    getHost(2).machine().start();
    rebootOnImage(getHost(1), image);
    assertThat(callGateway(getHost(1), createOneShot(ID, 2_000, first.read())).isCommitted())
        .isFalse();
    network.heal();
    world.runFor(5_000);

    assertThat(readCounts(first)).containsExactly(2L);
  }

  @Test
  void lossWithoutATraceIsWholeAndItsDirectoriesStayOut() {
    startThreeNodes();
    Host.Image olderImage = getHost(1).takeImage();
    getHost(0).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);
    commit(first.increment(), second.increment());
    cluster.changeSchema(store.getDrop());
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    Host.Image newerImage = getHost(1).takeImage();
    getHost(0).machine().start();
    rebootOnImage(getHost(1), olderImage);
    recoverWithout(getHost(2));
    commit(first.increment());

    getHost(2).machine().start();
    rebootOnImage(getHost(1), newerImage);

    assertThat(getNodeWarnings(getHost(1), getHost(1)))
        .contains("but `cluster recover` continued from");
    assertThat(tryReadCounts(first, second)).isEmpty();
    rebootOnEmptyDisk(getHost(1));
    world.runFor(8_000);
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void lossOfTheNewestLogAfterTheCheckStopsTheShard() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Cancellable lag =
        network.drop(matchEndpoint(Endpoint.RAFT, first.shard()).and(matchReceiver(getHost(3))));
    world.runFor(3_000);
    commit(first.increment(), document.increment());
    stopAndRebootOthers(getHost(5));
    recoverWithout(getHost(5));

    rebootOnEmptyDisk(getHost(4));
    lag.cancel();
    world.runFor(8_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void membersStayStoppedThroughRestartsUntilTheDriverCancels() {
    startCluster(StoreKind.ROWS);
    interruptRecovery();

    getHost(5).machine().start();
    cluster.hosts().stream()
        .skip(1)
        .forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);
    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(1), getHost(3)))
        .contains("`cluster recover` that runs on node-0");

    getHost(0).machine().start();
    cluster.waitUntilSettled();
    assertThat(getStatus(getGateway()).recovery().epoch()).isZero();
    commit(first.increment());
  }

  @Test
  void rerunExpelsAFailedDriver() {
    startCluster(StoreKind.ROWS);
    interruptRecovery();

    recoverWithout(getHost(0), getHost(5));

    commit(first.increment());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberTakesNoEpochThatAnExpelledDriverHasStoredAlone(boolean isDiskEmpty) {
    startCluster(StoreKind.ROWS);
    getHost(5).machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    Host.Image earlier = getHost(8).takeImage();
    ServedHistory history = getHost(0).node().getServedHistory();
    var _ = requestRecovery(getHost(0), false, getHost(5));
    world.runUntil(
        "the driver has stored its epoch",
        10_000,
        () -> !getHost(0).node().getServedHistory().equals(history));
    getHost(0).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);
    assertThat(recoverWithout(getHost(0), getHost(5)).recovery().epoch()).isEqualTo(1);
    getHost(0).machine().start();
    world.runFor(2_000);

    if (isDiskEmpty) {
      rebootOnEmptyDisk(getHost(8));
    } else {
      rebootOnImage(getHost(8), earlier);
    }
    world.runFor(5_000);

    assertThat(getNodeWarnings(getHost(1), getHost(8))).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("was expelled");
  }

  @Test
  void replayedRequestsChangeNothing() {
    startThreeNodes();
    Interceptor requests = network.record(envelope -> envelope.address() == REQUEST_ADDRESS);
    stopAndRebootOthers(getHost(2));
    recoverWithout(getHost(2));

    deliverTo(getHost(1), requests);
    world.runFor(50);

    assertThat(getNodeWarnings(getHost(1), getHost(1))).isEmpty();
    commit(first.increment());
  }

  /** Only the empty node 0 and silent nodes knew that all shards had moved to added nodes. */
  @Test
  void recoveryNeverDiscardsAnAdditionForAnEmptyDisk() {
    startThreeNodes();
    getHost(1).machine().crash(CrashMode.PROCESS_KILL);
    List<ClusterChange.NewNode> nodes =
        Stream.generate(() -> cluster.startJoiningHost(ALL_ROLES).config().toNewNode())
            .limit(2)
            .toList();
    world.runFor(2_000);
    waitFor(getService().changeCluster(new ClusterChange.AddNodes(nodes)));
    waitFor(getService().changeCluster(new ClusterChange.DrainNodes(List.of("node-1", "node-2"))));
    world.runFor(30_000);
    commit(first.increment());
    List.of(2, 3, 4).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    rebootOnEmptyDisk(getHost(0));
    getHost(1).machine().start();
    world.runFor(5_000);

    assertThatThrownBy(() -> waitFor(requestRecovery(getHost(1), false, getHost(2))))
        .hasMessageContaining("no heartbeat from node-0");
    assertThatThrownBy(() -> waitFor(requestRecovery(getHost(1), false, getHost(0), getHost(2))))
        .hasMessageContaining("1 of 3 replicas are usable");

    startAllNodes();
    world.runFor(10_000);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  /** Stops node 0 while it drives a recovery without node 5, which every member has accepted. */
  private void interruptRecovery() {
    getHost(5).machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    Cancellable reportLoss = network.drop(envelope -> envelope.address() == REPORT_ADDRESS);
    var _ = requestRecovery(getHost(0), false, getHost(5));
    world.runFor(1_000);
    getHost(0).machine().crash(CrashMode.POWER_LOSS);
    reportLoss.cancel();
    world.runFor(1_000);
  }

  private void stopAndRebootOthers(Host... stoppedHosts) {
    for (Host host : cluster.hosts()) {
      if (List.of(stoppedHosts).contains(host)) {
        host.machine().crash(CrashMode.PROCESS_KILL);
      } else {
        host.machine().restart(CrashMode.POWER_LOSS);
      }
    }
    world.runFor(5_000);
  }
}
