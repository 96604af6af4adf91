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
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders follow measured latency (R250 to R252). Nodes 6 to 8 hold the six document shards. */
class SlowNodeTest {
  private static final List<Integer> DOCUMENT_NODES = List.of(6, 7, 8);
  private static final int GATEWAY = 2;
  private static final int LATENCY_REPORT_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 17;
  private static final int FOLLOWER_PROBE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 32_768 + 2;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster = startCluster();
  private final long initialWinCount = world.getCounter("twofold.raft.elections.won");
  private int transactionCount;

  @ParameterizedTest
  @CsvSource({"35, 90, 6000", "50, 100, 3000", "90, 110, 2000", "200, 700, 12000"})
  void pausedNodeHandsOverEveryShardOnceAndIsNamed(int pauseMs, int periodMs, int timeoutMs) {
    slowDown(6, pauseMs, periodMs);
    world.runFor(timeoutMs);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);

    world.runFor(20_000);
    ClusterStatus status = getStatus();
    assertThat(status.listSlowNodes()).containsExactly("node-6");
    assertThat(status.nodes().get(6).commitLatencyMs()).isGreaterThan(8);
    assertThat(status.nodes().get(7).commitLatencyMs()).isLessThan(2);
    assertThat(cluster.sumGauge("twofold.node.slow")).isEqualTo(1);
    assertThat(countMoves()).isEqualTo(2);
    assertThat(world.getCounter("twofold.raft.takeovers")).isZero();
    long startMs = world.nowMs();
    assertThat(cluster.waitFor("a reply arrives", writeEveryShard()).isCommitted()).isTrue();
    assertThat(world.nowMs() - startMs).isLessThan(30);
  }

  @Test
  void mildlySlowNodeHandsOverOneShardAtATime() {
    slowDown(6, 35, 90);
    cluster.waitUntil("a shard moves", 6_000, () -> countMoves() > 0);
    world.runFor(500);
    assertThat(countLeaderships().getFirst()).isEqualTo(1);
  }

  @Test
  void shardsReturnByTrialTwoMinutesAfterTheRecovery() {
    Cancellable slowness = slowDown(6, 50, 100);
    world.runFor(30_000);
    slowness.cancel();
    cluster.waitUntil("no node is slow", 11_000, () -> getStatus().listSlowNodes().isEmpty());

    world.runFor(119_000);
    assertThat(getStatus().isSettled()).isTrue();
    assertThat(countLeaderships()).containsExactly(0, 3, 3);
    world.runFor(8_000);
    assertThat(countLeaderships().getFirst()).isEqualTo(1);
    world.runFor(8_000);
    assertThat(countLeaderships()).containsExactly(2, 2, 2);
  }

  @Test
  void nodeThatIsSlowEveryFewSecondsDoesNotFlap() {
    for (int episode = 0; episode < 5; episode++) {
      Cancellable slowness = slowDown(6, 50, 100);
      world.runFor(3_000);
      slowness.cancel();
      world.runFor(15_000);
    }
    assertThat(countMoves()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 700, 800})
  void nodeWhoseLinksRecoverSlowlyFromOnePauseDoesNotBackOff(int pauseMs) {
    world.getNode(6).pause();
    world.runFor(pauseMs);
    world.network().setSendDelayMs(6, 350);
    world.getNode(6).resume();
    world.runFor(400);
    world.network().setSendDelayMs(6, 0);
    world.runFor(5_000);

    assertThat(countMoves()).isPositive();
    assertThat(countLeaderships()).containsExactly(2, 2, 2);
  }

  @Test
  void evenlySlowNodesMoveNothing() {
    slowDown(6, 50, 100);
    slowDown(7, 40, 100);
    slowDown(8, 45, 90);
    world.runFor(30_000);
    assertThat(countMoves()).isZero();
    assertThat(getStatus().listSlowNodes()).isEmpty();
  }

  @Test
  void leastSlowNodeLeadsWhenAllAreSlow() {
    slowDown(6, 120, 150);
    slowDown(7, 30, 100);
    slowDown(8, 130, 160);
    world.runFor(20_000);
    assertThat(countLeaderships()).containsExactly(0, 6, 0);
  }

  @Test
  void recoveredNodeLeadsDuringItsBackoffOnceTheOthersAreSlow() {
    Cancellable slowness = slowDown(6, 50, 100);
    world.runFor(5_000);
    slowness.cancel();
    slowDown(7, 50, 100);
    slowDown(8, 50, 100);
    world.runFor(20_000);
    assertThat(countLeaderships()).containsExactly(6, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"95, false", "50, true"})
  void saturatedPeerGetsNoShard(int cpuPercent, boolean hasBusyLoop) {
    cluster.hosts().get(7).setCpuPercent(cpuPercent);
    cluster.hosts().get(7).setHasBusyLoop(hasBusyLoop);
    slowDown(6, 50, 100);
    world.runFor(5_000);
    assertThat(countLeaderships()).containsExactly(0, 2, 4);
  }

  @Test
  void shardsOfABackloggedLoopMoveBackToASlowNodeThatIsFaster() {
    slowDown(6, 35, 90);
    world.runFor(6_000);
    cluster.hosts().get(8).setHasBusyLoop(true);
    world
        .network()
        .drop(
            envelope ->
                envelope.receiverNodeId() == 7 && envelope.address() == FOLLOWER_PROBE_ADDRESS);
    world.runFor(10_000);

    assertThat(countLeaderships()).as("only the inherited shard moves").containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"80, false", "0, true"})
  void overloadedSuccessorReturnsShardsDuringTheBackoffOfARecoveredNode(
      int cpuPercent, boolean hasBusyLoop) {
    Cancellable slowness = slowDown(6, 50, 100);
    world.runFor(5_000);
    cluster.hosts().get(7).setCpuPercent(cpuPercent);
    cluster.hosts().get(7).setHasBusyLoop(hasBusyLoop);
    world.runFor(5_000);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);

    slowness.cancel();
    world.runFor(20_000);
    assertThat(countLeaderships()).containsExactly(1, 2, 3);
    assertThat(countMoves()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "8, 1"})
  void saturatedLoopLosesItsShardOnlyOnASlowerMachine(int maxSyncMs, int expectedShardCount) {
    world.getNode(6).setMaxWorkerDelayMs(maxSyncMs);
    writeFor(10_000);
    assertThat(countMoves()).isZero();

    cluster.hosts().get(6).setSaturatedLoopIndex(1);
    writeFor(10_000);

    assertThat(countLeaderships().getFirst()).isEqualTo(expectedShardCount);
    assertThat(countMoves()).isEqualTo(2 - expectedShardCount);
  }

  @Test
  void coldPeerGetsNoShard() {
    cluster.hosts().get(7).setCompiling(true);
    cluster.hosts().get(8).setCpuPercent(100);
    world.getNode(7).crash(POWER_LOSS);
    world.runFor(3_000);
    slowDown(6, 50, 100);
    world.runFor(2_000);
    world.getNode(7).start();
    world.runFor(1_800);
    assertThat(countLeaderships().get(1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void leaderWithAStalledDiskHandsOverWithinHalfASecond(int phaseMs) {
    world.runFor(phaseMs);
    cluster.hosts().get(7).setCpuPercent(100);
    world.getNode(6).setMaxWorkerDelayMs(10_000_000);
    CompletableFuture<Reply> reply = writeEveryShard();
    world.runFor(499);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);
    assertThat(cluster.waitFor("a reply arrives", reply).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 100, 500})
  void leaderWithASlowDiskHandsOverForGood(int maxSyncMs) {
    world.getNode(6).setMaxWorkerDelayMs(maxSyncMs);
    writeFor(10_000);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);
    assertThat(countMoves()).isEqualTo(2);
  }

  @Test
  void diskThatStaysSlowBeyondTheBackoffGetsNoShardBack() {
    world.getNode(6).setMaxWorkerDelayMs(500);
    writeFor(140_000);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);
    assertThat(countMoves()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 400})
  void slowDisksOnAllNodesMoveNothing(int maxSyncMs) {
    DOCUMENT_NODES.forEach(nodeId -> world.getNode(nodeId).setMaxWorkerDelayMs(maxSyncMs));
    writeFor(15_000);
    assertThat(countMoves()).isZero();
  }

  @Test
  void onlyAStalledNodeYieldsToPeersThatReportNoLatency() {
    world.network().drop(envelope -> envelope.address() == LATENCY_REPORT_ADDRESS);
    world.runFor(3_000);
    world.getNode(6).setMaxWorkerDelayMs(30);
    writeFor(5_000);
    assertThat(countMoves()).isZero();

    world.getNode(6).setMaxWorkerDelayMs(10_000_000);
    writeFor(500);
    assertThat(countLeaderships()).containsExactly(0, 3, 3);
  }

  private Cancellable slowDown(int nodeId, int pauseMs, int periodMs) {
    return DutyCycle.start(world, world.getNode(nodeId), pauseMs, periodMs);
  }

  private long countMoves() {
    return world.getCounter("twofold.raft.elections.won") - initialWinCount;
  }

  private List<Integer> countLeaderships() {
    List<String> leaders =
        getStatus().shards().stream().map(ClusterStatus.ShardStatus::leader).toList();
    return DOCUMENT_NODES.stream()
        .map(nodeId -> Collections.frequency(leaders, "node-" + nodeId))
        .toList();
  }

  private ClusterStatus getStatus() {
    return cluster.hosts().get(GATEWAY).node().cluster().getStatus().join();
  }

  private void writeFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      var _ = writeEveryShard();
      world.runFor(50);
    }
  }

  private CompletableFuture<Reply> writeEveryShard() {
    String id = "transaction-" + transactionCount++;
    List<Operation> operations =
        IntStream.range(0, 30)
            .<Operation>mapToObj(key -> new Operation.DocumentPut("items", id + "-" + key, "{}"))
            .toList();
    return cluster
        .hosts()
        .get(GATEWAY)
        .node()
        .transactions()
        .submit(new Request.OneShot(id, operations));
  }

  private SimulatedCluster startCluster() {
    List<List<Role>> roles =
        Stream.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)
            .flatMap(role -> Collections.nCopies(3, List.of(role)).stream())
            .toList();
    SimulatedCluster started =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(roles, new ShardCounts(3, 3, 6), 3, Settings.DEFAULTS),
            2);
    started.waitUntilSettled();
    started.changeSchema(new SchemaChange.CreateCollection("items"));
    world.runFor(16_000);
    return started;
  }
}
