package io.twofold.embedded;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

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

  /** The defaults assume that a node has its process and its disk to itself. */
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("log_retention_size", "64MiB")
          .with("log_cache_size", "8MiB")
          .with("memtable_memory", "128MiB")
          .with("read_cache_memory", "32MiB")
          .with("block_cache_memory", "32MiB");

  private static final int MAX_START_ATTEMPT_COUNT = 5;

  private final EmbeddedNodes nodes;
  private final NodeConfig self;
  private final TwofoldClient client;

  private EmbeddedTwofold(NodeConfig self) throws IOException {
    this.self = self;
    String clusterId = UUID.randomUUID().toString();
    nodes =
        new EmbeddedNodes(new ClusterConfig(clusterId, SHARD_COUNTS, 1, List.of(self), SETTINGS));
    try {
      nodes.startNode(self);
      nodes.awaitLeaders();
      client = TwofoldClient.builder(List.of(getGrpcAddress())).ioThreads(1).connect();
    } catch (IOException | RuntimeException e) {
      nodes.close();
      throw e;
    }
  }

  /** Starts a cluster, and returns once it serves. */
  public static EmbeddedTwofold start() {
    return startWithListener(_ -> {});
  }

  /**
   * {@code portListener} runs between the choice of ports and their use, when another socket can
   * take one.
   */
  static EmbeddedTwofold startWithListener(Consumer<NodeConfig> portListener) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        NodeConfig self = createNodeConfig();
        portListener.accept(self);
        return new EmbeddedTwofold(self);
      } catch (IOException e) {
        if (attemptCount == MAX_START_ATTEMPT_COUNT || !isBindFailure(e)) {
          throw new UncheckedIOException("cannot start an embedded cluster", e);
        }
      }
    }
  }

  private static boolean isBindFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof BindException || (cause != null && isBindFailure(cause));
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
  public void close() {
    client.close();
    nodes.close();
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
}
