package io.twofold.cli;

import static java.util.Objects.requireNonNull;

import io.twofold.cli.security.DatabaseOptions;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.localcluster.LocalLayout;
import io.twofold.localcluster.MachineSize;
import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.node.Node;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.topology.ClusterConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape a local cluster. Each is null unless the user gave it. */
public final class LayoutOptions {
  private static final String NODE_COUNT_HELP = "Default: 3, or 5 with --replicas 5.";

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Use loopback ports from P to P+199. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(names = "--coordinator-nodes", paramLabel = "N", description = NODE_COUNT_HELP)
  private @Nullable Integer coordinatorNodes;

  @Option(names = "--row-nodes", paramLabel = "N", description = NODE_COUNT_HELP)
  private @Nullable Integer rowNodes;

  @Option(names = "--document-nodes", paramLabel = "N", description = NODE_COUNT_HELP)
  private @Nullable Integer documentNodes;

  @Option(
      names = "--coordinator-shards",
      paramLabel = "N",
      description = "Default: sized to the machine.")
  private @Nullable Integer coordinatorShards;

  @Option(names = "--row-shards", paramLabel = "N", description = "Default: 16.")
  private @Nullable Integer rowShards;

  @Option(names = "--document-shards", paramLabel = "N", description = "Default: 32.")
  private @Nullable Integer documentShards;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "5, 3, or 1 for development. Default: 3, or 1 if a role has fewer than 3 nodes.")
  private @Nullable Integer replicas;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description =
          "The zones that each role's nodes take in turn. Default: one for each node, or a,b,c with --replicas 5.")
  private @Nullable List<String> zones;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a setting, such as outcome_retention=60s.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Mixin private DatabaseOptions databases = new DatabaseOptions();

  public DatabaseOptions getDatabases() {
    return databases;
  }

  void setDefaultSetting(Setting<?> setting, String value) {
    settings.putIfAbsent(setting.key(), value);
  }

  void setDefaultReplicas(int count) {
    replicas = Objects.requireNonNullElse(replicas, count);
  }

  void setDefaultZones(List<String> defaultZones) {
    zones = Objects.requireNonNullElse(zones, defaultZones);
  }

  /** Replaces the defaults of the shard counts that the user did not give. */
  public void setDefaultShardCounts(ShardCounts counts) {
    coordinatorShards = Objects.requireNonNullElse(coordinatorShards, counts.coordinator());
    rowShards = Objects.requireNonNullElse(rowShards, counts.row());
    documentShards = Objects.requireNonNullElse(documentShards, counts.document());
  }

  /** Returns the layout of a new cluster, asking {@code findBasePort} unless one was given. */
  public LocalLayout createLayout(IntSupplier findBasePort) {
    return createLayout(findBasePort, databases.getUrls());
  }

  LocalLayout createLayout(IntSupplier findBasePort, DatabaseUrls urls) {
    boolean hasFiveReplicas = replicas != null && replicas == 5;
    int defaultNodeCount = hasFiveReplicas ? 5 : 3;
    int coordinators = Objects.requireNonNullElse(coordinatorNodes, defaultNodeCount);
    int rows = Objects.requireNonNullElse(rowNodes, defaultNodeCount);
    int documents = Objects.requireNonNullElse(documentNodes, defaultNodeCount);
    boolean canReplicate = Math.min(coordinators, Math.min(rows, documents)) >= 3;
    ShardCounts shardCounts =
        new ShardCounts(
            Objects.requireNonNullElse(
                coordinatorShards, MachineSize.detect().getCoordinatorShardCount(coordinators)),
            Objects.requireNonNullElse(rowShards, 16),
            Objects.requireNonNullElse(documentShards, 32));
    return new LocalLayout(
        basePort != null ? basePort : findBasePort.getAsInt(),
        coordinators,
        rows,
        documents,
        shardCounts,
        Objects.requireNonNullElse(replicas, canReplicate ? 3 : 1),
        Objects.requireNonNullElse(zones, hasFiveReplicas ? List.of("a", "b", "c") : List.of()),
        urls.addServerCounts(new Settings(settings)));
  }

  /** Returns an existing cluster's configuration with the given settings; its shape is fixed. */
  ClusterConfig applyTo(ClusterConfig config) {
    requireUnchanged("--base-port", basePort, config.nodes().getFirst().peerPort());
    requireUnchanged("--coordinator-nodes", coordinatorNodes, countNodes(config, Role.COORDINATOR));
    requireUnchanged("--row-nodes", rowNodes, countNodes(config, Role.ROW));
    requireUnchanged("--document-nodes", documentNodes, countNodes(config, Role.DOCUMENT));
    requireUnchanged("--coordinator-shards", coordinatorShards, config.shardCounts().coordinator());
    requireUnchanged("--row-shards", rowShards, config.shardCounts().row());
    requireUnchanged("--document-shards", documentShards, config.shardCounts().document());
    if (replicas != null && replicas != config.replicationFactor()) {
      throw new CommandException(
          "--replicas is %d, but the existing cluster was created with %d; omit it, and run `twofold cluster set replicas=%1$d`"
              .formatted(replicas, config.replicationFactor()));
    }
    requireUnchanged("--zones", zones, LocalLayout.listSharedZones(config));
    for (Setting<?> setting : Node.SHARED_SETTINGS.fixed()) {
      String existing = config.settings().getText(setting);
      if (!existing.equals(settings.getOrDefault(setting.key(), existing))) {
        throw new CommandException(
            "%s is fixed, and the existing cluster was created with %s"
                .formatted(setting.key(), existing));
      }
    }
    Map<String, String> overrides = new TreeMap<>(config.settings().overrides());
    overrides.putAll(settings);
    return new ClusterConfig(
        config.clusterId(),
        config.shardCounts(),
        config.replicationFactor(),
        config.nodes(),
        config.foundingNodeCount(),
        new Settings(overrides));
  }

  /**
   * Returns the given cluster-wide settings, which a running cluster does not take from its file.
   */
  List<ClusterChange.SetSetting> listClusterWideSettings() {
    return Node.SHARED_SETTINGS.replicated().stream()
        .map(Setting::key)
        .filter(settings::containsKey)
        .map(key -> new ClusterChange.SetSetting(key, requireNonNull(settings.get(key))))
        .toList();
  }

  /** Returns the configuration of a cluster that has never run, moved to any given base port. */
  ClusterConfig applyBasePort(ClusterConfig config) {
    if (basePort == null || basePort == config.nodes().getFirst().peerPort()) {
      return config;
    }
    ClusterConfig moved =
        new LocalLayout(
                basePort,
                countNodes(config, Role.COORDINATOR),
                countNodes(config, Role.ROW),
                countNodes(config, Role.DOCUMENT),
                config.shardCounts(),
                config.replicationFactor(),
                LocalLayout.listSharedZones(config),
                config.settings())
            .createConfig();
    return new ClusterConfig(
        config.clusterId(),
        config.shardCounts(),
        config.replicationFactor(),
        moved.nodes(),
        config.settings());
  }

  private static int countNodes(ClusterConfig config, Role role) {
    return (int) config.nodes().stream().filter(node -> node.canHold(role)).count();
  }

  private static <T> void requireUnchanged(String option, @Nullable T given, T existing) {
    if (given != null && !given.equals(existing)) {
      throw new CommandException(
          "%s is %s, but the existing cluster was created with %s"
              .formatted(option, given, existing));
    }
  }
}
