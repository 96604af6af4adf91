package io.twofold.topology.split;

import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * Validates an operator's requests, and adds them to the {@link SplitQueue}. A refusal is an
 * INVALID {@link TwofoldException}.
 *
 * @param hasRemoteParticipants whether coordinator shards run the document participants
 */
public record SplitRequests(ClusterConfig config, boolean hasRemoteParticipants) {
  /** Queues a split of {@code parent}, unless one is queued or running. */
  public ClusterMetadata requestSplit(ClusterMetadata metadata, ShardId parent) {
    requireSplittable(parent.role());
    if (!metadata.placement().containsKey(parent)) {
      throw createRefusal("shard " + parent + " does not exist");
    }
    if (metadata.state().splits().parents().contains(parent)) {
      return metadata;
    }
    var _ = addSplit(projectMap(metadata), parent);
    return appendParents(metadata, List.of(parent));
  }

  /**
   * Queues splits of the shards with the most slots, until {@code role} will have {@code
   * shardCount}.
   */
  public ClusterMetadata requestShardCount(ClusterMetadata metadata, Role role, int shardCount) {
    requireSplittable(role);
    ShardMap shardMap = projectMap(metadata);
    if (shardCount < shardMap.getShardCount(role) || shardCount > ShardId.MAX_SHARDS_PER_ROLE) {
      throw createRefusal(
          "the shard count is %d, expected %d to %d: shards cannot be merged"
              .formatted(shardCount, shardMap.getShardCount(role), ShardId.MAX_SHARDS_PER_ROLE));
    }
    List<ShardId> parents = new ArrayList<>();
    PriorityQueue<Candidate> widestFirst =
        new PriorityQueue<>(
            Comparator.comparingInt(Candidate::slotCount)
                .reversed()
                .thenComparing(Candidate::shard));
    for (ShardId shard : shardMap.listShards(role)) {
      widestFirst.add(Candidate.of(shardMap, shard));
    }
    while (shardMap.getShardCount(role) < shardCount) {
      parents.add(widestFirst.remove().shard);
      shardMap = addSplit(shardMap, parents.getLast());
      widestFirst.add(Candidate.of(shardMap, parents.getLast()));
      widestFirst.add(Candidate.of(shardMap, shardMap.listShards(role).getLast()));
    }
    return parents.isEmpty() ? metadata : appendParents(metadata, parents);
  }

  private void requireSplittable(Role role) {
    if (role == Role.METADATA) {
      throw createRefusal("the metadata shard cannot be split");
    }
    if (hasRemoteParticipants && role != Role.ROW) {
      throw createRefusal(
          role.getLabel()
              + " shards cannot be split while document_participant_placement is coordinator");
    }
  }

  /** Returns the map after all queued splits. */
  private ShardMap projectMap(ClusterMetadata metadata) {
    SplitQueue queue = metadata.state().splits();
    ShardMap shardMap = metadata.catalog().getShardMap(config.createFoundingMap());
    int committedCount = queue.attempt() != null && queue.attempt().isCommitted() ? 1 : 0;
    for (ShardId parent : queue.parents().subList(committedCount, queue.parents().size())) {
      shardMap = addSplit(shardMap, parent);
    }
    return shardMap;
  }

  private record Candidate(ShardId shard, int slotCount) {
    static Candidate of(ShardMap shardMap, ShardId shard) {
      ShardMap.SlotRange range = shardMap.getSlotRange(shard);
      return new Candidate(shard, range.end() - range.start());
    }
  }

  private static ShardMap addSplit(ShardMap shardMap, ShardId parent) {
    try {
      return shardMap.withSplit(parent, shardMap.getVersion() + 1);
    } catch (IllegalArgumentException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    }
  }

  private static ClusterMetadata appendParents(ClusterMetadata metadata, List<ShardId> parents) {
    SplitQueue queue = metadata.state().splits();
    return metadata.withSplits(
        queue.withParents(Stream.concat(queue.parents().stream(), parents.stream()).toList()));
  }

  private static TwofoldException createRefusal(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
