package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.node.ExternalDatabases;
import io.twofold.replication.external.NodeLease;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of the data directories that reaches the databases, but no original node (R56, R57). */
final class IsolatedCopyTest extends ScriptedCluster {
  private static final int STEP_MS = 20;

  private final SimulatedWorld copyWorld = new SimulatedWorld(2);
  private final Set<Integer> haltedCopyIds = new TreeSet<>();
  private SimulatedCluster copy;
  private Tally document;
  private long commitCount;

  @BeforeEach
  void copyDirectories() {
    startCluster(StoreKind.ROWS, "row_store_servers=1", "document_store_servers=1");
    document = createTallyInOtherStore();
    world.runFor(2_000);
    copy =
        new SimulatedCluster(
            copyWorld,
            cluster.config(),
            1,
            new ExternalDatabases(
                List.copyOf(cluster.listRowDatabases()), _ -> cluster.getDocumentDatabase()));
    for (Host host : copy.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.setDirectoryPath("/copy");
      host.restoreImage(cluster.hosts().get(host.id()).takeImage());
    }
    copyWorld.setHaltHandler(
        (machine, cause) -> {
          assertThat(cause).hasMessageContaining("this data directory is a copy");
          haltedCopyIds.add(machine.id());
          copyWorld.schedule(200, machine::start);
        });
  }

  @Test
  void copyOfAStoppedQuorumChangesNothing() {
    List<Host> storeHosts =
        cluster.hosts().stream().filter(host -> !host.config().canHold(Role.COORDINATOR)).toList();
    crashHosts(storeHosts, CrashMode.POWER_LOSS);
    startHosts(copy.hosts());
    runBothFor(10_000);
    assertThat(haltedCopyIds).containsExactly(0, 1, 2);

    startHosts(storeHosts);
    runBothFor(6_000);
    assertOriginalIsIntact();
    assertThat(haltedCopyIds).hasSize(9);
  }

  @Test
  void restartingCopyDoesNotTakeOverWhileAllOriginalsAreDown() {
    startHosts(copy.hosts());
    runBothFor(5_000);
    crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
    runBothFor(10_000);

    startHosts(cluster.hosts());
    runBothFor(6_000);
    assertOriginalIsIntact();
  }

  @Test
  void copyWithoutAQuorumDoesNotTakeOverWhileAllOriginalsAreDown() {
    crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
    startHosts(copy.hosts().stream().filter(host -> host.id() % 3 == 0).toList());
    runBothFor(6_000);

    startHosts(cluster.hosts());
    runBothFor(10_000);
    assertThat(haltedCopyIds).containsExactly(0, 3, 6);
    assertOriginalIsIntact();
  }

  @Test
  void copyThatStartsWhileAllOriginalsAreDownChangesNothing() {
    crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
    startHosts(copy.hosts());
    runBothFor(20_000);
    startHosts(cluster.hosts());
    runBothFor(10_000);

    assertThat(haltedCopyIds).hasSize(9);
    assertOriginalIsIntact();
  }

