package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.model.Catalog;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.runtime.ByteBudget;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One client request, from its wire bytes to its reply. It is the only object that waits for the
 * coordinator, and one thread at a time uses it.
 */
public abstract class ClientCall extends RoutedCall {
  private final byte[] encodedRequest;
  private boolean isBatched;
  private boolean isPreemptible;
  private int queuedMs;
  private boolean isAnswered;

  /** The budget of {@link #reservedBytes}, or null if there are none. */
  private @Nullable ByteBudget budget;

  private long reservedBytes;

  // The state of the CallRunner.
  @Nullable CallRunner runner;
  Catalog catalog = Catalog.EMPTY;
  boolean isCatalogFetched;

  /** Tells the copies that the gateway sends for this call from those of any other call. */
  int callId;

  /** Whether an earlier delivery of this call has an outcome, or may still get one. */
  boolean isInDoubt;

  /** When the call was last bound. {@link #getQueuedMs} covers the time before that. */
  long bindTimeMs;

  long rebindDeadlineMs = Long.MAX_VALUE;
  @Nullable String id;
  int operationCount;

  /** {@code encodedRequest} is the message {@code Request}, which may be malformed. */
  protected ClientCall(byte[] encodedRequest) {
    this.encodedRequest = encodedRequest;
  }

  /** Receives the reply, once, on any thread. It must not block. */
  protected abstract void onReply(Reply reply);

  /**
   * Runs in place of {@link #onReply} for the first reply to a commit without results, which {@link
   * #getId} and {@link #getOperationCount} describe fully.
   */
  protected void onCommit() {
    List<Result> results = Collections.nCopies(operationCount, Result.NONE);
    onReply(new Reply(id, Status.COMMITTED, results, null, false, false, null, null));
  }

  /** Runs the task that decodes small results. A call with a thread of its own spares the loop. */
  protected void runDecoder(Runnable decoder) {
    decoder.run();
  }

  /** Returns false for a call that the node makes itself. */
  protected boolean isFromClient() {
    return false;
  }

  public final byte[] getEncodedRequest() {
    return encodedRequest;
  }

  /** Decodes the whole request, or throws an INVALID {@link TwofoldException}. */
  public final Request decodeRequest() {
    Request request = openRequest().toRequest();
    return isPreemptible && request instanceof Request.Begin begin
        ? new Request.Begin(begin.id(), begin.leaseMs(), begin.fingerprint(), true)
        : request;
  }

  /** Returns whether a valid request is a read that is no step, and so can simply run again. */
  public final boolean isReadOnly() {
    RequestView request = openRequest();
    if (request.kind() != RequestView.Kind.TRANSACT) {
      return request.kind() == RequestView.Kind.FEED
          && request.toRequest() instanceof Request.ReadFeed;
    }
    return IntStream.range(0, request.getOperationCount())
        .noneMatch(index -> request.readOperation(index).isWrite());
  }

  /** Returns the transaction id of a request that has been bound. */
  public final @Nullable String getId() {
    return id;
  }

  public final int getOperationCount() {
    return operationCount;
  }

  /**
   * Notes that the caller may have to discard the results. A transaction that writes is then
   * INVALID, and changes nothing, if a resend could not repeat its results.
   */
  public final void markBatched() {
    isBatched = true;
  }

  /** See {@link Request.Begin#isPreemptible}. */
  public final void markPreemptible() {
    isPreemptible = true;
  }

  /** Sets how much of the request's timeout has passed before the call is bound. */
  public final void setQueuedMs(int durationMs) {
    queuedMs = durationMs;
  }

  /** Answers the call, unless it has been answered. */
  public final void complete(Reply reply) {
    if (!isAnswered) {
      isAnswered = true;
      releaseReservation();
      onReply(reply);
    }
  }

  final void completeWithCommit() {
    if (!isAnswered) {
      isAnswered = true;
      releaseReservation();
      onCommit();
    }
  }

  /**
   * Holds at least {@code totalBytes} of {@code requestBudget} until the reply, or returns false.
   */
  final boolean tryGrowReservation(ByteBudget requestBudget, long totalBytes) {
    if (totalBytes <= reservedBytes) {
      return true;
    }
    if (isAnswered
        || !requestBudget.tryReserve(
            totalBytes - reservedBytes, ByteBudget.Priority.ofValidatedSize(totalBytes))) {
      return false;
    }
    budget = requestBudget;
    reservedBytes = totalBytes;
    return true;
  }

  private void releaseReservation() {
    if (budget != null) {
      budget.release(reservedBytes);
    }
  }

  final RequestView openRequest() {
    return RequestView.open(encodedRequest);
  }

  final boolean isBatched() {
    return isBatched;
  }

  final boolean isPreemptible() {
    return isPreemptible;
  }

  final int getQueuedMs() {
    return queuedMs;
  }

  @Override
  final void onCoordinatorReply(CoordinatorReply reply) {
    requireNonNull(runner).onReply(this, reply);
  }
}
