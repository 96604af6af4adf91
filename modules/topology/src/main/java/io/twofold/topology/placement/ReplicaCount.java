package io.twofold.topology.placement;

import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.TwofoldException;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.util.List;
import java.util.Optional;

/** The number of replicas that each shard should have, which an operator can change (R38). */
public final class ReplicaCount {
  /** Names the count in the configuration file and among the cluster-wide settings. */
  public static final String KEY = "replicas";

  private static final List<String> VALUES = List.of("1", "3", "5");

  private ReplicaCount() {}

  /** Plans the moves to the count {@code value}, or throws an INVALID {@link TwofoldException}. */
  public static ClusterMetadata applyChange(ClusterMetadata metadata, String value) {
    if (value.equals(Integer.toString(metadata.getReplicaCount()))) {
      return metadata;
    }
    List<NodeConfig> activeNodes =
        metadata.members().stream()
            .filter(member -> member.state() == NodeState.ACTIVE)
            .map(Member::node)
            .toList();
    List<NodeConfig> currentNodes =
        metadata.members().stream()
            .filter(member -> member.state() != NodeState.REMOVED)
            .map(Member::node)
            .toList();
    Optional<String> error =
        findSizeError(value, activeNodes)
            .or(() -> findHostError(Integer.parseInt(value), currentNodes))
            .or(() -> findZoneError(Integer.parseInt(value), currentNodes, activeNodes));
    if (error.isPresent()) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, error.get());
    }
    return metadata.withPlacementSetting(KEY, value);
  }

  /** Returns why no cluster of {@code nodes} should be founded with {@code count} replicas. */
  public static Optional<String> findFoundingError(int count, List<NodeConfig> nodes) {
    return findSizeError(Integer.toString(count), nodes)
        .or(() -> findHostError(count, nodes))
        .or(() -> findZoneError(count, nodes, nodes));
  }

  /** Returns why {@code value} is no count that {@code nodes} can hold. */
  public static Optional<String> findSizeError(String value, List<NodeConfig> nodes) {
    if (!VALUES.contains(value)) {
      return Optional.of("replicas must be 1, 3 or 5, got " + value);
    }
    for (Role role : Role.values()) {
      int nodeCount = selectByRole(nodes, role).size();
      if (role != Role.METADATA && nodeCount < Integer.parseInt(value)) {
        return Optional.of(
            "replicas is %s, but %d nodes have the role %s and are in service"
                .formatted(value, nodeCount, role.getLabel()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findHostError(int count, List<NodeConfig> nodes) {
    long hostCount = nodes.stream().map(NodeConfig::host).distinct().count();
    return count == 1 && hostCount > 1
        ? Optional.of(
            "replicas may be 1 only on a single host: the loss of any of these %d would lose parts of transactions"
                .formatted(hostCount))
        : Optional.empty();
  }

  private static Optional<String> findZoneError(
      int count, List<NodeConfig> nodes, List<NodeConfig> activeNodes) {
    for (Role role : Role.values()) {
      ZoneLimit limit = new ZoneLimit(selectByRole(nodes, role), count);
      if (role != Role.METADATA
          && (limit.isUnbalanced() || !limit.isSatisfiableBy(selectByRole(activeNodes, role)))) {
        return Optional.of(limit.describeImbalance(role.getLabel()));
      }
    }
    return Optional.empty();
  }

  private static List<NodeConfig> selectByRole(List<NodeConfig> nodes, Role role) {
    return nodes.stream().filter(node -> node.canHold(role)).toList();
  }
}
