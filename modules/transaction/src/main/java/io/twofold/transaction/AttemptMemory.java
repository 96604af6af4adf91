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
 * may use most of the budget, and one that no retry could fit is TOO_LARGE, not OVERLOADED.
 */
public final class AttemptMemory {
  /** Over half of {@link Priority#LOW}, so that only one attempt at a time reaches it. */
  private static final int DOMINANT_PERCENT = 40;

  private static final int MAX_ATTEMPT_PERCENT = 80;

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
    this.exhaustionError =
        new TransactionError(
            ErrorCode.OVERLOADED,
            "open transactions fill buffer_budget on the leader of shard " + shard);
  }

  /** Adds {@code byteCount} to the attempt's {@code heldBytes}, or returns why it cannot. */
  public @Nullable TransactionError reserveBytes(
      AttemptRef attempt, long heldBytes, long byteCount) {
    long totalBytes = heldBytes + byteCount;
    if (totalBytes <= ByteBudget.SMALL_BUFFER_BYTES) {
      return account.tryReserve(byteCount, Priority.HIGH) ? null : exhaustionError;
    }
    long nodeBytes = recordReservation(attempt.attempt(), totalBytes);
    long percentBytes = budget.getCapacityBytes() / 100;
    Priority priority =
        nodeBytes > DOMINANT_PERCENT * percentBytes ? Priority.DOMINANT : Priority.LOW;
    boolean isTooLarge = nodeBytes > MAX_ATTEMPT_PERCENT * percentBytes;
    if (!isTooLarge && account.tryReserve(byteCount, priority)) {
      return null;
    }
    recordReservation(attempt.attempt(), heldBytes);
    return isTooLarge ? createTooLargeError() : exhaustionError;
  }

  /** Returns {@code byteCount} of the attempt's {@code heldBytes} to the budget. */
  public void releaseBytes(AttemptRef attempt, long heldBytes, long byteCount) {
    account.release(byteCount);
    if (heldBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      recordReservation(attempt.attempt(), heldBytes - byteCount);
    }
  }

  /** Releases everything. Later reservations fail. */
  public void close() {
    isClosed = true;
    account.close();
    largeReservations.forEach((attempt, byteCount) -> budget.addOwnedBytes(attempt, -byteCount));
    largeReservations.clear();
  }

  /** Returns the sum of the attempt's large reservations on the node. */
  private long recordReservation(AttemptId attempt, long totalBytes) {
    long largeBytes = isClosed || totalBytes <= ByteBudget.SMALL_BUFFER_BYTES ? 0 : totalBytes;
    Long previousBytes =
        largeBytes == 0
            ? largeReservations.remove(attempt)
            : largeReservations.put(attempt, largeBytes);
    return budget.addOwnedBytes(attempt, largeBytes - (previousBytes == null ? 0 : previousBytes));
  }

  private TransactionError createTooLargeError() {
    return new TransactionError(
        ErrorCode.TOO_LARGE,
        "the transaction's locks and writes exceed %d%% of buffer_budget (%d bytes) on the leader of shard %s"
            .formatted(MAX_ATTEMPT_PERCENT, budget.getCapacityBytes(), shard));
  }
}
