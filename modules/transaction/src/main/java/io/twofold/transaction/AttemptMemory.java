package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;

/**
 * Charges the attempts of one participant to the node's budget.
 *
 * <p>A request whose results do not fit runs on and only measures them. Its coordinator can then
 * tell results that are too large for any reply, which is final, from a node that is merely busy.
 */
final class AttemptMemory {
  /** Large results wait this long for a fetch or a resend, however long the attempt's lease is. */
  private static final long RESULT_RETENTION_MS = 10_000;

  private final EventLoop loop;
  private final ShardId shard;
  private final ByteBudget.Account account;

  AttemptMemory(EventLoop loop, ShardId shard, ByteBudget budget) {
    this.loop = loop;
    this.shard = shard;
    this.account = budget.openAccount();
  }

  boolean reserveData(Attempt attempt, long byteCount) {
    if (!account.tryReserve(byteCount, ByteBudget.Priority.ofSize(attempt.dataBytes + byteCount))) {
      attempt.refuse(createError());
      return false;
    }
    attempt.dataBytes += byteCount;
    return true;
  }

  void releaseData(Attempt attempt, long byteCount) {
    attempt.dataBytes -= byteCount;
    account.release(byteCount);
  }

  boolean addResult(Attempt attempt, long byteCount) {
    boolean isKept =
        !attempt.hasDiscardedResults()
            && account.tryReserve(
                byteCount, ByteBudget.Priority.ofSize(attempt.resultBytes + byteCount));
    attempt.resultBytes += byteCount;
    attempt.reservedResultBytes += isKept ? byteCount : 0;
    return isKept;
  }

  /** Limits for how long the results of the request that has just run stay in memory. */
  void scheduleExpiry(Attempt attempt) {
    if (attempt.reservedResultBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      attempt.resultExpiry =
          loop.schedule(
              RESULT_RETENTION_MS,
              () -> {
                releaseResults(attempt);
                attempt.reply = null;
              });
    }
  }

  void releaseResults(Attempt attempt) {
    account.release(attempt.reservedResultBytes);
    attempt.reservedResultBytes = 0;
    attempt.resultBytes = 0;
    attempt.withheldResults = null;
    if (attempt.resultExpiry != null) {
      attempt.resultExpiry.cancel();
      attempt.resultExpiry = null;
    }
  }

  void releaseAll(Attempt attempt) {
    releaseResults(attempt);
    releaseData(attempt, attempt.dataBytes);
  }

  void close() {
    account.close();
  }

  TransactionError createError() {
    return new TransactionError(
        ErrorCode.OVERLOADED,
        "open transactions fill buffer_budget on the leader of shard " + shard);
  }
}
