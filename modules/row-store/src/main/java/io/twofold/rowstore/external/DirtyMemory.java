package io.twofold.rowstore.external;

import io.twofold.model.Role;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPool;

/**
 * Limits the heap that the dirty sets of a node's row shards occupy together. Thread-safe.
 *
 * <p>A commit cannot be refused, so the limit only stops further prepares, and the last ones may
 * exceed it by what {@code buffer_budget} allows open transactions. It is separate from that
 * budget, so that blocked flushes refuse no read.
 */
final class DirtyMemory {

  private final ByteBudget budget;

  /** What a shard may hold even past the limit, so that blocked shards do not stop the others. */
  private final long shardShareBytes;

  DirtyMemory(ClusterContext context) {
    budget = context.budgets().getBudget(MemoryPool.UNFLUSHED_ROWS);
    shardShareBytes = budget.getCapacityBytes() / context.getShardMap().getShardCount(Role.ROW);
  }

  ByteBudget.Account openAccount() {
    return budget.openAccount();
  }

  boolean exceedsHalfOfShare(long shardBytes) {
    return shardBytes > shardShareBytes / 2;
  }

  /** Returns whether an eighth of the limit stays free beside {@code addedBytes} more. */
  boolean canHoldBack(long addedBytes) {
    return budget.getFreeBytes() - addedBytes >= budget.getCapacityBytes() / 8;
  }

  /** Returns whether a shard may grow its dirty set to {@code shardBytes}. */
  boolean hasCapacity(long shardBytes) {
    return shardBytes <= shardShareBytes || budget.getFreeBytes() > 0;
  }
}
