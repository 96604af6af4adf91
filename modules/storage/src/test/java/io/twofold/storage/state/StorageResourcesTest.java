package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageResourcesTest {
  @Test
  void shareOfALargeCacheBudgetFitsTheAddressesOfOneArena() {
    Settings settings = Settings.DEFAULTS.with("read_cache_memory", "64GiB");
    List<StorageResources> resources = new ArrayList<>();
    SimulatedWorld world = new SimulatedWorld(1);
    world.addNode(1, runtime -> resources.add(new StorageResources(runtime, settings)));
    world.runFor(1);

    // An arena addresses 2^19 slabs or blocks, and a record above 8 KiB takes a block of its own.
    assertThat(resources.getFirst().getCacheShare()).isLessThan((1L << 19) * (8 << 10));
  }
}
