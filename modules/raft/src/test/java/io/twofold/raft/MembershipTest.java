package io.twofold.raft;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Envelope;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembershipTest {
  /** Half of it exceeds the lowered {@code raft_message_bytes}, and so ends an append. */
  private static final int LARGE_ENTRY_BYTES = 1_000;

  @Test
  void deadVoterIsReplacedAndNoLaterRestartWaitsForIt() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    cluster.getNode(3).crash(POWER_LOSS);
    cluster.startNode(4);
    cluster.changeMembership(List.of(1, 2, 4));

    List.of(1, 2, 4).forEach(nodeId -> cluster.getNode(nodeId).restart(POWER_LOSS));
    cluster.commit(1);
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(4).getCommands()).hasSize(6);
  }

  @Test
  void completedChangeSurvivesAPowerLossThatNoCheckpointPrecedes() {
    RaftCluster cluster = new RaftCluster(8, 1);
    cluster.commit(1);
    cluster.startNode(2);
    cluster.changeMembership(List.of(2));
    cluster.eraseDisk(1, POWER_LOSS);
    cluster.getNode(2).restart(POWER_LOSS);
    cluster.commit(1);
    assertThat(cluster.getCounter("checkpoints")).isZero();
  }

  /** The learners have all but the last entry, which their probes have seen. */
  @Test
  void groupThatGrowsFromOneVoterSurvivesAPowerLossBeforeItsLearnersHaveRecovered() {
    RaftCluster cluster =
        new RaftCluster(
            1,
            1,
            RaftCluster.SETTINGS,
            limit ->
                limit.name().equals("raft_message_bytes")
                    ? limit.smallValue()
                    : limit.defaultValue());
    cluster.commit(2);
    cluster.propose(1, LARGE_ENTRY_BYTES / 2);
    cluster.world.runFor(1_000);
    cluster.propose(1, LARGE_ENTRY_BYTES);
    Cancellable loss = cluster.network.drop(MembershipTest::hasLargeEntry);
    List.of(2, 3).forEach(cluster::startNode);
    cluster.setTargetVoters(List.of(1, 2, 3));
    cluster.requestTargetVoters(1);
    cluster.world.runFor(1_000);

    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).restart(POWER_LOSS));
    loss.cancel();

    cluster.commit(1);
    cluster.changeMembership(List.of(1, 2, 3));
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(3).getCommands()).hasSize(5);
  }

  private static boolean hasLargeEntry(Envelope envelope) {
    return RaftMessage.decode(envelope.openReader()) instanceof RaftMessage.Append append
        && append.entries().stream().anyMatch(entry -> entry.payload().length >= LARGE_ENTRY_BYTES);
  }

  @Test
  void newVoterWithAnOldDiskStopsProbingTheVoterThatItReplaced() {
    RaftCluster cluster = RaftCluster.startWithLeader(10);
    cluster.startNode(4);
    cluster.world.runFor(100);
    RaftCluster.DiskImage learnerImage = cluster.takeImage(4);
    cluster.changeMembership(List.of(1, 2, 4));
    cluster.commit(1);
    cluster.getNode(3).crash(POWER_LOSS);
    cluster.restoreImage(4, learnerImage, POWER_LOSS);
    List.of(1, 2, 4).forEach(nodeId -> cluster.getNode(nodeId).restart(POWER_LOSS));
    cluster.world.runFor(2_000);
    assertThat(cluster.getStatus(4).stallReason()).contains("waiting for nodes [3]");

    cluster.getGroup(4).updatePlacement(new KnownPlacement(1, List.of(1, 2, 4), List.of(1, 2, 4)));
    cluster.commit(1);
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(4).getCommands()).hasSize(7);
  }

  @Test
  void placementReplacesOnlyTheVotersOfConfigurationsThatItHasSeen() {
    KnownPlacement placement = new KnownPlacement(5, List.of(1, 4, 5), List.of(1, 4, 5, 6));
    Configuration old = Configuration.of(List.of(1, 2, 3));
    Configuration completedJoint = new Configuration(3, List.of(1, 4, 5), List.of(1, 2, 3));
    Configuration pendingJoint = new Configuration(5, List.of(1, 4, 6), List.of(1, 4, 5));
    Configuration unseen = new Configuration(6, List.of(1, 2, 7), List.of());

    assertThat(placement.findVotersToProbe(old)).containsExactly(1, 4, 5);
    assertThat(placement.findVotersToProbe(completedJoint)).containsExactly(1, 4, 5);
    assertThat(placement.findVotersToProbe(pendingJoint)).containsExactly(1, 4, 5, 6);
    assertThat(placement.findVotersToProbe(unseen)).containsExactly(1, 2, 7);
  }

  @Test
  void groupMovesToThreeNewNodesAndTheLeaderHandsOver() {
    RaftCluster cluster = RaftCluster.startWithLeader(2);
    cluster.commit(1_500);
    List.of(4, 5, 6).forEach(cluster::startNode);
    cluster.changeMembership(List.of(5, 4, 6));
    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).crash(POWER_LOSS));

    cluster.commit(1);
    assertThat(cluster.findLeaders()).containsExactly(5);
    assertThat(cluster.getStateMachine(5).getCommands()).hasSize(1_506);
  }

  @Test
  void unreachableLearnerIsNotPromotedAndTheChangeCanBeCancelled() {
    RaftCluster cluster = RaftCluster.startWithLeader(3);
    cluster.setTargetVoters(List.of(1, 2, 4));
    cluster.requestTargetVoters(1);
    cluster.world.runFor(3_000);
    assertThat(cluster.getStatus(1).voters()).containsExactly(1, 2, 3);
    assertThat(cluster.getStatus(1).membershipVersion()).isZero();

    cluster.changeMembership(List.of(1, 2, 3));
    assertThat(cluster.getStatus(1).voters()).containsExactly(1, 2, 3);
  }

  @Test
  void oldDiskFindsTheCurrentVotersThroughTheirProbes() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    RaftCluster.DiskImage oldImage = cluster.takeImage(1);
    cluster.startNode(4);
    cluster.changeMembership(List.of(1, 4));
    cluster.commit(1);
    List.of(2, 3).forEach(nodeId -> cluster.eraseDisk(nodeId, POWER_LOSS));
    cluster.restoreImage(1, oldImage, POWER_LOSS);
    cluster.getNode(4).restart(POWER_LOSS);
    cluster.network.blockOneWay(1, 4);
    cluster.startNode(1);
    cluster.world.runFor(500);
    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(1).getCommands()).hasSize(6);
  }

  @Test
  void laterLeaderIgnoresAStaleRequest() {
    RaftCluster cluster = RaftCluster.startWithLeader(7);
    cluster.startNode(4);
    cluster.changeMembership(List.of(1, 2, 4));
    cluster.changeMembership(List.of(1, 2, 3));
    cluster.getGroup(1).transferLeadership(2);
    cluster.getGroup(cluster.awaitLeaderOtherThan(1)).changeMembership(1, List.of(1, 2, 4));
    cluster.world.runFor(2_000);
    assertThat(cluster.getStatus(2).voters()).containsExactly(1, 2, 3);
  }

  @Test
  void jointConfigurationNeedsBothMajorities() {
    Configuration joint = new Configuration(1, List.of(3, 4, 5), List.of(1, 2, 3));
    assertThat(joint.hasQuorum(Set.of(1, 2, 3)::contains)).isFalse();
    assertThat(joint.hasQuorum(Set.of(3, 4, 5)::contains)).isFalse();
    assertThat(joint.hasQuorum(Set.of(2, 3, 4)::contains)).isTrue();
    assertThat(joint.getQuorumValue(nodeId -> nodeId * 10L)).isEqualTo(20);
  }

  @Test
  void groupGrowsFromOneVoterAndShrinksToAnother() {
    RaftCluster cluster = new RaftCluster(4, 1);
    cluster.commit(5);
    List.of(2, 3).forEach(cluster::startNode);
    cluster.changeMembership(List.of(1, 2, 3));
    cluster.changeMembership(List.of(3));
    cluster.commit(1);
    assertThat(cluster.getStateMachine(3).getCommands()).hasSize(6);
  }

  @Test
  void oldDiskWhoseVotersAreRejoiningAsEmptyLearnersStillWaitsForTheCurrentVoters() {
    RaftCluster cluster = RaftCluster.startWithLeader(6);
    RaftCluster.DiskImage oldImage = cluster.takeImage(1);
    List.of(4, 5).forEach(cluster::startNode);
    cluster.changeMembership(List.of(1, 4, 5));
    cluster.commit(3);
    cluster.setBootstrapVoters(List.of(1, 4, 5));
    List.of(2, 3).forEach(nodeId -> cluster.eraseDisk(nodeId, POWER_LOSS));
    cluster.restoreImage(1, oldImage, POWER_LOSS);
    cluster.network.partition(List.of(1, 2, 3), List.of(4, 5));
    List.of(1, 2, 3).forEach(cluster::startNode);
    cluster.world.runFor(2_000);
    assertThat(cluster.getStatus(1).stallReason()).contains("waiting for nodes [4, 5]");

    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void removedVoterThatKeepsRunningCannotDisturbTheGroup() {
    RaftCluster cluster = RaftCluster.startWithLeader(5);
    cluster.startNode(4);
    cluster.changeMembership(List.of(1, 2, 4));
    cluster.world.runFor(5_000);
    assertThat(cluster.getCounter("elections")).isEqualTo(1);
  }
}