  @Test
  void movedClusterServesOnceAnOperatorAcceptsTheMoveOnOneNode() throws IOException {
    crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
    cluster.hosts().forEach(host -> host.setDirectoryPath("/moved"));
    startHosts(cluster.hosts());
    world.runFor(20_000);
    assertThat(call(createOneShot(createId(), 1_000, first.increment())).error().message())
        .contains("create the file accept-move");

    SimulatedDisk disk = getGateway().machine().disk();
    disk.open(NodeLease.ACCEPT_MOVE_FILE_NAME).close();
    world.runFor(8_000);

    assertOriginalIsIntact();
    assertThat(disk.list("")).doesNotContain(NodeLease.ACCEPT_MOVE_FILE_NAME);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_000})
  void formerDirectoriesElectNoNodeThatARollingMoveHasLeftBehind(long delayMs) {
    startTwins(leaveNodesBehind());
    runBothFor(delayMs);

    startHosts(copy.hosts());
    runBothFor(10_000);

    assertThat(haltedCopyIds).containsExactly(0, 1, 3, 4, 6, 7);
    assertOriginalIsIntact();
  }

  @Test
  void formerDirectoriesChangeNothingWhileTheMovedNodesAreStopped() {
    List<Host> unmoved = leaveNodesBehind();
    assertOriginalIsIntact();
    crashHosts(cluster.hosts(), CrashMode.PROCESS_KILL);
    startTwins(unmoved);
    startHosts(copy.hosts());
    runBothFor(15_000);
    crashHosts(copy.hosts(), CrashMode.POWER_LOSS);

    startHosts(cluster.hosts());
    world.runFor(8_000);

    assertThat(cluster.hosts()).allMatch(host -> host.machine().isRunning());
    assertOriginalIsIntact();
  }

  @Test
  void formerDirectoriesThatStartDuringAnOutageOfTheDatabasesServeNoStaleRead() {
    startFormerDirectoriesDuringOutage();

    Reply reply = readFromCopy();

    assertThat(reply.results()).isEmpty();
    assertThat(waitForCopy(copy.listGateways().getFirst().node().cluster().getStatus()).shards())
        .allMatch(shard -> shard.warnings().toString().contains("lacks a start of this node"));
    crashHosts(copy.hosts(), CrashMode.POWER_LOSS);
    startHosts(cluster.hosts());
    world.runFor(8_000);
    assertThat(readCounts(first)).containsExactly(2L);
  }

  @Test
  void formerDirectoriesThatRestartAfterAnOutageOfTheDatabasesServeNoStaleRead() {
    startFormerDirectoriesDuringOutage();
    copy.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));

    Reply reply = readFromCopy();

    assertAll(() -> assertThat(reply.results()).map(Tally::parseCount).doesNotContain(1L));
  }

  @Test
  void currentDirectoryThatReturnsBesideAFormerOneServesNoStaleRead() {
    startFormerDirectoriesDuringOutage();
    Host current = cluster.hosts().get(3);
    Host twin = copy.hosts().get(3);
    twin.machine().crash(CrashMode.POWER_LOSS);
    twin.setDirectoryPath("/moved");
    twin.restoreImage(current.takeImage());
    twin.machine().start();

    Reply reply = readFromCopy();

    assertAll(() -> assertThat(reply.results()).map(Tally::parseCount).doesNotContain(1L));
  }

  @Test
  void clusterThatMovesBackServesOnceAnOperatorAcceptsThatOnOneNode() throws IOException {
    for (String path : List.of("/moved", "/data")) {
      crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
      cluster.hosts().forEach(host -> host.setDirectoryPath(path));
      startHosts(cluster.hosts());
      getGateway().machine().disk().open(NodeLease.ACCEPT_MOVE_FILE_NAME).close();
      world.runFor(12_000);
      assertOriginalIsIntact();
    }
  }

  @Test
  void nodesMoveAndMoveBackAsSoonAsTheClusterIsSettled() {
    for (String path : List.of("/moved", "/data")) {
      for (Host host : cluster.hosts()) {
        host.machine().crash(CrashMode.POWER_LOSS);
        world.runFor(1_000);
        long startMs = world.nowMs();
        host.setDirectoryPath(path);
        host.machine().start();
        cluster.waitUntilSettled();
        assertThat(world.nowMs() - startMs).isGreaterThan(NodeLease.TIMEOUT.toMillis());
      }
      crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
      startHosts(cluster.hosts());
      world.runFor(8_000);
      assertOriginalIsIntact();
    }
  }

  @Test
  void majorityThatMovesBackDuringAnOutageResumesAlone() {
    List<Host> unmoved = leaveNodesBehind();
    List<Host> moved = cluster.hosts().stream().filter(host -> !unmoved.contains(host)).toList();
    crashHosts(moved, CrashMode.POWER_LOSS);
    moved.forEach(host -> host.setDirectoryPath("/data"));
    runDuringOutage(() -> startHosts(cluster.hosts()), world);

    world.runFor(NodeLease.TIMEOUT_AFTER_FAILURE.toMillis() + 5_000);

    assertOriginalIsIntact();
  }

  @Test
  void majorityThatMovesBackOneAtATimeDuringAnOutageResumesAlone() {
    List<Host> moved = cluster.hosts().subList(3, 5);
    moveOneAtATime(moved, "/moved");

    runDuringOutage(() -> moveOneAtATime(moved, "/data"), world);
    world.runFor(NodeLease.TIMEOUT_AFTER_FAILURE.toMillis() + 5_000);

    cluster.hosts().get(5).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertOriginalIsIntact();
  }

  @Test
  void movedClusterResumesAloneAfterARebootDuringAnOutage() {
    leaveNodesBehind();
    crashHosts(cluster.hosts(), CrashMode.POWER_LOSS);
    cluster.hosts().get(3).setDirectoryPath("/data");

    runDuringOutage(() -> startHosts(cluster.hosts()), world);
    world.runFor(NodeLease.TIMEOUT_AFTER_FAILURE.toMillis() + 5_000);

    assertOriginalIsIntact();
  }

  @Test
  void majorityThatMovesBackAtOnceResumesAlone() {
    List<Host> unmoved = leaveNodesBehind();
    List<Host> moved = cluster.hosts().stream().filter(host -> !unmoved.contains(host)).toList();
    crashHosts(moved, CrashMode.POWER_LOSS);
    moved.forEach(host -> host.setDirectoryPath("/data"));
    startHosts(cluster.hosts());
    world.runFor(8_000);

    assertOriginalIsIntact();
  }

  @Test
  void rebootedNodeInAPartitionWaitsAndDoesNotHalt() {
    Host rebooted = getLeader(first.shard());
    var partition =
        network.hold(
            envelope ->
                (envelope.senderNodeId() == rebooted.id())
                    != (envelope.receiverNodeId() == rebooted.id()));
    rebooted.machine().restart(CrashMode.POWER_LOSS);
    world.runFor(8_000);

    partition.release();
    cluster.waitUntilSettled();
    assertOriginalIsIntact();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void originalSurvivesRandomRestartsAndOutagesWhileCopiesStart(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 3; round++) {
      int survivorId = random.nextInt(9);
      List<Host> stopped =
          cluster.hosts().stream()
              .filter(host -> host.id() != survivorId && random.nextInt(4) > 0)
              .toList();
      crashHosts(stopped, random.nextBoolean() ? CrashMode.POWER_LOSS : CrashMode.PROCESS_KILL);
      Runnable repair = cluster.listRowDatabases().getFirst().failCalls(50 * random.nextInt(3));
      startHosts(copy.hosts().stream().filter(_ -> random.nextInt(3) > 0).toList());
      runBothFor(random.nextInt(8_000));
      repair.run();
      startHosts(stopped);
      runBothFor(3_000);
      assertOriginalIsIntact();
    }
  }

  /** Moves two nodes of each role, one at a time. Then stops the others, and returns them. */
  private List<Host> leaveNodesBehind() {
    List<Host> unmoved = cluster.hosts().stream().filter(host -> host.id() % 3 == 2).toList();
    moveOneAtATime(
        cluster.hosts().stream().filter(host -> !unmoved.contains(host)).toList(), "/moved");
    assertOriginalIsIntact();
    world.runFor(2_000);
    crashHosts(unmoved, CrashMode.PROCESS_KILL);
    return unmoved;
  }

  private void moveOneAtATime(List<Host> hosts, String path) {
    for (Host host : hosts) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.setDirectoryPath(path);
      host.machine().start();
      world.runFor(4_000);
    }
  }

  /** The former directories and the unmoved nodes lack the second increment of {@link #first}. */
  private void startFormerDirectoriesDuringOutage() {
    List<Host> unmoved = leaveNodesBehind();
    world.runFor(2_000);
    commit(first.increment());
    crashHosts(cluster.hosts(), CrashMode.PROCESS_KILL);
    runDuringOutage(
        () -> {
          startTwins(unmoved);
          startHosts(copy.hosts());
        },
        copyWorld);
  }

  /** Fails all calls to the databases during {@code action} and the next 5 s of its world. */
  private void runDuringOutage(Runnable action, SimulatedWorld actionWorld) {
    List<Runnable> repairs =
        List.of(
            cluster.listRowDatabases().getFirst().failCalls(100),
            cluster.getDocumentDatabase().failCalls(100));
    action.run();
    actionWorld.runFor(5_000);
    repairs.forEach(Runnable::run);
  }

  /** Reads {@link #first} once every timeout of the lease has passed. */
  private Reply readFromCopy() {
    copyWorld.runFor(NodeLease.TIMEOUT_AFTER_FAILURE.toMillis() + 5_000);
    CompletableFuture<Reply> read =
        copy.listGateways()
            .getFirst()
            .node()
            .transactions()
            .submit(createOneShot(createId(), 2_000, first.read()));
    return waitForCopy(read);
  }

  private <T> T waitForCopy(CompletableFuture<T> future) {
    while (!future.isDone()) {
      world.runFor(STEP_MS);
      copyWorld.runFor(STEP_MS);
    }
    return future.join();
  }

  /** Makes the copy the former directories, beside the stopped {@code unmoved} nodes. */
  private void startTwins(List<Host> unmoved) {
    copy.hosts().forEach(host -> host.setDirectoryPath("/data"));
    for (Host host : unmoved) {
      Host twin = copy.hosts().get(host.id());
      twin.restoreImage(host.takeImage());
      twin.setBootId(host.machine().getBootId());
      twin.machine().start();
    }
  }

  /** Also sends the copy transactions, which must not reach the databases. */
  private void runBothFor(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      if (elapsedMs % 500 == 0) {
        for (Host gateway : copy.listGateways()) {
          for (Tally tally : List.of(first, document)) {
            var _ =
                gateway
                    .node()
                    .transactions()
                    .submit(createOneShot(createId(), 1_000, tally.increment()));
          }
        }
      }
      world.runFor(STEP_MS);
      copyWorld.runFor(STEP_MS);
    }
  }

  private void assertOriginalIsIntact() {
    commit(first.increment(), document.increment());
    commitCount++;
    assertThat(readCounts(first, document)).containsExactly(commitCount, commitCount);
  }

  private static void crashHosts(List<Host> hosts, CrashMode mode) {
    hosts.forEach(host -> host.machine().crash(mode));
  }

  private static void startHosts(List<Host> hosts) {
    hosts.forEach(host -> host.machine().start());
  }
}
