package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.OwnerIds;
import io.twofold.coordinator.trace.StageTrace;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ImportRecord;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget.Priority;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.RequestMemory;
import io.twofold.transaction.InternalArgument;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One client request, from its wire bytes to its reply. It is the only object that waits for the
 * coordinator, and one thread at a time uses it.
 */
public abstract class ClientCall extends RoutedCall {
  private final byte[] encodedRequest;
  private final @Nullable RequestTemplate template;
  private boolean isBatched;
  private boolean isPreemptible;
  private boolean isBackground;
  private @Nullable Runnable answerListener;
  private long ownerId;
  private boolean isLimitedToOwnHandles;
  private int queuedMs;
  private boolean isAnswered;
  private Tracer.@Nullable RequestSpan span;

  /** The reservation that the port has opened, or else null until the call needs one. */
  private @Nullable RequestMemory memory;

  /** What the call holds in {@link #memory} for its commands, beyond its request's bytes. */
  private int expansionBytes;

  /** What the call holds in {@link #memory} for its results. */
  private int resultBytes;

  // The state of the CallRunner.
  @Nullable CallRunner runner;
  Catalog catalog = Catalog.EMPTY;
  boolean isCatalogFetched;

  /** Whether this call only compares an earlier meaning of another call with its outcome. */
  boolean isComparison;

  /** Tells the copies that the gateway sends for this call from those of any other call. */
  int callId;

  /** Whether an earlier delivery of this call has an outcome, or may still get one. */
  boolean isInDoubt;

  /** When the call was last bound. {@link #getQueuedMs} covers the time before that. */
  long bindTimeMs;

  long rebindDeadlineMs = Long.MAX_VALUE;
  @Nullable String id;
  int operationCount;

  /** The import whose batch this is, in the phase that admits the batch. No client can set it. */
  @Nullable ImportRecord lockHolder;

  /** The policy whose deletions these are. They run only under a catalog that has it (R81). */
  @Nullable List<ExpiryPolicy> expiryPolicies;

  /** By operation index. */
  Map<Integer, InternalArgument> internalArguments = Map.of();

  /** Whether it is a read of the node itself, whose refusal is no failure. */
  boolean isPoll;

  /** {@code encodedRequest} is the message {@code Request}, which may be malformed. */
  protected ClientCall(byte[] encodedRequest) {
    this(encodedRequest, null, null);
  }

  /**
   * Creates a call whose port has reserved {@code encodedRequest} in {@code memory}, if there is
   * one. With a {@code template}, that is a {@code TemplatedRequest}.
   */
  protected ClientCall(
      byte[] encodedRequest, @Nullable RequestTemplate template, @Nullable RequestMemory memory) {
    this.template = template;
    this.encodedRequest = encodedRequest;
    this.memory = memory;
  }

  static ClientCall of(byte[] encodedRequest, Consumer<Reply> responder) {
    return new ClientCall(encodedRequest) {
      @Override
      protected void onReply(Reply reply) {
        responder.accept(reply);
      }
    };
  }

  /** Makes this new call send {@code bound} in place of {@code original}. */
  final void continueCall(ClientCall original, CoordinatorRequest bound) {
    isComparison = true;
    ownerId = original.ownerId;
    isLimitedToOwnHandles = original.isLimitedToOwnHandles;
    queuedMs = original.queuedMs;
    runner = original.runner;
    catalog = original.catalog;
    isCatalogFetched = original.isCatalogFetched;
    callId = original.callId;
    isInDoubt = original.isInDoubt;
    bindTimeMs = original.bindTimeMs;
    rebindDeadlineMs = original.rebindDeadlineMs;
    id = bound.id();
    operationCount = openRequest().getOperationCount();
    setRequest(bound);
  }

  /**
   * Throws an INVALID {@link TwofoldException} if the caller may not run a valid request under
   * {@code schemas}.
   */
  protected void authorizeBinding(RequestView request, Catalog schemas) {}

