package io.twofold.model;

import java.util.List;

/**
 * An operator's change to a cluster's nodes or settings. Repeating a change has no further effect.
 */
public sealed interface ClusterChange {
  /** A node's entry in the configuration file. */
  record NewNode(
      int id,
      String name,
      List<Role> roles,
      String zone,
      String host,
      int peerPort,
      int grpcPort,
      int httpPort) {}

  /** Adds nodes, or returns drained ones to service, and moves replicas onto them. */
  record AddNodes(List<NewNode> nodes) implements ClusterChange {}

  /** Moves all replicas off nodes, which stay members. */
  record DrainNodes(List<String> nodeNames) implements ClusterChange {}

  /** Moves all replicas off nodes, running or not, and then removes them for good. */
  record RemoveNodes(List<String> nodeNames) implements ClusterChange {}

  /**
   * Declares that a running node's disk has lost nothing, so that its replicas stop waiting for an
   * unreachable peer (R18). A false declaration can lose committed transactions.
   *
   * @param isOriginalDestroyed declares that the directory on the node's former host can never
   *     start again. A data directory that has moved is refused without it.
   */
  record VouchForDisk(String nodeName, boolean isOriginalDestroyed) implements ClusterChange {
    public VouchForDisk(String nodeName) {
      this(nodeName, false);
    }
  }

  /** Sets a cluster-wide setting, such as {@code outcome_retention}. */
  record SetSetting(String key, String value) implements ClusterChange {}
}
