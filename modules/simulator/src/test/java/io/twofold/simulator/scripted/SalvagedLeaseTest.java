package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The lease on an external database in a salvaged cluster (R56). */
final class SalvagedLeaseTest extends RecoverableCluster {
  @Test
  void survivorThatHasMovedBackServesTheBackup() throws IOException {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    Host survivor = getHost(3);
    moveDirectory(survivor, "/moved");
    cluster.waitUntilSettled();
    commit(first.increment());
    world.runFor(2_000);
    List.of(4, 5).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    moveDirectory(survivor, "/data");

    assertThat(salvageWithout(getHost(4), getHost(5))).isNotEmpty();
    world.runFor(5_000);

    takeBackup("salvaged");
    Map<Long, Long> countsByKey = new TreeMap<>();
    Backup.open(directory.resolve("salvaged"))
        .readRows((_, row) -> countsByKey.put(row.get("key").asLong(), row.get("count").asLong()));
    assertThat(countsByKey).containsEntry(first.key(), 1L);
  }

  private void moveDirectory(Host host, String path) {
    host.machine().crash(CrashMode.POWER_LOSS);
    host.setDirectoryPath(path);
    host.machine().start();
    world.runFor(5_000);
  }
}
