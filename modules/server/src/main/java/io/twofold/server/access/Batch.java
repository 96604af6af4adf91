package io.twofold.server.access;

import io.netty.buffer.ByteBufUtil;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Independent transactions that share one reply, and the limit on that reply's size. Thread-safe.
 *
 * <p>Results past the limit are discarded as they arrive. None is lost: a read can run again, and a
 * write commits only with results that a resend repeats.
 */
final class Batch implements TransactionService {
  private static final int FRAMING_BYTES_PER_COLUMN = 16;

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
    long byteCount = 0;
    for (Result result : reply.results()) {
      byteCount += estimateByteCount(result);
    }
    if (byteCount == 0 || reserveBytes(byteCount)) {
      return reply;
    }
    boolean isReadOnly =
        request instanceof Request.OneShot oneShot
            && oneShot.operations().stream().noneMatch(Operation::isWrite);
    return isReadOnly
        ? Reply.ofError(reply.id(), Status.INVALID, FULL)
        : new Reply(
            reply.id(), reply.status(), List.of(), null, reply.duplicate(), true, null, null);
  }

  private boolean reserveBytes(long byteCount) {
    long limit = Limits.MAX_BATCH_RESULT_BYTES;
    long usedBytes =
        resultBytes.getAndUpdate(used -> used + byteCount <= limit ? used + byteCount : used);
    return usedBytes + byteCount <= limit;
  }

  private static long estimateByteCount(Result result) {
    return switch (result) {
      case Result.None _ -> 0;
      case Result.Row row -> estimateByteCount(row.columns());
      case Result.Rows page ->
          page.rows().stream().mapToLong(Batch::estimateByteCount).sum()
              + (page.cursor() == null ? 0 : page.cursor().length());
      case Result.Document document -> ByteBufUtil.utf8Bytes(document.json());
    };
  }

  private static long estimateByteCount(Map<String, Value> row) {
    long byteCount = 0;
    for (Map.Entry<String, Value> column : row.entrySet()) {
      byteCount +=
          FRAMING_BYTES_PER_COLUMN
              + column.getKey().length()
              + switch (column.getValue()) {
                case Value.Text text -> ByteBufUtil.utf8Bytes(text.value());
                case Value.Bytes bytes -> bytes.value().length;
                default -> 0;
              };
    }
    return byteCount;
  }
}
