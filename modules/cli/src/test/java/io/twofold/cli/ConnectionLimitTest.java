package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@EnabledOnOs(OS.LINUX)
class ConnectionLimitTest {
  private static final int MAX_OPEN_FILES = 700;

  @Test
  void idleConnectionsToAllPortsLeaveFileDescriptorsForStorage(@TempDir Path directory)
      throws Exception {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    ClusterConfig config = LocalCluster.open(directory).getConfig();
    NodeConfig node = config.nodes().getFirst();
    List<Socket> sockets = new ArrayList<>();
    Process process = startNode(configFile);
    try {
      assertThat(process.inputReader().lines().anyMatch(line -> line.contains("started with")))
          .isTrue();

      for (int port : List.of(node.grpcPort(), node.httpPort(), node.peerPort())) {
        for (int count = 0; count < MAX_OPEN_FILES / 2; count++) {
          sockets.add(new Socket(node.host(), port));
        }
        assertThat(sockets.getLast().getInputStream().read()).as("port %d", port).isEqualTo(-1);
      }

      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
        assertThat(descriptors.count()).isBetween(1L, MAX_OPEN_FILES - 50L);
      }
    } finally {
      process.destroyForcibly().waitFor();
      SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Process startNode(Path configFile) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", "ulimit -n " + MAX_OPEN_FILES + " && exec \"$0\" \"$@\""));
    command.addAll(NodeCommands.createCommand(configFile));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
