package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.topology.metadata.ClusterMetadata;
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

  @Test
  void replicaOfADeadNodeIsRebuiltElsewhereIfItDoesNotFitOnTheSpare() {
    nodeRoles = Collections.nCopies(5, ROLES);
    startCluster(StoreKind.DOCUMENTS, "dead_node_timeout=5s", "disk_reserve=1MiB");
    cluster.waitUntilSettled();
    ShardId shard = first.shard();
    String body = "\"" + "x".repeat(256 << 10) + "\"";
    for (int index = 0; index < 16; index++) {
      String key = Long.toString(findAbsentTally(shard).key());
      commit(new Operation.DocumentInsert(StoreKind.COLLECTION, key, body));
      world.runFor(1_000);
    }
    world.runFor(3_000);
    ClusterMetadata metadata = ClusterMetadata.createInitial(cluster.config());
    int deadNodeId = metadata.getReplicas(shard).stream().max(Integer::compare).orElseThrow();
    int spareId =
        metadata
            .withMembers(
                metadata.members().stream()
                    .map(
                        member ->
                            member.id() == deadNodeId ? member.withState(NodeState.DEAD) : member)
                    .toList())
            .getPlacement(shard)
            .desired()
            .stream()
            .filter(nodeId -> !metadata.getReplicas(shard).contains(nodeId))
            .findFirst()
            .orElseThrow();
    SimulatedDisk smallDisk = world.getNode(spareId).disk();
    ClusterService service = getGateway().node().cluster();
    long capacityBytes = smallDisk.getUsedBytes() + (1 << 20);
    do {
      capacityBytes += 256 << 10;
      smallDisk.setCapacityBytes(capacityBytes);
      world.runFor(3_000);
    } while (!waitFor(service.getStatus()).listFullNodes().isEmpty());

    world.getNode(deadNodeId).crash(CrashMode.POWER_LOSS);

    ClusterStatus.ShardStatus status = getShardStatus(shard);
    for (int second = 0; second < 30 && !isRebuilt(status, deadNodeId); second++) {
      world.runFor(1_000);
      status = getShardStatus(shard);
    }
    assertThat(status.replicas()).hasSize(3).doesNotContain("node-" + deadNodeId);
    assertThat(status.warnings())
        .containsExactly("node-" + spareId + ": lacks the disk space for a copy of the shard");
  }

  private static boolean isRebuilt(ClusterStatus.ShardStatus status, int deadNodeId) {
    return !status.replicas().contains("node-" + deadNodeId)
        && status.warnings().toString().contains("disk space");
  }

  private ClusterStatus.ShardStatus getShardStatus(ShardId shard) {
    return waitFor(getGateway().node().cluster().getStatus()).shards().stream()
        .filter(status -> status.shard().equals(shard))
        .findFirst()
        .orElseThrow();
  }
}
