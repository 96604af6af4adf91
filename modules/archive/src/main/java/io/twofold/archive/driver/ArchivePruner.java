package io.twofold.archive.driver;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ShardId;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Deletes what no point within the retention period needs (B7). Blocks; one call at a time. */
final class ArchivePruner {
  /** Each new leader publishes its first point without waiting for the interval. */
  private static final int SPARE_POINT_COUNT = 10;

  /** By shard, the base before which everything is deleted. */
  private final Map<ShardId, Long> prunedBaseNumbers = new HashMap<>();

  /**
   * Keeps the points that restore the times from {@code cutoffMs} on. A failure of one shard does
   * not keep the others from being pruned.
   *
   * @param pointCount how many points the retention period has without an outage. Whatever their
   *     times, half as many are kept, and those beyond it by a tenth are deleted.
   */
  void pruneArchive(Archive archive, long latestNumber, long cutoffMs, long pointCount)
      throws IOException {
    PointSearch search = new PointSearch(archive);
    RestorePoint first =
        Stream.of(
                search.findExpiredPoint(cutoffMs, latestNumber - pointCount / 2),
                search.findLastReadablePoint(
                    latestNumber - pointCount - pointCount / 10 - SPARE_POINT_COUNT))
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(RestorePoint::number))
            .orElse(null);
    if (first == null) {
      return;
    }
    // A shard without a base needs an earlier one of its parent (R69).
    Map<ShardId, RestorePoint.ShardState> oldestStates = new TreeMap<>();
    first.shards().stream()
        .flatMap(state -> state.listLineage().stream())
        .sorted(Comparator.comparingLong(RestorePoint.ShardState::baseNumber))
        .forEach(state -> oldestStates.putIfAbsent(state.shard(), state));
    oldestStates
        .values()
        .removeIf(state -> prunedBaseNumbers.getOrDefault(state.shard(), 0L) >= state.baseNumber());
    // If a base of the first point is damaged, the points before it may be the last that restore.
    for (RestorePoint.ShardState state : oldestStates.values()) {
      archive.getShard(state.shard()).readBase(state.baseNumber());
    }
    archive.deletePointsBefore(first);
    IOException failure = null;
    for (RestorePoint.ShardState state : oldestStates.values()) {
      try {
        archive.getShard(state.shard()).deleteObjectsBefore(state);
        prunedBaseNumbers.put(state.shard(), state.baseNumber());
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }
}
