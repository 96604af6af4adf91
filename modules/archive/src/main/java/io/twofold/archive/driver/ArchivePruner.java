package io.twofold.archive.driver;

import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ShardId;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Deletes what no point within the retention period needs (B7). Blocks; one call at a time. */
final class ArchivePruner {
  /** By shard, the base before which everything is deleted. */
  private final Map<ShardId, Long> prunedBaseNumbers = new HashMap<>();

  /**
   * Keeps the points that restore the times from {@code retentionMs} before {@code latest} on, and
   * returns the earliest of them.
   *
   * @param minPointCount kept whatever their times, so that a jump of the clocks cannot delete all
   */
  RestorePoint pruneArchive(
      Archive archive, RestorePoint latest, long retentionMs, long minPointCount)
      throws IOException {
    PointSearch search = new PointSearch(archive);
    RestorePoint first =
        search.findReadablePoint(latest.timeMs() - retentionMs, latest.number() - minPointCount);
    if (first == null) {
      return requireNonNullElse(search.findEarliestPoint(), latest);
    }
    archive.deletePointsBefore(first);
    // A shard without a base needs an earlier one of its parent (R69).
    Map<ShardId, RestorePoint.ShardState> oldestStates = new TreeMap<>();
    first.shards().stream()
        .flatMap(state -> state.listLineage().stream())
        .sorted(Comparator.comparingLong(RestorePoint.ShardState::baseNumber))
        .forEach(state -> oldestStates.putIfAbsent(state.shard(), state));
    for (RestorePoint.ShardState state : oldestStates.values()) {
      if (prunedBaseNumbers.getOrDefault(state.shard(), 0L) < state.baseNumber()) {
        archive.getShard(state.shard()).deleteObjectsBefore(state);
        prunedBaseNumbers.put(state.shard(), state.baseNumber());
      }
    }
    return first;
  }
}
