package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.runtime.Disk;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each volume of a node is watched, and a node that cannot write counts as failed (R260). */
final class StalledDiskTest extends ScriptedCluster {
  private static final long DETECTION_MS = 8_000;

  @ParameterizedTest
  @ValueSource(strings = {"", Disk.LOG_DIRECTORY, Disk.CHECKPOINT_DIRECTORY})
  void nodeWithAHungVolumeLeadsNothingAndIsReportedUntilItRecovers(String directory) {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host host = getLeader(first.shard());

    host.machine().disk().hangProbes(directory);
    world.runFor(DETECTION_MS);

    assertThat(getStatus().listStalledNodes()).containsExactly(host.config().name());
    assertThat(getStatus().shards())
        .noneMatch(shard -> host.config().name().equals(shard.leader()));
    assertThat(getGateway().node().countToleratedFailures()).isZero();
    assertThat(waitFor(host.node().cluster().findNodeFault()).orElseThrow()).contains(directory);
    commit(first.increment());

    host.machine().disk().clearFaults();
    cluster.waitUntilSettled();
    assertThat(getStatus().listStalledNodes()).isEmpty();
    assertThat(waitFor(host.node().cluster().findNodeFault())).isEmpty();
  }

  @Test
  void replicasOfANodeWithAHungVolumeMoveAfterTheDeadNodeTimeout() {
    nodeRoles = Collections.nCopies(4, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    startCluster(StoreKind.ROWS, "dead_node_timeout=5s");
    cluster.waitUntilSettled();
    Host host = getLeader(first.shard());
    commit(first.increment());

    host.machine().disk().hangProbes(Disk.CHECKPOINT_DIRECTORY);
    cluster.waitUntil(
        "the node has no replica",
        40_000,
        () ->
            getStatus().shards().stream()
                .noneMatch(shard -> shard.replicas().contains(host.config().name())));

    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void shardsKeepServingWhileTheCheckpointVolumesOfAllNodesHang() {
    startCluster(StoreKind.ROWS, "dead_node_timeout=5s");
    cluster.hosts().forEach(host -> host.machine().disk().hangProbes(Disk.CHECKPOINT_DIRECTORY));
    world.runFor(3 * DETECTION_MS);
    commit(first.increment());

    cluster.hosts().forEach(host -> host.machine().disk().clearFaults());
    cluster.waitUntilSettled();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", Disk.LOG_DIRECTORY, Disk.CHECKPOINT_DIRECTORY})
  void nodeIsFullOnceAnyVolumeIs(String directory) {
    startCluster(StoreKind.ROWS, "disk_reserve=64MiB");
    Host host = getLeader(first.shard());

    host.machine().disk().setVolumeUsableBytes(directory, 48 << 20);
    world.runFor(1_000);

    assertThat(getStatus().listFullNodes()).containsExactly(host.config().name());
  }

  @Test
  void volumeOfTheLogNeedsNoSpaceForCompactions() {
    startCluster(StoreKind.ROWS, "disk_reserve=64MiB");
    Host host = getLeader(first.shard());

    host.machine().disk().setVolumeUsableBytes(Disk.LOG_DIRECTORY, 64 << 20);
    commit(first.increment());
    world.runFor(1_000);

    assertThat(getStatus().listFullNodes()).isEmpty();
  }

  private ClusterStatus getStatus() {
    return waitFor(getGateway().node().cluster().getStatus());
  }
}
