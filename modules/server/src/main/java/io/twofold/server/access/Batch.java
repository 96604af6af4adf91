package io.twofold.server.access;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Independent transactions that share one reply, and the limit on that reply's size. Thread-safe.
 *
 * <p>Results past the limit are discarded as they arrive. None is lost: a read can run again, and a
 * write commits only with results that a resend repeats.
 */
final class Batch implements TransactionService {

  private static final TransactionError FULL =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the results of the batch exceed "
              + Limits.MAX_BATCH_RESULT_BYTES
              + " bytes; send this transaction in a smaller batch or alone");

  private final TransactionService transactions;
  private final AtomicLong resultBytes = new AtomicLong();

  Batch(TransactionService transactions) {
    this.transactions = transactions;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return transactions.submitInBatch(request).thenApply(reply -> limitResults(request, reply));
  }

  private Reply limitResults(Request request, Reply reply) {
    long byteCount = ResultSizes.estimateByteCount(reply);
    if (byteCount == 0 || reserveBytes(byteCount)) {
      return reply;
    }
    return isReadOnly(request)
        ? Reply.ofError(reply.id(), Status.INVALID, FULL)
        : omitResults(reply);
  }

  static boolean isReadOnly(Request request) {
    return request instanceof Request.ReadFeed
        || request instanceof Request.ReadSnapshot
        || (request instanceof Request.OneShot oneShot
            && oneShot.operations().stream().noneMatch(Operation::isWrite));
  }

  static Reply omitResults(Reply reply) {
    return new Reply(
        reply.id(), reply.status(), List.of(), null, reply.duplicate(), true, null, null);
  }

  private boolean reserveBytes(long byteCount) {
    long limit = Limits.MAX_BATCH_RESULT_BYTES;
    long usedBytes =
        resultBytes.getAndUpdate(used -> used + byteCount <= limit ? used + byteCount : used);
    return usedBytes + byteCount <= limit;
  }
}
