package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Feature;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of a lost commit reach a shard that has no proof early, late or never. */
final class LateAnswerTest extends RecoverableCluster {
  /** The kinds of Raft's append and of a snapshot's chunk. */
  private static final Set<Integer> DATA_MESSAGE_KINDS = Set.of(0, 6);

  private static final List<Integer> ROW_NODE_IDS = List.of(6, 7, 8);
  private static final List<Integer> DOCUMENT_NODE_IDS = List.of(9, 10, 11);

  private ShardId stoppedCoordinator;
  private ShardId runningCoordinator;

  @Test
  void rebuildAfterARebootOfAllNodesDelaysNoRequest() {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    stopAllNodes();
    getHost(5).eraseDisk();
    network.drop(
        matchEndpoint(Endpoint.RAFT, new ShardId(Role.DOCUMENT, 1))
            .and(matchReceiver(getHost(5)))
            .and(envelope -> DATA_MESSAGE_KINDS.contains(envelope.openReader().readByte())));
    startAllNodes();
    world.runFor(8_000);

    for (int index = 0; index < 200; index++) {
      long startMs = world.nowMs();
      commit(first.increment(), document.increment());
      assertThat(world.nowMs() - startMs).isLessThan(100);
    }
  }

  @Test
  void answerThatAnUnreachableCoordinatorShardCannotConfirmStopsNoShard() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    stopAllNodes();
    network.partition(List.of(11), List.of(6, 7, 8));
    startAllNodes();
    world.runFor(8_000);
    commitOn(stoppedCoordinator, document);
    world.runFor(300);
    stopCoordinator();

    network.heal();
    world.runFor(3_000);

