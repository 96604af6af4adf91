package io.twofold.coordinator;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the answers that each participant owes, so that a slow one cannot take the capacity that
 * the transactions on other shards need.
 */
final class ParticipantLoad {
  /** A participant lags if it owes this many times the median of its role. */
  private static final int LAG_FACTOR = 4;

  /** A participant that owes less than this part of the smallest admission window never lags. */
  private static final int MIN_LAG_WINDOW_DIVISOR = 8;

  /** A participant may owe this many answers for each transaction that can still start. */
  private static final int SHARE_FACTOR = 4;

  private final List<List<ShardId>> shardsByRole;
  private final int minLaggingCount;
  private final int[] awaitedCounts;
  private final boolean[] isLagging;
  private boolean isAnyLagging;

  ParticipantLoad(ShardCounts shardCounts, int shardCodeCount, int minWindow) {
    this.shardsByRole =
        List.of(shardCounts.listShards(Role.ROW), shardCounts.listShards(Role.DOCUMENT));
    this.minLaggingCount = Math.ceilDiv(minWindow, MIN_LAG_WINDOW_DIVISOR);
    this.awaitedCounts = new int[shardCodeCount];
    this.isLagging = new boolean[shardCodeCount];
  }

  void addAwaited(int shardCode, int count) {
    awaitedCounts[shardCode] += count;
  }

  boolean needsLaggingShard(Work work) {
    if (isAnyLagging) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        if (isLagging[part.shardCode()]) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns a lagging participant of {@code work} that has used up its share, or null. The share
   * shrinks with {@code freeCount}, so however many participants lag, some capacity stays free.
   */
  @Nullable ShardId findShardOverShare(Work work, int freeCount) {
    if (isAnyLagging) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        int shardCode = part.shardCode();
        if (isLagging[shardCode] && awaitedCounts[shardCode] / SHARE_FACTOR >= freeCount) {
          return ShardId.fromCode(shardCode);
        }
      }
    }
    return null;
  }

  void onTick() {
    isAnyLagging = false;
    for (List<ShardId> shards : shardsByRole) {
      int[] counts = new int[shards.size()];
      Arrays.setAll(counts, index -> awaitedCounts[shards.get(index).code()]);
      Arrays.sort(counts);
      int threshold = Math.max(minLaggingCount, LAG_FACTOR * counts[(counts.length - 1) / 2] + 1);
      for (ShardId shard : shards) {
        isLagging[shard.code()] = awaitedCounts[shard.code()] >= threshold;
        isAnyLagging |= isLagging[shard.code()];
      }
    }
  }
}
