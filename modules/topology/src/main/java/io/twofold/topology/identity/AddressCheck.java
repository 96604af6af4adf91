package io.twofold.topology.identity;

import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the peer addresses in a node's configuration with those in the metadata (R20). A node
 * listens on the former and dials the latter, so a copy of its data directory under other addresses
 * would join the original cluster.
 */
public record AddressCheck(ClusterConfig config, int nodeId) {
  /** Throws unless the node may start with {@code storedMetadata}. */
  public void requireSameAddresses(@Nullable ClusterMetadata storedMetadata)
      throws ClusterIdentityException {
    if (storedMetadata != null) {
      for (NodeConfig node : config.nodes()) {
        if (node.id() == nodeId || !hasSuccessor(node.id(), storedMetadata)) {
          requireSameAddress(node, storedMetadata);
        }
      }
    }
  }

  /**
   * Returns whether the configuration gives a member's address to a node that {@code metadata}
   * lacks. The member was then removed while this node was stopped.
   */
  private boolean hasSuccessor(int memberId, ClusterMetadata metadata) {
    return metadata.listNodes().stream()
        .filter(member -> member.id() == memberId)
        .anyMatch(
            member ->
                config.nodes().stream()
                    .anyMatch(
                        node ->
                            node.hasSamePeerAddress(member)
                                && !metadata.listNodes().stream()
                                    .map(NodeConfig::id)
                                    .toList()
                                    .contains(node.id())));
  }

  /** Describes how this node's entry in the configuration differs from its member's (R23). */
  public Optional<String> findIgnoredEntry(ClusterMetadata metadata) {
    NodeConfig configured =
        config.nodes().stream().filter(node -> node.id() == nodeId).findAny().orElseThrow();
    return metadata.listNodes().stream()
        .filter(
            member ->
                member.id() == nodeId && !describeEntry(member).equals(describeEntry(configured)))
        .findAny()
        .map(
            member ->
                ("its entry has %s in its configuration, but the cluster uses %s. `cluster add %s` applies"
                        + " a zone or port; for other roles, add a new node and remove this one")
                    .formatted(describeEntry(configured), describeEntry(member), member.name()));
  }

  private static String describeEntry(NodeConfig node) {
    return "zone %s, grpc_port %d, http_port %d and roles %s"
        .formatted(
            node.zone(),
            node.grpcPort(),
            node.httpPort(),
            node.roles().stream().sorted().map(Role::getLabel).toList());
  }

  /**
   * Returns whether {@code metadata} has this node at another address, and then halts the node. A
   * wrong address of a peer halts no running node, which does not use it.
   */
  public boolean haltIfOwnAddressDiffers(ClusterMetadata metadata, EventLoop loop) {
    try {
      for (NodeConfig node : config.nodes()) {
        if (node.id() == nodeId) {
          requireSameAddress(node, metadata);
        }
      }
      return false;
    } catch (ClusterIdentityException e) {
      // In a task of its own, because the caller may be a future, which swallows exceptions.
      loop.execute(
          () -> {
            throw new UncheckedIOException(e.getMessage(), e);
          });
      return true;
    }
  }

  private static void requireSameAddress(NodeConfig node, ClusterMetadata metadata)
      throws ClusterIdentityException {
    for (Member member : metadata.members()) {
      if (member.id() == node.id()
          && member.state() != NodeState.REMOVED
          && !formatAddress(member.node()).equalsIgnoreCase(formatAddress(node))) {
        throw new ClusterIdentityException(
            ("host and peer_port of %s are %s in the cluster's metadata but %s in the configuration."
                    + " They cannot change: to move a node, add a new one and remove the old one;"
                    + " to copy or move a cluster, use backup and restore")
                .formatted(node.name(), formatAddress(member.node()), formatAddress(node)));
      }
    }
  }

  private static String formatAddress(NodeConfig node) {
    return node.host() + ":" + node.peerPort();
  }
}
