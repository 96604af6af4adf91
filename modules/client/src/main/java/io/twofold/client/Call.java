package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.twofold.api.Requests;
import io.twofold.api.TickSchedule;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.TemplateEncoder;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionIds;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request, the history of its sends, and the future of its reply. The history decides what may
 * be resent and reported. After its submission only its dispatcher's thread uses these fields.
 */
final class Call extends CompletableFuture<Reply> {
  /** Lets the node's own refusal, which names the cause, arrive before the client's timeout. */
  private static final long REPLY_GRACE_NANOS = 250_000_000;

  /** By how much the node's timeout may outlast the client's before the request is rewritten. */
  private static final int TIMEOUT_TOLERANCE_MS = 25;

  /** A call takes one permit, and one more for each multiple of this size. */
  static final int BYTES_PER_PERMIT = 2048;

  private static final byte[] NO_BYTES = {};

  final @Nullable String id;
  final int shardIndex;

  /** Whether the call belongs to an open transaction, which may hold locks while it waits. */
  final boolean isStep;

  final boolean startsTransaction;

  /** Whether the call is a one-shot transaction whose timeout allows a wait for a tick. */
  final boolean mayAwaitTick;

  final int permitCount;
  final long submitNanos = System.nanoTime();
  private final long submitTimeMs = System.currentTimeMillis();
  final long timeoutEndNanos;
  private final boolean canApply;

  /** It is added to each send, unless the node is of a release without priorities. */
  private final Priority priority;

  /** If not null, {@link #encodedRequest} is a {@code TemplatedRequest}. */
  private @Nullable RequestTemplate template;

  private byte[] encodedRequest;

  /** The timeout that a node reads in {@code encodedRequest}, or 0 if its kind has none. */
  private final int nodeTimeoutMs;

  /** The period of the tick that the first send waits for, or 0. */
  int tickMs;

  int sendCount;

  /** The number, on its stream, of the batch with the last send. */
  long batchNumber;

  /** Whether the call has been in flight on a stream that failed as silent or slow. */
  boolean hasFailedOver;

  /** The silence that a stream tolerates while this call is in flight, if above its own limit. */
  int minSilenceTicks;

  /** The time of the last send, or of the next one while the call is in its backoff. */
  long sendNanos;

  private int backoffCount;
  private boolean mayHaveApplied;
  private @Nullable TransactionError lastError;

