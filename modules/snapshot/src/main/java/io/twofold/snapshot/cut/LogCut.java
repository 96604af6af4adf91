package io.twofold.snapshot.cut;

import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import java.util.List;

/**
 * A cut without views: a position in the log of each shard but the metadata shard. Shards that
 * start from these positions recover to the same transactions as the views of a {@link Cut} show.
 *
 * @param timeMs a Unix time at which every coordinator shard was held
 */
public record LogCut(
    long timeMs, Catalog catalog, ShardCounts foundingCounts, List<ShardPosition> positions) {
  /** A committed position of a shard, and the node that led the shard. */
  public record ShardPosition(ShardId shard, int nodeId, LogPosition position) {}
}
