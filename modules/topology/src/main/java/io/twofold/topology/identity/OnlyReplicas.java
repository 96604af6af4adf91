package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.ReplicaStatus;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.restart.RestartEpochs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Map<ShardId, LogPosition> logEnds = new ConcurrentHashMap<>();

  OnlyReplicas(int nodeId, RestartEpochs epochs) {
    this.nodeId = nodeId;
    this.epochs = epochs;
  }

  void recordLogEnd(ShardId shard, LogPosition last) {
    logEnds.put(shard, last);
  }

  /** Describes a known commit that one of these replicas lacks, or returns null. */
  @Nullable String findLoss(ClusterMetadata metadata) {
    List<ShardId> shards = listShards(metadata);
    if (shards.stream().anyMatch(this::isActive)) {
      return null;
    }
    for (ShardId shard : shards) {
      LogPosition last = logEnds.get(shard);
      // The child of a split gets its first position from its parent.
      String loss =
          last == null || last.index() == 0 ? null : epochs.getSurvey().findLoss(shard, last);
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

  private List<ShardId> listShards(ClusterMetadata metadata) {
    return metadata.placement().keySet().stream()
        .filter(shard -> metadata.getReplicas(shard).equals(List.of(nodeId)))
        .toList();
  }

  private boolean isActive(ShardId shard) {
    return epochs.findStatus(shard) instanceof ReplicaStatus.Active;
  }
}
