package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Recovery from a dead node while another node's disk is full. */
final class DeadNodeRecoveryTest extends ScriptedCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  @Test
  void replicasOfADeadNodeAreRebuiltOnTheSpareWithFreeSpace() {
    nodeRoles = Collections.nCopies(5, ROLES);
    startCluster(StoreKind.ROWS, "dead_node_timeout=5s", "disk_reserve=64MiB");
    cluster.waitUntilSettled();
    ClusterService service = getGateway().node().cluster();
    SimulatedDisk fullDisk = world.getNode(3).disk();
    fullDisk.setCapacityBytes(fullDisk.getUsedBytes() + (16 << 20));
    world.runFor(3_000);
    assertThat(waitFor(service.getStatus()).listFullNodes()).containsExactly("node-3");

    List<ShardId> affectedShards =
        waitFor(service.getStatus()).shards().stream()
            .filter(
                shard ->
                    shard.replicas().contains("node-2") && !shard.replicas().contains("node-3"))
            .map(ClusterStatus.ShardStatus::shard)
            .toList();
    assertThat(affectedShards).isNotEmpty();

    world.getNode(2).crash(CrashMode.POWER_LOSS);
    world.runFor(60_000);

    List<ClusterStatus.ShardStatus> shards = waitFor(service.getStatus()).shards();
    assertThat(shards)
        .filteredOn(shard -> affectedShards.contains(shard.shard()))
        .allMatch(shard -> shard.replicas().containsAll(List.of("node-0", "node-1", "node-4")));
  }
}
