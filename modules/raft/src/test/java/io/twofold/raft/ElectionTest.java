package io.twofold.raft;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
  @Test
  void preferredVoterLeadsANewGroupWithoutWaitingForATimeout() {
    RaftCluster cluster = new RaftCluster(1, 3);
    assertThat(cluster.awaitLeader()).isEqualTo(1);
    assertThat(cluster.world.nowMs()).isLessThan(150);
  }

  @Test
  void newGroupWaitsForAllVotersAndSaysWhy() {
    RaftCluster cluster = new RaftCluster(2, 3);
    cluster.network.isolate(3);
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(1).stallReason()).contains("waiting for nodes [3]");

    cluster.network.heal();
    cluster.commit(1);
  }

  @Test
  void failoverSplitsNoVoteAndTakesOneElectionTimeout() {
    List<Long> durationsMs = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      RaftCluster cluster = RaftCluster.startWithLeader(seed);
      cluster.world.runFor(seed);
      long crashMs = cluster.world.nowMs();
      cluster.getNode(1).crash(POWER_LOSS);
      cluster.awaitLeader();
      durationsMs.add(cluster.world.nowMs() - crashMs);
    }
    Collections.sort(durationsMs);
    assertThat(durationsMs.getLast()).isLessThan(360);
  }

  @Test
  void bulkDataFromTheLeadersNodeExtendsTheTimeoutOnce() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    long electionCount = cluster.getCounter("elections");
    cluster.network.setFragmentSenders(nodeId -> nodeId == 1);
    Interceptor queued = cluster.network.hold(envelope -> envelope.senderNodeId() == 1);
    cluster.world.runFor(450);
    queued.release();
    cluster.world.runFor(1_000);
    assertThat(cluster.getCounter("elections")).isEqualTo(electionCount);

    long crashMs = cluster.world.nowMs();
    cluster.getNode(1).crash(POWER_LOSS);
    cluster.awaitLeader();
    assertThat(cluster.world.nowMs() - crashMs).isLessThan(660);
  }

  /** R155. */
  @Test
  void leaderWhoseHostRefusesConnectionsIsReplacedWithoutATimeout() {
    for (int seed = 0; seed < 20; seed++) {
      RaftCluster cluster = RaftCluster.startWithLeader(seed);
      cluster.network.setReportsRefusals(true);
      for (int nodeId = 2; nodeId <= 3; nodeId++) {
        cluster.getGroup(nodeId).setCampaignDelay(new CampaignDelay(false, 4, 0));
      }
      cluster.world.runFor(seed * 3L);
      long crashMs = cluster.world.nowMs();
      cluster.getNode(1).crash(CrashMode.PROCESS_KILL);

      assertThat(cluster.awaitLeader()).isEqualTo(2);
      assertThat(cluster.world.nowMs() - crashMs).isLessThan(100);
      assertThat(cluster.getCounter("elections")).isEqualTo(2);
    }
  }

  @Test
  void preferredSuccessorWithAShorterLogIsTheFirstToServe() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    cluster.network.drop(
        envelope -> envelope.senderNodeId() == 1 && envelope.receiverNodeId() == 2);
    cluster.commit(1);
    long crashMs = cluster.world.nowMs();
    cluster.getNode(1).crash(POWER_LOSS);
    assertThat(cluster.awaitLeader()).isEqualTo(2);
    assertThat(cluster.world.nowMs() - crashMs).isLessThan(380);
    assertThat(cluster.getStateMachine(2).getCommands()).hasSize(6);
  }

  @Test
  void followerThatHasNotAppliedItsLogGetsNoLeadership() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    cluster.getStateMachine(2).setApplyAllowed(false);
    cluster.commit(1);
    cluster.world.runFor(400);
    cluster.getGroup(1).transferLeadership(2);
    cluster.world.runFor(200);
    assertThat(cluster.findLeaders()).containsExactly(1);

    cluster.getStateMachine(2).setApplyAllowed(true);
    assertThat(cluster.awaitLeaderOtherThan(1)).isEqualTo(2);
  }

  @Test
  void pausedFollowersDoNotStartAnElection() {
    RaftCluster cluster = RaftCluster.startWithLeader(3);
    Interceptor requests =
        cluster.network.record(RaftCluster.matchMessages(RaftMessage.VoteRequest.class));
    for (int nodeId : List.of(2, 3)) {
      cluster.getNode(nodeId).pause();
      cluster.world.runFor(5_000);
      cluster.getNode(nodeId).resume();
      cluster.world.runFor(1_000);
    }
    assertThat(requests.messages()).isEmpty();
  }

  @Test
  void isolatedFollowerRejoinsWithoutDisturbingTheLeader() {
    RaftCluster cluster = RaftCluster.startWithLeader(4);
    cluster.network.isolate(3);
    cluster.world.runFor(5_000);
    cluster.network.heal();
    cluster.commit(3);
    cluster.awaitConvergence();
    assertThat(cluster.getStatus(3).term()).isEqualTo(1);
  }

  @Test
  void followerThatCannotHearTheLeaderCannotDeposeIt() {
    RaftCluster cluster = RaftCluster.startWithLeader(5);
    cluster.network.blockOneWay(1, 3);
    cluster.world.runFor(5_000);
    assertThat(cluster.getCounter("elections")).isEqualTo(1);
  }

  @Test
  void leaderThatHearsNoQuorumStepsDown() {
    RaftCluster cluster = RaftCluster.startWithLeader(6);
    cluster.network.blockOneWay(2, 1);
    cluster.network.blockOneWay(3, 1);
    int successor = cluster.awaitLeaderOtherThan(1);
    assertThat(cluster.findLeaders()).containsExactly(successor);
    assertThat(cluster.getCounter("quorum.losses")).isEqualTo(1);
  }

  @Test
  void slowDisksOnAllNodesCauseNoElectionAndStillElectAfterACrash() {
    RaftCluster cluster = RaftCluster.startWithLeader(7);
    cluster.world.nodes().forEach(node -> node.setMaxWorkerDelayMs(400));
    cluster.commit(20);
    assertThat(cluster.getCounter("elections")).isEqualTo(1);

    cluster.getNode(1).crash(POWER_LOSS);
    cluster.commit(1);
  }

  @Test
  void leaderWithAStalledDiskCompletesATransfer() {
    RaftCluster cluster = RaftCluster.startWithLeader(8);
    cluster.getNode(1).setMaxWorkerDelayMs(10_000_000);
    long stallMs = cluster.world.nowMs();
    long command = cluster.propose(1);
    cluster.getGroup(1).transferLeadership(2);
    cluster.awaitLeaderOtherThan(1);
    assertThat(cluster.world.nowMs() - stallMs).isLessThan(500);
    assertThat(cluster.getCommittedCommands()).contains(command);
  }

  @Test
  void formerLeaderWithASlowDiskNeverStaysCaughtUpForTwoSeconds() {
    RaftCluster cluster = RaftCluster.startWithLeader(11);
    cluster.getNode(1).setMaxWorkerDelayMs(500);
    cluster.getGroup(1).transferLeadership(2);
    int caughtUpMs = 0;
    for (int i = 0; i < 1_000; i++) {
      cluster.findLeaders().forEach(cluster::propose);
      cluster.world.runFor(10);
      caughtUpMs = cluster.getStatus(2).caughtUpNodeIds().contains(1) ? caughtUpMs + 10 : 0;
      assertThat(caughtUpMs).isLessThan(2_000);
    }
    assertThat(cluster.findLeaders()).containsExactly(2);
  }

  @Test
  void transferKeepsEveryProposalAndNeedsNoTimeout() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    long startMs = cluster.world.nowMs();
    long command = cluster.propose(1);
    cluster.getGroup(1).transferLeadership(3);
    assertThat(cluster.awaitLeaderOtherThan(1)).isEqualTo(3);
    assertThat(cluster.world.nowMs() - startMs).isLessThan(50);
    assertThat(cluster.getCommittedCommands()).contains(command);
  }

  @Test
  void transferToADeadVoterLeavesTheLeaderInPlace() {
    RaftCluster cluster = RaftCluster.startWithLeader(10);
    cluster.getNode(3).crash(POWER_LOSS);
    cluster.world.runFor(400);
    cluster.getGroup(1).transferLeadership(3);
    cluster.world.runFor(2_000);
    assertThat(cluster.findLeaders()).containsExactly(1);
    assertThat(cluster.getStatus(1).term()).isEqualTo(1);
  }
}
