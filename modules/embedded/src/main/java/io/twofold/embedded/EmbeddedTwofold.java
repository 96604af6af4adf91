package io.twofold.embedded;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.Node;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.server.ApiServer;
import io.twofold.server.ServerOptions;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.FoundingRequest;
import io.twofold.topology.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A real cluster of one node in this process, for tests. It starts empty on free loopback ports,
 * and closing it deletes its data.
 *
 * <pre>{@code
 * try (EmbeddedTwofold twofold = EmbeddedTwofold.start()) {
 *   twofold.getClient().createCollection("trips");
 * }
 * }</pre>
 */
public final class EmbeddedTwofold implements AutoCloseable {
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(1, 2, 2);
  private static final int START_TIMEOUT_SECONDS = 60;

  /** The defaults assume that a node has its process and its disk to itself. */
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("log_retention_size", "64MiB")
          .with("log_cache_size", "8MiB")
          .with("memtable_memory", "128MiB")
          .with("read_cache_memory", "32MiB")
          .with("block_cache_memory", "32MiB");

  /** The last one that was opened comes first. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  private final NodeConfig self;
  private final TwofoldClient client;

  private EmbeddedTwofold() throws IOException {
    self = createNodeConfig();
    try {
      awaitLeaders(startNode());
      client = TwofoldClient.builder(List.of(getGrpcAddress())).ioThreads(1).connect();
      resources.push(client::close);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Starts a cluster, and returns once it serves. */
  public static EmbeddedTwofold start() {
    try {
      return new EmbeddedTwofold();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start an embedded cluster", e);
    }
  }

  /** Returns a connected client, which is closed with the cluster. */
  public TwofoldClient getClient() {
    return client;
  }

  /** Returns {@code host:port}, for the application's own client. */
  public String getGrpcAddress() {
    return self.host() + ":" + self.grpcPort();
  }

  /** Returns the base URL of the HTTP interface and the dashboard. */
  public String getHttpUrl() {
    return "http://" + self.host() + ":" + self.httpPort();
  }

  /** Stops the cluster and deletes its data. */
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

  private Node startNode() throws IOException {
    String clusterId = UUID.randomUUID().toString();
    ClusterConfig config = new ClusterConfig(clusterId, SHARD_COUNTS, 1, List.of(self), SETTINGS);
    Path directory = Files.createTempDirectory("twofold-embedded-");
    resources.push(() -> Directories.deleteRecursively(directory));
    resources.push(() -> SystemRuntime.deleteWitnesses(clusterId, SETTINGS));
    try (SystemDisk disk = new SystemDisk(directory)) {
      new FoundingRequest(disk).write(FoundingRequest.NO_DEADLINE);
    }

    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    RocksStorageEngine engine = RocksStorageEngine.open(directory.resolve("checkpoints"), SETTINGS);
    resources.push(engine::close);
    SystemRuntime runtime =
        SystemRuntime.start(
            new SystemRuntime.Options(
                clusterId, self.id(), self.host(), 0, directory, 1, meters, SETTINGS, null));
    Node node;
    try {
      node = Node.start(runtime, engine, ExternalDatabases.NONE, config, () -> 0);
      resources.push(node::close);
    } finally {
      // The loops must stop before the node closes its stores.
      resources.push(runtime::close);
    }
    ServerOptions options =
        new ServerOptions(self.name(), self.host(), self.grpcPort(), self.httpPort());
    ApiServer server =
        ApiServer.start(options, node.transactions(), node.cluster(), node.budgets(), meters);
    resources.push(server::close);
    return node;
  }

  private static NodeConfig createNodeConfig() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral(Ports.LOOPBACK);
    try (ServerSocket grpc = new ServerSocket(0, 0, loopback);
        ServerSocket http = new ServerSocket(0, 0, loopback)) {
      List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
      return new NodeConfig(
          0,
          "embedded",
          roles,
          "local",
          Ports.LOOPBACK,
          0,
          grpc.getLocalPort(),
          http.getLocalPort());
    }
  }

  private static void awaitLeaders(Node node) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS);
    while (!node.cluster().getStatus().join().isServing()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("a shard has no leader after " + START_TIMEOUT_SECONDS + " s");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }
}
