package io.twofold.experiments;

import io.twofold.client.TwofoldClient;
import io.twofold.embedded.EmbeddedNodes;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Nine real nodes in this process, and a client. The threads of a node are in a thread group with
 * the name of its role.
 */
final class NineNodes implements AutoCloseable {
  private static final int REPLICA_COUNT = 3;
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(3, 16, 32);

  /** The native memory of a local node, and a share of the one heap. */
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("memtable_memory", "512MiB")
          .with("read_cache_memory", "410MiB")
          .with("block_cache_memory", "307MiB")
          .with("log_cache_size", "32MiB");

  final TwofoldClient client;
  private final EmbeddedNodes nodes;

  /** Starts the nodes with {@code assignments} of the form {@code SETTING=VALUE}. */
  NineNodes(String... assignments) throws Exception {
    Settings settings = SETTINGS;
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      settings = settings.with(parts[0], parts[1]);
    }
    ClusterConfig config = createConfig(settings);
    nodes = new EmbeddedNodes(config);
    try {
      for (NodeConfig node : config.nodes()) {
        startInThreadGroup(node);
      }
      nodes.awaitLeaders();
    } catch (Exception e) {
      nodes.close();
      throw e;
    }
    NodeConfig seedNode = config.nodes().getFirst();
    client =
        TwofoldClient.builder(List.of(seedNode.host() + ":" + seedNode.grpcPort()))
            .ioThreads(1)
            .connect();
  }

  @Override
  public void close() {
    client.close();
    nodes.close();
  }

  private void startInThreadGroup(NodeConfig node) throws InterruptedException, ExecutionException {
    FutureTask<NodeConfig> start =
        new FutureTask<>(
            () -> {
              nodes.startNode(node);
              return node;
            });
    Thread.ofPlatform().group(new ThreadGroup(node.roles().getFirst().getLabel())).start(start);
    start.get();
  }

  private static ClusterConfig createConfig(Settings settings) {
    int basePort = Ports.findRandomFreeRange();
    List<NodeConfig> nodes = new ArrayList<>();
    for (Role role : List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)) {
      for (int index = 0; index < REPLICA_COUNT; index++) {
        String name = role.getLabel() + "-" + index;
        int port = basePort + 3 * nodes.size();
        nodes.add(
            new NodeConfig(
                nodes.size(), name, List.of(role), name, Ports.LOOPBACK, port, port + 1, port + 2));
      }
    }
    return new ClusterConfig(
        UUID.randomUUID().toString(), SHARD_COUNTS, REPLICA_COUNT, nodes, settings);
  }
}
