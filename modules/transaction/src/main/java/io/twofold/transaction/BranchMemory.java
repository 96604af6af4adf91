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
final class BranchMemory {
  /** Large results wait this long for a fetch or a resend, however long the attempt's lease is. */
  private static final long RESULT_RETENTION_MS = 10_000;

  private final EventLoop loop;
  private final ShardId shard;
  private final ByteBudget.Account account;

  BranchMemory(EventLoop loop, ShardId shard, ByteBudget budget) {
    this.loop = loop;
    this.shard = shard;
    this.account = budget.openAccount();
  }

  boolean reserveData(Branch branch, long byteCount) {
    if (!account.tryReserve(byteCount, ByteBudget.Priority.ofSize(branch.dataBytes + byteCount))) {
      branch.refuse(createError());
      return false;
    }
    branch.dataBytes += byteCount;
    return true;
  }

  void releaseData(Branch branch, long byteCount) {
    branch.dataBytes -= byteCount;
    account.release(byteCount);
  }

  boolean addResult(Branch branch, long byteCount) {
    boolean isKept =
        !branch.hasDiscardedResults()
            && account.tryReserve(
                byteCount, ByteBudget.Priority.ofSize(branch.resultBytes + byteCount));
    branch.resultBytes += byteCount;
    branch.reservedResultBytes += isKept ? byteCount : 0;
    return isKept;
  }

  /** Limits for how long the results of the request that has just run stay in memory. */
  void scheduleExpiry(Branch branch) {
    if (branch.reservedResultBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      branch.resultExpiry =
          loop.schedule(
              RESULT_RETENTION_MS,
              () -> {
                releaseResults(branch);
                branch.reply = null;
              });
    }
  }

  void releaseResults(Branch branch) {
    account.release(branch.reservedResultBytes);
    branch.reservedResultBytes = 0;
    branch.resultBytes = 0;
    branch.withheldResults = null;
    if (branch.resultExpiry != null) {
      branch.resultExpiry.cancel();
      branch.resultExpiry = null;
    }
  }

  void releaseAll(Branch branch) {
    releaseResults(branch);
    releaseData(branch, branch.dataBytes);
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
