package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.topology.ClusterConfig;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node with data accepts writes after a restart with a much lower limit. */
final class SettingChangeTest {
  private static final Settings INITIAL = Settings.DEFAULTS.with("log_retention_size", "64MiB");

  private final SplittableRandom random = new SplittableRandom(1);
  private int writeCount;

  @ParameterizedTest
  @CsvSource({
    "log_retention_size, 16KiB",
    "log_retention_size, 256KiB",
    "memtable_memory, 64KiB",
    "log_cache_size, 0B",
    "read_cache_memory, 0B"
  })
  void writesCommitAfterTheChange(String key, String value) {
    OneNodeCluster node = new OneNodeCluster(1, INITIAL);
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    for (int count = 0; count < 300; count++) {
      assertThat(tryWrite(node, 12 << 10)).isTrue();
    }

    ClusterConfig config = node.cluster.config();
    node.getHost()
        .setClusterConfig(
            SimulatedCluster.createConfig(
                List.of(config.nodes().getFirst().roles()),
                config.shardCounts(),
                1,
                INITIAL.with(key, value)));
    node.getHost().machine().restart(CrashMode.PROCESS_KILL);
    node.world.runFor(5_000);

    // They outgrow the lower limit several times.
    int refusalCount = 0;
    for (int count = 0; count < 600; count++) {
      refusalCount += tryWrite(node, 2 << 10) ? 0 : 1;
      node.world.runFor(100);
    }
    assertThat(refusalCount).isZero();
  }

  private boolean tryWrite(OneNodeCluster node, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    String json = '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    String name = "write-" + writeCount++;
    return node.call(new Request.OneShot(name, List.of(new Operation.DocumentPut("c", name, json))))
        .isCommitted();
  }
}
