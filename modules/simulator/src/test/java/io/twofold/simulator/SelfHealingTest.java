package io.twofold.simulator;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.raft.log.LogSettings;
import io.twofold.raft.log.SharedLog;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.TopologySettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SelfHealingTest {
  private static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
  private static final int KEY_COUNT = 20;

  private SimulatedCluster cluster;
  private SimulatedWorld world;
  private int transactionCount;

  @Test
  void growingFromThreeNodesToSixFormsTwoTriplesAndDeletesTheMovedReplicas() {
    start(3);
    addHosts(3);
    Set<Set<String>> replicaSets = new HashSet<>();
    getStatus(0).shards().forEach(shard -> replicaSets.add(Set.copyOf(shard.replicas())));
    assertThat(replicaSets)
        .containsExactlyInAnyOrder(
            Set.of("node-0", "node-1", "node-2"), Set.of("node-3", "node-4", "node-5"));
    assertThat(world.getCounter("twofold.replicas.deleted")).isEqualTo(3 * 3);
    assertAllKeysPresent(0);
  }

  @Test
  void allFoundersCanBeRemovedAndSwitchedOff() {
    start(3);
    addHosts(3);
    change(3, new ClusterChange.RemoveNodes(List.of("node-0", "node-1", "node-2")));
    cluster.waitUntil("the founders have left", 30_000, () -> getStatus(3).nodes().size() == 3);
    world.runFor(500);
    cluster.hosts().forEach(host -> host.machine().crash(POWER_LOSS));
    cluster.hosts().subList(3, 6).forEach(host -> host.machine().start());
    cluster.waitUntilSettled();
    assertAllKeysPresent(3);
  }

  @Test
  void foundersWithEmptyDisksCauseNoSplitBrainWhileCutOffFromTheMovedShards() {
    start(3);
    addHosts(3);
    change(3, new ClusterChange.DrainNodes(List.of("node-0", "node-1", "node-2")));
    cluster.waitUntil("the founders hold nothing", 30_000, () -> countReplicas(3, "node-0") == 0);
    cluster.waitUntilSettled();
    world.network().partition(List.of(0, 1, 2), List.of(3, 4, 5));
    restartWithEmptyDisks(0, 1, 2);
    world.runFor(5_000);
    assertThat(getStatus(0).shards()).allMatch(shard -> shard.leader() == null);
    assertThat(getStatus(0).toString()).contains("waiting to hear from the cluster");

    world.network().heal();
    cluster.waitUntilSettled();
    assertAllKeysPresent(0);
  }

  @Test
  void metadataShardThatLostEveryDiskIsNotFoundedAgain() {
    start(4);
    restartWithEmptyDisks(0, 1, 2);
    world.runFor(5_000);
    assertThat(cluster.findLeader(cluster.hosts().get(0), ShardId.METADATA)).isEmpty();
    assertThat(getStatus(0).toString()).contains("every replica of the shard is lost");
  }

  @Test
  void emptyMetadataReplicaRejoinsARestartedPeerWhileAnUnrelatedNodeIsDown() {
    start(4);
    getMachine(3).crash(POWER_LOSS);
    getMachine(1).restart(POWER_LOSS);
    restartWithEmptyDisks(0);
    world.runFor(3_000);
    assertThat(cluster.findLeader(cluster.hosts().get(0), ShardId.METADATA)).isPresent();
  }

  @Test
  void nodeReplacesDamagedCheckpointsFromItsPeers() {
    start(3);
    forceCheckpoints();
    Host damaged = cluster.hosts().getFirst();
    damaged.engine().damageDatabases();
    forceCheckpoints();
    assertThat(world.getCounter("twofold.replicas.quarantined")).isPositive();
    // A restart finds the damage in the databases that nothing has read.
    damaged.machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    cluster.waitUntilSettled();
    assertThat(damaged.engine().listQuarantinedDatabases()).isEmpty();

    getMachine(1).crash(POWER_LOSS);
    world.runFor(1_500);
    assertAllKeysPresent(0);
  }

  @Test
  void nodeReplacesADamagedLogFromItsPeers() throws IOException {
    start(3);
    SimulatedNode machine = getMachine(0);
    machine.crash(CrashMode.PROCESS_KILL);
    SimulatedDisk disk = machine.disk();
    for (String name : disk.list(SharedLog.DIRECTORY)) {
      disk.flipBit(SharedLog.DIRECTORY + "/" + name, 10);
    }

    machine.start();
    world.runFor(3_000);

    assertThat(machine.isRunning()).isTrue();
    cluster.waitUntilSettled();
  }

  @Test
  void shardThatIsDamagedOnEveryNodeKeepsItsFilesAndDoesNotServe() {
    start(3);
    forceMetadataCheckpoints();
    forceCheckpoints();
    cluster.hosts().forEach(host -> host.engine().damageDatabases());
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);
    // A shard recovers only if some log still reaches back to its first entry.
    List<String> stoppedShards =
        getStatus(0).shards().stream()
            .filter(shard -> shard.leader() == null)
            .map(shard -> shard.shard().toString())
            .toList();
    assertThat(stoppedShards).contains("metadata-0", "document-0", "document-1");
    for (Host host : cluster.hosts()) {
      assertThat(host.engine().listQuarantinedDatabases())
          .containsExactlyInAnyOrderElementsOf(stoppedShards);
    }
  }

  @Test
  void replicasOfADeadNodeAreRebuiltAndReturnWithIt() {
    start(4);
    getMachine(1).crash(POWER_LOSS);
    cluster.waitUntil("node-1 holds nothing", 30_000, () -> countReplicas(0, "node-1") == 0);
    assertThat(getStatus(0).nodes().get(1).state()).isEqualTo(NodeState.DEAD);

    getMachine(2).crash(POWER_LOSS);
    world.runFor(1_500);
    assertAllKeysPresent(0);

    getMachine(1).start();
    getMachine(2).start();
    cluster.waitUntil("node-1 holds replicas", 30_000, () -> countReplicas(0, "node-1") > 0);
    cluster.waitUntilSettled();
    assertAllKeysPresent(1);
  }

  @Test
  void rollingRestartNeedsNoElectionTimeoutAndLeadersReturn() {
    start(3);
    for (Host host : cluster.hosts()) {
      cluster.waitFor("leadership is handed over", host.node().handOverLeadership());
      world.runFor(50);
      host.machine().crash(CrashMode.PROCESS_KILL);
      assertThat(getStatus((host.id() + 1) % 3).shards())
          .allMatch(shard -> shard.leader() != null && !shard.leader().equals(host.toString()));
      host.machine().start();
      cluster.waitUntilSettled();
    }
    assertThat(world.getCounter("twofold.raft.elections"))
        .isEqualTo(getStatus(0).shards().size() + world.getCounter("twofold.raft.transfers"));
  }

  @Test
  void leadershipsReturnSlowlyToANodeWhoseCompilerIsBusy() {
    start(3, new ShardCounts(1, 1, 9));
    Host host = cluster.hosts().getFirst();
    host.machine().crash(POWER_LOSS);
    world.runFor(1_000);
    host.setCompiling(true);
    host.machine().start();
    world.runFor(2_300);
    assertThat(countDocumentLeaderships("node-0")).isEqualTo(1);

    host.setCompiling(false);
    world.runFor(1_000);
    assertThat(countDocumentLeaderships("node-0")).isEqualTo(3);
  }

  @Test
  void nodeWhoseCompilerIsBusyGetsOneShardAtATimeAndLate() {
    start(3, new ShardCounts(4, 4, 4));
    Host host = cluster.startJoiningHost(ALL_ROLES);
    host.setCompiling(true);
    world.runFor(1_000);
    change(0, new ClusterChange.AddNodes(List.of(host.config().toNewNode())));
    world.runFor(9_000);
    assertThat(countReplicas(0, "node-3")).isZero();
    world.runFor(3_000);
    assertThat(countReplicas(0, "node-3")).isEqualTo(1);

    host.setCompiling(false);
    cluster.waitUntilSettled();
    assertThat(countReplicas(0, "node-3")).isEqualTo(9);
  }

  @Test
  void noNodeGainsLeadershipsWhileItsShardsWaitToMove() {
    start(3, new ShardCounts(1, 1, 12));
    List<ClusterChange.NewNode> nodes = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Host host = cluster.startJoiningHost(ALL_ROLES);
      host.setCompiling(true);
      nodes.add(host.config().toNewNode());
    }
    world.runFor(1_000);
    change(0, new ClusterChange.AddNodes(nodes));
    world.runFor(8_000);
    assertThat(countDocumentLeaderships("node-0")).isEqualTo(4);
  }

  @Test
  void survivorsShareTheLeadershipsOfAFailedNodeEqually() {
    start(3, new ShardCounts(1, 1, 18));
    getMachine(0).crash(POWER_LOSS);
    world.runFor(400);
    assertThat(getStatus(1).shards())
        .filteredOn(shard -> shard.shard().role() == Role.DOCUMENT)
        .filteredOn(shard -> shard.replicas().getFirst().equals("node-0"))
        .extracting(ClusterStatus.ShardStatus::leader)
        .containsExactly("node-1", "node-2", "node-1", "node-2", "node-1", "node-2");
  }

  @Test
  void handoverDelaysTransactionsBrieflyAndFailsNone() {
    start(3);
    List<Long> latenciesMs = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      if (i == 50) {
        cluster.hosts().get(0).node().handOverLeadership();
      }
      long startMs = world.nowMs();
      Operation write = new Operation.DocumentPut("items", "key-" + i, "{}");
      cluster
          .hosts()
          .get(1)
          .node()
          .transactions()
          .submit(new Request.OneShot("write-" + i, List.of(write)))
          .thenAccept(
              reply ->
                  latenciesMs.add(reply.isCommitted() ? world.nowMs() - startMs : Long.MAX_VALUE));
      world.runFor(1);
    }
    world.runFor(1_000);
    assertThat(latenciesMs).hasSize(200).allMatch(latencyMs -> latencyMs < 100);
  }

  @Test
  void shardIsUnsettledWhileNoActiveNodeCanReplaceALeavingOne() {
    start(3);
    Host substitute = cluster.startJoiningHost(ALL_ROLES);
    substitute.machine().crash(POWER_LOSS);
    change(0, new ClusterChange.AddNodes(List.of(substitute.config().toNewNode())));
    change(0, new ClusterChange.RemoveNodes(List.of("node-2")));
    world.runFor(20_000);
    assertThat(getStatus(0).shards()).noneMatch(ClusterStatus.ShardStatus::isSettled);
    assertThat(getStatus(0).shards().getLast().warnings())
        .containsExactly("no active node can take the replica of node-2");

    substitute.machine().start();
    cluster.waitUntil("node-2 has left", 30_000, () -> getStatus(0).isSettled());
    assertThat(countReplicas(0, "node-2")).isZero();
  }

  @Test
  void removedNodeWithAnEmptyDiskReportsItsRemoval() {
    start(4);
    change(0, new ClusterChange.RemoveNodes(List.of("node-2")));
    cluster.waitUntil("node-2 has left", 30_000, () -> getStatus(0).nodes().size() == 3);
    world.runFor(1_000);

    restartWithEmptyDisks(2);
    world.runFor(5_000);

    assertThat(getStatus(2).nodes().get(2).warnings())
        .anyMatch(warning -> warning.contains("this node was removed"));
  }

  @Test
  void statusNamesTheNodesToStart() {
    start(3);
    getMachine(2).crash(POWER_LOSS);
    world.runFor(2_000);
    assertThat(getStatus(0).shards().getLast().warnings())
        .containsExactly("the replicas on node-2 are behind or unreachable");

    getMachine(1).crash(POWER_LOSS);
    world.runFor(2_000);
    assertThat(getStatus(0).shards().getLast().warnings().getFirst())
        .contains("too few replicas are reachable", "start", "node-1", "node-2");
  }

  @Test
  void statusExplainsAStallAndARecoveryEndsIt() {
    start(3);
    getMachine(2).crash(POWER_LOSS);
    getMachine(1).restart(POWER_LOSS);
    world.runFor(3_000);
    assertThat(getStatus(0).isHealthy()).isFalse();
    assertThat(getStatus(0).shards().getFirst().warnings())
        .contains("node-1: waiting for node-2 to confirm that this disk has lost nothing");

    change(0, new ClusterChange.Recover(List.of("node-2"), false));
    cluster.waitUntilHealthy();
    assertAllKeysPresent(1);
  }

  @Test
  void nodeWithStaleMetadataKeepsTheReplicasThatItReceivedSince() throws IOException {
    start(3);
    addHosts(3);
    getMachine(4).crash(POWER_LOSS);
    getMachine(4).disk().delete("metadata/current");
    long deletedCount = world.getCounter("twofold.replicas.deleted");
    getMachine(4).start();
    cluster.waitUntilSettled();
    assertThat(world.getCounter("twofold.replicas.deleted")).isEqualTo(deletedCount);
  }

  @Test
  void changesThatWouldBreakTheClusterAreRefused() {
    start(3);
    NodeConfig duplicate = new NodeConfig(1, "other", ALL_ROLES, "zone", "other", 1, 2, 3);
    assertThatThrownBy(() -> change(0, new ClusterChange.AddNodes(List.of(duplicate.toNewNode()))))
        .hasMessageContaining("repeats the id, name or address of the active node node-1");
    assertThatThrownBy(() -> change(0, new ClusterChange.DrainNodes(List.of("node-1"))))
        .hasMessageContaining("only 2 active coordinator nodes would remain");
    assertThatThrownBy(() -> change(0, new ClusterChange.Recover(List.of("node-9"), false)))
        .hasMessageContaining("no node of the cluster is named 'node-9'");
  }

  private void start(int nodeCount) {
    start(nodeCount, new ShardCounts(2, 2, 2));
  }

  private void start(int nodeCount, ShardCounts shardCounts) {
    world = new SimulatedWorld(nodeCount);
    Settings settings =
        Settings.DEFAULTS
            .with(TopologySettings.DEAD_NODE_TIMEOUT.key(), "5s")
            .with(LogSettings.RETENTION_SIZE.key(), "256KiB")
            .with(LogSettings.DISK_RESERVE.key(), "16KiB");
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                Collections.nCopies(nodeCount, ALL_ROLES), shardCounts, 3, settings),
            2);
    cluster.waitUntilSettled();
    cluster.changeSchema(new SchemaChange.CreateCollection("items"));
    assertThat(submit(0, key -> new Operation.DocumentPut("items", key, "{}")).isCommitted())
        .isTrue();
  }

  /**
   * Writes several times the log's retention size, so that the log alone cannot restore a shard.
   */
  private void forceCheckpoints() {
    SplittableRandom random = new SplittableRandom(transactionCount);
    for (int i = 0; i < 30; i++) {
      Reply reply =
          submit(
              1,
              key ->
                  new Operation.DocumentPut(
                      "items", "large-" + key, createIncompressibleJson(random)));
      assertThat(reply.isCommitted()).as(reply.toString()).isTrue();
      world.runFor(100);
    }
  }

  /** Each change logs the whole metadata, so these too exceed the log's retention size. */
  private void forceMetadataCheckpoints() {
    new SplittableRandom(1)
        .longs(250, 0, Long.MAX_VALUE)
        .forEach(number -> cluster.changeSchema(new SchemaChange.CreateCollection("c" + number)));
  }

  private static String createIncompressibleJson(SplittableRandom random) {
    return Arrays.toString(random.longs(50).toArray());
  }

  /** Also gives the nodes the newest configuration file. */
  private void restartWithEmptyDisks(int... nodeIds) {
    for (int nodeId : nodeIds) {
      Host host = cluster.hosts().get(nodeId);
      host.machine().crash(POWER_LOSS);
      host.eraseDisk();
      host.setClusterConfig(cluster.config());
      host.machine().start();
    }
  }

  private void addHosts(int count) {
    List<ClusterChange.NewNode> nodes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      nodes.add(cluster.startJoiningHost(ALL_ROLES).config().toNewNode());
    }
    change(0, new ClusterChange.AddNodes(nodes));
    cluster.waitUntilSettled();
  }

  private void assertAllKeysPresent(int gatewayId) {
    Reply reply = submit(gatewayId, key -> new Operation.DocumentGet("items", key, "", false));
    assertThat(reply.isCommitted()).as(reply.toString()).isTrue();
    assertThat(reply.results())
        .hasSize(KEY_COUNT)
        .allMatch(result -> result.toString().contains("{}"));
  }

  private Reply submit(int gatewayId, Function<String, Operation> operationOfKey) {
    List<Operation> operations =
        IntStream.range(0, KEY_COUNT).mapToObj(Integer::toString).map(operationOfKey).toList();
    Request request = new Request.OneShot("transaction-" + transactionCount++, operations);
    return cluster.waitFor(
        "a reply arrives", cluster.hosts().get(gatewayId).node().transactions().submit(request));
  }

  private void change(int gatewayId, ClusterChange change) {
    cluster.waitFor(
        "the change is recorded",
        cluster.hosts().get(gatewayId).node().cluster().changeCluster(change));
  }

  private ClusterStatus getStatus(int nodeId) {
    return cluster.hosts().get(nodeId).node().cluster().getStatus().join();
  }

  private long countReplicas(int observerId, String nodeName) {
    return getStatus(observerId).shards().stream()
        .filter(shard -> shard.replicas().contains(nodeName))
        .count();
  }

  private long countDocumentLeaderships(String nodeName) {
    return getStatus(1).shards().stream()
        .filter(shard -> shard.shard().role() == Role.DOCUMENT && nodeName.equals(shard.leader()))
        .count();
  }

  private SimulatedNode getMachine(int nodeId) {
    return world.getNode(nodeId);
  }
}
