package io.twofold.raft;

import static io.twofold.raft.RaftCluster.matchMessages;
import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static io.twofold.simulation.CrashMode.PROCESS_KILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftCluster.DiskImage;
import io.twofold.raft.RaftMessage.TermMessage;
import io.twofold.simulation.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that meets a leader without its committed entries, which takes a wrong vouch. */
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
    List.of(2, 3).forEach(cluster::startNode);
    cluster.world.runFor(3_000);
    List.of(2, 3).forEach(nodeId -> cluster.getGroup(nodeId).vouchForDisk(false, 0));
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

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 3", "false, 0", "false, 3"})
  void commitsAfterAVouchSurviveTermsThatOnlyTheSilentVoterKnows(
      boolean isDiskEmpty, int transferCount) {
    DiskImage image = cluster.takeImage(2);
    cluster.getNode(1).crash(PROCESS_KILL);
    for (int i = 0; i < transferCount; i++) {
      cluster.commit(1);
      int leaderNodeId = cluster.awaitLeader();
      cluster.getGroup(leaderNodeId).transferLeadership(leaderNodeId == 2 ? 3 : 2);
      cluster.awaitLeaderOtherThan(leaderNodeId);
    }
    cluster.commit(10);
    long lostTerm = cluster.getStatus(3).term();
    cluster.getNode(3).crash(PROCESS_KILL);
    if (isDiskEmpty) {
      cluster.eraseDisk(2, POWER_LOSS);
    } else {
      cluster.restoreImage(2, image, POWER_LOSS);
    }
    List.of(1, 2).forEach(cluster::startNode);
    acceptLoss(2);
    assertThat(cluster.getStatus(cluster.awaitLeader()).term()).isGreaterThan(lostTerm);
    cluster.commit(3);

    cluster.startNode(3);
    cluster.commit(20);
    cluster.awaitConvergence();

    assertThat(cluster.getStateMachine(3).getCommands())
        .hasSize(5 + 3 + 20)
        .isEqualTo(cluster.getStateMachine(1).getCommands());
  }

  @Test
  void commitIndexOfADivergedReplicaAcknowledgesNoEntryOfTheLeader() {
    cluster.getNode(1).crash(PROCESS_KILL);
    cluster.commit(10);
    cluster.network.isolate(3);
    cluster.eraseDisk(2, POWER_LOSS);
    List.of(1, 2).forEach(cluster::startNode);
    acceptLoss(2);
    int leaderNodeId = cluster.awaitLeaderOtherThan(3);
    cluster.getNode(leaderNodeId == 1 ? 2 : 1).crash(PROCESS_KILL);
    for (int i = 0; i < 20; i++) {
      cluster.propose(leaderNodeId);
    }
    cluster.world.runFor(10);

    cluster.network.heal();
    cluster.world.runFor(1_000);

    assertThat(cluster.getStateMachine(leaderNodeId).getCommands()).hasSize(5);
    assertThat(cluster.getStatus(3).stallReason())
        .contains("lacks entries that this replica has committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void vouchBelowTheFloorSkipsTerms(boolean isDiskEmpty) {
    DiskImage image = cluster.takeImage(2);
    cluster.getNode(1).crash(PROCESS_KILL);
    cluster.commit(10);
    long lostTerm = cluster.getStatus(3).term();
    cluster.network.hold(matchMessages(TermMessage.class).and(sent -> sent.senderNodeId() == 3));
    if (isDiskEmpty) {
      cluster.eraseDisk(2, POWER_LOSS);
    } else {
      cluster.restoreImage(2, image, POWER_LOSS);
    }
    List.of(1, 2).forEach(cluster::startNode);
    cluster.world.runFor(1_000);
    assertThat(cluster.getStatus(2).stallReason()).contains("catching up");
    cluster.getNode(3).crash(PROCESS_KILL);

    acceptLoss(2);

    assertThat(cluster.getStatus(cluster.awaitLeader()).term())
        .isGreaterThan(lostTerm + RaftGroup.MIN_VOUCH_TERM_STEP);
  }

  enum VoterReturn {
    AFTER_RESTART,
    AS_LEADER,
    WHILE_THE_OTHERS_PROBE,
    WHILE_AN_EMPTY_VOTER_PROBES,
    WHILE_THE_VOUCHED_VOTER_IS_DOWN
  }

  /** No node that takes part in the second vouch knows the term of the first. */
  @ParameterizedTest
  @EnumSource
  void commitsAfterASecondWrongVouchSurviveTheHigherTermOfTheFirst(VoterReturn voterReturn) {
    assertSecondVouchLosesNoCommit(voterReturn, 0);
  }

  @Test
  @ExpectedToFail("only clocks order two vouches that no running node connects")
  void commitsAfterASecondWrongVouchSurviveAClockThatIsSetBack() {
    assertSecondVouchLosesNoCommit(VoterReturn.AFTER_RESTART, -60_000);
  }

  private void assertSecondVouchLosesNoCommit(VoterReturn voterReturn, long clockOffsetMs) {
    DiskImage image = cluster.takeImage(2);
    // The random step of an incarnation equals up to 4 s of its clock.
    cluster.world.runFor(5_000);
    cluster.getNode(1).crash(PROCESS_KILL);
    cluster.eraseDisk(2, POWER_LOSS);
    cluster.startNode(2);
    acceptLoss(2);
    cluster.commit(10);
    assertThat(cluster.awaitLeader()).isEqualTo(3);
    long lostTerm = cluster.getStatus(3).term();
    cluster.world.runFor(5_000);
    cluster.network.isolate(3);
    cluster.getNode(3).pause();
    cluster.getNode(2).setWallClockOffsetMs(clockOffsetMs);
    cluster.restoreImage(2, image, POWER_LOSS);
    List.of(1, 2).forEach(cluster::startNode);
    acceptLoss(2);
    cluster.commit(3);
    cluster.world.runFor(200);
    assertThat(cluster.getStatus(1).term()).isLessThan(lostTerm);
    List<Long> expectedCommands = List.copyOf(cluster.getCommittedCommands());

    switch (voterReturn) {
      case AFTER_RESTART, AS_LEADER -> {}
      case WHILE_THE_OTHERS_PROBE ->
          List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).restart(POWER_LOSS));
      case WHILE_AN_EMPTY_VOTER_PROBES -> {
        cluster.eraseDisk(1, POWER_LOSS);
        cluster.startNode(1);
      }
      case WHILE_THE_VOUCHED_VOTER_IS_DOWN -> {
        cluster.getNode(2).crash(PROCESS_KILL);
        cluster.getNode(1).restart(PROCESS_KILL);
      }
    }
    cluster.network.heal();
    if (voterReturn == VoterReturn.AS_LEADER) {
      cluster.getNode(3).resume();
    } else {
      cluster.getNode(3).restart(PROCESS_KILL);
    }
    cluster.world.runFor(3_000);
    if (voterReturn == VoterReturn.WHILE_THE_VOUCHED_VOTER_IS_DOWN) {
      cluster.startNode(2);
    }
    cluster.commit(1);
    cluster.world.runFor(1_000);

    for (int nodeId : List.of(1, 2)) {
      assertThat(cluster.getStatus(nodeId).stallReason()).isNull();
      assertThat(cluster.getStateMachine(nodeId).getCommands())
          .hasSize(5 + 3 + 1)
          .containsSequence(expectedCommands);
    }
    assertThat(cluster.getStatus(3).stallReason())
        .contains("lacks entries that this replica has committed");
  }

  /** Vouches for {@code nodeId}, and expects the loss of all but the 5 initial commands. */
  private void acceptLoss(int nodeId) {
    cluster.world.runFor(3_000);
    List<Long> commands = cluster.getCommittedCommands();
    commands.subList(5, commands.size()).clear();
    assertThat(cluster.getGroup(nodeId).vouchForDisk(false, 0)).isEqualTo(VouchResult.ACCEPTED);
  }
}
