package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreshIdCheckTest {
  @Test
  void findsAndRepairsTheWatermarksOfALongClockError() {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
                new ShardCounts(3, 1, 1),
                1,
                Settings.DEFAULTS.with("outcome_retention", "300ms")),
            1);
    Timeline timeline = new Timeline(world, null);
    cluster.waitUntilHealthy();
    timeline.count("fault.clock_jump");
    cluster.hosts().getFirst().machine().setWallClockOffsetMs(86_400_000);
    world.runFor(2_000);
    cluster.hosts().getFirst().machine().setWallClockOffsetMs(0);
    FreshIdCheck check =
        new FreshIdCheck(cluster, new SimulatedClient(cluster, timeline), timeline);

    assertThatThrownBy(() -> check.checkWatermarks(false))
        .hasMessageContaining("has expired fresh ids");
    check.checkWatermarks(true);
    check.checkWatermarks(true);

    assertThat(timeline.counts()).containsEntry("operator.unused_id_times", 1L);
  }
}
