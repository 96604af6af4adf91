package io.twofold.topology;

import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * One node.
 *
 * @param id non-negative, and never reused within a cluster
 * @param roles any of COORDINATOR, ROW and DOCUMENT
 * @param zone the failure domain; replicas of a shard avoid sharing one
 */
public record NodeConfig(
    int id,
    String name,
    List<Role> roles,
    String zone,
    String host,
    int peerPort,
    int grpcPort,
    int httpPort) {
  /** The form of a node's name and zone. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9_.:-]{1,253}");
  private static final int MAX_ID = 65_535;
  private static final int MAX_PORT = 65_535;

  public NodeConfig {
    roles = List.copyOf(roles);
  }

  public boolean hasSamePeerAddress(NodeConfig other) {
    return host.equals(other.host) && peerPort == other.peerPort;
  }

  static NodeConfig of(ClusterChange.NewNode node) {
    return new NodeConfig(
        node.id(),
        node.name(),
        node.roles(),
        node.zone(),
        node.host(),
        node.peerPort(),
        node.grpcPort(),
        node.httpPort());
  }

  public ClusterChange.NewNode toNewNode() {
    return new ClusterChange.NewNode(id, name, roles, zone, host, peerPort, grpcPort, httpPort);
  }

  /** Describes the first invalid value, beginning with its key in the configuration file. */
  public Optional<String> findValidationError() {
    return checkRange("id", id, 0, MAX_ID)
        .or(() -> checkMatch("name", name, NAME))
        .or(() -> check(!roles.isEmpty(), "roles is empty"))
        .or(() -> check(!roles.contains(Role.METADATA), "roles contains metadata"))
        .or(() -> checkMatch("zone", zone, NAME))
        .or(() -> checkMatch("host", host, HOST))
        .or(() -> checkRange("peer_port", peerPort, 1, MAX_PORT))
        .or(() -> checkRange("grpc_port", grpcPort, 1, MAX_PORT))
        .or(() -> checkRange("http_port", httpPort, 1, MAX_PORT));
  }

  /** Returns whether this node may hold replicas of shards of {@code role}. */
  public boolean canHold(Role role) {
    return roles.contains(role == Role.METADATA ? Role.COORDINATOR : role);
  }

  private static Optional<String> checkRange(String key, int value, int min, int max) {
    return check(
        value >= min && value <= max,
        "%s must be from %d to %d, got %d".formatted(key, min, max, value));
  }

  private static Optional<String> checkMatch(String key, String value, Pattern pattern) {
    return check(
        pattern.matcher(value).matches(),
        "%s must match %s, got '%s'".formatted(key, pattern, value));
  }

  private static Optional<String> check(boolean valid, String validationError) {
    return valid ? Optional.empty() : Optional.of(validationError);
  }
}
