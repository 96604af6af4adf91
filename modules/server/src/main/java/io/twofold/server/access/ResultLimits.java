package io.twofold.server.access;

import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Charges each reply's {@link ResultSizes} to a buffer, whose owner releases them once they are
 * sent. Thread-safe.
 *
 * <p>Coordinators reserve results in the same budget, with a lower priority and before they commit.
 * So only a reply from another node, or one of very many small ones, can find it full.
 *
 * @param batchBytes for transactions that share one reply, the size of their results so far.
 *     Results past its limit are discarded as they arrive. None is lost: a read can run again, and
 *     a write commits only with results that a resend repeats.
 */
record ResultLimits(ClientBuffer buffer, @Nullable AtomicLong batchBytes) {
  private static final TransactionError BATCH_FULL =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the results of the batch exceed "
              + Limits.MAX_BATCH_RESULT_BYTES
              + " bytes; send this transaction in a smaller batch or alone");
  private static final TransactionError BUFFER_FULL =
      new TransactionError(ErrorCode.OVERLOADED, "unsent replies fill the node's buffer_budget");

  /** Returns {@code reply}, or what replaces it if its {@code byteCount} of results do not fit. */
  Reply reserveResults(ClientCall call, Reply reply, long byteCount) {
    if (byteCount == 0) {
      return reply;
    }
    if (batchBytes != null && !tryAddToBatch(batchBytes, byteCount)) {
      return call.isReadOnly()
          ? Reply.ofError(reply.id(), Status.INVALID, BATCH_FULL)
          : omitResults(reply);
    }
    boolean isRepeatable =
        byteCount <= Limits.MAX_STORED_RESULT_BYTES
            || reply.status() == Status.ACTIVE
            || call.isReadOnly();
    if (buffer.tryReserve(
        byteCount,
        isRepeatable
            ? ByteBudget.Priority.ofRepeatableReplySize(byteCount)
            : ByteBudget.Priority.HIGH)) {
      return reply;
    }
    return isRepeatable
        ? Reply.ofError(reply.id(), call.isReadOnly() ? Status.RETRY : Status.UNKNOWN, BUFFER_FULL)
        : omitResults(reply);
  }

  private static boolean tryAddToBatch(AtomicLong batchBytes, long byteCount) {
    long limit = Limits.MAX_BATCH_RESULT_BYTES;
    long usedBytes =
        batchBytes.getAndUpdate(used -> used + byteCount <= limit ? used + byteCount : used);
    return usedBytes + byteCount <= limit;
  }

  private static Reply omitResults(Reply reply) {
    return new Reply(
        reply.id(), reply.status(), List.of(), null, reply.duplicate(), true, null, null);
  }
}
