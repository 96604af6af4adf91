package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@EnabledOnOs(OS.LINUX)
class UnreapedOwnerTest {
  @Test
  void nodeExitsWithAnOwnerThatIsNotReaped(@TempDir Path directory) throws Exception {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    ClusterConfig config = LocalCluster.open(directory).getConfig();
    // The second sleep is the parent of the first, and never reaps it.
    Process parent = new ProcessBuilder("sh", "-c", "sleep 180 & echo $!; exec sleep 180").start();
    long ownerPid = Long.parseLong(parent.inputReader().readLine());
    List<String> command = NodeCommands.createCommand(configFile, ownerPid);
    Process node = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      assertThat(node.inputReader().lines().anyMatch(line -> line.contains("started with")))
          .isTrue();

      ProcessHandle.of(ownerPid).orElseThrow().destroyForcibly();

      assertThat(node.waitFor(20, TimeUnit.SECONDS)).as("the node has exited").isTrue();
    } finally {
      node.destroyForcibly().waitFor();
      parent.children().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly();
      SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
    }
  }
}
