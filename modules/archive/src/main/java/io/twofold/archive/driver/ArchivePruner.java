package io.twofold.archive.driver;

import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ShardId;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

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
    for (RestorePoint.ShardState state : first.shards()) {
      if (prunedBaseNumbers.getOrDefault(state.shard(), 0L) < state.baseNumber()) {
        archive.getShard(state.shard()).deleteObjectsBefore(state);
        prunedBaseNumbers.put(state.shard(), state.baseNumber());
      }
    }
    return first;
  }
}
