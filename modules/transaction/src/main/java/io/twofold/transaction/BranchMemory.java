package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.HeapFootprint;
import java.util.Collections;

/**
 * Charges the attempts of one participant to the node's budget.
 *
 * <p>A request whose results do not fit runs on and only measures them. Its coordinator can then
 * tell results that are too large for any reply, which is final, from a node that is merely busy.
 */
final class BranchMemory {
  /** Large results wait this long for a fetch or a resend, however long the attempt's lease is. */
  private static final long RESULT_RETENTION_MS = 10_000;

  final TransactionError exhaustionError;
  private final EventLoop loop;
  private final AttemptMemory account;

  BranchMemory(EventLoop loop, ShardId shard, ByteBudget budget) {
    this.loop = loop;
    this.account = new AttemptMemory(shard, budget);
    this.exhaustionError = account.exhaustionError;
  }

  boolean reserveData(Branch branch, long byteCount) {
    TransactionError error =
        account.reserveBytes(
            branch,
            branch.startTimeMs,
            branch.getHeldBytes(),
            byteCount,
            branch.isPreemptible,
            /* favorsOldest= */ false);
    if (error == null) {
      branch.dataBytes += byteCount;

    } else {
      branch.refuse(error);
    }
    return error == null;
  }

  void releaseData(Branch branch, long byteCount) {
    account.releaseBytes(branch, branch.getHeldBytes(), byteCount);
    branch.dataBytes -= byteCount;
  }

  boolean reserveResult(Branch branch, long byteCount) {
    ReplyContent content = branch.getOrCreateContent();
    long heapBytes = HeapFootprint.estimateBytes(byteCount);
    content.resultBytes += byteCount;
    if (content.hasDiscardedResults) {
      return false;
    }
    if (account.reserveBytes(
            branch,
            branch.startTimeMs,
            branch.getHeldBytes(),
            heapBytes,
            branch.isPreemptible,
            /* favorsOldest= */ true)
        == null) {
      content.reservedBytes += heapBytes;
      return true;
    }
    // The earlier results are useless now, and their memory may let another attempt complete.
    content.hasDiscardedResults = true;
    account.releaseBytes(branch, branch.getHeldBytes(), content.reservedBytes);
    content.reservedBytes = 0;
    if (content.results != null) {
      Collections.fill(content.results, CommandResults.EMPTY);
    }
    return false;
  }

  /** Limits for how long the results of the Execute that was just answered stay in memory. */
  void scheduleExpiry(Branch branch) {
    ReplyContent content = branch.content;
    if (content != null && content.reservedBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      content.expiry =
          loop.schedule(
              RESULT_RETENTION_MS,
              () -> {
                releaseResults(branch);
                if (branch.isActive() && !branch.isBusy()) {
                  branch.setState(Branch.State.IDLE);
                }
              });
    }
  }

  void releaseResults(Branch branch) {
    branch.resultCount = 0;
    ReplyContent content = branch.content;
    if (content != null) {
      account.releaseBytes(branch, branch.getHeldBytes(), content.reservedBytes);
      content.reservedBytes = 0;
      content.resultBytes = 0;
      content.hasDiscardedResults = false;
      content.results = null;
      if (content.expiry != null) {
        content.expiry.cancel();
        content.expiry = null;
      }
    }
  }

  /** Returns whether the node has refused memory since a preemptible attempt's latest request. */
  boolean hasMissedShortage(Branch branch) {
    return branch.isPreemptible && branch.shortageCount != (int) account.getShortageCount();
  }

  /** Makes a preemptible attempt yield to the shortages from now on. */
  void recordShortageCount(Branch branch) {
    if (branch.isPreemptible) {
      branch.shortageCount = (int) account.getShortageCount();
    }
  }

  /**
   * Returns whether a preemptible attempt is idle or waits for a lock, and the node has refused
   * memory since its latest request began. Large results expire by themselves, and may have caused
   * the refusal.
   */
  boolean mustYield(Branch branch) {
    return hasMissedShortage(branch)
        && (!branch.isBusy()
            || (branch.isWaiting() && branch.dataBytes > ByteBudget.SMALL_BUFFER_BYTES))
        && !branch.isPrepared
        && (branch.content == null
            || branch.content.reservedBytes <= ByteBudget.SMALL_BUFFER_BYTES);
  }

  void releaseAll(Branch branch) {
    releaseResults(branch);
    releaseData(branch, branch.dataBytes);
  }

  void close() {
    account.close();
  }
}
