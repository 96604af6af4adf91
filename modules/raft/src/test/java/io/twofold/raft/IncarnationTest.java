package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static io.twofold.simulation.CrashMode.PROCESS_KILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.FormerHost;
import io.twofold.raft.RaftMessage.Append;
import io.twofold.runtime.Cancellable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that run on another host and then return to one whose sync marker is valid (R22). */
class IncarnationTest {
  private final RaftCluster cluster = RaftCluster.startWithLeader(1);

  @Test
  void formerHostAndStaleReplicaElectNobody() {
    FormerHost formerHost = moveAndConverge(2);
    commitWithout(3);
    assertThatReturnElectsNobody(formerHost, 1);
  }

  @Test
  void acceptedIncarnationSurvivesARestartOfTheVoter() {
    FormerHost formerHost = moveAndConverge(2);
    commitWithout(3);
    cluster.getNode(3).restart(PROCESS_KILL);
    assertThatReturnElectsNobody(formerHost, 1);
  }

  @Test
  void voterWithAnEmptyDiskLearnsTheIncarnationsFromAnyPeer() {
    FormerHost formerHost = moveAndConverge(2);
    Cancellable refusals =
        cluster.network.drop(sent -> sent.senderNodeId() == 1 && sent.receiverNodeId() == 2);
    cluster.returnToHost(formerHost);
    cluster.eraseDisk(3, POWER_LOSS);
    cluster.startNode(3);
    cluster.waitUntil("node 3 has recovered", () -> cluster.getStatus(3).stallReason() == null);
    cluster.getNode(1).crash(PROCESS_KILL);
    refusals.cancel();
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @Test
  void probeIsAnsweredOnlyOnceItsIncarnationIsDurable() {
    cluster.getNode(3).setMaxWorkerDelayMs(Integer.MAX_VALUE);
    cluster.moveToNewHost(2);
    cluster.world.runFor(1_000);
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [3]");
  }

  @Test
  void startWithASlowClockAndAnEmptyDiskTakesAHigherIncarnation() {
    FormerHost formerHost = cluster.moveToNewHost(2);
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.getNode(2).setWallClockOffsetMs(-1_000_000_000);
    cluster.startNode(2);
    cluster.awaitConvergence();
    commitWithout(3);
    assertThatReturnElectsNobody(formerHost, 1);
  }

  @Test
  void voterThatJoinedAfterTheMoveRefusesTheFormerHost() {
    cluster.startNode(4);
    cluster.getGroup(1).addLearners(1, List.of(1, 2, 4));
    cluster.waitUntil("node 4 has recovered", () -> cluster.getStatus(4).stallReason() == null);
    FormerHost formerHost = moveAndConverge(2);
    cluster.changeMembership(List.of(1, 2, 4));
    cluster.world.runFor(200);
    cluster.eraseDisk(3, POWER_LOSS);
    commitWithout(4);
    assertThatReturnElectsNobody(formerHost, 1);
  }

  @Test
  void syncMarkerDoesNotResumeAnIncarnationBelowItsFloor() {
    FormerHost formerHost = moveAndConverge(2);
    commitWithout(3);
    Cancellable lostAppends = cluster.network.drop(matchMessages(Append.class));
    cluster.returnToHost(formerHost);
    cluster.waitUntil(
        "node 2 is below its floor",
        () -> String.valueOf(cluster.getStatus(2).stallReason()).contains("catching up"));
    cluster.world.runFor(10);
    cluster.getNode(1).crash(PROCESS_KILL);
    cluster.getNode(2).restart(PROCESS_KILL);
    lostAppends.cancel();
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @Test
  void learnerProbesDespiteItsSyncMarker() {
    cluster.startNode(4);
    cluster.getGroup(1).addLearners(1, List.of(1, 2, 4));
    cluster.world.runFor(1_000);
    assertThat(cluster.getStatus(4).stallReason()).isNull();
    cluster.network.isolate(4);
    cluster.getNode(4).restart(PROCESS_KILL);
    cluster.world.runFor(100);
    assertThat(cluster.getStatus(4).stallReason()).contains("waiting for nodes");
  }

  @Test
  void directoryCountsAsMovedWhileAVoterHasMissedTheMove() {
    moveWhileNode3IsDown();
    cluster.getNode(2).restart(PROCESS_KILL);
    cluster.world.runFor(1_000);

    assertThat(cluster.getGroup(2).describeLog().hasMoved()).isTrue();
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @Test
  void directoryDoesNotCountAsMovedOnceAllVotersKnowTheMove() {
    moveAndConverge(2);
    cluster.commit(1);
    cluster.awaitConvergence();
    cluster.getNode(3).crash(PROCESS_KILL);
    cluster.getNode(2).restart(POWER_LOSS);
    cluster.world.runFor(3_000);

    assertThat(cluster.getGroup(2).describeLog().hasMoved()).isFalse();
    cluster.expelNode(3);
    cluster.commit(1);
  }

  private FormerHost moveWhileNode3IsDown() {
    cluster.getNode(3).crash(PROCESS_KILL);
    FormerHost formerHost = cluster.moveToNewHost(2);
    cluster.world.runFor(3_000);
    return formerHost;
  }

  private FormerHost moveAndConverge(int nodeId) {
    FormerHost formerHost = cluster.moveToNewHost(nodeId);
    cluster.awaitConvergence();
    return formerHost;
  }

  private void commitWithout(int nodeId) {
    Cancellable lostAppends =
        cluster.network.drop(
            matchMessages(Append.class).and(sent -> sent.receiverNodeId() == nodeId));
    cluster.commit(10);
    lostAppends.cancel();
  }

  private void assertThatReturnElectsNobody(FormerHost formerHost, int leaderNodeId) {
    cluster.getNode(leaderNodeId).crash(PROCESS_KILL);
    cluster.returnToHost(formerHost);
    cluster.world.runFor(3_000);
    cluster.getNode(formerHost.nodeId()).restart(PROCESS_KILL);
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(formerHost.nodeId()).stallReason())
        .contains("waiting for nodes [" + leaderNodeId);

    cluster.startNode(leaderNodeId);
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(formerHost.nodeId()).getCommands()).hasSize(15);
  }
}
