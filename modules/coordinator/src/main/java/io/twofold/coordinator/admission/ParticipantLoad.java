package io.twofold.coordinator.admission;

import io.twofold.coordinator.PartCursor;
import io.twofold.coordinator.Work;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the answers that each participant owes, so that a slow one cannot take the capacity that
 * the transactions on other shards need.
 */
public final class ParticipantLoad {
  /** A participant lags if it owes this many times the median of its role. */
  private static final int LAG_FACTOR = 4;

  /** A participant that owes less than this part of the smallest admission window never lags. */
  private static final int MIN_LAG_WINDOW_DIVISOR = 8;

  /** A participant is popular if it gets this many times the median requests of its role. */
  private static final int POPULARITY_FACTOR = 2;

  private static final double REQUEST_DECAY_PER_TICK = 0.9;

  /** A participant may owe this many answers for each transaction that can still start. */
  private static final int SHARE_FACTOR = 4;

  private final List<List<ShardId>> shardsByRole;
  private final int minLaggingCount;
  private final int[] awaitedCounts;
  private final double[] recentRequestCounts;
  private final boolean[] isLagging;
  private final boolean[] isSlow;
  private boolean isAnyLagging;

  public ParticipantLoad(ShardMap shardMap, int shardCodeCount, int minWindow) {
    this.shardsByRole = List.of(shardMap.listShards(Role.ROW), shardMap.listShards(Role.DOCUMENT));
    this.minLaggingCount = Math.ceilDiv(minWindow, MIN_LAG_WINDOW_DIVISOR);
    this.awaitedCounts = new int[shardCodeCount];
    this.recentRequestCounts = new double[shardCodeCount];
    this.isLagging = new boolean[shardCodeCount];
    this.isSlow = new boolean[shardCodeCount];
  }

  public void addAwaited(int shardCode) {
    awaitedCounts[shardCode]++;
    recentRequestCounts[shardCode]++;
  }

  public void removeAwaited(int shardCode) {
    awaitedCounts[shardCode]--;
  }

  /**
   * Returns whether {@code work} needs a participant that lags without being popular. A popular one
   * is the workload's bottleneck, which the admission window must protect.
   */
  public boolean needsSlowShard(Work work) {
    if (isAnyLagging) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        if (isSlow[part.shardCode()]) {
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
  public @Nullable ShardId findShardOverShare(Work work, int freeCount) {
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

  public void onTick() {
    isAnyLagging = false;
    for (List<ShardId> shards : shardsByRole) {
      double lagLimit = LAG_FACTOR * computeMedian(shards, code -> awaitedCounts[code]);
      double popularityLimit =
          POPULARITY_FACTOR * computeMedian(shards, code -> recentRequestCounts[code]);
      for (ShardId shard : shards) {
        int code = shard.code();
        isLagging[code] = awaitedCounts[code] >= minLaggingCount && awaitedCounts[code] > lagLimit;
        isSlow[code] = isLagging[code] && recentRequestCounts[code] <= popularityLimit;
        isAnyLagging |= isLagging[code];
        recentRequestCounts[code] *= REQUEST_DECAY_PER_TICK;
      }
    }
  }

  private static double computeMedian(List<ShardId> shards, IntToDoubleFunction valuesByCode) {
    double[] values = new double[shards.size()];
    Arrays.setAll(values, index -> valuesByCode.applyAsDouble(shards.get(index).code()));
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
