package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery from a dead node while another node's disk is empty or full. */
final class DeadNodeRecoveryTest extends ScriptedCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void vouchForAnEmptyNodeRecoversFromTheOnlyIntactNode(int gatewayNodeId) {
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host emptyHost = cluster.hosts().get(0);
    Host intactHost = cluster.hosts().get(1);
    world.getNode(2).crash(CrashMode.POWER_LOSS);
    emptyHost.machine().crash(CrashMode.POWER_LOSS);
    emptyHost.eraseDisk();
    emptyHost.machine().start();
    world.runFor(5_000);

    assertThat(
            callGateway(intactHost, createOneShot(createId(), 2_000, first.read())).isCommitted())
        .isFalse();
    ClusterService gateway = cluster.hosts().get(gatewayNodeId).node().cluster();
    waitFor(gateway.changeCluster(new ClusterChange.VouchForDisk(emptyHost.toString())));
    world.runFor(20_000);
    Reply reply = callGateway(intactHost, createOneShot(ID, 2_000, first.increment()));

    assertThat(reply.error()).isNull();
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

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
