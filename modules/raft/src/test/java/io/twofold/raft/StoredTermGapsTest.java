package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.log.GroupLog;
import io.twofold.simulation.CrashMode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica starts with a gap that release 0.7.0 has not compared with every member. */
class StoredTermGapsTest {
  private final RaftCluster cluster = RaftCluster.startWithLeader(1);

  @BeforeEach
  void restartWithGap() {
    GroupLog log = cluster.getLog(2);
    HardState hardState = HardState.fromBytes(log.getHardState());
    hardState.termGaps = new TermGaps(List.of(new TermGaps.Gap(new LogPosition(1, 3), 70)), null);
    cluster
        .getNode(2)
        .runtime()
        .loops()
        .getFirst()
        .execute(() -> log.saveHardState(hardState.toBytes()));
    cluster.world.runFor(100);
    cluster.recordedPositions = null;
    restartReplica();
  }

  @Test
  void replicaResumesOnceEveryMemberHasAnswered() {
    assertThat(cluster.getStatus(2).stallReason()).contains("waiting for every member");

    cluster.recordedPositions = List.of(new LogPosition(1, 3));
    cluster.awaitConvergence();
    cluster.world.runFor(100);
    cluster.recordedPositions = null;
    restartReplica();

    assertThat(cluster.getStatus(2).stallReason()).isNull();
  }

  @Test
  void positionWithinTheGapStopsTheReplicaForGood() {
    cluster.recordedPositions = List.of(new LogPosition(1, 4));
    cluster.world.runFor(1_000);
    cluster.recordedPositions = List.of();
    restartReplica();

    assertThat(cluster.getStatus(2).stallReason()).contains("lack the committed index 4 of term 1");
  }

  private void restartReplica() {
    cluster.getNode(2).restart(CrashMode.PROCESS_KILL);
    cluster.world.runFor(1_000);
  }
}
