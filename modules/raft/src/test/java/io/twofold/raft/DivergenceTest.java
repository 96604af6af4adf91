package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static io.twofold.simulation.CrashMode.PROCESS_KILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftMessage.TermMessage;
import io.twofold.simulation.Interceptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica that meets a leader without its committed entries, which takes old disks beyond the
 * bound.
 */
class DivergenceTest {
  private final RaftCluster cluster = RaftCluster.startWithLeader(1);

  /** After 1,500 commands, the first conflicting entry has left the log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1_500})
  void replicaStopsAndKeepsItsCommits(int commandCount) {
    DiskImage secondImage = cluster.takeImage(2);
    DiskImage thirdImage = cluster.takeImage(3);
    cluster.commit(commandCount);
    cluster.network.isolate(1);
    cluster.restoreImage(2, secondImage, POWER_LOSS);
    cluster.restoreImage(3, thirdImage, POWER_LOSS);
    cluster.expelNode(1);
    int leaderNodeId = cluster.awaitLeaderOtherThan(1);

    cluster.network.heal();
    cluster.world.runFor(1_000);
    assertThat(cluster.getStatus(1).stallReason())
        .contains("lacks entries that this replica has committed");

    Interceptor messages =
        cluster.network.record(
            matchMessages(TermMessage.class).and(sent -> sent.senderNodeId() == 1));
    cluster.getNode(leaderNodeId).crash(PROCESS_KILL);
    cluster.world.runFor(3_000);
    assertThat(messages.messages()).isEmpty();
    assertThat(cluster.getStateMachine(1).getCommands()).hasSize(5 + commandCount);
  }

  @Test
  void commitIndexOfADivergedReplicaAcknowledgesNoEntryOfTheLeader() {
    DiskImage image = cluster.takeImage(2);
    cluster.getNode(3).crash(PROCESS_KILL);
    cluster.commit(10);
    cluster.getCommittedCommands().subList(5, 15).clear();
    cluster.restoreImage(2, image, POWER_LOSS);
    cluster.expelNode(1);
    int leaderNodeId = cluster.awaitLeaderOtherThan(1);
    cluster.getNode(leaderNodeId == 3 ? 2 : 3).crash(PROCESS_KILL);
    for (int i = 0; i < 20; i++) {
      cluster.propose(leaderNodeId);
    }
    cluster.world.runFor(10);

    cluster.network.heal();
    cluster.world.runFor(1_000);

    assertThat(cluster.getStateMachine(leaderNodeId).getCommands()).hasSize(5);
    assertThat(cluster.getStatus(1).stallReason())
        .contains("lacks entries that this replica has committed");
  }
}
