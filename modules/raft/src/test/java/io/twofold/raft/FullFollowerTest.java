package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.log.LogSettings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower without headroom gets entries only while the quorum needs it. */
class FullFollowerTest {
  private static final long REACTION_MS = 2_000;

  private final RaftCluster cluster =
      new RaftCluster(1, 3, RaftCluster.SETTINGS.with(LogSettings.DISK_RESERVE.key(), "1MiB"));

  @BeforeEach
  void fillDiskOfNode3() {
    cluster.commit(5);
    cluster.awaitConvergence();
    setFreeBytes(3, 256 << 10);
  }

  @Test
  void followerGetsASnapshotInsteadOfEntriesThatTheLogStillHas() {
    long lastIndex = cluster.getLog(3).getLastIndex();
    cluster.commit(10);
    cluster.world.runFor(REACTION_MS);
    assertThat(cluster.getLog(3).getLastIndex()).isEqualTo(lastIndex);

    cluster.awaitConvergence();

    assertThat(cluster.getLog(1).getBaseIndex()).isZero();
    assertThat(cluster.getCounter("snapshots.installed")).isOne();
  }

  @Test
  void followerGetsEntriesOnceItHasSpace() {
    cluster.commit(10);

    setFreeBytes(3, 1 << 30);

    assertThat(cluster.hasConverged()).isTrue();
    assertThat(cluster.getCounter("snapshots.installed")).isZero();
  }

  @Test
  void followerWithASmallBacklogReplacesOneThatFails() {
    cluster.commit(10);

    cluster.getNode(2).crash(CrashMode.PROCESS_KILL);
    cluster.commit(10);

    assertThat(cluster.getLog(3).getLastIndex()).isEqualTo(cluster.getLog(1).getLastIndex());
    assertThat(cluster.getCounter("snapshots.installed")).isZero();
  }

  @Test
  void secondFullFollowerStillGetsEntries() {
    long lastIndex = cluster.getLog(3).getLastIndex();

    setFreeBytes(2, 256 << 10);
    cluster.commit(10);

    assertThat(cluster.getLog(2).getLastIndex()).isEqualTo(lastIndex + 10);
    assertThat(cluster.getLog(3).getLastIndex()).isEqualTo(lastIndex);
  }

  private void setFreeBytes(int nodeId, long byteCount) {
    SimulatedDisk disk = cluster.getNode(nodeId).disk();
    disk.setCapacityBytes(disk.getUsedBytes() + byteCount);
    cluster.world.runFor(REACTION_MS);
  }
}
