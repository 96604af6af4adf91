package io.twofold.simulator;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Settings;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that leave every Raft leader its quorum. Nodes 0 to 2 coordinate, 6 to 8 hold documents.
 */
class PartialFailureTest {
  private static final List<Integer> COORDINATORS = List.of(0, 1, 2);
  private static final List<Integer> DOCUMENT_NODES = List.of(6, 7, 8);
  private static final int GATEWAY = 2;
  private static final int RECOVERY_MS = 1_500;
  private static final int STABILIZATION_MS = 16_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster = startCluster();
  private int transactionCount;

  @Test
  void storeNodeThatNoCoordinatorReachesLosesItsLeaderships() {
    world.network().partition(COORDINATORS, List.of(6));
    assertThatServiceAvoids(6);
  }

  @Test
  void coordinatorNodeThatReachesNoDocumentNodeLosesItsLeaderships() {
    world.network().partition(List.of(0), DOCUMENT_NODES);
    assertThatServiceAvoids(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void linkCutInOneDirectionCostsOneEndItsLeaderships(boolean towardStore) {
    world.network().blockOneWay(towardStore ? 0 : 6, towardStore ? 6 : 0);
    assertThatServiceAvoids(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void delayedNodeLosesItsLeaderships(int nodeId) {
    world.network().setSendDelayMs(nodeId, 150);
    assertThatServiceAvoids(nodeId);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void delayedNodeLosesItsLeadershipsSoonAfterAnotherNodesFault(int earlierNodeId) {
    pauseUntilImpaired(earlierNodeId);
    world.network().setSendDelayMs(6, 150);
    world.runFor(RECOVERY_MS);
    assertThat(listLeaders()).doesNotContainNull().doesNotContain("node-6");
  }

  @Test
  void nodeWhoseLinksCannotCarryItsOrdinaryTrafficLosesItsLeaderships() {
    world.network().setOverloadMs(6, 150);
    world.runFor(RECOVERY_MS);

    assertThat(listLeaders()).doesNotContainNull().doesNotContain("node-6");
  }

  @Test
  void nodeWithABulkBacklogForBothFollowersLosesItsLeaderships() {
    world.network().setBulkBacklogs((senderId, receiverId) -> senderId == 6 && receiverId > 6);
    world.runFor(RECOVERY_MS);

    assertThat(listLeaders()).doesNotContainNull().doesNotContain("node-6");
  }

  @Test
  void bulkBacklogOnOneLinkMovesNothing() {
    world.network().setBulkBacklogs((senderId, receiverId) -> senderId == 6 && receiverId == 0);
    world.runFor(5_000);

    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
  }

  @Test
  void overloadThatRotatesAmongSaturatedNodesMovesNothing() {
    world.network().setSaturated(true);
    for (int nodeId : DOCUMENT_NODES) {
      world.network().setOverloadMs(nodeId, 1_000);
      world.runFor(3_000);
      world.network().setOverloadMs(nodeId, 0);
    }

    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
  }

  @Test
  void backlogThatMovesToTheSuccessorCausesNoFurtherTakeover() {
    world.network().setBulkBacklogs((senderId, receiverId) -> senderId == 6 && receiverId > 6);
    world.runFor(RECOVERY_MS);
    long takeoverCount = world.getCounter("twofold.raft.takeovers");
    world.network().setBulkBacklogs((senderId, receiverId) -> senderId == 7 && receiverId >= 6);
    world.runFor(30_000);

    assertThat(world.getCounter("twofold.raft.takeovers")).isPositive().isEqualTo(takeoverCount);
  }

  @Test
  void nodeThatIsSlowOnlyAsALeaderRegainsItsLeadershipsWithABackoff() {
    int returnCount = 0;
    boolean wasLeader = true;
    for (int elapsedMs = 0; elapsedMs < 300_000; elapsedMs += 250) {
      boolean isLeader = listLeaders().contains("node-6");
      returnCount += isLeader && !wasLeader ? 1 : 0;
      wasLeader = isLeader;
      world.network().setSendDelayMs(6, isLeader ? 150 : 0);
      world.runFor(250);
    }

    assertThat(returnCount).isEqualTo(1);
  }

  @Test
  void clusterIsSettledWhileANodeThatWasSlowTwiceBacksOff() {
    for (int episode = 0; episode < 2; episode++) {
      cluster.waitUntil(
          "node 6 leads its shards", 140_000, () -> countDocumentLeaderships().getFirst() == 2);
      world.network().setSendDelayMs(6, 150);
      world.runFor(2 * RECOVERY_MS);
      world.network().setSendDelayMs(6, 0);
    }
    world.runFor(RECOVERY_MS);

    ClusterStatus status = cluster.hosts().get(GATEWAY).node().cluster().getStatus().join();
    assertThat(status.isSettled()).isTrue();
    assertThat(status.nodes().get(6).warnings()).singleElement().asString().contains("for 240 s");
    assertThat(listLeaders()).doesNotContain("node-6");
    world.runFor(255_000);
    assertThat(countDocumentLeaderships()).containsExactly(2, 2, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatWasSilentDoesNotBackOff(boolean isPaused) {
    if (isPaused) {
      world.getNode(6).pause();
    } else {
      world.network().isolate(6);
    }
    world.runFor(RECOVERY_MS);
    world.getNode(6).resume();
    world.network().heal();

    world.runFor(4_000);

    assertThat(countDocumentLeaderships()).containsExactly(2, 2, 2);
  }

  @Test
  void nodeThatReconnectsLastAfterAnOutageKeepsItsShards() {
    long electionCount = world.getCounter("twofold.raft.elections");
    world.network().partition(COORDINATORS, List.of(3, 4, 5, 6, 7, 8));
    world.network().partition(List.of(3, 4, 5), DOCUMENT_NODES);
    world.runFor(1_100);
    world.network().heal();
    world.network().partition(COORDINATORS, List.of(6));
    world.runFor(100);
    world.network().heal();
    world.runFor(RECOVERY_MS);
    assertThat(world.getCounter("twofold.raft.elections")).isEqualTo(electionCount);
  }

  @Test
  void slowLeaderKeepsItsShardsAfterAnotherFaultWhileASuccessorIsSaturated() {
    pauseUntilImpaired(3);
    setDocumentCpuPercents(95, 90, 88);
    world.network().setSendDelayMs(6, 150);
    world.runFor(2 * RECOVERY_MS);
    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
  }

  @Test
  void slowLeaderKeepsItsShardsWhileAnEmptiedReplicaCatchesUp() {
    assertThat(writeEveryShard().isCommitted()).isTrue();
    List<Integer> addresses = listDocumentRaftAddresses();
    world
        .network()
        .drop(envelope -> addresses.contains(envelope.address()) && envelope.receiverNodeId() == 8);
    world.getNode(8).crash(POWER_LOSS);
    cluster.hosts().get(8).eraseDisk();
    world.getNode(8).start();
    world.runFor(2 * STABILIZATION_MS);

    world.network().setSendDelayMs(6, 150);
    world.runFor(2 * RECOVERY_MS);

    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
  }

  @Test
  void slowLeaderKeepsTheShardsWhoseSnapshotsItSends() {
    world.getNode(8).crash(POWER_LOSS);
    cluster.hosts().get(8).eraseDisk();
    submitBacklog(300); // With fewer keys, a snapshot can be small enough to pass the filter below.
    for (int i = 0; i < 1_000; i++) {
      assertThat(writeEveryShard().isCommitted()).isTrue();
    }
    // Of the document shards' messages to an empty replica, only snapshot chunks are this large.
    List<Integer> addresses = listDocumentRaftAddresses();
    world
        .network()
        .drop(
            envelope ->
                addresses.contains(envelope.address())
                    && envelope.receiverNodeId() == 8
                    && envelope.payload().length > 100);
    world.getNode(8).start();
    world.runFor(RECOVERY_MS);

    DutyCycle.start(world, world.getNode(6), 50, 100);
    world.runFor(4_000);

    assertThat(countDocumentLeaderships().getFirst()).isEqualTo(3);
  }

  @Test
  void takeoverSucceedsAtOnceAlthoughTheSuccessorsLogIsShorter() {
    world.network().setLatencyUs(100, 8_000);
    world.network().setSendDelayMs(6, 150);
    for (int elapsedMs = 0; elapsedMs < RECOVERY_MS; elapsedMs++) {
      submitWrite("first-" + elapsedMs);
      submitWrite("second-" + elapsedMs);
      world.runFor(1);
    }
    assertThat(listLeaders()).doesNotContainNull().doesNotContain("node-6");
  }

  @Test
  void resendsDoNotGrowWithTheBacklogOfUnresponsiveParticipants() {
    Cancellable lostResponses = dropResponsesToCoordinators();
    int backlogSize = 3_000;
    submitBacklog(backlogSize);
    world.runFor(1_000);
    assertThat(world.getCounter("twofold.coordinator.resends")).as("only probes").isZero();

    lostResponses.cancel();
    world.runFor(1_000);
    assertThat(world.getCounter("twofold.coordinator.resends")).isBetween(1L, backlogSize * 2L / 3);
    world.runFor(2_000);
    assertThat(cluster.sumGauge("twofold.prepared.attempts")).isZero();
  }

  @Test
  void cutOffLeaderHandsOverWhileTheThirdReplicaIsDown() {
    world.getNode(8).crash(POWER_LOSS);
    world.runFor(RECOVERY_MS);
    world.network().partition(COORDINATORS, List.of(6));
    world.runFor(2_000);
    assertThatEveryShardCommitsPromptly();
  }

  @Test
  void gatewayReachesACoordinatorBehindACutLinkThroughTheThird() {
    List<String> leaders = listLeaders();
    world.network().partition(List.of(GATEWAY), List.of(1));
    world.runFor(3_000);
    assertThatEveryShardCommitsPromptly();
    world.network().heal();
    world.runFor(200);
    assertThat(listLeaders()).isEqualTo(leaders);
  }

  @Test
  void newLeaderGetsEachWaitingRequestOnce() {
    world.getNode(6).pause();
    long resendCount = world.getCounter("twofold.coordinator.resends");
    assertThat(writeEveryShard().isCommitted()).isTrue();
    assertThat(world.getCounter("twofold.coordinator.resends") - resendCount)
        .as("one for each of the two shards, and one if they elect at different times")
        .isBetween(2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90})
  void stallOfALeaderThatHasAnsweredSlowlyStartsNoElection(int phaseMs) {
    world.runFor(phaseMs);
    long electionCount = world.getCounter("twofold.raft.elections");
    for (int stallMs : List.of(220, 420, 480)) {
      world.getNode(6).pause();
      world.runFor(stallMs);
      world.getNode(6).resume();

      world.runFor(500);
    }
    assertThat(world.getCounter("twofold.raft.elections")).isEqualTo(electionCount);
  }

  @Test
  void inquiriesDoNotGrowWithTheBacklogOfAnUnresponsiveCoordinator() {
    Cancellable lostResponses = dropResponsesToCoordinators();
    int backlogSize = 3_000;
    submitBacklog(backlogSize);
    world.runFor(100);
    COORDINATORS.forEach(nodeId -> world.getNode(nodeId).restart(POWER_LOSS));
    world.runFor(1_500);
    assertThat(cluster.sumGauge("twofold.prepared.attempts")).isEqualTo(backlogSize);
    long inquiryCount = world.getCounter("twofold.participant.inquiries");
    world.runFor(250);
    assertThat(world.getCounter("twofold.participant.inquiries") - inquiryCount)
        .isLessThan(backlogSize);

    lostResponses.cancel();
    world.runFor(250);
    assertThat(cluster.sumGauge("twofold.prepared.attempts")).isZero();
  }

  @Test
  void backlogOfLockWaitsCausesBoundedProbeTraffic() {
    dropResponsesToCoordinators();
    Interceptor probes =
        world.network().record(envelope -> Endpoint.DEADLOCK_PROBES.hasAddress(envelope.address()));
    submitBacklog(2_000);
    submitBacklog(2_000);
    world.runFor(1_000);
    long waitCount = world.getCounter("twofold.lock.waits");
    assertThat(waitCount).isGreaterThan(1_000);
    assertThat(probes.messages().stream().mapToLong(envelope -> envelope.payload().length).sum())
        .isBetween(50 * waitCount, 250 * waitCount);
  }

  @Test
  void uniformlySlowNetworkMovesNothing() {
    List<String> leaders = listLeaders();
    world.network().setLatencyUs(60_000, 70_000);
    world.runFor(5_000);
    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
    assertThat(listLeaders()).isEqualTo(leaders);
  }

  @Test
  void crashAndGradualReturnOfACoordinatorDeposeNoStoreNode() {
    world.getNode(0).crash(POWER_LOSS);
    world.runFor(3_000);
    world.network().partition(List.of(0), List.of(6));
    world.getNode(0).start();
    world.runFor(1_500);
    world.network().heal();
    cluster.waitUntilSettled();
    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
  }

  @Test
  void nodeThatIsWarmingUpLetsAWarmOneWinTheElections() {
    cluster.hosts().get(7).setCompiling(true);
    world.getNode(7).restart(POWER_LOSS);
    world.runFor(RECOVERY_MS);
    world.getNode(6).crash(POWER_LOSS);
    world.runFor(1_000);
    assertThat(listLeaders()).doesNotContainNull().doesNotContain("node-7");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void stoppingNodeDividesItsLeadershipsBetweenItsPeers(int nodeId) {
    cluster.waitFor("the handover ends", cluster.hosts().get(nodeId).node().handOverLeadership());
    world.runFor(300);
    assertThat(countDocumentLeaderships()).containsExactlyInAnyOrder(0, 3, 3);
  }

  @Test
  void nodeWithAStalledDiskDividesItsLeadershipsBetweenItsPeers() {
    world.getNode(6).setMaxWorkerDelayMs(10_000_000);
    submitBacklog(100);
    world.runFor(RECOVERY_MS);
    assertThat(countDocumentLeaderships()).containsExactly(0, 3, 3);
  }

  @Test
  void overloadOfAllNodesAndABriefPeakOfOneStartNoElection() {
    long electionCount = world.getCounter("twofold.raft.elections");
    setDocumentCpuPercents(100, 96, 94);
    world.runFor(10_000);
    setDocumentCpuPercents(100, 50, 50);
    world.runFor(500);
    setDocumentCpuPercents(50, 50, 50);
    world.runFor(3_000);
    assertThat(world.getCounter("twofold.raft.elections")).isEqualTo(electionCount);
  }

  @Test
  void restartedNodeThatIsBusyGetsOneShardBack() {
    setDocumentCpuPercents(80, 60, 60);
    world.getNode(6).crash(POWER_LOSS);
    world.runFor(RECOVERY_MS);
    world.getNode(6).start();
    world.runFor(8_000);
    assertThat(countDocumentLeaderships().getFirst()).isEqualTo(1);
  }

  private List<Integer> listDocumentRaftAddresses() {
    return cluster.config().createFoundingMap().listShards(Role.DOCUMENT).stream()
        .map(Endpoint.RAFT::getAddress)
        .toList();
  }

  private void pauseUntilImpaired(int nodeId) {
    world.getNode(nodeId).pause();
    world.runFor(RECOVERY_MS);
    world.getNode(nodeId).resume();
    world.runFor(RECOVERY_MS);
    cluster.waitUntilSettled();
  }

  private void setDocumentCpuPercents(int... percents) {
    for (int index = 0; index < percents.length; index++) {
      cluster.hosts().get(DOCUMENT_NODES.get(index)).setCpuPercent(percents[index]);
    }
  }

  private List<Integer> countDocumentLeaderships() {
    return DOCUMENT_NODES.stream()
        .map(nodeId -> Collections.frequency(listLeaders(), "node-" + nodeId))
        .toList();
  }

  private SimulatedCluster startCluster() {
    List<List<Role>> roles =
        Stream.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)
            .flatMap(role -> Collections.nCopies(3, List.of(role)).stream())
            .toList();
    Settings settings =
        Settings.DEFAULTS
            .with(LogSettings.RETENTION_SIZE.key(), "256KiB")
            .with(LogSettings.DISK_RESERVE.key(), "16KiB");
    SimulatedCluster started =
        new SimulatedCluster(
            world, SimulatedCluster.createConfig(roles, new ShardCounts(3, 3, 6), 3, settings), 2);
    started.waitUntilSettled();
    started.changeSchema(new SchemaChange.CreateCollection("items"));
    world.runFor(STABILIZATION_MS);
    return started;
  }

  /** Checks that exactly the node's leaderships move, stay away, and return after the fault. */
  private void assertThatServiceAvoids(int nodeId) {
    long winCount = world.getCounter("twofold.raft.elections.won");
    int leadershipCount = Collections.frequency(listLeaders(), "node-" + nodeId);
    world.runFor(RECOVERY_MS);
    assertThatEveryShardCommitsPromptly();
    world.runFor(8_000);
    assertThat(listLeaders()).doesNotContain("node-" + nodeId);
    assertThat(world.getCounter("twofold.raft.elections.won"))
        .isEqualTo(winCount + leadershipCount);

    world.network().heal();
    world.network().setSendDelayMs(nodeId, 0);
    cluster.waitUntilSettled();
  }

  private void assertThatEveryShardCommitsPromptly() {
    for (int i = 0; i < 12; i++) {
      long startMs = world.nowMs();
      Reply reply = writeEveryShard();
      assertThat(reply.isCommitted()).as(reply.toString()).isTrue();
      assertThat(world.nowMs() - startMs).isLessThan(50);
    }
  }

  private Reply writeEveryShard() {
    List<Operation> operations =
        IntStream.range(0, 30)
            .<Operation>mapToObj(key -> new Operation.DocumentPut("items", "key-" + key, "{}"))
            .toList();
    Request request = new Request.OneShot("transaction-" + transactionCount++, operations);
    return cluster.waitFor(
        "a reply arrives", cluster.hosts().get(GATEWAY).node().transactions().submit(request));
  }

  private List<String> listLeaders() {
    return cluster.hosts().get(GATEWAY).node().cluster().getStatus().join().shards().stream()
        .map(shard -> shard.leader())
        .toList();
  }

  private Cancellable dropResponsesToCoordinators() {
    List<Integer> addresses =
        cluster.config().createFoundingMap().listShards(Role.COORDINATOR).stream()
            .map(Endpoint.COORDINATOR::getAddress)
            .toList();
    return world.network().drop(envelope -> addresses.contains(envelope.address()));
  }

  private void submitBacklog(int keyCount) {
    IntStream.range(0, keyCount).forEach(key -> submitWrite("key-" + key));
  }

  private void submitWrite(String key) {
    List<Operation> operations = List.of(new Operation.DocumentPut("items", key, "{}"));
    Request request = new Request.OneShot("transaction-" + transactionCount++, operations);
    var _ = cluster.hosts().get(GATEWAY).node().transactions().submit(request);
  }
}
