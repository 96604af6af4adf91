package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.ProbeReply;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Probes that end while a voter is silent (R36), and the incarnations that permit it (R37). */
class FiveVoterTest {
  private final RaftCluster cluster = RaftCluster.startWithLeader(1, 5);

  @Test
  void emptyVoterRecoversWhileAnotherIsSilent() {
    cluster.getNode(1).crash(POWER_LOSS);
    restartEmpty(2);
    awaitRecovery(2);

    cluster.getNode(3).crash(POWER_LOSS);
    cluster.commit(1);

    assertThat(cluster.getCommittedCommands()).hasSize(6);
  }

  @Test
  void oldDiskAndEmptyDiskRecoverTogether() {
    DiskImage oldImage = cluster.takeImage(1);
    cluster.network.partition(List.of(1, 2, 3), List.of(4, 5));
    cluster.commit(10);
    cluster.restoreImage(1, oldImage, POWER_LOSS);
    restartEmpty(2);
    cluster.startNode(1);
    cluster.network.heal();

    cluster.awaitConvergence();

    assertThat(cluster.getStateMachine(1).getCommands()).hasSize(15);
  }

  @Test
  void answerOfAnUnprovenVoterDoesNotReplaceThatOfASilentOne() {
    cluster.network.partition(List.of(1, 2, 3), List.of(4, 5));
    cluster.commit(10);
    cluster.getNode(1).crash(POWER_LOSS);
    List.of(2, 3).forEach(this::restartEmpty);
    cluster.network.heal();
    cluster.world.runFor(5_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [1]");

    cluster.startNode(1);
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(2).getCommands()).hasSize(15);
  }

  @Test
  void leaderThatMissedAProbeDiscardsTheAcknowledgementOfItsSender() {
    Interceptor appends =
        cluster.network.hold(matchMessages(Append.class).and(sent -> sent.receiverNodeId() == 3));
    cluster.network.partition(List.of(1), List.of(4, 5));
    long command = cluster.propose(1);
    cluster.world.runFor(20);
    cluster.network.partition(List.of(1), List.of(2));
    restartEmpty(2);
    cluster.world.runFor(20);
    assertThat(cluster.getStatus(2).stallReason()).contains("catching up");

    appends.release();
    cluster.world.runFor(20);

    assertThat(cluster.getLog(3).getLastIndex()).isEqualTo(cluster.getLog(1).getLastIndex());
    assertThat(cluster.findLeaders()).containsExactly(1);
    assertThat(cluster.getCommittedCommands()).doesNotContain(command);
  }

  @Test
  void answerIsDiscardedOnceAnyIncarnationRises() {
    cluster.getNode(5).crash(POWER_LOSS);
    Cancellable lostAnswers =
        cluster.network.drop(matchMessages(ProbeReply.class).and(sent -> sent.senderNodeId() == 4));
    restartEmpty(2);
    cluster.world.runFor(100);
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [4, 5]");

    cluster.network.partition(List.of(2), List.of(3));
    restartEmpty(3);
    cluster.world.runFor(100);
    lostAnswers.cancel();
    cluster.world.runFor(1_000);

    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [3, 5]");
  }

  @Test
  void probeNeedsRecoveredVotersInBothHalvesOfAJointConfiguration() {
    List.of(6, 7).forEach(cluster::startNode);
    cluster.getGroup(1).addLearners(1, List.of(1, 6, 7));
    cluster.waitUntil(
        "all have caught up", () -> cluster.getStatus(1).caughtUpNodeIds().size() == 7);
    List.of(6, 7).forEach(cluster.network::isolate);
    cluster.getGroup(1).changeMembership(1, List.of(1, 6, 7));
    cluster.waitUntil("the change has begun", () -> cluster.getStatus(3).voters().contains(6));

    restartEmpty(2);
    cluster.world.runFor(1_000);

    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [6, 7]");
  }

  @Test
  void twoDeadVotersAreReplaced() {
    List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).crash(POWER_LOSS));
    List.of(6, 7).forEach(cluster::startNode);

    cluster.changeMembership(List.of(1, 2, 3, 6, 7));

    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(7).getCommands()).hasSize(5);
  }

  @Test
  void learnerGetsOnlyCommittedEntries() {
    cluster.startNode(6);
    cluster.getGroup(1).addLearners(1, List.of(1, 2, 3, 4, 6));
    awaitRecovery(6);
    cluster.network.partition(List.of(1), List.of(2, 3, 4, 5));

    cluster.propose(1);
    cluster.world.runFor(200);

    assertThat(cluster.getLog(6).getLastIndex())
        .isEqualTo(cluster.getStatus(1).commitIndex())
        .isLessThan(cluster.getLog(1).getLastIndex());
  }

  private void restartEmpty(int nodeId) {
    cluster.eraseDisk(nodeId, POWER_LOSS);
    cluster.startNode(nodeId);
  }

  private void awaitRecovery(int nodeId) {
    cluster.world.runFor(1);
    cluster.waitUntil(
        "node " + nodeId + " has recovered", () -> cluster.getStatus(nodeId).stallReason() == null);
  }
}
