package io.twofold.configuration;

import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.node.Node;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.placement.ReplicaCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Checks the values of a configuration. Each error names the key in the configuration file. */
final class ConfigValidator {
  static final List<Role> NODE_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  private final Map<String, String> keysByUniqueValue = new HashMap<>();

  private ConfigValidator() {}

  /** Throws {@code IllegalArgumentException} for the first invalid value. */
  static void validate(ClusterConfig config) {
    requireMatch("cluster_id", config.clusterId(), NodeConfig.NAME);
    ConfigValidator validator = new ConfigValidator();
    for (int index = 0; index < config.nodes().size(); index++) {
      validator.validateNode("nodes[" + index + "].", config.nodes().get(index));
    }
    ReplicaCount.findSizeError(Integer.toString(config.replicationFactor()), config.nodes())
        .ifPresent(error -> require(false, error));
    requireRange("founding_nodes", config.foundingNodeCount(), 1, config.nodes().size());
    for (Role role : NODE_ROLES) {
      requireRange(
          "shards." + role.getLabel(),
          config.shardCounts().getCount(role),
          1,
          ShardId.MAX_SHARDS_PER_ROLE);
      require(
          config.getFoundingNodes().stream().anyMatch(node -> node.canHold(role)),
          "no founding node has the role " + role.getLabel());
    }
    config.settings().validate(Node.SETTINGS);
    config
        .settings()
        .get(TopologySettings.EMULATED_ROUND_TRIPS)
        .findValidationError(config.nodes())
        .ifPresent(error -> require(false, error));
    int mongodbCount = config.settings().get(TopologySettings.DOCUMENT_STORE_SERVERS);
    requireRange("document_store_servers", mongodbCount, 0, config.shardCounts().document());
    require(
        mongodbCount == 0
            || config.settings().get(DocumentSettings.PLACEMENT)
                == DocumentSettings.ParticipantHost.STORE,
        "document_participant_placement must be store while the documents are in MongoDB");
  }

  private void validateNode(String prefix, NodeConfig node) {
    node.findValidationError()
        .ifPresent(validationError -> require(false, prefix + validationError));
    requireUnique(prefix + "id", "id " + node.id());
    requireUnique(prefix + "name", "name " + node.name());
    requireUnique(prefix + "peer_port", "address " + node.host() + ":" + node.peerPort());
    requireUnique(prefix + "grpc_port", "address " + node.host() + ":" + node.grpcPort());
    requireUnique(prefix + "http_port", "address " + node.host() + ":" + node.httpPort());
  }

  private void requireUnique(String key, String value) {
    String otherKey = keysByUniqueValue.putIfAbsent(value, key);
    require(otherKey == null, key + " repeats the " + value + " of " + otherKey);
  }

  private static void requireRange(String key, int value, int min, int max) {
    require(
        value >= min && value <= max,
        "%s must be from %d to %d, got %d".formatted(key, min, max, value));
  }

  private static void requireMatch(String key, String value, Pattern pattern) {
    require(
        pattern.matcher(value).matches(),
        "%s must match %s, got '%s'".formatted(key, pattern, value));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
