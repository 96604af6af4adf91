package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.log.LogSettings;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.NetworkFaults;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  @Test
  void proposalsOfOneIterationCostOneAppendAndOneReplyForEachFollower() {
    RaftCluster cluster = RaftCluster.startWithLeader(1);
    Interceptor heartbeats = cluster.network.record(matchMessages(Append.class));
    cluster.waitUntil("a heartbeat is sent", () -> !heartbeats.messages().isEmpty());
    cluster.world.runFor(5);

    Interceptor messages = cluster.network.record(_ -> true);
    for (int i = 0; i < 3; i++) {
      cluster.propose(1);
    }
    cluster.world.runFor(30);
    assertThat(cluster.getCommittedCommands()).hasSize(8);
    assertThat(messages.messages()).hasSize(4);
  }

  @Test
  void appendsArePipelinedAndSentBeforeTheLeaderHasSynced() {
    RaftCluster cluster = RaftCluster.startWithLeader(2);
    cluster.getNode(1).setMaxWorkerDelayMs(10_000_000);
    Interceptor replies = cluster.network.record(matchMessages(AppendReply.class));
    long commitIndex = cluster.getStatus(1).commitIndex();
    for (int i = 0; i < 10; i++) {
      cluster.propose(1);
      cluster.world.runFor(1);
    }
    cluster.world.runFor(100);

    AppendReply last = (AppendReply) RaftMessage.decode(replies.messages().getLast().openReader());
    assertThat(last.match().index()).isEqualTo(commitIndex + 10);
    assertThat(cluster.getStatus(1).commitIndex()).isEqualTo(commitIndex);
  }

  @Test
  void leaderCommitsNoFurtherThanItHasSynced() {
    RaftCluster cluster = RaftCluster.startWithLeader(10);
    Interceptor replies = cluster.network.hold(matchMessages(AppendReply.class));
    long synced = cluster.propose(1);
    cluster.world.runFor(20);
    cluster.getNode(1).setMaxWorkerDelayMs(10_000_000);
    long unsynced = cluster.propose(1);
    cluster.world.runFor(20);
    replies.cancel();
    cluster.world.runFor(100);
    assertThat(cluster.getCommittedCommands()).contains(synced).doesNotContain(unsynced);
  }

  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingReplicas() {
    RaftCluster cluster = RaftCluster.startWithLeader(11);
    Cancellable lostReplies = cluster.network.drop(matchMessages(AppendReply.class));
    long command = cluster.propose(1);
    cluster.world.runFor(20);
    cluster.getNode(1).crash(POWER_LOSS);
    lostReplies.cancel();
    Cancellable lostEntries =
        cluster.network.drop(
            envelope ->
                RaftMessage.decode(envelope.openReader()) instanceof Append append
                    && !append.entries().isEmpty());
    cluster.world.runFor(1_500);
    assertThat(cluster.getCounter("elections.won")).isEqualTo(2);
    assertThat(cluster.getCommittedCommands()).doesNotContain(command);

    lostEntries.cancel();
    cluster.awaitLeader();
    assertThat(cluster.getCommittedCommands()).contains(command);
  }

  @Test
  void uncommittedEntriesOfAnIsolatedLeaderAreOverwritten() {
    RaftCluster cluster = RaftCluster.startWithLeader(3);
    cluster.network.isolate(1);
    long lostCommand = cluster.propose(1);
    cluster.awaitLeaderOtherThan(1);
    cluster.commit(3);
    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(1).getCommands()).hasSize(8).doesNotContain(lostCommand);
    assertThat(cluster.getCounter("truncations")).isEqualTo(1);
  }

  @Test
  void concurrentReadsShareOneRoundAndCompleteInOrder() {
    RaftCluster cluster = RaftCluster.startWithLeader(4);
    Interceptor appends = cluster.network.record(matchMessages(Append.class));
    List<Integer> completed = new ArrayList<>();
    IntStream.range(0, 100)
        .forEach(read -> cluster.getGroup(1).confirmLeadership(() -> completed.add(read)));
    cluster.waitUntil("all reads complete", () -> completed.size() == 100);
    assertThat(completed).isSorted();
    assertThat(appends.messages()).hasSize(2);
  }

  @Test
  void readWaitsUntilTheCommitIndexIsApplied() {
    RaftCluster cluster = RaftCluster.startWithLeader(5);
    cluster.getStateMachine(1).setApplyAllowed(false);
    cluster.propose(1);
    cluster.world.runFor(100);
    List<Integer> observedSizes = new ArrayList<>();
    cluster
        .getGroup(1)
        .confirmLeadership(
            () -> observedSizes.add(cluster.getStateMachine(1).getCommands().size()));
    cluster.world.runFor(100);
    cluster.getStateMachine(1).setApplyAllowed(true);
    cluster.world.runFor(100);
    assertThat(observedSizes).containsExactly(6);
  }

  @Test
  void delayedHeartbeatRepliesDoNotConfirmADeposedLeader() {
    RaftCluster cluster = RaftCluster.startWithLeader(6);
    Interceptor replies = cluster.network.hold(matchMessages(AppendReply.class));
    cluster.getGroup(1).confirmLeadership(() -> {});
    cluster.world.runFor(120);
    replies.cancel();
    cluster.getNode(1).pause();
    cluster.network.isolate(1);
    cluster.commit(1);

    cluster.getNode(1).resume();
    assertThat(cluster.getStateMachine(1).isLeading()).isTrue();
    List<String> reads = new ArrayList<>();
    cluster.getGroup(1).confirmLeadership(() -> reads.add("stale"));
    cluster.world.runFor(1);
    replies.replay();
    cluster.world.runFor(2_000);
    assertThat(replies.messages()).isNotEmpty();
    assertThat(reads).isEmpty();
  }

  @Test
  void singleReplicaKeepsEveryAcknowledgedWriteThroughPowerLoss() {
    RaftCluster cluster = new RaftCluster(7, 1);
    cluster.getNode(1).setMaxWorkerDelayMs(500);
    for (int writeCount = 1; writeCount <= 30; writeCount++) {
      cluster.commit(1);
      cluster.getNode(1).restart(POWER_LOSS);
      cluster.awaitLeader();
      assertThat(cluster.getStateMachine(1).getCommands()).hasSize(writeCount);
    }
  }

  @Test
  void followerBehindTheRetainedLogCatchesUpFromASnapshotDespiteLoss() {
    RaftCluster cluster = RaftCluster.startWithLeader(8);
    cluster.network.isolate(3);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    Interceptor chunks = cluster.network.record(matchMessages(SnapshotChunk.class));
    cluster.network.setFaults(NetworkFaults.UNRELIABLE);
    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getCounter("snapshots.installed")).isEqualTo(1);
    assertThat(chunks.messages()).hasSizeGreaterThan(5);
  }

  @Test
  void replayedFirstChunkDoesNotLetARestartedFollowerSkipChunks() {
    RaftCluster cluster = RaftCluster.startWithLeader(12);
    cluster.network.isolate(3);
    cluster.commit(1_500);
    cluster.world.runFor(3_000);
    Interceptor chunks = cluster.network.record(matchMessages(SnapshotChunk.class));
    cluster.network.heal();
    cluster.waitUntil("four chunks are sent", () -> chunks.messages().size() == 4);
    cluster.getNode(3).restart(CrashMode.PROCESS_KILL);
    cluster.network.deliver(chunks.messages().getFirst());
    cluster.network.isolate(3);
    cluster.world.runFor(20);
    cluster.network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getStateMachine(3).getCommands()).isEqualTo(cluster.getCommittedCommands());
  }

  @Test
  void restartOfAllNodesRecoversFromCheckpointsAndTheLog() {
    RaftCluster cluster = RaftCluster.startWithLeader(9);
    cluster.commit(450);
    cluster.world.nodes().forEach(node -> node.crash(POWER_LOSS));
    cluster.world.nodes().forEach(SimulatedNode::start);
    cluster.awaitConvergence();
    assertThat(cluster.getCounter("checkpoints")).isPositive();
    assertThat(cluster.getStateMachine(2).getCommands()).hasSize(455);
  }

  @Test
  void busyGroupCheckpointsLongBeforeItsLogIsFull() {
    RaftCluster cluster =
        new RaftCluster(1, 1, RaftCluster.SETTINGS.with(LogSettings.RETENTION_SIZE.key(), "4MiB"));
    cluster.getStateMachine(1).stopRequestingCheckpoints();
    cluster.commit(100);
    cluster.world.runFor(30_000);
    assertThat(cluster.getCounter("checkpoints")).isZero();

    cluster.commit(2_000);
    cluster.world.runFor(100);
    assertThat(cluster.getCounter("checkpoints")).isOne();
  }
}