    commitOn(runningCoordinator, first);
  }

  @Test
  void oldImagesServeNoHalfTransactionWhileItsCoordinatorShardIsDown() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Host> rowHosts = cluster.hosts().subList(6, 9);
    List<Host.Image> images = rowHosts.stream().map(Host::takeImage).toList();
    commitOn(stoppedCoordinator, first, document);
    world.runFor(300);
    stopCoordinator();
    rowHosts.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    rowHosts.forEach(host -> rebootOnImage(host, images.get(host.id() - 6)));

    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    commitOn(runningCoordinator, document);
  }

  @Test
  void otherCoordinatorShardServesNothingOnceOneHasLostACommit() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    Tally otherDocument = createTallyInOtherStore();
    List<Host> oldHosts =
        listReplicaNodeIds(stoppedCoordinator).stream().map(this::getHost).toList();
    List<Host> otherHosts =
        listReplicaNodeIds(runningCoordinator).stream().map(this::getHost).toList();
    List<Host.Image> images = oldHosts.stream().map(Host::takeImage).toList();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, document.shard()));
    commitOn(stoppedCoordinator, first, document);
    world.runFor(100);
    cluster.hosts().subList(6, 9).forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    stopCoordinator();
    lostCommits.cancel();
    oldHosts.forEach(host -> rebootOnImage(host, images.get(oldHosts.indexOf(host))));
    // Every record of the commit is unreachable, and so is its other part.
    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    commitOn(runningCoordinator, otherDocument);

    startAllNodes();
    world.runFor(3_000);
    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    assertThat(readOn(runningCoordinator, otherDocument)).isEmpty();
    assertThat(getNodeWarnings(otherHosts.getFirst(), otherHosts.getFirst()))
        .contains(stoppedCoordinator + " has lost a commit");

    stopCoordinator();
    otherHosts.forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(10_000);
    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    assertThat(readOn(runningCoordinator, otherDocument)).isEmpty();
  }

  @Test
  void otherCoordinatorShardServesNoHalfTransactionRightAfterAPartition() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Integer> oldIds = listReplicaNodeIds(stoppedCoordinator);
    List<Host.Image> images = oldIds.stream().map(nodeId -> getHost(nodeId).takeImage()).toList();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, document.shard()));
    commitOn(stoppedCoordinator, first, document);
    world.runFor(100);
    stopCoordinator();
    lostCommits.cancel();
    network.partition(oldIds, List.of(6, 7, 8));
    oldIds.forEach(nodeId -> rebootOnImage(getHost(nodeId), images.get(oldIds.indexOf(nodeId))));

    network.heal();

    List<Long> counts = readOn(runningCoordinator, first, document);
    assertAll(() -> assertThat(counts).isNotEqualTo(List.of(1L, 0L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorShardOnOldImagesAbortsNoInheritedPrepareOfAnAppliedCommit(boolean isRowPrepared) {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Integer> oldIds = listReplicaNodeIds(stoppedCoordinator);
    List<Host.Image> images = oldIds.stream().map(nodeId -> getHost(nodeId).takeImage()).toList();
    ShardId prepared = isRowPrepared ? first.shard() : document.shard();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, prepared));
    commitOn(stoppedCoordinator, first, document);
    world.runFor(100);
    stopCoordinator();
    lostCommits.cancel();
    (isRowPrepared ? ROW_NODE_IDS : DOCUMENT_NODE_IDS)
        .forEach(nodeId -> getHost(nodeId).machine().restart(CrashMode.PROCESS_KILL));
    network.partition(oldIds, isRowPrepared ? DOCUMENT_NODE_IDS : ROW_NODE_IDS);
    rebootOnImages(oldIds, images);

    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    assertThat(readOn(runningCoordinator, second)).containsExactly(0L);
  }

  @Test
  void powerLossLocksOnlyTheKeysOfAttemptsThatWroteToAStoppedShard() {
    startWithDisjointCoordinators();
    Tally lockedDocument = createTallyInOtherStore();
    Tally loneDocument = createTallyInOtherStore();
    Tally document = createTallyInOtherStore();
    Tally otherDocument = createTally(new ShardId(Role.DOCUMENT, 1));
    Cancellable lostVotes = network.drop(matchEndpoint(Endpoint.COORDINATOR, stoppedCoordinator));
    var _ = submit(createIdOn(stoppedCoordinator), first.increment(), lockedDocument.increment());
    var _ = submit(createIdOn(stoppedCoordinator), loneDocument.increment());
    var _ = submit(createIdOn(stoppedCoordinator), document.increment(), otherDocument.increment());
    world.runFor(100);
    assertThat(countPreparedAttempts()).isEqualTo(5);
    stopAllNodes();
    lostVotes.cancel();
    cluster.hosts().stream()
        .filter(host -> !ROW_NODE_IDS.contains(host.id()))
        .forEach(host -> host.machine().start());
    world.runFor(10_000);

    assertThat(readOn(runningCoordinator, loneDocument, document, otherDocument))
        .containsExactly(0L, 0L, 0L);
    startAllNodes();
    world.runFor(5_000);
    assertThat(readOn(runningCoordinator, first, lockedDocument)).containsExactly(0L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"8, 8", "7, 8", "6, 2"})
  void powerLossLeavesNoAttemptWaitingForAShardThatItDidNotWrite(
      int clusterVersion, int voterCount) {
    documentShardCount = voterCount;
    bootCluster(StoreKind.ROWS);
    for (Host host : cluster.hosts()) {
      host.machine().installRelease(clusterVersion);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    createTallies();
    assertThat(getStatus(getGateway()).clusterVersion()).isEqualTo(clusterVersion);
    Tally[] documents =
        IntStream.range(0, voterCount)
            .mapToObj(index -> createTally(new ShardId(Role.DOCUMENT, index)))
            .toArray(Tally[]::new);
    Cancellable lostVotes = prepareWithoutVotes(documents);
    stopAllNodes();
    lostVotes.cancel();
    cluster.hosts().stream()
        .filter(host -> !host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().start());
    world.runFor(10_000);

    if (!Feature.RESTART_EPOCHS.isEnabledAt(clusterVersion)) {
      // Without an epoch, nothing would compare the shards with a member that returns later.
      assertThat(tryReadCounts(documents)).isEmpty();
      startAllNodes();
      world.runFor(5_000);
    }
    assertThat(tryReadCounts(documents)).hasSize(voterCount).containsOnly(0L);
  }

  @Test
  void failoverAbortsAnAttemptThatBeganAfterThePowerLossWithoutItsOtherVoters() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();

    getHost(8).machine().crash(CrashMode.POWER_LOSS);
    cluster.hosts().subList(0, 3).forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(10_000);
    Cancellable lostVotes = prepareWithoutVotes(first, document);
    cluster.hosts().subList(3, 6).forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    cluster.hosts().subList(0, 3).forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    lostVotes.cancel();
    world.runFor(10_000);

    assertThat(tryReadCounts(document)).containsExactly(0L);
  }

  @Test
  void oldImagesServeNoHalfTransactionWhileTheyReachNeitherTheOtherVoterNorItsCoordinator() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Host.Image> images = ROW_NODE_IDS.stream().map(id -> getHost(id).takeImage()).toList();
    commitOn(stoppedCoordinator, first, document);
    world.runFor(300);
    stopCoordinator();
    network.partition(ROW_NODE_IDS, DOCUMENT_NODE_IDS);
    rebootOnImages(ROW_NODE_IDS, images);

    List<Long> counts = readOn(runningCoordinator, first, document);

    assertThat(counts).isEmpty();
    commitOn(runningCoordinator, document);
  }

  @Test
  void oldImagesServeNoHalfTransactionWhoseCommitReachesTheOtherVoterLater() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Host.Image> images = ROW_NODE_IDS.stream().map(id -> getHost(id).takeImage()).toList();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, document.shard()));
    commitOn(stoppedCoordinator, first, document);
    network.partition(ROW_NODE_IDS, listReplicaNodeIds(stoppedCoordinator));
    rebootOnImages(ROW_NODE_IDS, images);
    lostCommits.cancel();
    world.runFor(3_000);

    List<Long> counts = readOn(runningCoordinator, first, document);

    assertAll(() -> assertThat(counts).isNotEqualTo(List.of(0L, 1L)));
  }

  @Test
  void imagesOfAllFoundersStopWhenALaterMemberReturns() {
    nodeRoles = Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    startCluster(StoreKind.ROWS);
    List<Integer> founderIds = List.of(0, 1, 2);
    List<Host.Image> images = founderIds.stream().map(id -> getHost(id).takeImage()).toList();
    addNodes(1, nodeRoles.getFirst());
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    getHost(3).machine().crash(CrashMode.POWER_LOSS);
    rebootOnImages(founderIds, images);
    world.runFor(5_000);
    getHost(3).machine().start();
    world.runFor(5_000);

    Reply reply = call(createOneShot(createId(), SHORT_TIMEOUT_MS, first.read()));

    assertAll(() -> assertThat(reply.results().stream().map(Tally::parseCount)).doesNotContain(0L));
  }

  @Test
  void clusterStopsIfACoordinatorShardGetsItsCurrentDisksAfterItsOldImagesHaveServed() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();

    runOldImagesAfterCommit(document);

    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
  }

  @Test
  void commitThatOldImagesHaveAbortedIsReportedAsLostOnceTheCurrentDisksReturn() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();

    runOldImagesAfterCommit(document, first);

    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    assertThat(readOn(runningCoordinator, document)).isEmpty();
    assertThat(salvageWithout())
        .anyMatch(loss -> loss.contains(stoppedCoordinator + " has lost a commit"));
  }

  @Test
  void replicaWithOutdatedProbeAnswersReportsNoLossAtAnElection() {
    startCluster(StoreKind.DOCUMENTS);
    List<Host> coordinators = cluster.hosts().subList(0, 3);
    Host probing = coordinators.getLast();
    // A probe does not end while a member that its node hears has not answered the survey.
    Cancellable ownSurvey = network.drop(matchSender(probing).and(matchReceiver(getHost(8))));
    Cancellable allSurveys =
        network.drop(matchReceiver(getHost(8)).and(envelope -> envelope.senderNodeId() < 3));
    coordinators.forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(2_000);
    network.drop(matchEndpoint(Endpoint.RAFT, COORDINATOR).and(matchReceiver(probing)));
    allSurveys.cancel();
    world.runFor(5_000);
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    ownSurvey.cancel();
    world.runFor(3_000);

    Host leader = getLeader(COORDINATOR);
    leader.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(1_000);
    leader.machine().start();
    world.runFor(1_500);

    assertThat(getNodeWarnings(getHost(3), getHost(3))).doesNotContain("has lost a commit");
    assertThat(tryReadCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void clusterServesAgainOnceACoordinatorShardHasItsCurrentDisks() {
    startWithDisjointCoordinators();
    List<Host> oldHosts =
        listReplicaNodeIds(stoppedCoordinator).stream().map(this::getHost).toList();
    List<Host.Image> images = oldHosts.stream().map(Host::takeImage).toList();
    commitOn(stoppedCoordinator, first);
    world.runFor(300);
    stopCoordinator();
    List<Host.Image> currentImages = oldHosts.stream().map(Host::takeImage).toList();
    oldHosts.forEach(host -> rebootOnImage(host, images.get(oldHosts.indexOf(host))));
    assertThat(readOn(stoppedCoordinator, first)).isEmpty();
    assertThat(readOn(runningCoordinator, first)).containsExactly(1L);

    stopAllNodes();
    oldHosts.forEach(host -> host.restoreImage(currentImages.get(oldHosts.indexOf(host))));
    startAllNodes();
    world.runFor(10_000);

    assertThat(readOn(stoppedCoordinator, first)).containsExactly(1L);
    assertThat(readOn(runningCoordinator, first)).containsExactly(1L);
  }

  /** Returns an empty list if the cluster refuses the read. */
  private List<Long> readOn(ShardId coordinator, Tally... tallies) {
    Operation[] reads = Stream.of(tallies).map(Tally::read).toArray(Operation[]::new);
    return call(createOneShot(createIdOn(coordinator), 2_000, reads)).results().stream()
        .map(Tally::parseCount)
        .toList();
  }

  /** Nodes 0 to 5 are coordinators, 6 to 8 hold the rows and 9 to 11 the documents. */
  private void startWithDisjointCoordinators() {
    coordinatorShardCount = 2;
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR)));
    ALL_ROLES.forEach(role -> nodeRoles.addAll(Collections.nCopies(3, List.of(role))));
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    ShardId other = new ShardId(Role.COORDINATOR, 1);
    boolean holdsMetadata =
        listReplicaNodeIds(COORDINATOR).stream()
                .filter(listReplicaNodeIds(ShardId.METADATA)::contains)
                .count()
            > 1;
    stoppedCoordinator = holdsMetadata ? other : COORDINATOR;
    runningCoordinator = holdsMetadata ? COORDINATOR : other;
    assertThat(listReplicaNodeIds(COORDINATOR))
        .doesNotContainAnyElementsOf(listReplicaNodeIds(other));
  }

  /**
   * Commits {@code tallies}, of which the first stays prepared. Runs their coordinator shard on old
   * images while the row nodes are down, and then all nodes on their current disks.
   */
  private void runOldImagesAfterCommit(Tally... tallies) {
    List<Host> oldHosts =
        listReplicaNodeIds(stoppedCoordinator).stream().map(this::getHost).toList();
    List<Host.Image> images = oldHosts.stream().map(Host::takeImage).toList();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, tallies[0].shard()));
    commitOn(stoppedCoordinator, tallies);
    world.runFor(100);
    cluster.hosts().subList(6, 9).forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    stopCoordinator();
    lostCommits.cancel();
    List<Host.Image> currentImages = oldHosts.stream().map(Host::takeImage).toList();
    oldHosts.forEach(host -> rebootOnImage(host, images.get(oldHosts.indexOf(host))));

    stopCoordinator();
    oldHosts.forEach(host -> host.restoreImage(currentImages.get(oldHosts.indexOf(host))));
    startAllNodes();
    world.runFor(5_000);
  }

  /** Prepares one attempt on {@code tallies}, and drops its votes until the result is canceled. */
  private Cancellable prepareWithoutVotes(Tally... tallies) {
    Cancellable lostVotes = network.drop(matchEndpoint(Endpoint.COORDINATOR, COORDINATOR));
    var _ = submit(createId(), Stream.of(tallies).map(Tally::increment).toArray(Operation[]::new));
    world.runFor(100);
    assertThat(countPreparedAttempts()).isEqualTo(tallies.length);
    return lostVotes;
  }

  private void rebootOnImages(List<Integer> nodeIds, List<Host.Image> images) {
    nodeIds.forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    nodeIds.forEach(nodeId -> rebootOnImage(getHost(nodeId), images.get(nodeIds.indexOf(nodeId))));
  }

  private void stopCoordinator() {
    listReplicaNodeIds(stoppedCoordinator)
        .forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
  }

  private void commitOn(ShardId coordinator, Tally... tallies) {
    Operation[] increments = Stream.of(tallies).map(Tally::increment).toArray(Operation[]::new);
    assertThat(call(createOneShot(createIdOn(coordinator), 2_000, increments)).status())
        .isEqualTo(Status.COMMITTED);
  }
}
