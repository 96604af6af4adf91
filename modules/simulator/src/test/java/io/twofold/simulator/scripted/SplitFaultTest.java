package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Invariants;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.transaction.ParticipantRequest;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Splits under the faults and the other changes that can meet them. */
final class SplitFaultTest extends SplittableCluster {
  static final String SNAPSHOT_COUNTER = "twofold.raft.snapshots.installed";
  private static final String PROBE_COUNTER = "twofold.raft.starts.probed";

  @ParameterizedTest
  @CsvSource({
    "1, 0", "1, 6", "1, 12", "3, 0", "3, 4", "3, 8", "3, 12", "3, 16", "3, 24", "5, 8", "5, 16"
  })
  void splitResumesAfterAllNodesLosePower(int replicaCount, int delayMs) {
    replicationFactor = replicaCount;
    nodeRoles = Collections.nCopies(Math.max(2, replicaCount), ALL_ROLES);
    startWithCounts();
    runUntilSeal(parent);
    world.runFor(delayMs);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));

    assertSplitKeepsCounts();
  }

  /** R21. The log has the child but not its probe, so it starts before the metadata is current. */
  @ParameterizedTest
  @CsvSource({"1, COORDINATOR", "1, ROW", "1, DOCUMENT", "3, ROW"})
  void splitResumesAfterACrashDuringTheCreationOfTheChild(int replicaCount, Role role) {
    replicationFactor = replicaCount;
    nodeRoles = Collections.nCopies(Math.max(2, replicaCount), ALL_ROLES);
    startWithCounts();
    // The log then stores the replica's creation before the result of its probe.
    cluster.hosts().forEach(host -> host.machine().setMaxWorkerDelayMs(0));
    long probeCount = world.getCounter(PROBE_COUNTER);
    ClusterChange split = new ClusterChange.SplitShard(ShardId.of(role, 0));
    var _ = getGateway().node().cluster().changeCluster(split);
    world.runUntil("the child starts", 5_000, () -> world.getCounter(PROBE_COUNTER) > probeCount);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));

    assertSplitKeepsCounts();
  }

  @Test
  @ExpectedToFail(
      value = "each drain waits for the attempt in doubt, and for longer than the one before",
      withExceptions = AssertionError.class)
  void attemptInDoubtPausesNoOtherKeyForLong() {
    startWithCounts();
    network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, parent));
    commit(moved.increment());
    requestSplit(parent);

    for (long endMs = world.nowMs() + 10_000; world.nowMs() < endMs; world.runFor(20)) {
      long startMs = world.nowMs();
      waitFor(submit(createId(), kept.read()));
      assertThat(world.nowMs() - startMs).isLessThan(300);
    }
  }

  @Test
  void splitRefusesNoTransactionWhileAMemberIsDownSinceAPowerLoss() {
    nodeRoles = new ArrayList<>(nodeRoles);
    nodeRoles.addAll(Collections.nCopies(4, List.of(Role.COORDINATOR)));
    startWithCounts();
    Tally document = createTallyInOtherStore();
    rebootAllBut(cluster.hosts().getLast());
    world.runFor(10_000);
    Supplier<Status> reader =
        () -> waitFor(submit(createId(), moved.read(), document.read())).status();
    Invariants.check(reader.get() == Status.COMMITTED, "the cluster serves before the split");
    var _ = getGateway().node().cluster().changeCluster(new ClusterChange.SplitShard(parent));

    for (long endMs = world.nowMs() + 2_000; world.nowMs() < endMs; world.runFor(10)) {
      assertThat(reader.get()).isEqualTo(Status.COMMITTED);
    }
  }

  /** R61 and R64. The only fork that remains is on the last node to start. */
  @Test
  void replicasWithoutAForkElectNoLeader() {
    startWithCounts();
    Host leader = getLeader(parent);
    List<Host> followers = listFollowers(parent);
    runUntilSeal(parent);
    List<Interceptor> metadata = followers.stream().map(this::holdMetadata).toList();
    world.runFor(200);
    assertThat(countSplits()).isEqualTo(1);
    leader.machine().crash(CrashMode.PROCESS_KILL);
    followers.forEach(host -> host.engine().deleteMirror(child.toString()));
    metadata.forEach(Interceptor::release);
    world.runFor(3_000);
    assertThat(tryReadCounts(kept)).containsOnly(1L);
    assertThat(tryReadCounts(moved)).isEmpty();

    leader.machine().start();
    assertSplitKeepsCounts();
    assertThat(world.getCounter(SNAPSHOT_COUNTER)).isEqualTo(2);
  }

  /** R64. */
  @Test
  void mirrorThatLacksTheSealIsNotInstalled() {
    startWithCounts();
    Host follower = listFollowers(parent).getFirst();
    runUntilSeal(parent);
    follower.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(1_000);
    assertThat(readCounts(kept, moved)).containsOnly(1L);

    follower.machine().start();
    assertSplitKeepsCounts();
    assertThat(world.getCounter(SNAPSHOT_COUNTER)).isEqualTo(1);
  }

  /** R64. */
  @Test
  void replayOfTheSealDoesNotChangeTheChild() {
    startWithParent(StoreKind.ROWS);
    splitShard(parent);
    commit(kept.increment(), moved.increment());
    restartNodes(Role.ROW);

    assertSplitKeepsCounts();
  }

  /** R65. */
  @Test
  void attemptWithoutAQuorumOfForksIsRepeated() {
    startWithCounts();
    Host leader = getLeader(parent);
    List<Host> followers = listFollowers(parent);
    runUntilSeal(parent);
    followers.forEach(host -> host.engine().deleteMirror(child.toString()));
    world.runFor(200);
    assertThat(countSplits()).isZero();
    assertThat(readCounts(kept, moved)).containsOnly(1L);

    rebootOnEmptyDisk(leader);
    assertSplitKeepsCounts();
    assertThat(countSeals()).isEqualTo(2);
  }

  /** R63. The gateway and the coordinator have the earlier map too. */
  @Test
  void parentDoesNotServeOnANodeThatLacksTheDecision() {
    coordinatorShardCount = 3;
    startWithCounts();
    ShardId coordinator =
        cluster.getShardMap().listShards(Role.COORDINATOR).stream()
            .filter(shard -> !getLeader(shard).equals(getLeader(ShardId.METADATA)))
            .findFirst()
            .orElseThrow();
    Host gateway = getLeader(coordinator);
    Host leader = getLeader(parent);
    List<Host> staleHosts =
        Stream.concat(listFollowers(parent).stream(), Stream.of(gateway)).toList();
    runUntilSeal(parent);
    List<Interceptor> metadata = staleHosts.stream().map(this::holdMetadata).toList();
    world.runFor(200);
    assertThat(countSplits()).isEqualTo(1);
    leader.machine().pause();
    world.runFor(1_000);
    assertThat(
            callGateway(gateway, createOneShot(createIdOn(coordinator), 500, moved.increment()))
                .status())
        .isEqualTo(Status.RETRY);

    leader.machine().resume();
    metadata.forEach(Interceptor::release);
    assertSplitKeepsCounts();
  }

  /** R90. The child's first replicas include the dead node, and must be replaced. */
  @Test
  void moveOfTheParentAbandonsTheAttempt() {
    nodeRoles = Stream.concat(nodeRoles.stream(), Stream.of(List.of(Role.ROW))).toList();
    startWithCounts("dead_node_timeout=1s");
    Host follower = listFollowers(parent).getFirst();
    Interceptor requests = network.hold(Messages.matchEndpoint(Endpoint.FORK, parent));
    requestSplit(parent);
    world.runFor(500);
    follower.machine().crash(CrashMode.POWER_LOSS);
    requests.release();

    assertSplitKeepsCounts();
    assertThat(listChildReplicas()).hasSize(3).doesNotContain(follower.toString());
  }

  /** R90. */
  @ParameterizedTest
  @CsvSource({"1, 3", "3, 5", "5, 3"})
  void childGetsTheReplicaCountThatWasSetDuringItsSplit(int oldCount, int newCount) {
    replicationFactor = oldCount;
    nodeRoles = Collections.nCopies(5, ALL_ROLES);
    startWithCounts();
    runUntilSeal(parent);
    changeCluster(new ClusterChange.SetSetting(ReplicaCount.KEY, Integer.toString(newCount)));

    assertSplitKeepsCounts();
    assertThat(listChildReplicas()).hasSize(newCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 16, 500})
  void recoveryContinuesASplit(int delayMs) {
    startWithCounts();
    Host lost = getLeader(parent);
    runUntilSeal(parent);
    world.runFor(delayMs);
    rebootAllBut(lost);
    recoverWithout(lost);
    addNodes(1, List.of(Role.ROW));

    assertSplitKeepsCounts();
  }

  /** R91. */
  @Test
  void recoveryReportsAChildWhoseForksAreLost() {
    startWithCounts();
    Host lost = getLeader(parent);
    List<Host> followers = listFollowers(parent);
    runUntilSeal(parent);
    List<Interceptor> metadata = followers.stream().map(this::holdMetadata).toList();
    world.runFor(200);
    followers.forEach(host -> host.engine().deleteMirror(child.toString()));
    metadata.forEach(Interceptor::cancel);
    rebootAllBut(lost);

    assertThat(getRefusalWithout(lost)).contains(child + ": the entries after");
  }

  @Test
  void splitIsDroppedIfANodeLacksTheSpace() {
    startWithCounts();
    Host leader = getLeader(parent);
    leader.machine().disk().setCapacityBytes(1L << 30);
    leader.engine().setReportedSizeBytes(1L << 40);
    requestSplit(parent);
    awaitSplits(0);
    world.runFor(500);
    ClusterStatus status = getStatus(getGateway());
    assertThat(status.splits().failure())
        .contains(parent + " was not split: on " + leader + ", the disk can spare");
    assertThat(status.shards())
        .filteredOn(shard -> shard.load().isSplitAdvised())
        .extracting(ClusterStatus.ShardStatus::shard)
        .containsOnly(parent);

    leader.engine().setReportedSizeBytes(0);
    requestSplit(parent);
    assertSplitKeepsCounts();
    assertThat(getStatus(getGateway()).splits().failure()).isNull();
  }

  @Test
  void splitsAreDroppedOnceANodeHasAllReplicasThatItCanHold() {
    world.setLimits(limit -> limit.name().equals("node_replica_count") ? 4 : limit.defaultValue());
    startWithCounts();

    changeCluster(new ClusterChange.SplitRole(Role.ROW, 8));
    cluster.waitUntilSettled();

    assertThat(countSplits()).isEqualTo(2);
    assertThat(getStatus(getGateway()).splits().failure()).contains("allow 4 replicas");
    assertThat(readCounts(kept, moved)).containsOnly(1L);
  }

  /** A version for each child would make the heap grow with the square of the shards. */
  @Test
  void childrenRetainNoEarlierMetadata() {
    startWithCounts();
    Object topology = assertThat(getLeader(parent).node()).extracting("topology").actual();
    Map<Long, WeakReference<?>> referencesByVersion = new TreeMap<>();
    changeCluster(new ClusterChange.SplitRole(Role.ROW, 10));
    world.runUntil(
        "the shards are split",
        60_000,
        () -> {
          ClusterMetadata metadata = ((Topology) topology).getMetadata();
          referencesByVersion.putIfAbsent(metadata.version(), new WeakReference<>(metadata));
          return metadata.state().splits().origins().size() == 8;
        });
    cluster.waitUntilSettled();
    world.runFor(10_000);

    System.gc();

    assertThat(referencesByVersion).hasSizeGreaterThan(8);
    assertThat(referencesByVersion.values().stream().filter(version -> !version.refersTo(null)))
        .hasSizeLessThan(3);
  }

  @Test
  void splitsAreDroppedBeforeTheirSharedFilesExceedTheDisk() {
    startWithCounts();
    Host leader = getLeader(parent);
    leader.machine().disk().setCapacityBytes(1L << 30);
    leader.engine().setReportedSizeBytes(400L << 20);

    changeCluster(new ClusterChange.SplitRole(Role.ROW, 8));
    cluster.waitUntilSettled();

    assertThat(countSplits()).isEqualTo(1);
    assertThat(getStatus(getGateway()).splits().failure()).contains("earlier splits");
  }

  @Test
  void voterThatFailsWhileItLeavesDelaysNeitherTheSplitsNorTheRepair() {
    startWithCounts();
    Host leaving = listFollowers(parent).getFirst();
    Host spare = cluster.startJoiningHost(List.of(Role.ROW));
    // The moves must not start before the split has committed.
    spare.machine().pause();
    changeCluster(new ClusterChange.AddNodes(List.of(spare.config().toNewNode())));
    changeCluster(new ClusterChange.RemoveNodes(List.of(leaving.toString())));
    changeCluster(new ClusterChange.SplitRole(Role.ROW, 6));
    world.runUntil("a split has committed", 10_000, () -> countSplits() == 1);
    leaving.machine().crash(CrashMode.POWER_LOSS);
    spare.machine().resume();

    awaitSplits(4);

    assertThat(readCounts(kept, moved)).containsOnly(1L);
  }

  private List<String> listChildReplicas() {
    return waitFor(getGateway().node().cluster().locate(Tally.toTarget(Role.ROW, moved.key())))
        .replicas();
  }

  private void rebootAllBut(Host lost) {
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    cluster.hosts().stream()
        .filter(host -> !host.equals(lost))
        .forEach(host -> host.machine().start());
    world.runFor(3_000);
  }

  private void startWithCounts(String... overrides) {
    startWithParent(StoreKind.ROWS, overrides);
    commit(kept.increment(), moved.increment());
  }

  private void assertSplitKeepsCounts() {
    awaitSplits(1);
    assertThat(readCounts(kept, moved)).containsOnly(1L);
  }
}
