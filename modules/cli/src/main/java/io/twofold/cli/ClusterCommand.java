package io.twofold.cli;

import io.twofold.cli.admin.RecoverCommand;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twofold cluster}. */
@Command(
    name = "cluster",
    subcommands = RecoverCommand.class,
    description = "Found a cluster, and change its nodes and settings while it serves.")
@SuppressWarnings("NullAway.Init")
final class ClusterCommand {
  private static final String NODES_HELP = "The names of the nodes.";

  @Spec private CommandSpec spec;

  /** The option {@code --wait}. */
  static final class WaitOption {
    @Option(names = "--wait", description = "Return only once every replica and leader has moved.")
    private boolean enabled;
  }

  @Command(
      name = "found",
      description =
          "Permit the first node to found a new cluster, once. Run it on that node's machine, before or after the node starts.")
  void foundCluster(@Mixin NodeOptions node) {
    ClusterConfig config = node.readConfig();
    DataDirectory directory =
        new DataDirectory(
            node.getDataDirectory(), config, ConfigFile.getNode(config, node.getName()));
    getErr()
        .println(
            directory.requestBootstrap(BootstrapRequest.NO_DEADLINE)
                ? "%s founds the cluster once all %d founding nodes run."
                    .formatted(node.getName(), config.foundingNodeCount())
                : "The cluster is already founded; nothing was changed.");
  }

  @Command(
      name = "set",
      description =
          "Change cluster-wide settings. Ids that a shorter outcome_retention expires stay expired.")
  void changeSettings(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Mixin WaitOption wait,
      @Parameters(
              arity = "1..*",
              paramLabel = "KEY=VALUE",
              description = "Such as replicas=5, leader_zones=a+b or outcome_retention=7d.")
          Map<String, String> settings) {
    try (TwofoldClient client = cluster.connect()) {
      settings.forEach(
          (key, value) -> {
            ClusterChange change = new ClusterChange.SetSetting(key, value);
            long movingCount = countMovingShards(client.await(client.changeCluster(change)));
            getErr()
                .printf(
                    "%s is now %s.%s%n",
                    key, value, movingCount == 0 ? "" : " " + movingCount + " shard(s) will move.");
          });
      awaitMoves(wait, () -> fetchStatus(client), ClusterWaiter.requireServingShards());
      if (output.isJson()) {
        ClusterStatus status = fetchStatus(client);
        output.print(
            Map.of("settings", status.settings(), "moving_shards", countMovingShards(status)));
      }
    }
  }

  @Command(
      name = "add",
      description =
          "Add nodes that were appended to the configuration, or return drained ones to service.")
  void addNodes(
      @Mixin ClusterOption cluster,
      @Mixin WaitOption wait,
      @Mixin ConfigOption configOption,
      @Parameters(arity = "1..*", paramLabel = "NODE", description = NODES_HELP)
          List<String> names) {
    ClusterConfig config = configOption.readConfig();
    List<ClusterChange.NewNode> nodes =
        names.stream().map(name -> ConfigFile.getNode(config, name).toNewNode()).toList();
    try (TwofoldClient client = cluster.connect()) {
      apply(client, new ClusterChange.AddNodes(nodes), "In service: " + String.join(", ", names));
      awaitMoves(wait, () -> fetchStatus(client), ClusterWaiter.requireActiveNodes(names));
    }
  }

  @Command(name = "drain", description = "Move all replicas off nodes, which stay members.")
  void drainNodes(
      @Mixin ClusterOption cluster,
      @Mixin WaitOption wait,
      @Parameters(arity = "1..*", paramLabel = "NODE", description = NODES_HELP)
          List<String> names) {
    try (TwofoldClient client = cluster.connect()) {
      apply(client, new ClusterChange.DrainNodes(names), "Draining " + String.join(", ", names));
      awaitMoves(wait, () -> fetchStatus(client), ClusterWaiter.requireEmptyNodes(names));
    }
  }

  @Command(name = "remove", description = "Drain nodes, running or not, and remove them for good.")
  void removeNodes(
      @Mixin ClusterOption cluster,
      @Mixin WaitOption wait,
      @Parameters(arity = "1..*", paramLabel = "NODE", description = NODES_HELP)
          List<String> names) {
    try (TwofoldClient client = cluster.connect();
        RemovalObserver observer =
            new RemovalObserver(client, names, cluster::connectToAddresses)) {
      apply(client, new ClusterChange.RemoveNodes(names), "Removing " + String.join(", ", names));
      awaitMoves(wait, observer::fetchStatus, ClusterWaiter.requireEmptyNodes(names));
    }
  }

  @Command(
      name = "wait",
      description = "Wait until every replica is current and in place, and preferred nodes lead.")
  void waitUntilSettled(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              defaultValue = "3600",
              description = "When to give up. Default: ${DEFAULT-VALUE}.")
          int timeoutSeconds) {
    ClusterWaiter.awaitServing(cluster::connect, getErr(), Duration.ofSeconds(timeoutSeconds));
  }

  @Command(
      name = "finalize",
      description =
          "End a rolling upgrade, and enable the new release's features. No node can be rolled back afterwards.")
  void finalizeUpgrade(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (TwofoldClient client = cluster.connect()) {
      int clusterVersion =
          client.await(client.changeCluster(new ClusterChange.Finalize())).clusterVersion();
      getErr().printf("Every node uses cluster version %d.%n", clusterVersion);
      if (output.isJson()) {
        output.print(Map.of("cluster_version", clusterVersion));
      }
    }
  }

  private void apply(TwofoldClient client, ClusterChange change, String summary) {
    long movingCount = countMovingShards(client.await(client.changeCluster(change)));
    getErr()
        .printf(
            "%s. %s%n",
            summary,
            movingCount == 0 ? "No replica has to move." : movingCount + " shard(s) will move.");
  }

  private void awaitMoves(
      WaitOption wait, Supplier<ClusterStatus> statusSource, ClusterWaiter.Condition condition) {
    if (wait.enabled) {
      ClusterWaiter.awaitSettled(statusSource, condition, getErr(), Duration.ofDays(1));
    }
  }

  private static ClusterStatus fetchStatus(TwofoldClient client) {
    return client.await(client.getStatus());
  }

  private PrintWriter getErr() {
    return spec.commandLine().getErr();
  }

  private static long countMovingShards(ClusterStatus status) {
    return status.shards().stream().filter(shard -> !shard.movingTo().isEmpty()).count();
  }
}
