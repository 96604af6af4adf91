package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static io.twofold.simulation.CrashMode.PROCESS_KILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.ProbeReply;
import io.twofold.raft.RaftMessage.VoteGrant;
import io.twofold.raft.RaftMessage.VoteRequest;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Feature;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas that return with an old or empty disk (R18). */
class DiskRecoveryTest {
  @ParameterizedTest
  @CsvSource({"true,POWER_LOSS", "true,PROCESS_KILL", "false,POWER_LOSS", "false,PROCESS_KILL"})
  void damagedReplicaAndStaleReplicaElectNobody(boolean empty, CrashMode mode) {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    DiskImage oldImage = cluster.takeImage(2);
    cluster.network.isolate(3);
    cluster.commit(10);
    if (empty) {
      cluster.eraseDisk(2, mode);
    } else {
      cluster.restoreImage(2, oldImage, mode);
    }
    cluster.network.heal();
    cluster.network.isolate(1);
    cluster.startNode(2);
    cluster.world.runFor(3_000);
    // The sync marker must not cover the damaged disk after a second, clean restart.
    cluster.getNode(2).restart(PROCESS_KILL);
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [1]");

    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(2).getCommands()).hasSize(15);
  }

  @Test
  void replicaBelowItsFloorRefusesAStaleCandidate() {
    RaftCluster cluster = RaftCluster.startWithLeader(2);
    Cancellable lostAppends =
        cluster.network.drop(matchMessages(Append.class).and(sent -> sent.receiverNodeId() == 3));
    cluster.commit(10);
    cluster.eraseDisk(2, POWER_LOSS);
    Cancellable allAppends = cluster.network.drop(matchMessages(Append.class));
    cluster.startNode(2);
    cluster.world.runFor(100);
    assertThat(cluster.getStatus(2).stallReason()).contains("catching up");

    cluster.network.isolate(1);
    lostAppends.cancel();
    allAppends.cancel();
    cluster.world.runFor(5_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getCounter("votes.refused.floor")).isPositive();
  }

  @Test
  void floorIsReplacedWhenTheEntriesBehindItAreLost() {
    RaftCluster cluster = RaftCluster.startWithLeader(3);
    cluster.world.runFor(5_000);
    cluster.eraseDisk(2, POWER_LOSS);
    Cancellable lostAppends = cluster.network.drop(matchMessages(Append.class));
    // Node 1 must sync the new incarnation before its disk stalls.
    Cancellable lostReplies = cluster.network.drop(matchMessages(ProbeReply.class));
    cluster.startNode(2);
    cluster.world.runFor(20);
    cluster.getNode(1).setMaxWorkerDelayMs(10_000_000);
    cluster.propose(1);
    lostReplies.cancel();
    cluster.world.runFor(100);
    assertThat(cluster.getStatus(2).stallReason()).contains("to index 7 of term 1");

    cluster.getNode(1).setMaxWorkerDelayMs(1);
    cluster.getNode(1).restart(POWER_LOSS);
    cluster.network.partition(List.of(1), List.of(3));
    lostAppends.cancel();
    assertThat(cluster.awaitLeader()).isEqualTo(3);
  }

  @Test
  void acknowledgementInFlightIsDiscardedOnceItsSenderHasProbed() {
    RaftCluster cluster = RaftCluster.startWithLeader(4);
    cluster.network.drop(matchMessages(Append.class).and(sent -> sent.receiverNodeId() == 3));
    Interceptor replies = cluster.network.hold(matchMessages(AppendReply.class));
    long command = cluster.propose(1);
    cluster.world.runFor(20);
    replies.cancel();
    cluster.network.drop(matchMessages(Append.class));
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.startNode(2);
    cluster.world.runFor(20);

    replies.replay();
    cluster.world.runFor(20);
    assertThat(cluster.getCounter("replies.discarded")).isPositive();
    assertThat(cluster.getCommittedCommands()).doesNotContain(command);
  }

  @Test
  void voteInFlightIsDiscardedOnceItsSenderHasProbed() {
    RaftCluster cluster = RaftCluster.startWithLeader(5);
    cluster.network.drop(matchMessages(VoteRequest.class).and(sent -> sent.receiverNodeId() == 1));
    Interceptor grants = cluster.network.hold(matchMessages(VoteGrant.class));
    cluster.getGroup(1).transferLeadership(3);
    cluster.waitUntil("node 2 votes", () -> !grants.messages().isEmpty());
    grants.cancel();
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.startNode(2);
    cluster.world.runFor(20);

    grants.replay();
    cluster.world.runFor(150);
    assertThat(cluster.getStatus(2).term()).isEqualTo(2);
    assertThat(cluster.getCounter("elections.won")).isEqualTo(1);
  }

  @Test
  void countedVoteIsDiscardedOnceItsSenderHasProbed() {
    RaftCluster cluster = new RaftCluster(5, 5);
    cluster.commit(1);
    cluster.awaitConvergence();
    cluster.network.drop(
        matchMessages(VoteRequest.class)
            .and(sent -> List.of(1, 5).contains(sent.receiverNodeId())));
    Interceptor lastGrant =
        cluster.network.hold(matchMessages(VoteGrant.class).and(sent -> sent.senderNodeId() == 4));
    cluster.getGroup(1).transferLeadership(3);
    cluster.world.runFor(20);
    assertThat(lastGrant.messages()).isNotEmpty();
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.startNode(2);
    cluster.world.runFor(20);

    lastGrant.release();
    cluster.world.runFor(100);
    assertThat(cluster.getCounter("elections.won")).isEqualTo(1);
  }

  @Test
  void replicaWithAStalledDiskNeitherAcknowledgesNorVotes() {
    RaftCluster cluster = RaftCluster.startWithLeader(5);
    cluster.getNode(2).setMaxWorkerDelayMs(Integer.MAX_VALUE);
    Interceptor appends = cluster.network.hold(sent -> sent.receiverNodeId() == 3);
    long command = cluster.propose(1);
    cluster.world.runFor(100);
    assertThat(cluster.getCommittedCommands()).doesNotContain(command);

    appends.release();
    cluster.network.drop(matchMessages(VoteRequest.class).and(sent -> sent.receiverNodeId() == 1));
    cluster.getGroup(1).transferLeadership(3);
    cluster.world.runFor(150);
    assertThat(cluster.getStatus(2).term()).isEqualTo(2);
    assertThat(cluster.getCounter("elections.won")).isEqualTo(1);
  }

  @Test
  void probeRepliesToAnEarlierStartAreIgnored() {
    RaftCluster cluster = RaftCluster.startWithLeader(6);
    Interceptor replies = cluster.network.record(matchMessages(ProbeReply.class));
    cluster.getNode(2).restart(POWER_LOSS);
    cluster.awaitConvergence();
    cluster.network.isolate(2);
    cluster.getNode(2).restart(POWER_LOSS);
    replies.release();
    cluster.world.runFor(100);
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for nodes [1, 3]");
  }

  @Test
  void syncMarkerWaivesTheProbeAfterAProcessRestart() {
    RaftCluster cluster = RaftCluster.startWithLeader(7);
    cluster.getNode(3).crash(POWER_LOSS);
    cluster.getNode(2).restart(PROCESS_KILL);
    cluster.commit(1);
    assertThat(cluster.getStatus(2).stallReason()).isNull();
  }

  @Test
  void groupWithADeadAndARebootedReplicaWaitsUntilTheDeadOneIsExpelled() {
    RaftCluster cluster = RaftCluster.startWithLeader(8);
    cluster.getNode(3).crash(POWER_LOSS);
    cluster.getNode(2).restart(POWER_LOSS);
    cluster.world.runFor(5_000);
    assertThat(cluster.findLeaders()).isEmpty();

    cluster.expelNode(3);
    cluster.commit(1);
    assertThat(cluster.getCommittedCommands()).hasSize(6);
  }

  @Test
  void lostCheckpointBesideAnIntactLogCountsAsAnEmptyDisk() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    cluster.eraseCheckpoint(2, PROCESS_KILL);
    cluster.network.isolate(1);
    cluster.startNode(2);
    cluster.world.runFor(2_000);
    cluster.getNode(2).restart(PROCESS_KILL);
    cluster.world.runFor(2_000);
    assertThat(cluster.findLeaders()).isEmpty();

    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(2).getCommands()).hasSize(1_505);
  }

  @Test
  void replicasThatLostTheirCheckpointsDoNotFollowAPeerThatLacksCommittedEntries() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    cluster.network.isolate(3);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    cluster.eraseCheckpoint(1, PROCESS_KILL);
    cluster.eraseCheckpoint(2, PROCESS_KILL);
    cluster.network.heal();
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.getNode(1).restart(PROCESS_KILL);
      cluster.getNode(2).restart(PROCESS_KILL);
      cluster.world.runFor(3_000);
      assertThat(cluster.findLeaders()).isEmpty();
    }
  }

  /**
   * No other shard has recorded a position, so only the damaged replica's answer shows the loss.
   */
  @Test
  void emptyReplicaElectsNoPeerThatLacksTheLogOfADamagedOne() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    cluster.network.isolate(3);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    cluster.eraseCheckpoint(1, PROCESS_KILL);
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.clusterVersion = Feature.DISCARDED_LOG_POSITIONS.getVersion();
    cluster.network.heal();
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.world.runFor(5_000);
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @Test
  void singleReplicaThatLostItsCheckpointRefusesToServe() {
    RaftCluster cluster = new RaftCluster(10, 1);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    cluster.eraseCheckpoint(1, PROCESS_KILL);
    cluster.startNode(1);
    cluster.world.runFor(2_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(1).stallReason()).contains("the checkpoint is lost");
  }

  @Test
  void leaderOfTwoVotersThatLostItsCheckpointDoesNotWaitForItsUncommittedEntries() {
    RaftCluster cluster = new RaftCluster(11, 2);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    cluster.network.isolate(1);
    cluster.propose(1);
    cluster.world.runFor(20);
    cluster.eraseCheckpoint(1, PROCESS_KILL);
    cluster.network.heal();
    cluster.startNode(1);
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(1).getCommands()).hasSize(1_500);
  }

  @Test
  void majorityOfEmptyReplicasServesNothing() {
    RaftCluster cluster = RaftCluster.startWithLeader(12);
    List.of(1, 2).forEach(nodeId -> cluster.eraseDisk(nodeId, POWER_LOSS));
    List.of(1, 2).forEach(cluster::startNode);
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(1).stallReason()).contains("lost", "nodes [1, 2] are empty");

    cluster.expelNode(3);
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void groupWhoseDisksAreAllEmptyIsNotFoundedAgain(int voterCount) {
    RaftCluster cluster = new RaftCluster(13, voterCount);
    cluster.commit(1);
    cluster.world.nodes().forEach(node -> cluster.eraseDisk(node.id(), POWER_LOSS));
    cluster.world.nodes().forEach(node -> cluster.startNode(node.id()));
    cluster.world.runFor(3_000);
    assertThat(cluster.findLeaders()).isEmpty();
    assertThat(cluster.getStatus(1).stallReason()).contains("the shard is lost");
  }
}
