package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.localcluster.DatabaseSetup;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.placement.ReplicaCount;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold local}. */
@Command(name = "local", description = "Run a cluster of processes on this machine.")
final class LocalCommand {
  private static final String DIRECTORY_HELP = "The cluster's directory.";
  private static final String ADDED_COUNT_HELP = "How many to add. Default: 0.";

  @Command(
      name = "start",
      description = "Create or reopen a cluster, start its stopped nodes and wait until it serves.")
  void start(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory,
      @Mixin LayoutOptions layout)
      throws IOException {
    if (!LocalCluster.exists(directory)) {
      // Invalid options must not leave a lock file behind.
      ConfigFile.validate(layout.createLayout(Ports::findFreeRange).createConfig());
    }
    try (var _ = LocalCluster.lockDirectory(Files.createDirectories(directory))) {
      startLocked(directory, layout);
    }
  }

  private static void startLocked(Path directory, LayoutOptions layout) throws IOException {
    LocalCluster cluster;
    DatabaseUrls urls = layout.getDatabases().getUrls();
    if (LocalCluster.exists(directory)) {
      LocalCluster existing = LocalCluster.open(directory);
      ClusterConfig stored = existing.getConfig();
      urls =
          layout
              .getDatabases()
              .applyTo(DatabaseUrls.readBeside(existing.getConfigFile(), stored.settings()));
      cluster =
          existing.reconfigure(
              layout.applyTo(existing.isFreshlyRestored() ? layout.applyBasePort(stored) : stored));
    } else {
      DatabaseSetup.prepareDatabases(urls);
      cluster =
          LocalCluster.create(directory, layout.createLayout(Ports::findFreeRange).createConfig());
    }
    urls.writeBeside(cluster.getConfigFile());
    cluster.startAll();
    ClusterStatus status;
    try (TwofoldClient client = cluster.connect()) {
      layout
          .listClusterWideSettings()
          .forEach(change -> client.await(client.changeCluster(change)));
      status = client.await(client.getStatus());
    }
    System.err.printf(
        "%d nodes are serving, with %s replica(s) of each shard.%nHTTP: %s%ngRPC: %s%n",
        cluster.listMembers().size(),
        status.settings().get(ReplicaCount.KEY),
        formatHttpUrl(
            cluster.listMembers().stream()
                .filter(node -> node.canHold(Role.COORDINATOR))
                .findFirst()
                .orElseThrow()),
        String.join(",", cluster.listGrpcAddresses()));
  }

  @Command(
      name = "add",
      description = "Start more nodes, and wait until replicas have moved onto them.")
  void addNodes(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory,
      @Option(names = "--coordinator-nodes", paramLabel = "COUNT", description = ADDED_COUNT_HELP)
          int coordinatorNodes,
      @Option(names = "--row-nodes", paramLabel = "COUNT", description = ADDED_COUNT_HELP)
          int rowNodes,
      @Option(names = "--document-nodes", paramLabel = "COUNT", description = ADDED_COUNT_HELP)
          int documentNodes)
      throws IOException {
    if (Math.min(coordinatorNodes, Math.min(rowNodes, documentNodes)) < 0
        || (coordinatorNodes | rowNodes | documentNodes) == 0) {
      throw new CommandException(
          "give a positive --coordinator-nodes, --row-nodes or --document-nodes");
    }
    LocalCluster.requireExists(directory);
    LocalCluster cluster;
    try (var _ = LocalCluster.lockDirectory(directory)) {
      cluster = LocalCluster.open(directory).addNodes(coordinatorNodes, rowNodes, documentNodes);
    }
    cluster.awaitReady();
    try (TwofoldClient client = cluster.connect()) {
      List<String> names = cluster.listNodeNames();
      List<String> addedNames =
          names.subList(names.size() - coordinatorNodes - rowNodes - documentNodes, names.size());
      ClusterWaiter.awaitSettled(
          () -> client.await(client.getStatus()),
          ClusterWaiter.requireActiveNodes(addedNames),
          new PrintWriter(System.err, true, UTF_8),
          Duration.ofDays(1));
    }
    System.err.printf("%d nodes are serving.%n", cluster.listMembers().size());
  }

  @Command(name = "stop", description = "Stop the cluster's nodes. Their data stays.")
  void stop(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory)
      throws IOException {
    LocalCluster.requireExists(directory);
    try (var _ = LocalCluster.lockDirectory(directory)) {
      LocalCluster.open(directory).stopAll();
    }
  }

  @Command(name = "status", description = "List the cluster's nodes and their processes.")
  void printStatus(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory,
      @Mixin OutputOption output) {
    LocalCluster cluster = LocalCluster.open(directory);
    List<Map<String, @Nullable Object>> nodes = new ArrayList<>();
    for (NodeConfig node : cluster.getConfig().nodes()) {
      Long pid = cluster.findProcess(node.name()).map(ProcessHandle::pid).orElse(null);
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      fields.put("name", node.name());
      fields.put("roles", node.roles().stream().map(Role::getLabel).toList());
      fields.put("zone", node.zone());
      fields.put("pid", pid);
      fields.put("http_url", formatHttpUrl(node));
      fields.put("grpc_address", node.host() + ":" + node.grpcPort());
      fields.put("data_directory", cluster.getDataDirectory(node.name()).toString());
      fields.put("log_file", cluster.getLogFile(node.name()).toString());
      nodes.add(fields);
      if (!output.isJson()) {
        String state = pid == null ? "stopped" : "pid " + pid;
        output.printLine("%-16s %-12s %s".formatted(node.name(), state, formatHttpUrl(node)));
      }
    }
    if (output.isJson()) {
      output.print(Map.of("nodes", nodes));
    }
  }

  private static String formatHttpUrl(NodeConfig node) {
    return "http://" + node.host() + ":" + node.httpPort();
  }
}
