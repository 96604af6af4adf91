package io.twofold.topology.split;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requested splits, which run one at a time.
 *
 * @param parents the shards to divide, in order
 * @param attempt the running attempt to divide the first of them, or null
 * @param failureCount the number of its attempts that have failed
 * @param failure why the last requests were dropped; empty once there is a later one
 * @param origins one for each split that this cluster has committed
 */
public record SplitQueue(
    List<ShardId> parents,
    @Nullable SplitAttempt attempt,
    int failureCount,
    String failure,
    List<SplitOrigin> origins) {
  public static final SplitQueue EMPTY = new SplitQueue(List.of(), null, 0, "", List.of());

  public SplitQueue {
    parents = List.copyOf(parents);
  }

  /** Returns the running attempt unless it has committed. */
  public Optional<SplitAttempt> findUndecided() {
    return Optional.ofNullable(attempt).filter(running -> !running.isCommitted());
  }

  public boolean isUndecided(long attemptId) {
    return attempt != null && attempt.id() == attemptId && !attempt.isCommitted();
  }

  SplitQueue withAttempt(@Nullable SplitAttempt newAttempt) {
    return new SplitQueue(parents, newAttempt, failureCount, failure, origins);
  }

  SplitQueue withParents(List<ShardId> newParents) {
    return new SplitQueue(newParents, attempt, failureCount, "", origins);
  }

  /** Returns this queue without a running attempt. */
  SplitQueue withFailures(int newFailureCount, String newFailure) {
    return new SplitQueue(parents, null, newFailureCount, newFailure, origins);
  }

  SplitQueue withOrigin(SplitOrigin origin) {
    return new SplitQueue(
        parents,
        attempt,
        failureCount,
        failure,
        Stream.concat(origins.stream(), Stream.of(origin)).toList());
  }

  public Optional<SplitOrigin> findOrigin(ShardId child) {
    return origins.stream().filter(origin -> origin.child().equals(child)).findAny();
  }

  public void encode(ByteWriter writer) {
    writer
        .writeList(parents, (shard, output) -> output.writeVarint(shard.code()))
        .writeOptional(attempt, SplitAttempt::encode)
        .writeVarint(failureCount)
        .writeString(failure)
        .writeList(origins, SplitOrigin::encode);
  }

  public static SplitQueue decode(ByteReader reader) {
    return new SplitQueue(
        reader.readList(input -> ShardId.fromCode(input.readVarintAsInt())),
        reader.readOptional(SplitAttempt::decode),
        reader.readVarintAsInt(),
        reader.readString(),
        reader.readList(SplitOrigin::decode));
  }
}
