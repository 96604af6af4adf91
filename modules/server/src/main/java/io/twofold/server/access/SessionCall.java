package io.twofold.server.access;

import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.gateway.CallBatch;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget.Priority;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A call of a {@link Session}, which times it and limits its results. */
public abstract class SessionCall extends ClientCall {
  private static final TransactionError BATCH_FULL =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the results of the batch exceed "
              + Limits.MAX_BATCH_RESULT_BYTES
              + " bytes; send this transaction in a smaller batch or alone");

  private final Session session;
  private final long startNanos;
  private int reservedResultBytes;
  private @Nullable Scope scope;
  private UnaryOperator<Reply> replyFilter = UnaryOperator.identity();

  protected SessionCall(
      Session session, byte[] encodedRequest, @Nullable RequestTemplate template) {
    super(encodedRequest, template, session.memory);
    this.session = session;
    this.startNanos = session.getTimer().start();
  }

  /** Passes the reply on to the client. Runs on any thread. */
  protected abstract void sendReply(Reply reply);

  /** Runs the call, if the session has the permission to. Whatever fails, the call gets a reply. */
  public final void start() {
    session.start(this, null);
  }

  /** Like {@link #start()}, for a caller that submits {@code batch} afterwards. */
  final void start(CallBatch batch) {
    session.start(this, batch);
  }

  /** Applies {@code filter} to the reply, unless that is a first commit without results. */
  final void setReplyFilter(UnaryOperator<Reply> filter) {
    replyFilter = filter;
  }

  final void setScope(Scope newScope) {
    scope = newScope;
  }

  @Override
  protected final void authorizeBinding(RequestView request, Catalog schemas) {
    if (scope != null) {
      ForeignKeyCheck.requireRelatedTables(scope, request, schemas);
    }
  }

  @Override
  protected final Map<Integer, List<String>> listForbiddenParents(
      RequestView request, Catalog schemas) {
    return scope == null ? Map.of() : ForeignKeyCheck.listForbiddenParents(scope, request, schemas);
  }

  @Override
  protected final @Nullable String getHeaderTraceParent() {
    return session.traceParent;
  }

  @Override
  protected final void onReply(Reply unfilteredReply) {
    Reply reply = replyFilter.apply(unfilteredReply);
    session.recordIfDenied(reply);
    stopTimer();
    long byteCount = ResultSizes.estimateByteCount(reply);
    Reply limitedReply = byteCount == 0 ? reply : reserveResults(reply, byteCount);
    releaseResults();
    sendReply(limitedReply);
  }

  /**
   * Returns {@code reply}, or what replaces it if its {@code byteCount} of results do not fit their
   * batch or the node. A read can run again, and a write in a batch commits only with results that
   * a resend repeats.
   */
  private Reply reserveResults(Reply reply, long byteCount) {
    if (session.batchBytes != null && !tryAddToBatch(session.batchBytes, byteCount)) {
      return isReadOnly()
          ? Reply.ofError(reply.id(), Status.INVALID, BATCH_FULL)
          : omitResults(reply);
    }
    boolean isRepeatable =
        byteCount <= Limits.MAX_STORED_RESULT_BYTES
            || reply.status() == Status.ACTIVE
            || isReadOnly();
    Priority priority = isRepeatable ? Priority.ofAdmittedSize(byteCount) : Priority.HIGH;
    if (tryHandOverResults(byteCount, priority)) {
      reservedResultBytes = (int) byteCount;
      return reply;
    }
    if (!isRepeatable) {
      return omitResults(reply);
    }
    String shortage = session.memory.reply().getBudget().describeShortage(byteCount, priority);
    return Refusals.createOverloadReply(reply.id(), !isReadOnly(), shortage);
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

  /** Returns the {@link ResultSizes} of the reply, which the session's reservation holds. */
  protected final long getReservedResultBytes() {
    return reservedResultBytes;
  }

  protected final void stopTimer() {
    session.getTimer().stop(startNanos);
  }
}
