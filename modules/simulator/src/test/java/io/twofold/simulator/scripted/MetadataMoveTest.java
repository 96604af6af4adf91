package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MetadataMoveTest {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          SimulatedCluster.createConfig(
              List.of(ROLES, ROLES),
              new ShardCounts(1, 1, 1),
              1,
              Settings.DEFAULTS.with(LogSettings.RETENTION_SIZE.key(), "4MiB")),
          1);
  private final Host founder = cluster.hosts().get(0);
  private final Host successor = cluster.hosts().get(1);
  private final SimulatedDisk disk = founder.machine().disk();

  private void drainFounderWhileItsDiskFills() {
    cluster.waitUntilSettled();
    assertThat(cluster.findLeader(founder, ShardId.METADATA)).contains(founder);

    changeCluster(new ClusterChange.DrainNodes(List.of(founder.config().name())));
    cluster.waitUntil(
        "the successor leads the metadata shard",
        5_000,
        () -> cluster.findLeader(successor, ShardId.METADATA).equals(Optional.of(successor)));
    // The log still has preallocated room to record a deletion, but no new file can be written.
    disk.setCapacityBytes(disk.getUsedBytes());
    world.runFor(3_000);
  }

  @Test
  void replicaIsDeletedOnceTheMoveCanBeStored() {
    drainFounderWhileItsDiskFills();
    long deletedCount = world.getCounter("twofold.replicas.deleted");
    disk.clearFaults();
    world.runFor(10_000);
    assertThat(world.getCounter("twofold.replicas.deleted")).isEqualTo(deletedCount + 1);
  }

  @Test
  void learnerThatCouldNotStoreItsPlacementBootstrapsNoSecondCopyOfAShardThatItOnceHeld() {
    ShardId shard = new ShardId(Role.ROW, 0);
    cluster.waitUntilSettled();
    assertThat(cluster.findLeader(founder, shard)).contains(founder);
    disk.setCapacityBytes(disk.getUsedBytes());
    changeCluster(new ClusterChange.DrainNodes(List.of(founder.config().name())));
    world.runFor(3_000);
    assertThat(cluster.findLeader(founder, shard)).contains(successor);

    // The shard is to move back, but its new replica gets no entry.
    world.network().drop(envelope -> envelope.address() == Endpoint.RAFT.getAddress(shard));
    changeCluster(new ClusterChange.AddNodes(List.of(founder.config().toNewNode())));
    changeCluster(new ClusterChange.DrainNodes(List.of(successor.config().name())));
    world.runFor(3_000);
    world.network().isolate(founder.id());
    disk.clearFaults();
    founder.machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertThat(cluster.findLeader(founder, shard)).isEmpty();
  }

  @Test
  void founderThatRestartsEmptyAfterAMoveBootstrapsNoSecondMetadataShard() {
    drainFounderWhileItsDiskFills();
    disk.clearFaults();
    world.network().isolate(founder.id());
    founder.machine().crash(CrashMode.POWER_LOSS);
    founder.eraseDisk();
    founder.machine().start();
    world.runFor(3_000);
    assertThat(cluster.findLeader(founder, ShardId.METADATA)).isEmpty();
  }

  @Test
  void nodeThatCouldNotStoreAMoveBootstrapsNoSecondMetadataShard() {
    drainFounderWhileItsDiskFills();
    disk.clearFaults();
    world.network().isolate(founder.id());
    founder.machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertThat(cluster.findLeader(founder, ShardId.METADATA)).isEmpty();

    world.network().heal();
    cluster.waitUntilSettled();
    assertThat(cluster.findLeader(founder, ShardId.METADATA)).contains(successor);
  }

  private void changeCluster(ClusterChange change) {
    cluster.waitFor("the change is recorded", successor.node().cluster().changeCluster(change));
  }
}
