package io.twofold.topology.identity;

import io.twofold.model.NodeState;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.io.UncheckedIOException;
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
        requireSameAddress(node, storedMetadata);
      }
    }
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
