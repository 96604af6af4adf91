package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.ReplicaStatus;
import io.twofold.raft.RollbackCheck.StoredReplica;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.restart.RestartEpochs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the only replicas in an older copy of a data directory from committing. Thread-safe.
 *
 * <p>A rollback affects the whole directory. If a shard that was idle since the copy committed on
 * it, neither directory would contain all commits. So one outdated replica blocks all.
 */
final class OnlyReplicas {
  private final int nodeId;
  private final RestartEpochs epochs;
  private final Map<ShardId, StoredReplica> openedReplicas = new ConcurrentHashMap<>();

  OnlyReplicas(int nodeId, RestartEpochs epochs) {
    this.nodeId = nodeId;
    this.epochs = epochs;
  }

  void recordReplica(ShardId shard, StoredReplica replica) {
    openedReplicas.put(shard, replica);
  }

  /** Describes a known commit that one of these replicas lacks, or returns null. */
  @Nullable String findLoss(ClusterMetadata metadata) {
    List<ShardId> shards = listShards(metadata);
    if (shards.stream().anyMatch(this::isActive)) {
      return null;
    }
    for (ShardId shard : shards) {
      StoredReplica replica = openedReplicas.get(shard);
      // The child of a split gets its first position from its parent.
      String loss =
          replica == null || replica.last().index() == 0
              ? null
              : epochs.getSurvey().findLoss(shard, replica.last());
      if (loss != null) {
        return "for %s, %s".formatted(shard, loss);
      }
    }
    return null;
  }

  /**
   * Returns why the only replica of {@code shard} must not move to this directory yet, or null. It
   * would be lost when the operator replaces an older or empty directory with the current one.
   */
  @Nullable String findJoinWaitReason(
      ShardId shard, boolean isMetadataCurrent, ClusterMetadata metadata) {
    if (metadata.getPlacement(shard).getEventualReplicas().size() > 1
        || metadata.getReplicas(shard).contains(nodeId)) {
      return null;
    }
    List<ShardId> shards = listShards(metadata);
    if (shards.stream().anyMatch(this::isActive)) {
      return null;
    }
    if (!isMetadataCurrent && !shard.equals(ShardId.METADATA)) {
      return "waiting for the metadata shard";
    }
    return shards.isEmpty()
        ? null
        : "the move waits until this data directory serves " + shards.getFirst();
  }

  /** Omits a shard whose move has added a voter, which may have committed without this node. */
  private List<ShardId> listShards(ClusterMetadata metadata) {
    return metadata.placement().keySet().stream()
        .filter(shard -> metadata.getReplicas(shard).equals(List.of(nodeId)))
        .filter(
            shard ->
                Stream.ofNullable(openedReplicas.get(shard)).allMatch(StoredReplica::isOnlyVoter))
        .toList();
  }

  private boolean isActive(ShardId shard) {
    return epochs.findStatus(shard) instanceof ReplicaStatus.Active;
  }
}
