package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.SchemaChange;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
  @Test
  void healCancelsSyncFailuresThatNoWriteHasTriggered() {
    SimulatedWorld world = new SimulatedWorld(1);
    Scenario scenario = Scenario.draw(world.random());
    SimulatedCluster cluster = new SimulatedCluster(world, scenario.config(), 1);
    List<Throwable> haltCauses = new ArrayList<>();
    world.setHaltHandler((_, cause) -> haltCauses.add(cause));
    cluster.waitUntilHealthy();
    for (Host host : cluster.hosts()) {
      host.machine().disk().failNextSync();
      host.engine().failNextCommit();
    }
    double checkpointCount = world.getCounter("twofold.storage.checkpoints");

    new FaultInjector(cluster, scenario, new Timeline(world, null)).heal();
    for (int index = 0;
        haltCauses.isEmpty() && world.getCounter("twofold.storage.checkpoints") == checkpointCount;
        index++) {
      cluster.changeSchema(new SchemaChange.CreateCollection("collection_" + index));
    }

    assertThat(haltCauses).isEmpty();
  }
}