  /**
   * Returns by operation index the tables of {@link InternalArgument.ForbiddenParents}. The request
   * may be invalid.
   */
  protected Map<Integer, List<String>> listForbiddenParents(RequestView request, Catalog schemas) {
    return Map.of();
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

  /** Returns the sampled trace context of the call's HTTP or gRPC headers, or null. */
  protected @Nullable String getHeaderTraceParent() {
    return null;
  }

  /** Runs the task that decodes small results. A call with a thread of its own spares the loop. */
  protected void runDecoder(Runnable decoder) {
    decoder.run();
  }

  /** Returns the wire bytes, which {@link #openRequest} reads even if the call is templated. */
  public final byte[] getEncodedRequest() {
    return encodedRequest;
  }

  public final boolean isTemplated() {
    return template != null;
  }

  /** Returns the size of the request, which counts its template as if no other shared that. */
  public final int getRequestBytes() {
    return encodedRequest.length + (template == null ? 0 : template.getByteCount());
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

  /** Gives the call the background priority, whatever its request says. */
  public final void markBackground() {
    isBackground = true;
  }

  final boolean isBackground() {
    return isBackground;
  }

  /** Returns whether the node itself has made the call, which then yields to no other. */
  final boolean isInternal() {
    return isPoll || lockHolder != null || expiryPolicies != null;
  }

  final void setAnswerListener(Runnable listener) {
    answerListener = listener;
  }

  /** See {@link Request.Begin#isPreemptible}. */
  public final void markPreemptible() {
    isPreemptible = true;
  }

  /**
   * Names the caller's token. Unless {@code mayUseAnyHandle}, a step runs only in a transaction
   * that began with the same id (R151).
   */
  public final void setOwner(long newOwnerId, boolean mayUseAnyHandle) {
    ownerId = newOwnerId;
    isLimitedToOwnHandles = !mayUseAnyHandle;
  }

  /** Sets how much of the request's timeout has passed before the call is bound. */
  public final void setQueuedMs(int durationMs) {
    queuedMs = durationMs;
  }

  /** Answers the call, unless it has been answered. */
  public final void complete(Reply reply) {
    if (!isAnswered) {
      markAnswered();
      endSpan(reply.id(), reply.status(), reply.error());
      releaseExpansion();
      onReply(reply);
      releaseResults();
    }
  }

  final void completeWithCommit() {
    if (!isAnswered) {
      markAnswered();
      endSpan(id, Status.COMMITTED, null);
      releaseExpansion();
      releaseResults();
      onCommit();
    }
  }

  private void markAnswered() {
    isAnswered = true;
    if (answerListener != null) {
      answerListener.run();
    }
  }

  final void startSpanIfSampled(Tracer tracer, RequestView request) {
    String traceParent =
        request.traceParent() != null ? request.traceParent() : getHeaderTraceParent();
    if (traceParent != null) {
      span = tracer.startRequest(traceParent, request.kind());
      String stageParent = span.getTraceParent();
      if (stageParent != null) {
        setTrace(new StageTrace(tracer, stageParent));
      }
    }
  }

  private void endSpan(@Nullable String replyId, Status status, @Nullable TransactionError error) {
    if (span != null) {
      span.end(replyId, status, error == null ? null : error.code());
    }
  }

  /** Holds at least {@code totalBytes} for the commands until the reply, or returns false. */
  final boolean tryReserveExpansion(MemoryPlan plan, long totalBytes) {
    if (totalBytes <= expansionBytes) {
      return true;
    }
    if (isAnswered
        || !getOrOpenMemory(plan)
            .request()
            .tryReserve(totalBytes - expansionBytes, Priority.ofAdmittedSize(totalBytes))) {
      return false;
    }
    expansionBytes = (int) totalBytes;
    return true;
  }

  /**
   * Holds {@code totalBytes} for results that have arrived and await decoding, or returns false.
   */
  final boolean tryReserveResults(MemoryPlan plan, long totalBytes) {
    getOrOpenMemory(plan);
    return !isAnswered && tryResizeResults(totalBytes, Priority.ofAdmittedSize(totalBytes));
  }

  /**
   * Passes {@code totalBytes} for the reply on to the port, which releases them once they are sent,
   * or returns false. For {@link #onReply} of a call whose port has opened its reservation.
   */
  protected final boolean tryHandOverResults(long totalBytes, Priority priority) {
    if (!tryResizeResults(totalBytes, priority)) {
      return false;
    }
    resultBytes = 0;
    return true;
  }

  private boolean tryResizeResults(long totalBytes, Priority priority) {
    RequestMemory.Stage stage = requireNonNull(memory).reply();
    if (totalBytes <= resultBytes) {
      stage.release(resultBytes - totalBytes);
    } else if (!stage.tryReserve(totalBytes - resultBytes, priority)) {
      return false;
    }
    resultBytes = (int) totalBytes;
    return true;
  }

  private RequestMemory getOrOpenMemory(MemoryPlan plan) {
    if (memory == null) {
      memory = new RequestMemory(plan);
    }
    return memory;
  }

  private void releaseExpansion() {
    if (expansionBytes > 0) {
      requireNonNull(memory).request().release(expansionBytes);
    }
  }

  /** Releases the memory of results that no reply carries. */
  protected final void releaseResults() {
    if (resultBytes > 0) {
      requireNonNull(memory).reply().release(resultBytes);
      resultBytes = 0;
    }
  }

  /** Returns a view that is valid until the thread opens another. */
  public final RequestView openRequest() {
    return RequestView.open(encodedRequest, template);
  }

  final boolean isBatched() {
    return isBatched;
  }

  final boolean isPreemptible() {
    return isPreemptible;
  }

  final long getOwnerId() {
    return ownerId;
  }

  /** Returns the owner that the call's handle must have, or {@link OwnerIds#NONE}. */
  final long getRequiredOwnerId() {
    return isLimitedToOwnHandles ? ownerId : OwnerIds.NONE;
  }

  final int getQueuedMs() {
    return queuedMs;
  }

  @Override
  final void onCoordinatorReply(CoordinatorReply reply) {
    requireNonNull(runner).onReply(this, reply);
  }
}
