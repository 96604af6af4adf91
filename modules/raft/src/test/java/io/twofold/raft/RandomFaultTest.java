package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftCluster.FormerHost;
import io.twofold.runtime.Invariants;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.NetworkFaults;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Proposes and reads under random faults. Each round damages one node's disk, or two if there are
 * always five voters, and ends by healing the faults and demanding convergence. {@code
 * -Draft.seeds=N} runs more seeds.
 */
class RandomFaultTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5, 6, 7);
  private static final int ROUND_COUNT = 4;
  private static final int FAULTS_PER_ROUND = 12;

  private final Map<Integer, List<DiskImage>> imagesByNode = new HashMap<>();
  private final Map<Integer, List<FormerHost>> formerHostsByNode = new HashMap<>();
  private final Set<Integer> members = new TreeSet<>();
  private List<Integer> targetVoters;
  private boolean hasFiveVoters;
  private boolean hasEpochs;
  private RaftCluster cluster;
  private RandomGenerator random;
  private boolean loadEnabled;
  private int readCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("raft.seeds", 25));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void noCommittedCommandIsLostAndNoReadIsStale(long seed) {
    runRounds(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void fiveVotersTolerateTwoDamagedDisks(long seed) {
    hasFiveVoters = true;
    runRounds(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void noCommitPassesTheCutOfARestartEpoch(long seed) {
    hasEpochs = true;
    hasFiveVoters = seed % 2 == 1;
    runRounds(seed);
  }

  private void runRounds(long seed) {
    targetVoters = NODE_IDS.subList(0, hasFiveVoters ? 5 : 3);
    members.addAll(targetVoters);
    cluster = RaftCluster.startWithLeader(seed, targetVoters.size());
    random = cluster.world.random();
    if (hasEpochs) {
      cluster.enableEpochs();
    }
    issueRequests();
    for (int round = 0; round < ROUND_COUNT; round++) {
      loadEnabled = true;
      cluster.network.setFaults(NetworkFaults.UNRELIABLE);
      int victimNodeId = pickMember();
      int secondVictimNodeId = hasFiveVoters ? pickMember() : victimNodeId;
      for (int i = 0; i < FAULTS_PER_ROUND; i++) {
        injectFault(i % 2 == 0 ? victimNodeId : secondVictimNodeId);
        cluster.world.runFor(1 + random.nextInt(1 << random.nextInt(4, 12)));
      }
      healAndConverge();
    }
    assertThat(readCount).isPositive();
    for (int nodeId : members) {
      assertThat(cluster.getStateMachine(nodeId).getCommands())
          .isEqualTo(cluster.getCommittedCommands())
          .doesNotHaveDuplicates();
    }
  }

  /** Sends requests to every node that believes that it leads, stale ones included. */
  private void issueRequests() {
    for (int leader : loadEnabled ? cluster.findLeaders() : List.<Integer>of()) {
      cluster.propose(leader);
      cluster.requestTargetVoters(leader);
      int committedCount = cluster.getCommittedCommands().size();
      ListStateMachine stateMachine = cluster.getStateMachine(leader);
      cluster
          .getGroup(leader)
          .confirmLeadership(
              () -> {
                readCount++;
                Invariants.check(
                    stateMachine.getCommands().size() >= committedCount, "a read is not stale");
              });
    }
    cluster.world.schedule(1 + random.nextInt(10), this::issueRequests);
  }

  private void injectFault(int victimNodeId) {
    SimulatedNode node = cluster.getNode(pickMember());
    switch (random.nextInt(14)) {
      case 0 -> node.crash(pickCrashMode());
      case 1 -> node.restart(pickCrashMode());
      case 2 -> node.crashAtDiskOperation(random.nextInt(20), pickCrashMode());
      case 3 -> node.pause();
      case 4 -> cluster.network.isolate(node.id());
      case 5 -> cluster.network.blockOneWay(node.id(), pickMember());
      case 6 -> node.setMaxWorkerDelayMs(1 + random.nextInt(300));
      case 7, 8 -> damageDisk(victimNodeId);
      case 9 -> changeTargetVoters();
      case 10 ->
          cluster.findLeaders().forEach(id -> cluster.getGroup(id).transferLeadership(node.id()));
      case 11 -> cluster.network.heal();
      default -> healNodes();
    }
    imagesByNode.computeIfAbsent(node.id(), _ -> new ArrayList<>());
    imagesByNode.get(node.id()).add(cluster.takeImage(node.id()));
  }

  private void damageDisk(int nodeId) {
    List<DiskImage> images = imagesByNode.getOrDefault(nodeId, List.of());
    int choice = random.nextInt(7);
    if (choice >= 4) {
      moveHost(nodeId);
    } else if (choice == 0) {
      cluster.eraseCheckpoint(nodeId, pickCrashMode());
    } else if (choice == 1 || images.isEmpty()) {
      cluster.eraseDisk(nodeId, pickCrashMode());
    } else {
      cluster.restoreImage(nodeId, images.get(random.nextInt(images.size())), pickCrashMode());
    }
    cluster.startNode(nodeId);
  }

  private void moveHost(int nodeId) {
    List<FormerHost> formerHosts =
        formerHostsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    FormerHost currentHost = cluster.moveToNewHost(nodeId);
    if (!formerHosts.isEmpty() && random.nextBoolean()) {
      cluster.returnToHost(formerHosts.remove(random.nextInt(formerHosts.size())));
    }
    formerHosts.add(currentHost);
  }

  private void changeTargetVoters() {
    List<Integer> shuffled = new ArrayList<>(NODE_IDS.subList(0, hasFiveVoters ? 7 : 6));
    Collections.shuffle(shuffled, random);
    targetVoters = List.copyOf(shuffled.subList(0, hasFiveVoters ? 5 : random.nextInt(2, 6)));
    cluster.setTargetVoters(targetVoters);
    members.addAll(targetVoters);
    targetVoters.forEach(cluster::startNode);
  }

  private void healNodes() {
    cluster.network.heal();
    for (int nodeId : members) {
      SimulatedNode node = cluster.getNode(nodeId);
      node.disk().clearFaults();
      node.setMaxWorkerDelayMs(1);
      node.start();
      node.resume();
    }
  }

  private void healAndConverge() {
    cluster.network.setFaults(NetworkFaults.NONE);
    healNodes();
    cluster.world.runFor(2_000);
    cluster.changeMembership(targetVoters);
    loadEnabled = false;
    cluster.world.runFor(1_000);
    cluster.awaitConvergence();
    cluster.commit(1);
    cluster.awaitConvergence();
    cluster.world.runFor(300);
    // As in a cluster, replicas that are no longer placed on a node are deleted.
    cluster.setBootstrapVoters(targetVoters);
    for (int nodeId : List.copyOf(members)) {
      if (!targetVoters.contains(nodeId)) {
        members.remove(nodeId);
        cluster.eraseDisk(nodeId, CrashMode.POWER_LOSS);
      }
    }
  }

  private int pickMember() {
    return List.copyOf(members).get(random.nextInt(members.size()));
  }

  private CrashMode pickCrashMode() {
    return random.nextBoolean() ? CrashMode.POWER_LOSS : CrashMode.PROCESS_KILL;
  }
}
