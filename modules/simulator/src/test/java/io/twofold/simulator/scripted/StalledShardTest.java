package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.simulator.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard that has a leader but commits nothing does not serve (R35). */
final class StalledShardTest extends ScriptedCluster {
  @Test
  void shardWhoseWritesDoNotBecomeDurableIsUnhealthyUntilTheyDo() {
    startCluster(StoreKind.ROWS);
    world.runFor(10_000);
    assertThat(getStatus().isHealthy()).as("an idle cluster").isTrue();

    listRowHosts().forEach(host -> host.machine().setMaxWorkerDelayMs(60_000));
    var _ = submit(createId(), first.increment());
    cluster.waitUntil(
        "a shard with a leader does not serve",
        10_000,
        () ->
            getStatus().shards().stream()
                .anyMatch(shard -> shard.leader() != null && !shard.isServing()));
    assertThat(getStatus().isHealthy()).isFalse();
    assertThat(getStatus().isSettled()).isFalse();

    listRowHosts().forEach(host -> host.machine().setMaxWorkerDelayMs(1));
    world.runFor(60_000);
    cluster.waitUntilHealthy();
    commit(first.increment());
  }

  private List<Host> listRowHosts() {
    return cluster.hosts().stream().filter(host -> host.config().canHold(Role.ROW)).toList();
  }

  private ClusterStatus getStatus() {
    return waitFor(getGateway().node().cluster().getStatus());
  }
}
