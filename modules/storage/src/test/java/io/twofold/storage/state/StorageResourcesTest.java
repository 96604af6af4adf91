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
    StorageResources resources =
        createResources(Settings.DEFAULTS.with("read_cache_memory", "64GiB"));

    // An arena addresses 2^19 slabs or blocks, and a record of up to 8 KiB never takes a block of
    // its own.
    assertThat(resources.getCacheBudget().getLeaderShare()).isLessThan((1L << 19) * (8 << 10));
  }

  @Test
  void memtableAllowanceFallsToTheShareBeforeTheBudgetIsUsed() {
    StorageResources resources =
        createResources(Settings.DEFAULTS.with("memtable_memory", "100KiB"));
    resources.addStores(10);

    resources.addMemtableBytes(55 << 10);
    assertThat(resources.getMemtableAllowance()).isEqualTo(20 << 10);
    resources.addMemtableBytes(20 << 10);
    assertThat(resources.getMemtableAllowance()).isEqualTo(10 << 10);
  }

  private static StorageResources createResources(Settings settings) {
    List<StorageResources> resources = new ArrayList<>();
    SimulatedWorld world = new SimulatedWorld(1);
    world.addNode(1, runtime -> resources.add(new StorageResources(runtime, settings)));
    world.runFor(1);
    return resources.getFirst();
  }
}
