package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A shard that has resumed without proof compares its log with answers that arrive under load. */
final class LateAnswerTest extends RecoverableCluster {
  /** The kinds of Raft's append and of a snapshot's chunk. */
  private static final Set<Integer> DATA_MESSAGE_KINDS = Set.of(0, 6);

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
    assertThat(readOn(runningCoordinator, document)).hasSize(1);

    startAllNodes();
    world.runFor(3_000);
    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
    assertThat(getNodeWarnings(otherHosts.getFirst(), otherHosts.getFirst()))
        .contains(stoppedCoordinator + " has lost a commit");

    stopCoordinator();
    otherHosts.forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(10_000);
    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "core8-2: the notice of a loss takes a few heartbeats",
      withExceptions = MultipleFailuresError.class)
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

  @Test
  void clusterStopsIfACoordinatorShardGetsItsCurrentDisksAfterItsOldImagesHaveServed() {
    startWithDisjointCoordinators();
    Tally document = createTallyInOtherStore();
    List<Host> oldHosts =
        listReplicaNodeIds(stoppedCoordinator).stream().map(this::getHost).toList();
    List<Host.Image> images = oldHosts.stream().map(Host::takeImage).toList();
    Cancellable lostCommits =
        network.drop(matchRequests(ParticipantRequest.Commit.class, document.shard()));
    commitOn(stoppedCoordinator, first, document);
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

    assertThat(readOn(runningCoordinator, first, document)).isEmpty();
  }

  @Test
  void clusterServesAgainOnceACoordinatorShardHasItsCurrentDisks() {
    startWithDisjointCoordinators();
    List<Host> oldHosts =
        listReplicaNodeIds(stoppedCoordinator).stream().map(this::getHost).toList();
    List<Host.Image> images = oldHosts.stream().map(Host::takeImage).toList();
    commitOn(stoppedCoordinator, first);
    world.runFor(300);
    cluster.hosts().subList(6, 9).forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    stopCoordinator();
    List<Host.Image> currentImages = oldHosts.stream().map(Host::takeImage).toList();
    oldHosts.forEach(host -> rebootOnImage(host, images.get(oldHosts.indexOf(host))));
    startAllNodes();
    world.runFor(3_000);
    assertThat(readOn(runningCoordinator, first)).isEmpty();

    stopAllNodes();
    oldHosts.forEach(host -> host.restoreImage(currentImages.get(oldHosts.indexOf(host))));
    startAllNodes();
    world.runFor(10_000);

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
