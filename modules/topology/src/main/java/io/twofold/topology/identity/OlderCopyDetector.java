package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RollbackCheck.StoredReplica;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares a data directory's only replicas with the {@link CommitWatermarks}. Thread-safe.
 *
 * <p>A rollback affects the whole directory. If a shard that was idle since the copy committed on
 * it, neither directory would contain all commits. So one outdated replica blocks all.
 */
public final class OlderCopyDetector {
  private final int nodeId;
  private final CommitWatermarks watermarks;
  private final Set<ShardId> startedShards = ConcurrentHashMap.newKeySet();
  private final Map<ShardId, StoredReplica> openedReplicas = new ConcurrentHashMap<>();
  private final Map<ShardId, LogPosition> lostPositions = new ConcurrentHashMap<>();
  private final Set<ShardId> committingShards = ConcurrentHashMap.newKeySet();
  private volatile boolean isDirectoryAccepted;
  private volatile @Nullable String stopReason;

  public OlderCopyDetector(int nodeId, CommitWatermarks watermarks) {
    this.nodeId = nodeId;
    this.watermarks = watermarks;
  }

  public void onReplicaStarting(ShardId shard) {
    startedShards.add(shard);
  }

  public void recordReplica(ShardId shard, StoredReplica replica) {
    openedReplicas.put(shard, replica);
  }

  /** Records that the replica of {@code shard} has continued without a committed position. */
  void recordLostPosition(ShardId shard, LogPosition position) {
    lostPositions.put(shard, position);
  }

  /** Called before this node raises the watermark of {@code shard}. */
  public void onLocalCommit(ShardId shard) {
    if (!isDirectoryAccepted) {
      committingShards.add(shard);
    }
  }

  /** Records that an only replica has passed all checks, and so may commit on this directory. */
  void acceptDirectory() {
    isDirectoryAccepted = true;
  }

  /** Returns why the only replica of {@code shard} must wait, or null. */
  @Nullable String findWaitReason(ShardId shard, StoredReplica replica, ClusterMetadata metadata) {
    recordReplica(shard, replica);
    String reason = compareWithWatermark(shard, replica.last());
    for (ShardId otherShard : metadata.placement().keySet()) {
      if (reason == null && !isDirectoryAccepted) {
        reason = checkPlacedShard(otherShard, metadata.getPlacement(otherShard).getHolders());
      }
    }
    return reason;
  }

  /**
   * Returns why the only replica of {@code shard} must not move to this directory yet, or null. It
   * would be lost when the operator replaces an older or empty directory with the current one.
   */
  public @Nullable String findJoinWaitReason(
      ShardId shard, boolean isMetadataCurrent, ClusterMetadata metadata) {
    if (metadata.getPlacement(shard).getEventualReplicas().size() > 1
        || metadata.getReplicas(shard).contains(nodeId)) {
      return null;
    }
    if (stopReason != null || isDirectoryAccepted) {
      return stopReason;
    }
    if (!isMetadataCurrent && !shard.equals(ShardId.METADATA)) {
      return "waiting for the metadata shard";
    }
    return metadata.placement().keySet().stream()
        .filter(other -> metadata.getReplicas(other).equals(List.of(nodeId)))
        .filter(other -> !committingShards.contains(other))
        .findFirst()
        .map(other -> "the move waits until this data directory serves " + other)
        .orElse(null);
  }

  /** Detects a watermark that arrived after the probe of an only voter, which now leads. */
  public void checkLeaderPosition(ShardId shard, LogPosition position) {
    if (stopReason == null) {
      String reason = compareWithWatermark(shard, position);
      if (reason != null) {
        stopReason = reason;
      }
    }
  }

  /** Returns why all replicas must stop until the node restarts, or null. */
  public @Nullable String getStopReason() {
    return stopReason;
  }

  private @Nullable String checkPlacedShard(ShardId shard, List<Integer> holderIds) {
    if (!holderIds.contains(nodeId)
        || committingShards.contains(shard)
        || watermarks.getPosition(shard).equals(LogPosition.ORIGIN)) {
      return null;
    }
    StoredReplica replica = openedReplicas.get(shard);
    if (replica == null && startedShards.contains(shard)) {
      return "waiting for %s to open its data".formatted(shard);
    }
    // During a move, the other holder may have committed without this node.
    if (holderIds.size() > 1 && (replica == null || !replica.isOnlyVoter())) {
      return null;
    }
    return compareWithWatermark(shard, replica == null ? LogPosition.ORIGIN : replica.last());
  }

  public LogPosition getWatermark(ShardId shard) {
    return watermarks.getPosition(shard);
  }

  /**
   * Describes a committed entry whose index this directory has reused in a later term, or returns
   * null.
   */
  public @Nullable String findOverwrite(ShardId shard) {
    LogPosition overwritten =
        lostPositions.getOrDefault(shard, watermarks.findOverwrittenPosition(shard));
    return overwritten == null
        ? null
        : "the data directory is an older copy: its log of %s lacks the committed %s"
            .formatted(shard, overwritten);
  }

  private @Nullable String compareWithWatermark(ShardId shard, LogPosition last) {
    String overwrite = findOverwrite(shard);
    if (overwrite != null) {
      return overwrite;
    }
    LogPosition watermark = watermarks.getPosition(shard);
    return last.reaches(watermark)
        ? null
        : "the data directory is an older copy: its log of %s ends at %s, but that shard has committed %s"
            .formatted(shard, last, watermark);
  }
}
