package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteBudget.Priority;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Charges what the attempts of one shard leader hold to the node's budget for open transactions.
 *
 * <p>An attempt's large reservations on all shards of the node count together. So one that is alone
 * may use most of the budget. A refusal is never final, however large the attempt: that sum depends
 * on which shards the node leads, and its limit on the node's heap and settings (R31).
 */
public final class AttemptMemory {
  /** Over half of {@link Priority#LOW}, so that only one attempt at a time reaches it. */
  private static final int DOMINANT_PERCENT = 40;

  final TransactionError exhaustionError;

  private final ShardId shard;
  private final ByteBudget budget;
  private final ByteBudget.Account account;
  private final Map<AttemptId, Long> largeReservations = new HashMap<>();
  private boolean isClosed;

  public AttemptMemory(ShardId shard, ByteBudget budget) {
    this.shard = shard;
    this.budget = budget;
    this.account = budget.openAccount();
    this.exhaustionError = createError(budget.describeShortage());
  }

  /**
   * Adds {@code byteCount} to the attempt's {@code heldBytes}, or returns why it cannot.
   *
   * @param isPreemptible whether the attempt must leave memory for the small requests of writers
   * @param favorsOldest whether the oldest large attempt gets the memory that the others leave. All
   *     nodes choose the same one, so of many concurrent reads at least that one keeps its results.
   */
  public @Nullable TransactionError reserveBytes(
      AttemptRef attempt,
      long startTimeMs,
      long heldBytes,
      long byteCount,
      boolean isPreemptible,
      boolean favorsOldest) {
    long totalBytes = heldBytes + byteCount;
    if (totalBytes <= ByteBudget.SMALL_BUFFER_BYTES) {
      return account.tryReserve(byteCount, isPreemptible ? Priority.MEDIUM : Priority.HIGH)
          ? null
          : exhaustionError;
    }
    AttemptId id = attempt.attempt();
    long nodeBytes = recordReservation(id, startTimeMs, totalBytes);
    boolean isDominant = nodeBytes > budget.getCapacityBytes() / 100 * DOMINANT_PERCENT;
    if (account.tryReserve(byteCount, isDominant ? Priority.DOMINANT : Priority.LOW)
        || (favorsOldest
            && budget.isOldestOwner(id, startTimeMs)
            && account.tryReserve(byteCount, Priority.DOMINANT))) {
      return null;
    }
    recordReservation(id, startTimeMs, heldBytes);
    return createError(budget.describeShortage(nodeBytes, Priority.DOMINANT));
  }

  /** Returns {@code byteCount} of the attempt's {@code heldBytes} to the budget. */
  public void releaseBytes(AttemptRef attempt, long heldBytes, long byteCount) {
    account.release(byteCount);
    if (heldBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      recordReservation(attempt.attempt(), 0, heldBytes - byteCount);
    }
  }

  /** See {@link ByteBudget#getShortageCount}. An idle preemptible attempt ends when it rises. */
  public long getShortageCount() {
    return budget.getShortageCount();
  }

  /** Releases everything. Later reservations fail. */
  public void close() {
    isClosed = true;
    account.close();
    largeReservations.forEach((attempt, byteCount) -> budget.addOwnedBytes(attempt, 0, -byteCount));
    largeReservations.clear();
  }

  /** Returns the sum of the attempt's large reservations on the node. */
  private long recordReservation(AttemptId attempt, long startTimeMs, long totalBytes) {
    long largeBytes = isClosed || totalBytes <= ByteBudget.SMALL_BUFFER_BYTES ? 0 : totalBytes;
    Long previousBytes =
        largeBytes == 0
            ? largeReservations.remove(attempt)
            : largeReservations.put(attempt, largeBytes);
    return budget.addOwnedBytes(
        attempt, startTimeMs, largeBytes - (previousBytes == null ? 0 : previousBytes));
  }

  private TransactionError createError(String shortage) {
    return new TransactionError(
        ErrorCode.OVERLOADED, "on the leader of shard " + shard + ", " + shortage);
  }
}
