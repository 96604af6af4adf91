package io.twofold.configuration;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import io.twofold.configuration.migration.RemovedSettings;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.node.Node;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.yaml.snakeyaml.error.YAMLException;

/** The YAML form of a {@link ClusterConfig}, which every node of a cluster reads. */
@SuppressWarnings("InlineFormatString") // The templates read better apart from their arguments.
public final class ConfigFile {
  private static final String HEADER =
      """
      # The configuration of a Twofold cluster. Every node reads the same file.

      # Nodes and data directories with another cluster_id are refused.
      cluster_id: %s

      # The copies of each shard at the founding: 5, 3, or 1 for development. Afterwards only
      # `twofold cluster set replicas=N` changes the count.
      replicas: %d

      # The shards of each role at the founding. Never change them; `twofold shard split` adds more.
      shards:
        coordinator: %d
        row: %d
        document: %d

      # How many of the nodes below founded the cluster. To add a node, append it; never change
      # this number, and never delete or reorder the entries that it counts.
      founding_nodes: %d

      # A node's roles are any of coordinator, row and document. Its id is never reused. The
      # replicas of a shard avoid sharing a zone.
      nodes:
      """;
  private static final String NODE =
      """
        - id: %d
          name: %s
          roles: %s
          zone: %s
          host: %s
          peer_port: %d
          grpc_port: %d
          http_port: %d
      """;

  private ConfigFile() {}

  /** Reads and validates a file, or throws {@code IllegalArgumentException} naming the key. */
  public static ClusterConfig read(Path file) {
    try {
      ClusterConfig config = parseCluster(ConfigSection.parseDocument(Files.readString(file)));
      validate(config);
      return config;
    } catch (IllegalArgumentException | YAMLException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the configuration file", e);
    }
  }

  /** Throws {@code IllegalArgumentException}, naming the key, if a value is invalid. */
  public static void validate(ClusterConfig config) {
    ConfigValidator.validate(config);
  }

  /** Validates a configuration and replaces a file with it atomically. */
  public static void write(Path file, ClusterConfig config) {
    validate(config);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.deleteIfExists(temporaryFile);
      Files.writeString(
          temporaryFile, format(config), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(requireNonNull(file.toAbsolutePath().getParent()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the configuration file", e);
    }
  }

  /** Returns a node by name, or throws {@code IllegalArgumentException}. */
  public static NodeConfig getNode(ClusterConfig config, String name) {
    for (NodeConfig node : config.nodes()) {
      if (node.name().equals(name)) {
        return node;
      }
    }
    throw new IllegalArgumentException(
        "no node is named '%s'; expected one of %s"
            .formatted(name, config.nodes().stream().map(NodeConfig::name).toList()));
  }

  /** Returns a node's default data directory, which lies beside the configuration file. */
  public static Path getDataDirectory(Path configFile, String nodeName) {
    return configFile.toAbsolutePath().resolveSibling("data").resolve(nodeName);
  }

  private static ClusterConfig parseCluster(ConfigSection root) {
    root.allowKeys("cluster_id", "replicas", "shards", "founding_nodes", "nodes", "settings");
    ConfigSection shards = root.getSection("shards").allowKeys("coordinator", "row", "document");
    Map<String, String> overrides = new TreeMap<>();
    if (root.has("settings")) {
      ConfigSection settings = root.getSection("settings");
      settings.listKeys().forEach(key -> overrides.put(key, settings.getText(key)));
      RemovedSettings.discardSettings(overrides);
    }
    return new ClusterConfig(
        root.getText("cluster_id"),
        new ShardCounts(
            shards.getInt("coordinator"), shards.getInt("row"), shards.getInt("document")),
        root.getInt("replicas"),
        root.getSections("nodes").stream().map(ConfigFile::parseNode).toList(),
        root.getInt("founding_nodes"),
        new Settings(overrides));
  }

  private static NodeConfig parseNode(ConfigSection node) {
    node.allowKeys("id", "name", "roles", "zone", "host", "peer_port", "grpc_port", "http_port");
    return new NodeConfig(
        node.getInt("id"),
        node.getText("name"),
        node.getTexts("roles").stream().map(label -> parseRole(node, label)).distinct().toList(),
        node.getText(node.has("zone") ? "zone" : "name"),
        node.getText("host"),
        node.getInt("peer_port"),
        node.getInt("grpc_port"),
        node.getInt("http_port"));
  }

  private static Role parseRole(ConfigSection node, String label) {
    for (Role role : ConfigValidator.NODE_ROLES) {
      if (role.getLabel().equals(label)) {
        return role;
      }
    }
    throw node.createError("roles", "has '" + label + "'; expected coordinator, row or document");
  }

  private static String format(ClusterConfig config) {
    ShardCounts shards = config.shardCounts();
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            HEADER,
            quote(config.clusterId()),
            config.replicationFactor(),
            shards.coordinator(),
            shards.row(),
            shards.document(),
            config.foundingNodeCount()));
    for (NodeConfig node : config.nodes()) {
      text.append(
          String.format(
              Locale.ROOT,
              NODE,
              node.id(),
              quote(node.name()),
              node.roles().stream().map(Role::getLabel).toList(),
              quote(node.zone()),
              quote(node.host()),
              node.peerPort(),
              node.grpcPort(),
              node.httpPort()));
    }
    text.append(
        "\n# A node reads its settings when it starts. Once the cluster has started, only\n# `twofold cluster set` changes outcome_retention. Comments show the defaults.\nsettings:\n");
    for (Setting<?> setting : Node.SETTINGS) {
      String override = config.settings().overrides().get(setting.key());
      text.append("  # ").append(setting.description()).append('\n');
      text.append(override == null ? "  # " : "  ").append(setting.key()).append(": ");
      text.append(override == null ? setting.defaultValue() : quote(override)).append('\n');
    }
    return text.toString();
  }

  private static String quote(String text) {
    return TextNode.valueOf(text).toString();
  }
}
