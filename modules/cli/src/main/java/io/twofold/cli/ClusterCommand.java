package io.twofold.cli;

import io.twofold.cli.config.ConfigFile;
import io.twofold.cli.config.ConfigOption;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.topology.ClusterConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold cluster}. */
@Command(name = "cluster", description = "Add, drain and remove nodes while the cluster serves.")
final class ClusterCommand {
  private static final long POLL_INTERVAL_MS = 250;
  private static final String NODES_HELP = "The names of the nodes.";

  /** The option {@code --wait}. */
  static final class WaitOption {
    @Option(names = "--wait", description = "Return only once every replica and leader has moved.")
    private boolean enabled;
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
    apply(cluster, new ClusterChange.AddNodes(nodes), wait.enabled);
  }

  @Command(name = "drain", description = "Move all replicas off nodes, which stay members.")
  void drainNodes(
      @Mixin ClusterOption cluster,
      @Mixin WaitOption wait,
      @Parameters(arity = "1..*", paramLabel = "NODE", description = NODES_HELP)
          List<String> names) {
    apply(cluster, new ClusterChange.DrainNodes(names), wait.enabled);
  }

  @Command(name = "remove", description = "Drain nodes, running or not, and remove them for good.")
  void removeNodes(
      @Mixin ClusterOption cluster,
      @Mixin WaitOption wait,
      @Parameters(arity = "1..*", paramLabel = "NODE", description = NODES_HELP)
          List<String> names) {
    apply(cluster, new ClusterChange.RemoveNodes(names), wait.enabled);
  }

  @Command(
      name = "vouch",
      description =
          "Declare that a node's disk has lost nothing, so that its replicas stop waiting for an"
              + " unreachable peer. A false declaration can lose committed transactions.")
  void vouchForDisk(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE", description = "The name of the waiting node.") String name) {
    apply(cluster, new ClusterChange.VouchForDisk(name), false);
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
    try (TwofoldClient client = cluster.connect()) {
      awaitSettled(client, Duration.ofSeconds(timeoutSeconds));
    }
  }

  private static void apply(ClusterOption cluster, ClusterChange change, boolean wait) {
    try (TwofoldClient client = cluster.connect()) {
      ClusterStatus status = client.await(client.changeCluster(change));
      System.err.printf("Recorded. %d shards will move.%n", countMovingShards(status));
      if (wait) {
        awaitSettled(client, Duration.ofDays(1));
      }
    }
  }

  /** Waits for two settled views in a row, because a node's view can trail by a heartbeat. */
  static void awaitSettled(TwofoldClient client, Duration timeout) {
    Instant deadline = Instant.now().plus(timeout);
    long reportedCount = 0;
    int settledCount = 0;
    while (settledCount < 2) {
      LockSupport.parkNanos(Duration.ofMillis(POLL_INTERVAL_MS).toNanos());
      ClusterStatus status = client.await(client.getStatus());
      settledCount = status.isSettled() ? settledCount + 1 : 0;
      if (countMovingShards(status) != reportedCount) {
        reportedCount = countMovingShards(status);
        System.err.printf("%d shards have yet to move.%n", reportedCount);
      }
      if (settledCount == 0 && Instant.now().isAfter(deadline)) {
        throw new CommandException(
            "the cluster has not settled after %d s; see `twofold status`"
                .formatted(timeout.toSeconds()));
      }
    }
  }

  private static long countMovingShards(ClusterStatus status) {
    return status.shards().stream().filter(shard -> !shard.movingTo().isEmpty()).count();
  }
}
