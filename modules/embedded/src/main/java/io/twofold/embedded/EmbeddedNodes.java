package io.twofold.embedded;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.MachineLoad;
import io.twofold.node.Node;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.runtime.system.JvmMemory;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.server.ApiServer;
import io.twofold.server.MetricRegistries;
import io.twofold.server.ServerOptions;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The nodes of a new cluster in this process, each with one event loop and a temporary directory.
 * Applications use {@link EmbeddedTwofold}.
 */
public final class EmbeddedNodes implements AutoCloseable {
  private static final int START_TIMEOUT_SECONDS = 60;

  private final ClusterConfig config;
  private final List<Node> nodes = new ArrayList<>();

  /** The last one that was opened comes first. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  public EmbeddedNodes(ClusterConfig config) {
    this.config = config;
    resources.push(() -> SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings()));
  }

  /** Starts one node of the configuration. Its threads join the caller's thread group. */
  public synchronized void startNode(NodeConfig self) throws IOException {
    Path directory = Files.createTempDirectory("twofold-embedded-");
    resources.push(() -> Directories.deleteRecursively(directory));
    if (self.equals(config.nodes().getFirst())) {
      try (SystemDisk disk = new SystemDisk(directory)) {
        new BootstrapRequest(disk).write(BootstrapRequest.NO_DEADLINE);
      }
    }

    PrometheusMeterRegistry meters = MetricRegistries.createRegistry();
    RocksStorageEngine engine =
        RocksStorageEngine.open(directory.resolve("checkpoints"), config.settings());
    resources.push(engine::close);
    SystemRuntime runtime =
        SystemRuntime.start(
            new SystemRuntime.Options(
                config.clusterId(),
                self.id(),
                self.host(),
                self.peerPort(),
                directory,
                1,
                meters,
                config.settings()),
            JvmMemory.planEmbeddedNode(config.settings(), config.nodes().size()));
    Node node;
    try {
      node =
          Node.start(
              runtime,
              engine,
              ExternalDatabases.NONE,
              DirectoryObjectStore.FACTORY,
              config,
              MachineLoad.NONE);
      resources.push(node::close);
    } finally {
      // The loops must stop before the node closes its stores.
      resources.push(runtime::close);
    }
    ServerOptions options =
        new ServerOptions(node::getServedHistory, self.host(), self.grpcPort(), self.httpPort());
    ApiServer server =
        ApiServer.start(options, node.transactions(), node.cluster(), node.budgets(), meters);
    resources.push(server::close);
    nodes.add(node);
  }

  /** Returns once every shard has a leader. All nodes must have been started. */
  public synchronized void awaitLeaders() throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS);
    while (!nodes.getFirst().cluster().getStatus().join().isHealthy()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("a shard has no leader after " + START_TIMEOUT_SECONDS + " s");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  /** Stops the nodes and deletes their data. */
  @Override
  public synchronized void close() {
    try {
      while (!resources.isEmpty()) {
        resources.pop().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete an embedded cluster", e);
    }
  }
}
