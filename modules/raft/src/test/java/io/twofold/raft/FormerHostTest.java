package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static io.twofold.simulation.CrashMode.PROCESS_KILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftCluster.FormerHost;
import io.twofold.raft.RaftMessage.VoteGrant;
import io.twofold.raft.RaftMessage.VoteRequest;
import io.twofold.simulation.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * One voter forgets its vote for a learner, which campaigns on an uncommitted configuration. Later
 * another voter returns to a former host, whose sync marker is valid (R306). At most one disk is
 * old at a time.
 */
class FormerHostTest {
  @Test
  void learnerWithAForgottenVoteIsNotElectedByAFormerHost() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    cluster.startNode(4);
    cluster.getGroup(1).addLearners(1, List.of(1, 2, 4));
    cluster.waitUntil("node 4 has recovered", () -> cluster.getStatus(4).stallReason() == null);
    cluster.world.runFor(200);
    DiskImage image = cluster.takeImage(1);

    // Only node 4 receives the joint configuration, and only node 1 votes for it.
    cluster.network.partition(List.of(1, 4), List.of(2, 3));
    cluster.network.partition(List.of(2), List.of(3));
    cluster.getGroup(1).changeMembership(1, List.of(1, 2, 4));
    cluster.waitUntil("node 4 is a voter", () -> cluster.getStatus(4).voters().contains(4));
    Interceptor grants = cluster.network.record(matchMessages(VoteGrant.class));
    cluster.getGroup(1).transferLeadership(4);
    cluster.waitUntil("node 1 votes", () -> !grants.messages().isEmpty());
    cluster.world.runFor(5);
    cluster.getNode(4).pause();
    assertThat(cluster.getStatus(4).term()).isEqualTo(2);

    cluster.network.heal();
    cluster.network.isolate(4);
    FormerHost formerHost = cluster.moveToNewHost(2);
    cluster.restoreImage(1, image, POWER_LOSS);
    cluster.startNode(1);
    cluster.commit(1);
    cluster.awaitConvergence();
    int leader = cluster.awaitLeader();
    assertThat(cluster.getStatus(leader).term()).isEqualTo(2);

    cluster.network.heal();
    cluster.network.partition(List.of(2, 4), List.of(1, 3));
    cluster.returnToHost(formerHost);
    cluster.getNode(4).resume();
    cluster.world.runFor(100);

    assertThat(cluster.getStatus(4).leaderNodeId()).isNotEqualTo(4);
  }

  @Test
  void restartedVoterElectsALearnerThatAnotherVoterConfirms() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    cluster.startNode(4);
    cluster.getGroup(1).addLearners(1, List.of(1, 2, 4));
    cluster.waitUntil("node 4 has recovered", () -> cluster.getStatus(4).stallReason() == null);
    cluster.getNode(2).restart(PROCESS_KILL);
    cluster.world.runFor(200);
    cluster.network.partition(List.of(1, 4), List.of(2, 3));
    cluster.getGroup(1).changeMembership(1, List.of(1, 2, 4));
    cluster.waitUntil("node 4 is a voter", () -> cluster.getStatus(4).voters().contains(4));

    cluster.getNode(1).crash(PROCESS_KILL);
    cluster.network.heal();
    cluster.network.drop(matchMessages(VoteRequest.class).and(sent -> sent.senderNodeId() != 4));

    assertThat(cluster.awaitLeader()).isEqualTo(4);
  }
}