  /** Encodes a request, or throws an INVALID {@link TwofoldException}. */
  Call(
      Request request,
      @Nullable String id,
      int shardIndex,
      Duration defaultTimeout,
      @Nullable String traceParent,
      boolean usesTemplates) {
    this.id = id;
    this.shardIndex = shardIndex;
    priority = Requests.getPriority(request);
    Request plainRequest = Requests.removePriority(request);
    TemplateEncoder.Encoding encoding =
        usesTemplates && plainRequest instanceof Request.OneShot oneShot
            ? TemplateEncoder.tryEncode(oneShot)
            : null;
    template = encoding == null ? null : encoding.template();
    encodedRequest = encoding == null ? RequestWire.encode(plainRequest) : encoding.request();
    if (traceParent != null) {
      encodedRequest = RequestWire.addTraceParent(encodedRequest, traceParent);
    }
    if (encodedRequest.length > Limits.MAX_REQUEST_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "a request of %s bytes is over the limit of %s"
              .formatted(encodedRequest.length, Limits.MAX_REQUEST_BYTES));
    }
    permitCount = 1 + encodedRequest.length / BYTES_PER_PERMIT;
    isStep = Requests.getHandle(request) != null;
    startsTransaction = Requests.startsTransaction(request);
    canApply = canApply(request) && (id != null || !isStep);
    int timeoutMs = Requests.getTimeoutMs(request);
    boolean hasOperations =
        request instanceof Request.OneShot
            || request instanceof Request.ReadSnapshot
            || request instanceof Request.Execute
            || request instanceof Request.Commit;
    nodeTimeoutMs = hasOperations && timeoutMs == 0 ? Limits.DEFAULT_TIMEOUT_MS : timeoutMs;
    mayAwaitTick =
        request instanceof Request.OneShot && nodeTimeoutMs >= TickSchedule.MIN_TIMEOUT_MS;
    timeoutEndNanos =
        submitNanos
            + TimeUnit.MILLISECONDS.toNanos(timeoutMs > 0 ? timeoutMs : defaultTimeout.toMillis());
  }

  /** Returns whether a request can give its id an outcome, or change the feed. */
  static boolean canApply(Request request) {
    return (request instanceof Request.OneShot oneShot && oneShot.id() != null)
        || request instanceof Request.Commit
        || request instanceof Request.Rollback
        || request instanceof Request.Resolve
        || request instanceof Request.EnableFeed
        || request instanceof Request.DisableFeed;
  }

  @Nullable RequestTemplate getTemplate() {
    return template;
  }

  /** Makes the request an ordinary one, for a node that accepts no templates. */
  void expandTemplate() {
    if (template != null) {
      encodedRequest = template.expand(encodedRequest);
      template = null;
    }
  }

  int getRequestSize() {
    return encodedRequest.length;
  }

  /** Returns the time at which the client stops waiting for a reply. */
  long getDeadlineNanos() {
    return timeoutEndNanos + REPLY_GRACE_NANOS;
  }

  boolean canSendAt(long timeNanos) {
    return timeoutEndNanos - timeNanos > 0;
  }

  /**
   * Returns the time in the id, which a caller's resend keeps, unless the submission is earlier.
   */
  long computeOriginTimeMs() {
    return id == null ? submitTimeMs : Math.min(TransactionIds.parseTimeMs(id), submitTimeMs);
  }

  /** Returns the request with a timeout at which the node gives up before the client does. */
  byte[] encodeForSend(long nowNanos, boolean acceptsPriority) {
    long remainingMs = Math.max(1, (timeoutEndNanos - nowNanos) / 1_000_000);
    byte[] request =
        nodeTimeoutMs > remainingMs + TIMEOUT_TOLERANCE_MS
            ? RequestWire.replaceTimeout(encodedRequest, (int) remainingMs)
            : encodedRequest;
    return priority != Priority.NORMAL && acceptsPriority
        ? RequestWire.addPriority(request, priority)
        : request;
  }

  @Nullable TransactionError getLastError() {
    return lastError;
  }

  /** Records a reply, and returns whether sending the same request again can improve on it. */
  boolean recordReply(Reply reply) {
    lastError = reply.error();
    if (reply.status() == Status.UNKNOWN) {
      mayHaveApplied |= canApply;
      return true;
    }
    // A refused step needs a new Begin, and a lost snapshot a new OpenSnapshot.
    return reply.status() == Status.RETRY
        && !isStep
        && (lastError == null || lastError.code() != ErrorCode.SNAPSHOT_LOST);
  }

  /** Records that a send will get no reply. */
  void recordLostReply(TransactionError cause) {
    mayHaveApplied |= canApply;
    lastError = cause;
  }

  /** Records why the request cannot be sent, unless a more telling error is known. */
  void recordUnsent(TransactionError cause) {
    if (lastError == null || cause.code() == ErrorCode.HISTORY_CHANGED) {
      lastError = cause;
    }
  }

  /** Returns what to report for the last reply: a refusal says nothing about an earlier send. */
  Reply toFinalReply(Reply reply) {
    boolean isRefusal = reply.status() == Status.RETRY || reply.status() == Status.INVALID;
    return isRefusal && mayHaveApplied ? toFailureReply() : reply;
  }

  /** Returns what to report when the client stops without a final reply. */
  Reply toFailureReply() {
    TransactionError error = requireNonNull(lastError);
    return mayHaveApplied
        ? Reply.ofError(id, Status.UNKNOWN, error.toInDoubtError())
        : Reply.ofError(id, Status.RETRY, error);
  }

  long computeBackoffNanos() {
    return Backoff.computeNanos(backoffCount++, lastError);
  }

  /** Completes the future, which the caller may keep for long, and frees the request. */
  void finish(Reply reply) {
    encodedRequest = NO_BYTES;
    complete(reply);
  }
}
