package io.twofold.cli;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.MachineLoad;
import io.twofold.node.Node;
import io.twofold.node.NodeLeases;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.system.RuntimeSettings;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Runs the nodes of a fixture, whose data stores their ports, on free ports instead. They have no
 * sync marker, as after a reboot. Requests go to the last node.
 */
final class RelocatedCluster implements AutoCloseable {
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final List<RocksStorageEngine> engines = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  RelocatedCluster(Path directory) throws IOException {
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    ClusterConfig config = ConfigFile.read(configFile);
    Settings settings =
        config
            .settings()
            .with(
                RuntimeSettings.SYNC_MARKER_DIRECTORY.key(),
                directory.resolve("absent").toString());
    for (NodeConfig node : config.nodes()) {
      Path dataDirectory = ConfigFile.getDataDirectory(configFile, node.name());
      runtimes.add(
          SystemRuntime.start(
              new SystemRuntime.Options(
                  config.clusterId(),
                  node.id(),
                  Ports.LOOPBACK,
                  0,
                  dataDirectory,
                  1,
                  new SimpleMeterRegistry(),
                  settings,
                  null)));
      engines.add(RocksStorageEngine.open(dataDirectory.resolve("checkpoints"), settings));
    }
    for (int index = 0; index < runtimes.size(); index++) {
      NodeRuntime runtime = redirectPeerPorts(runtimes.get(index));
      runtime.disk().open(NodeLease.ACCEPT_MOVE_FILE_NAME).close();
      NodeLeases leases = new NodeLeases(runtime, "relocated node " + index, System::nanoTime);
      ExternalDatabases databases =
          NodeProcess.createDatabases(
              DatabaseUrls.readBeside(configFile, settings),
              config,
              MemoryPlan.createSimulated(Settings.DEFAULTS),
              leases);
      nodes.add(
          Node.start(
              runtime,
              engines.get(index),
              databases,
              DirectoryObjectStore.FACTORY,
              config,
              MachineLoad.NONE));
      leases.startRenewal(nodes.getLast());
    }
  }

  private NodeRuntime redirectPeerPorts(SystemRuntime runtime) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("setPeerAddress")) {
            arguments[2] = runtimes.get((Integer) arguments[0]).getPeerPort();
          }
          return method.invoke(runtime, arguments);
        };
    return (NodeRuntime)
        Proxy.newProxyInstance(
            NodeRuntime.class.getClassLoader(), new Class<?>[] {NodeRuntime.class}, handler);
  }

  Reply submit(Request request) {
    return nodes.getLast().transactions().submit(request).join();
  }

  void finalizeUpgrade() {
    ClusterService service = nodes.getLast().cluster();
    service.changeCluster(new ClusterChange.Finalize(), service.issueChangeToken().join()).join();
  }

  /** Returns the first status that satisfies {@code condition}, until the test's timeout. */
  ClusterStatus waitUntil(Predicate<ClusterStatus> condition) {
    while (true) {
      ClusterStatus status = nodes.getLast().cluster().getStatus().join();
      if (condition.test(status)) {
        return status;
      }
      if (Thread.interrupted()) {
        throw new AssertionError("timeout with status " + status);
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  @Override
  public void close() {
    runtimes.forEach(SystemRuntime::close);
    nodes.forEach(Node::close);
    engines.forEach(RocksStorageEngine::close);
  }
}
