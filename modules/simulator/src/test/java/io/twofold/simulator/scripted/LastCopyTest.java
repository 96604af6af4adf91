package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair, a start or a salvage destroys no log or checkpoint that may be the last copy. */
final class LastCopyTest extends RecoverableCluster {
  /** Enough to reclaim the log, so that its shards need their checkpoints. */
  private static final int COMMIT_COUNT = 1_200;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void startWithoutTheCheckpointVolumeLosesNoCommit(int nodeCount) {
    nodeRoles = Collections.nCopies(nodeCount, ALL_ROLES);
    replicationFactor = nodeCount;
    startCluster(StoreKind.ROWS);
    commitIncrements(COMMIT_COUNT);
    stopAllNodes();
    List<MemoryStorageEngine> volumes =
        cluster.hosts().stream().map(host -> host.engine().copy()).toList();
    cluster.hosts().forEach(host -> mountVolume(host, new MemoryStorageEngine()));
    startAllNodes();
    world.runFor(8_000);
    assertThat(tryReadCounts(first)).isEmpty();

    stopAllNodes();
    cluster.hosts().forEach(host -> mountVolume(host, volumes.get(host.id())));
    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, second))
        .containsExactly((long) COMMIT_COUNT, (long) COMMIT_COUNT);
  }

  @Test
  void logThatWasRepairedWithoutARestartSurvivesTheNextDiskFailure() throws IOException {
    startThreeNodes("log_cache_size=2KiB");
    Host repaired = getLeader(first.shard());
    Host emptied = getHost((repaired.id() + 1) % 3);
    Host lagging = getHost((repaired.id() + 2) % 3);
    lagging.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    commitIncrements(5);
    world.runFor(1_000);
    damageAllRecords(repaired);
    lagging.machine().start();
    world.runFor(1_000);
    cluster.waitUntilSettled();
    assertThat(world.getCounter("twofold.log.repairs")).isPositive();

    lagging.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    commitIncrements(1);
    stopAllNodes();
    emptied.eraseDisk();
    startAllNodes();
    world.runFor(8_000);

    assertThat(tryReadCounts(first, second)).containsExactly(6L, 6L);
  }

  /** The two other replicas cannot serve, so only the damaged one has the last commit. */
  @Test
  void damagedEntryCostsNoCommitOfItsReplica() throws IOException {
    startThreeNodes("log_cache_size=2KiB");
    Host damaged = getLeader(first.shard());
    Host lost = getHost((damaged.id() + 1) % 3);
    Host lagging = getHost((damaged.id() + 2) % 3);
    lagging.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    commitIncrements(5);
    world.runFor(1_000);
    lost.machine().crash(CrashMode.POWER_LOSS);
    damageAllRecords(damaged);
    lagging.machine().start();
    world.runFor(10_000);

    assertThat(world.getCounter("twofold.log.repairs")).isPositive();
    assertThat(tryReadCounts(first, second)).containsExactly(5L, 5L);
  }

  @Test
  void damageThatARecoveryReadsIsRepairedWithoutAHalt() throws IOException {
    nodeRoles = Collections.nCopies(3, ALL_ROLES);
    startCluster(StoreKind.ROWS);
    commitIncrements(5);
    getHost(2).machine().crash(CrashMode.POWER_LOSS);
    getHost(1).machine().crash(CrashMode.POWER_LOSS);
    getHost(0).machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    damageAllRecords(getHost(0));

    var recovery = requestRecovery(getHost(0), true, getHost(1), getHost(2));
    cluster.waitUntil("the recovery ends", 60_000, recovery::isDone);
    world.runFor(3_000);

    assertThat(world.getCounter("twofold.log.repairs")).isPositive();
    assertThat(salvageWithout(getHost(1), getHost(2))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithADamagedAndAnEmptyReplicaStops(boolean areOtherShardsDown) {
    startCluster(StoreKind.ROWS);
    commitIncrements(2 * COMMIT_COUNT);
    getHost(5).machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    commitIncrements(1);
    // The witness of the lagging replica spares it the probe.
    cluster.hosts().stream()
        .filter(host -> host.id() != 5)
        .forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    getHost(3).engine().damageDatabases();
    getHost(4).eraseDisk();
    if (areOtherShardsDown) {
      List.of(3, 4, 5).forEach(nodeId -> getHost(nodeId).machine().start());
      world.runFor(5_000);
    }
    startAllNodes();
    world.runFor(10_000);

    assertThat(getWarnings(getGateway(), first.shard()))
        .contains("node-3: catching up from index 0");
    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getHost(3).engine().listQuarantinedDatabases()).contains(first.shard().toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldImagesThatStartFirstStopOnceAnotherShardReturns(boolean areOtherNodesRunning)
      throws IOException {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> rowHosts = cluster.hosts().subList(3, 6);
    List<Host.Image> images = rowHosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());
    world.runFor(300);
    if (areOtherNodesRunning) {
      network.partition(List.of(3, 4, 5), List.of(0, 1, 2, 6, 7, 8));
    } else {
      stopAllNodes();
    }
    rowHosts.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    rowHosts.forEach(host -> rebootOnImage(host, images.get(host.id() - 3)));

    rowHosts.forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);

    network.heal();
    startAllNodes();
    assertThat(tryReadCounts(first, document)).isEmpty();
    world.runFor(5_000);
    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(tryReadCounts(document)).containsExactly(1L);
    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");

    rowHosts.forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(5_000);
    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(salvageWithout()).anyMatch(loss -> loss.contains("row-0: the entries after"));
    assertThat(countBackedUpRows()).isEqualTo(2);
  }

  @Test
  void oldImagesStopBeforeTheUpgradeIsFinalized() {
    bootCluster(StoreKind.ROWS);
    for (Host host : cluster.hosts()) {
      host.machine().installRelease(6);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    createTallies();
    assertThat(getStatus(getGateway()).clusterVersion()).isEqualTo(6);
    Tally document = createTallyInOtherStore();
    List<Host> rowHosts = cluster.hosts().subList(3, 6);
    List<Host.Image> images = rowHosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());
    world.runFor(300);
    stopAllNodes();
    cluster.hosts().forEach(host -> host.machine().installRelease(7));
    rowHosts.forEach(host -> rebootOnImage(host, images.get(host.id() - 3)));

    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void replicasThatWereCopiedBySnapshotAlsoStopOnceAnotherShardReturns() {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> hosts = cluster.hosts().subList(0, 3);
    List<Host.Image> images = hosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());
    world.runFor(300);
    stopAllNodes();
    hosts.forEach(host -> rebootOnImage(host, images.get(host.id())));
    commitIncrements(COMMIT_COUNT);
    for (Host host : hosts.subList(0, 2)) {
      rebootOnEmptyDisk(host);
      world.runFor(10_000);
    }
    assertThat(world.getCounter("twofold.raft.snapshots.installed")).isPositive();

    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(hosts)
        .allMatch(host -> getNodeWarnings(host, host).matches("stopped: .* has lost a commit.*"));
  }

  @Test
  void replicasThatRepairedTheirLogsAlsoStopOnceAnotherShardReturns() throws IOException {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> hosts = cluster.hosts().subList(0, 3);
    List<Host.Image> images = hosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());
    world.runFor(300);
    stopAllNodes();
    hosts.forEach(host -> rebootOnImage(host, images.get(host.id())));
    commitIncrements(2 * COMMIT_COUNT);
    for (Host host : hosts.subList(0, 2)) {
      host.machine().crash(CrashMode.PROCESS_KILL);
      host.machine().disk().flipBit(listLogFiles(host, ".wal").getFirst(), 10);
      host.machine().start();
      world.runFor(10_000);
    }

    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatMovedOrLostTheirLogsAlsoStopOnceAnotherShardReturns(boolean isMoved)
      throws IOException {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW);
    nodeRoles = new ArrayList<>(Collections.nCopies(3, roles));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> hosts = List.copyOf(cluster.hosts().subList(0, 3));
    List<Host.Image> images = hosts.stream().map(Host::takeImage).toList();
    commit(first.increment(), document.increment());
    world.runFor(300);
    stopAllNodes();
    hosts.forEach(host -> rebootOnImage(host, images.get(host.id())));
    commitIncrements(2 * COMMIT_COUNT);
    if (isMoved) {
      List<ClusterChange.NewNode> added =
          hosts.stream().map(_ -> cluster.startJoiningHost(roles).config().toNewNode()).toList();
      ClusterService service = getGateway().node().cluster();
      waitFor(service.changeCluster(new ClusterChange.AddNodes(added)));
      waitFor(
          service.changeCluster(
              new ClusterChange.DrainNodes(hosts.stream().map(Host::toString).toList())));
      world.runFor(30_000);
      assertThat(getStatus(getGateway()).shards())
          .flatMap(ClusterStatus.ShardStatus::replicas)
          .doesNotContain("node-0", "node-1", "node-2");
    } else {
      for (Host host : hosts) {
        host.machine().crash(CrashMode.POWER_LOSS);
        for (String path : listLogFiles(host, "")) {
          host.machine().disk().delete(path);
        }
        host.machine().start();
        world.runFor(10_000);
      }
    }
    assertThat(tryReadCounts(first)).containsExactly(2L * COMMIT_COUNT);

    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void oldImagesThatStartFirstServeNoOtherCoordinatorShard() {
    assertOtherCoordinatorShardReadsNothing(false);
  }

  @Test
  void oldImagesThatStartWithAllNodesServeNoOtherCoordinatorShard() {
    assertOtherCoordinatorShardReadsNothing(true);
  }

  private void assertOtherCoordinatorShardReadsNothing(boolean startsTogether) {
    coordinatorShardCount = 2;
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    world.runFor(2_000);
    List<Host> hosts = cluster.hosts().subList(0, 3);
    List<Host.Image> images = hosts.stream().map(Host::takeImage).toList();
    waitFor(submit(createIdOn(COORDINATOR), first.increment(), document.increment()));
    world.runFor(300);
    stopAllNodes();
    if (startsTogether) {
      hosts.forEach(host -> host.restoreImage(images.get(host.id())));
    } else {
      hosts.forEach(host -> rebootOnImage(host, images.get(host.id())));
    }

    startAllNodes();

    for (int attempt = 0; attempt < 5; attempt++) {
      String id = createIdOn(new ShardId(Role.COORDINATOR, 1));
      assertThat(call(createOneShot(id, 2_000, first.read(), document.read())).results()).isEmpty();
      world.runFor(2_000);
    }
  }

  @Test
  void membersThatFirstReturnWithoutTheirVolumesConfirmNothing() {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host> oldHosts = cluster.hosts().subList(0, 3);
    List<Host> lateHosts = cluster.hosts().subList(3, 6);
    List<Host.Image> images = new ArrayList<>(oldHosts.stream().map(Host::takeImage).toList());
    commit(first.increment(), document.increment());
    world.runFor(300);
    stopAllNodes();
    lateHosts.forEach(host -> images.add(host.takeImage()));
    oldHosts.forEach(host -> rebootOnImage(host, images.get(host.id())));
    lateHosts.forEach(this::rebootOnEmptyDisk);
    world.runFor(5_000);

    lateHosts.forEach(host -> rebootOnImage(host, images.get(host.id())));

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  @Test
  void intactShardsThatStartFirstServeEachNodeThatReturnsLater() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    commit(first.increment(), document.increment());
    stopAllNodes();
    cluster.hosts().subList(0, 6).forEach(host -> host.machine().start());
    world.runFor(8_000);
    commit(first.increment());

    startAllNodes();
    world.runFor(3_000);
    cluster.waitUntilSettled();

    assertThat(readCounts(first, document)).containsExactly(2L, 1L);
  }

  @Test
  void salvageContinuesFromTheCheckpointsBesideARepairedLogAndKeepsItsFiles() throws IOException {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.ROW, Role.DOCUMENT)));
    startCluster(StoreKind.ROWS);
    commitIncrements(2 * COMMIT_COUNT);
    stopAllNodes();
    getHost(3).machine().disk().flipBit(listLogFiles(getHost(3), ".wal").getFirst(), 10);
    List.of(0, 3).forEach(nodeId -> getHost(nodeId).machine().start());
    world.runFor(3_000);

    salvageWithout(getHost(1), getHost(2), getHost(4), getHost(5));

    assertThat(countBackedUpRows()).isEqualTo(2);
    assertThat(listLogFiles(getHost(3), ".damaged")).isNotEmpty();
  }

  @Test
  void salvageKeepsTheQuarantinedCheckpoints() {
    startThreeNodes();
    commitIncrements(COMMIT_COUNT);
    stopAllNodes();
    getHost(0).engine().damageDatabases();
    getHost(0).machine().start();
    world.runFor(3_000);

    salvageWithout(getHost(1), getHost(2));
    world.runFor(3_000);

    assertThat(getHost(0).engine().listQuarantinedDatabases()).contains(first.shard().toString());
  }

  private void commitIncrements(int count) {
    for (int index = 0; index < count; index++) {
      commit(first.increment(), second.increment());
    }
  }

  private long countBackedUpRows() throws IOException {
    takeBackup("salvaged");
    return Backup.open(directory.resolve("salvaged")).getManifest().countEntries(Role.ROW);
  }

  private static void mountVolume(Host host, MemoryStorageEngine checkpoints) {
    host.restoreImage(new Host.Image(host.takeImage().files(), checkpoints, false));
  }

  private static void damageAllRecords(Host host) throws IOException {
    SimulatedDisk disk = host.machine().disk();
    for (String path : listLogFiles(host, ".wal")) {
      // The step is shorter than any record.
      for (int position = 0; position < disk.open(path).size(); position += 5) {
        disk.flipBit(path, position);
      }
    }
  }

  private static List<String> listLogFiles(Host host, String suffix) {
    return host.machine().disk().list("log").stream()
        .filter(name -> name.endsWith(suffix))
        .map(name -> "log/" + name)
        .toList();
  }
}
