package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterService;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A cluster that runs in the test's process. Requests go to its first node. */
final class EmbeddedCluster implements AutoCloseable {
  static final String NODE_NAME = "only";
  private static final String HOST = "127.0.0.1";

  private final ClusterConfig config;
  private final List<NodeProcess> processes = new ArrayList<>();
  private final NodeProcess process;

  /** Starts the nodes of {@code configFile}, on free ports unless it needs its configured ones. */
  EmbeddedCluster(Path configFile, boolean usesConfiguredPorts) throws IOException {
    config = ConfigFile.read(configFile);
    DataDirectory.locateFirst(configFile, config).requestBootstrap(BootstrapRequest.NO_DEADLINE);
    try {
      startNodes(configFile, usesConfiguredPorts ? config.nodes() : List.of(createNode(0, 0, 0)));
      process = processes.getFirst();
      waitUntilHealthy();
    } catch (IOException | RuntimeException | AssertionError e) {
      // A leaked node halts the JVM once its directory is deleted.
      close();
      throw e;
    }
  }

  private void startNodes(Path configFile, List<NodeConfig> nodes) throws IOException {
    for (NodeConfig self : nodes) {
      processes.add(
          NodeProcess.start(
              config,
              self,
              HOST,
              NodeSecurity.load(configFile, config, self.name(), HOST),
              ConfigFile.getDataDirectory(configFile, self.name()),
              1));
    }
  }

  private void waitUntilHealthy() {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!getService().getStatus().join().isHealthy()) {
      assertThat(System.nanoTime()).as("start-up deadline").isLessThan(deadlineNanos);
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** Writes a configuration into a new directory and returns its file. */
  static Path writeConfig(Path directory, ShardCounts shardCounts, Settings settings)
      throws IOException {
    int port = Ports.findRandomFreeRange();
    Path configFile = Files.createDirectories(directory).resolve(LocalCluster.CONFIG_FILE_NAME);
    ConfigFile.write(
        configFile,
        new ClusterConfig(
            UUID.randomUUID().toString(),
            shardCounts,
            1,
            List.of(createNode(port, port + 1, port + 2)),
            settings.with("log_retention_size", "256KiB")));
    return configFile;
  }

  ClusterService getService() {
    return process.node().cluster();
  }

  List<NodeProcess> listProcesses() {
    return processes;
  }

  EventLoop getFirstLoop() {
    return process.runtime().loops().getFirst();
  }

  String getGrpcAddress() {
    return HOST + ":" + process.server().getGrpcPort();
  }

  String getHttpUrl() {
    return "http://" + HOST + ":" + process.server().getHttpPort();
  }

  CompletableFuture<Reply> submit(String id, Operation... operations) {
    return submit(new Request.OneShot(id, List.of(operations)));
  }

  CompletableFuture<Reply> submit(Request request) {
    return process.node().transactions().submit(request);
  }

  Reply commit(String id, Operation... operations) {
    Reply reply = submit(id, operations).join();
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    return reply;
  }

  @Override
  public void close() throws IOException {
    processes.parallelStream().forEach(NodeProcess::close);
    SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
  }

  private static NodeConfig createNode(int peerPort, int grpcPort, int httpPort) {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    return new NodeConfig(0, NODE_NAME, roles, "zone", HOST, peerPort, grpcPort, httpPort);
  }
}
