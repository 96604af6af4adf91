package io.twofold.server.access;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.runtime.ByteBudget;
import java.util.concurrent.CompletableFuture;

/**
 * Charges each reply's {@link ResultSizes} to a buffer, whose owner releases them once they are
 * sent.
 *
 * <p>Coordinators reserve results in the same budget, with a lower priority and before they commit.
 * So only a reply from another node, or one of very many small ones, can find it full.
 */
record BudgetedReplies(TransactionService transactions, ClientBuffer buffer)
    implements TransactionService {
  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return transactions.submit(request).thenApply(reply -> reserveResults(request, reply));
  }

  private Reply reserveResults(Request request, Reply reply) {
    long byteCount = ResultSizes.estimateByteCount(reply);
    if (byteCount == 0) {
      return reply;
    }
    boolean isRepeatable =
        byteCount <= Limits.MAX_STORED_RESULT_BYTES
            || request instanceof Request.Execute
            || Batch.isReadOnly(request);
    boolean isLarge = byteCount > ByteBudget.SMALL_BUFFER_BYTES;
    if (buffer.tryReserve(
        byteCount,
        isRepeatable && isLarge ? ByteBudget.Priority.MEDIUM : ByteBudget.Priority.HIGH)) {
      return reply;
    }
    if (!isRepeatable) {
      return Batch.omitResults(reply);
    }
    return Reply.ofError(
        reply.id(),
        Batch.isReadOnly(request) ? Status.RETRY : Status.UNKNOWN,
        new TransactionError(ErrorCode.OVERLOADED, "unsent replies fill the node's buffer_budget"));
  }
}
