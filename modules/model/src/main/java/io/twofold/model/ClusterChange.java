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

  /**
   * Ends a rolling upgrade: raises the cluster version to that of the members' release, after which
   * no node can be rolled back. It is INVALID while a member is down or runs an earlier release.
   */
  record Finalize() implements ClusterChange {}

  /** Moves all replicas off nodes, which stay members. */
  record DrainNodes(List<String> nodeNames) implements ClusterChange {}

  /** Moves all replicas off nodes, running or not, and then removes them for good. */
  record RemoveNodes(List<String> nodeNames) implements ClusterChange {}

  /**
   * Resumes the cluster without nodes that do not answer, if the others show that no transaction is
   * partial (R40). Otherwise it fails with INVALID and changes nothing.
   *
   * @param expelledNodeNames they can never rejoin under their ids
   * @param allowsSalvage whether a cluster that has lost data serves only backups from then on, in
   *     place of that failure
   */
  record Recover(List<String> expelledNodeNames, boolean allowsSalvage) implements ClusterChange {}

  /** Sets a cluster-wide setting, such as {@code outcome_retention}. */
  record SetSetting(String key, String value) implements ClusterChange {}

  /**
   * Moves the upper half of a shard's slots to a new shard. Each request that follows the end of
   * that split divides the shard again.
   */
  record SplitShard(ShardId shard) implements ClusterChange {}

  /** Splits the shards with the most slots until {@code role} has {@code shardCount} shards. */
  record SplitRole(Role role, int shardCount) implements ClusterChange {}
}
