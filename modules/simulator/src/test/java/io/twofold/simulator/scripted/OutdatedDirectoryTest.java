package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that reboot on old images of their data directories. */
final class OutdatedDirectoryTest extends RecoverableCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  @Test
  void onlyReplicaOnAnImageFromAnEarlierStartServesNoPartialTransaction() {
    Tally document = startUnreplicatedCluster();
    Host rowHost = getLeader(first.shard());
    Host.Image image = rowHost.takeImage();
    restartNodes(Role.ROW);
    commit(first.increment(), document.increment());
    world.runFor(2_000);

    rebootOnImage(rowHost, image);

    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyReplicaOnAnImageFromItsLastRunWaitsAfterAllNodesRebooted(int nodeId) {
    Tally document = startUnreplicatedCluster();
    Host host = cluster.hosts().get(nodeId);
    Host peer = cluster.hosts().get(1 - nodeId);
    Host.Image image = host.takeImage();
    commit(first.increment(), document.increment());
    world.runFor(1_000);
    Host.Image current = host.takeImage();
    peer.machine().crash(CrashMode.POWER_LOSS);

    rebootOnImage(host, image);
    host.machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(5_000);
    peer.machine().start();
    world.runFor(5_000);
    assertThat(tryReadCounts(first, document)).isEmpty();

    rebootOnImage(host, current);
    assertThat(tryReadCounts(first, document)).containsExactly(1L, 1L);
    cluster.waitUntilHealthy();
  }

  @Test
  void imagesOfAllReplicasServeNoPartialTransaction() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> rowHosts = cluster.hosts().subList(3, 6);
    List<Host.Image> images = rowHosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());

    rowHosts.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    rowHosts.forEach(host -> rebootOnImage(host, images.get(host.id() - 3)));

    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");
  }

  @Test
  void idleShardOfAnOlderCopyWaitsForTheCurrentDirectory() {
    startUnreplicatedCluster();
    Host rowHost = getLeader(first.shard());
    world.runFor(1_000);
    Host.Image image = rowHost.takeImage();
    commit(first.increment());
    world.runFor(200);
    Host.Image current = rowHost.takeImage();

    rebootOnImage(rowHost, image);
    assertThat(tryReadCounts(second)).isEmpty();
    assertThat(getWarnings(getGateway(), second.shard())).contains("is an older copy");

    rebootOnImage(rowHost, current);
    assertThat(tryReadCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void onlyReplicaOnAnImageFromBeforeANodeWasAddedWaitsForThatNode() {
    Tally document = addRowNodeAndRollBackFounder();
    Host founder = cluster.hosts().getFirst();
    founder.setClusterConfig(cluster.config());

    founder.machine().start();
    world.runFor(5_000);
    assertThat(tryReadCounts(document)).isEmpty();

    cluster.hosts().getLast().machine().start();
    world.runFor(5_000);
    assertThat(tryReadCounts(document)).isEmpty();
    assertThat(getWarnings(founder, document.shard())).contains("is an older copy");
  }

  @Test
  void olderCopyWithItsOldFileStopsServingOnceTheAddedNodeReachesIt() {
    Tally document = addRowNodeAndRollBackFounder();
    Host founder = cluster.hosts().getFirst();
    founder.machine().start();
    world.runFor(5_000);

    cluster.hosts().getLast().machine().start();
    world.runFor(5_000);

    assertThat(tryReadCounts(document)).isEmpty();
    assertThat(getWarnings(founder, document.shard())).contains("is an older copy");
  }

  @Test
  void olderCopyFromTheLastTermStopsServingOnceTheAddedNodeReachesIt() {
    nodeRoles = List.of(ROLES);
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Host founder = getGateway();
    Host.Image image = founder.takeImage();
    addNodes(1, List.of(Role.COORDINATOR));
    for (int index = 0; index < 20; index++) {
      commit(first.increment());
    }
    world.runFor(1_000);
    Host addedHost = cluster.hosts().getLast();
    addedHost.machine().crash(CrashMode.POWER_LOSS);
    rebootOnImage(founder, image);

    addedHost.machine().start();
    world.runFor(10_000);

    assertThat(tryReadCounts(first)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 60", "true, 0", "true, 60"})
  void electedOlderCopyStaysStoppedUntilASalvage(boolean movesAllRoles, int commitCountOnCopy)
      throws IOException {
    nodeRoles = List.of(ROLES);
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Host founder = getGateway();
    Host.Image image = founder.takeImage();
    addNodes(1, movesAllRoles ? ROLES : List.of(Role.ROW));
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    Host addedHost = cluster.hosts().getLast();
    addedHost.machine().crash(CrashMode.POWER_LOSS);
    rebootOnImage(founder, image);
    for (int index = 0; index < commitCountOnCopy; index++) {
      commit(first.increment(), second.increment());
    }

    addedHost.machine().start();
    world.runFor(5_000);
    assertThat(tryReadCounts(first, second)).isEmpty();
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);
    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(tryReadCounts(second)).isEmpty();

    salvageAndRestore();
    assertThat(tryReadCounts(first, second)).hasSize(2);
  }

  /** The founder observes a plain reboot of a cluster of one node, so only a client can tell. */
  @Test
  void olderCopyWithItsOldFileHasALowerMembershipVersionThanClientsHaveSeen() {
    addRowNodeAndRollBackFounder();
    long seenVersion = getHost(0).node().getServedHistory().membershipVersion();

    getHost(0).machine().start();
    world.runFor(5_000);

    assertThat(getHost(0).node().getServedHistory().membershipVersion()).isLessThan(seenVersion);
  }

  @Test
  void salvageOfAnOlderCopyKeepsTheShardThatHasMoved() throws IOException {
    addRowNodeAndRollBackFounder();
    Host founder = cluster.hosts().getFirst();

    founder.setClusterConfig(cluster.config());
    cluster.hosts().forEach(host -> host.machine().start());
    world.runFor(5_000);

    salvageAndRestore();

    assertThat(readCounts(first, second)).containsExactlyInAnyOrder(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainWhileTheTargetRunsOnAnOlderCopyLosesNoCommit(boolean isDirectoryEmpty) {
    nodeRoles =
        List.of(List.of(Role.COORDINATOR, Role.DOCUMENT), List.of(Role.ROW), List.of(Role.ROW));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Host targetHost = getLeader(first.shard());
    Host sourceHost = getLeader(second.shard());
    assertThat(sourceHost).isNotEqualTo(targetHost);
    Host.Image olderImage = targetHost.takeImage();
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    Host.Image currentImage = targetHost.takeImage();
    if (isDirectoryEmpty) {
      targetHost.machine().crash(CrashMode.POWER_LOSS);
      targetHost.eraseDisk();
      targetHost.machine().start();
      world.runFor(5_000);
    } else {
      rebootOnImage(targetHost, olderImage);
    }
    assertThat(getWarnings(getGateway(), first.shard()))
        .contains(isDirectoryEmpty ? "the shard is lost" : "is an older copy");

    waitFor(
        getGateway()
            .node()
            .cluster()
            .changeCluster(new ClusterChange.DrainNodes(List.of(sourceHost.toString()))));
    world.runFor(10_000);
    rebootOnImage(targetHost, currentImage);
    world.runFor(5_000);

    assertThat(tryReadCounts(first, second)).containsExactly(1L, 1L);
    cluster.waitUntilSettled();
    assertThat(getLeader(second.shard())).isEqualTo(targetHost);
  }

  @Test
  void rebootedClusterResumesOnceItsSilentDrainedNodesAreExpelled() {
    startClusterWithTwoDrainedNodes();
    commit(first.increment());
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));

    cluster.hosts().subList(0, 3).forEach(host -> host.machine().start());
    world.runFor(5_000);
    assertThat(getWarnings(getGateway(), first.shard())).contains("waiting for node-3, node-4");
    recoverWithout(getHost(3), getHost(4));

    assertThat(tryReadCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void imagesOfAllReplicasFromADrainServeNothingWhileTheReturnedNodesAreStopped() {
    startClusterWithTwoDrainedNodes();

    rollBackToDrain(3);

    List<Long> counts = tryReadCounts(first);
    assertThat(counts).isEmpty();
  }

  @Test
  void onlyReplicaOnAnImageFromADrainWaitsForTheDrainedNode() {
    nodeRoles = Collections.nCopies(2, ROLES);
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    changeClusterAndSettle(new ClusterChange.DrainNodes(List.of("node-1")));

    rollBackToDrain(1);

    assertThat(tryReadCounts(first)).isEmpty();
  }

  @Test
  void onlyReplicaThatRanOnAnotherHostWaitsDespiteItsSyncMarker() {
    Tally document = startUnreplicatedCluster();
    Host rowHost = getLeader(first.shard());
    rowHost.machine().crash(CrashMode.PROCESS_KILL);
    Host.Image original = rowHost.takeImage();
    Runnable returnToOriginalHost = rowHost.machine().moveToNewHost();
    rowHost.machine().start();
    world.runFor(5_000);
    commit(first.increment(), document.increment());
    world.runFor(1_000);

    rowHost.machine().crash(CrashMode.PROCESS_KILL);
    returnToOriginalHost.run();
    rowHost.restoreImage(original);
    rowHost.machine().start();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void onlyReplicaOnAnImageFromJustBeforeItsCrashServesNoPartialTransaction() {
    Tally document = startUnreplicatedCluster();
    Host rowHost = getLeader(first.shard());
    Host.Image image = rowHost.takeImage();
    commit(first.increment(), document.increment());

    rebootOnImage(rowHost, image);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void onlyReplicaOnAnImageFromJustBeforeAllNodesCrashedServesNoPartialTransaction() {
    Tally document = startUnreplicatedCluster();
    Host rowHost = getLeader(first.shard());
    world.runFor(1_000);
    // A node stores the positions when it sends its heartbeat.
    Interceptor heartbeats =
        network.record(
            matchSender(getGateway())
                .and(envelope -> envelope.address() == Endpoint.FIRST_NODE_ADDRESS));
    waitUntilCaptured(heartbeats);
    Host.Image image = rowHost.takeImage();
    commit(first.increment(), document.increment());

    getGateway().machine().restart(CrashMode.POWER_LOSS);
    rebootOnImage(rowHost, image);

    List<Long> counts = tryReadCounts(first, document);
    assertThat(counts).isEmpty();
    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");
  }

  @Test
  void imageFromAnEarlierStartIsRefusedAlthoughNoOtherNodeTookPartInTheCommit() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.ROW), List.of(Role.DOCUMENT));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Host.Image image = getHost(0).takeImage();
    getHost(0).machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    commit(first.increment());

    getHost(1).machine().restart(CrashMode.POWER_LOSS);
    rebootOnImage(getHost(0), image);

    assertThat(tryReadCounts(first)).isEmpty();
  }

  @Test
  void removedFoundersOnOldImagesLoseNoCommitWhileTheMembersRun() {
    List<Host> founders = replaceAndRollBackFounders();

    founders.forEach(host -> host.machine().start());
    world.runFor(10_000);

    Reply reply = callGateway(founders.getFirst(), createOneShot(ID, 2_000, first.increment()));
    Reply read =
        callGateway(cluster.hosts().getLast(), createOneShot(createId(), 2_000, first.read()));
    assertThat(Tally.parseCount(read.results().getFirst())).isEqualTo(reply.isCommitted() ? 1 : 0);
  }

  @Test
  void removedFoundersOnOldImagesWaitForTheStoppedNodesOfTheirFile() {
    List<Host> founders = replaceAndRollBackFounders();
    cluster.hosts().subList(3, 6).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    founders.forEach(host -> host.setClusterConfig(cluster.config()));

    founders.forEach(host -> host.machine().start());
    world.runFor(5_000);
    founders.forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(10_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getWarnings(founders.getFirst(), ShardId.METADATA))
        .contains("waiting for node 3, node 4, node 5 to confirm that the shard has not moved");
  }

  @Test
  void removedFoundersStopServingOnceAMemberReachesThem() {
    List<Host> founders = replaceAndRollBackFounders();
    network.partition(List.of(0, 1, 2), List.of(3, 4, 5));
    founders.forEach(host -> host.machine().start());
    world.runFor(10_000);
    // Their metadata version exceeds the members'.
    for (int number = 0; number < 60; number++) {
      waitFor(
          founders
              .getFirst()
              .node()
              .cluster()
              .changeCluster(
                  new ClusterChange.SetSetting("outcome_retention", (40 + number) + "d")));
    }

    network.heal();
    world.runFor(5_000);

    assertThat(tryReadCounts(first)).isEmpty();
    Host member = cluster.hosts().getLast();
    assertThat(callGateway(member, createOneShot(ID, 2_000, first.increment())).error()).isNull();
    assertThat(waitFor(member.node().cluster().getStatus()).nodes())
        .extracting(ClusterStatus.NodeStatus::name)
        .containsExactly("node-3", "node-4", "node-5");
  }

  /** With their old file and no reachable member, the founders observe a plain reboot. */
  @Test
  void removedFoundersWithTheirOldFileHaveALowerMembershipVersionThanClientsHaveSeen() {
    List<Host> founders = replaceAndRollBackFounders();
    long seenVersion = getHost(5).node().getServedHistory().membershipVersion();
    cluster.hosts().subList(3, 6).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));

    founders.forEach(host -> host.machine().start());
    world.runFor(10_000);

    assertThat(founders)
        .allMatch(host -> host.node().getServedHistory().membershipVersion() < seenVersion);
  }

  @Test
  void rebootedClusterResumesOnceTheNodesThatWereNeverAddedAnswer() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS);
    cluster.startJoiningHost(ROLES);
    cluster.startJoiningHost(ROLES);
    cluster.hosts().forEach(host -> host.setClusterConfig(cluster.config()));
    world.runFor(1_000);

    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(5_000);

    assertThat(readCounts(first)).containsExactly(0L);
  }

  /** Starts a coordinator and document node and a row node, and returns a document's tally. */
  private Tally startUnreplicatedCluster() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.DOCUMENT), List.of(Role.ROW));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    return createTallyInOtherStore();
  }

  /**
   * Leaves a founder and a row node stopped, the former on an image from before the latter was
   * added. Returns a document's tally. The image lacks one increment of each tally.
   */
  private Tally addRowNodeAndRollBackFounder() {
    nodeRoles = List.of(ROLES);
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Host founder = getGateway();
    Host.Image image = founder.takeImage();
    restartNodes(Role.ROW);
    addNodes(1, List.of(Role.ROW));
    commit(first.increment(), second.increment(), document.increment());
    world.runFor(1_000);
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    founder.restoreImage(image);
    return document;
  }

  private void salvageAndRestore() throws IOException {
    assertThat(salvageWithout()).isNotEmpty();
    takeBackup("salvaged");
    restoreDisks(List.of());
    startAllNodes();
    world.runFor(8_000);
  }

  private void startClusterWithTwoDrainedNodes() {
    nodeRoles = Collections.nCopies(5, ROLES);
    startCluster(StoreKind.ROWS);
    changeClusterAndSettle(new ClusterChange.DrainNodes(List.of("node-3", "node-4")));
  }

  /**
   * Returns the drained nodes to service and commits. Then stops all nodes, and starts the first
   * {@code activeCount} on images from before that.
   */
  private void rollBackToDrain(int activeCount) {
    List<Host> activeHosts = cluster.hosts().subList(0, activeCount);
    List<Host.Image> images = activeHosts.stream().map(Host::takeImage).toList();
    changeClusterAndSettle(
        new ClusterChange.AddNodes(
            cluster.hosts().stream()
                .skip(activeCount)
                .map(host -> host.config().toNewNode())
                .toList()));
    commit(first.increment());
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    activeHosts.forEach(host -> host.restoreImage(images.get(host.id())));
    activeHosts.forEach(host -> host.machine().start());
    world.runFor(5_000);
  }

  private void changeClusterAndSettle(ClusterChange change) {
    waitFor(getGateway().node().cluster().changeCluster(change));
    cluster.waitUntilSettled();
    world.runFor(1_000);
  }

  /** Returns the stopped founders, whose directories predate the addition of their successors. */
  private List<Host> replaceAndRollBackFounders() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS);
    List<Host> founders = List.copyOf(cluster.hosts());
    List<Host.Image> images = founders.stream().map(Host::takeImage).toList();
    addNodes(3, ROLES);
    ClusterService member = cluster.hosts().getLast().node().cluster();
    waitFor(
        member.changeCluster(
            new ClusterChange.RemoveNodes(founders.stream().map(Host::toString).toList())));
    cluster.waitUntil(
        "the founders are removed", 30_000, () -> member.getStatus().join().nodes().size() == 3);
    founders.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(5_000);
    founders.forEach(host -> host.restoreImage(images.get(host.id())));
    return founders;
  }
}
