package io.twofold.topology.split;

import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.raft.LogPosition;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The changes of the metadata during a split. Each returns its argument unless it is due, so it may
 * be repeated or delayed, and only one of {@link #commitAttempt} and {@link #abandonAttempt}
 * decides an attempt (R63).
 *
 * <pre>
 * queued -> undecided -> committed -> finished
 *    ^----------+-> dropped
 * </pre>
 */
public final class SplitTransitions {
  private static final int MAX_FAILURE_COUNT = 10;

  private SplitTransitions() {}

  /**
   * Starts an attempt, or abandons one whose parent has begun to move. It follows each start of a
   * move.
   */
  public static ClusterMetadata takeStep(ClusterMetadata metadata, IntPredicate isReachable) {
    SplitQueue queue = metadata.state().splits();
    if (queue.parents().isEmpty()) {
      return metadata;
    }
    ShardId parent = queue.parents().getFirst();
    if (metadata.getPlacement(parent).move() != null) {
      return queue.findUndecided().isPresent()
          ? metadata.withSplits(queue.withAttempt(null))
          : metadata;
    }
    if (queue.attempt() != null
        || !metadata.getReplicas(parent).stream().allMatch(isReachable::test)) {
      return metadata;
    }
    ShardId child = ShardId.of(parent.role(), (int) streamShards(metadata, parent.role()).count());
    return metadata.withSplits(
        queue.withAttempt(
            new SplitAttempt(
                metadata.version() + 1, parent, child, orderChildVoters(metadata, parent), null)));
  }

  /**
   * The commit point. {@code candidateNodeId} is one of a quorum that has the fork at {@code
   * position}.
   */
  public static ClusterMetadata commitAttempt(
      ClusterMetadata metadata,
      ShardMap foundingMap,
      SplitAttempt attempt,
      LogPosition position,
      int candidateNodeId) {
    SplitQueue queue = metadata.state().splits();
    if (!queue.isUndecided(attempt.id())) {
      return metadata;
    }
    Catalog catalog = metadata.catalog().withVersion(metadata.catalog().version() + 1);
    return metadata
        .withCatalog(
            catalog.withShardMap(
                catalog.getShardMap(foundingMap).withSplit(attempt.parent(), catalog.version())))
        .withAddedShard(attempt.child(), attempt.voters())
        .withState(metadata.state().withCreatedShards(Set.of(attempt.child())))
        .withSplits(
            queue
                .withOrigin(new SplitOrigin(attempt.parent(), attempt.child(), position))
                .withAttempt(
                    new SplitAttempt(
                        attempt.id(),
                        attempt.parent(),
                        attempt.child(),
                        rotateToFirst(attempt.voters(), candidateNodeId),
                        position)));
  }

  /**
   * Lets the parent resume. All requests are dropped if {@code isFinal}, or after too many
   * failures.
   */
  public static ClusterMetadata abandonAttempt(
      ClusterMetadata metadata, SplitAttempt attempt, String reason, boolean isFinal) {
    SplitQueue queue = metadata.state().splits();
    if (!queue.isUndecided(attempt.id())) {
      return metadata;
    }
    return isFinal || queue.failureCount() + 1 == MAX_FAILURE_COUNT
        ? metadata
            .withSplits(
                queue
                    .withParents(List.of())
                    .withFailures(0, "shard " + attempt.parent() + " was not split: " + reason))
            .withPlannedPlacement()
        : metadata.withSplits(queue.withFailures(queue.failureCount() + 1, ""));
  }

  /**
   * Records that every voter of the child has its state. Replicas move only after the last split.
   */
  public static ClusterMetadata finishAttempt(ClusterMetadata metadata, SplitAttempt attempt) {
    SplitQueue queue = metadata.state().splits();
    if (!attempt.equals(queue.attempt())) {
      return metadata;
    }
    List<ShardId> remaining = queue.parents().subList(1, queue.parents().size());
    ClusterMetadata finished =
        metadata.withSplits(queue.withParents(remaining).withFailures(0, ""));
    return remaining.isEmpty() ? finished.withPlannedPlacement() : finished;
  }

  /** Prefers the voter that leads the fewest shards of the role, within the first leader zone. */
  private static List<Integer> orderChildVoters(ClusterMetadata metadata, ShardId parent) {
    List<Integer> leaderIds =
        streamShards(metadata, parent.role())
            .map(shard -> metadata.getReplicas(shard).getFirst())
            .toList();
    List<Integer> voters = metadata.getReplicas(parent);
    return rotateToFirst(
        voters,
        Collections.min(
            voters,
            Comparator.comparingInt(metadata::getZoneRank)
                .thenComparingInt(nodeId -> Collections.frequency(leaderIds, nodeId))));
  }

  private static List<Integer> rotateToFirst(List<Integer> nodeIds, int firstNodeId) {
    List<Integer> rotated = new ArrayList<>(nodeIds);
    Collections.rotate(rotated, -nodeIds.indexOf(firstNodeId));
    return List.copyOf(rotated);
  }

  private static Stream<ShardId> streamShards(ClusterMetadata metadata, Role role) {
    return metadata.placement().keySet().stream().filter(shard -> shard.role() == role);
  }
}
