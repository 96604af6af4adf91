package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.trace.StageTrace;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * A request for a coordinator, and the receiver of its one reply. The coordinator owns the call
 * until that reply. After it, the sender may submit the call again.
 */
public abstract class Call {
  private @Nullable CoordinatorRequest request;
  private long arrivalTimeMs;
  private @Nullable StageTrace trace;

  /** The key of the id's outcome. */
  byte @Nullable [] key;

  int keyHash;
  long deadlineMs;

  /** An unanswered call is a node of its coordinator's circular list. */
  private Call previous = this;

  private Call next = this;

  /** Returns the head of an empty list of unanswered calls. */
  public static Call createListHead() {
    return new Call() {
      @Override
      protected void onLeaderReply(CoordinatorReply reply) {}
    };
  }

  /** Receives the reply, on the coordinator's loop. */
  protected abstract void onLeaderReply(CoordinatorReply reply);

  public final CoordinatorRequest getRequest() {
    return requireNonNull(request);
  }

  public final void setRequest(CoordinatorRequest newRequest) {
    request = newRequest;
  }

  /** Returns null unless the request is sampled. */
  public final @Nullable StageTrace getTrace() {
    return trace;
  }

  public final void setTrace(StageTrace newTrace) {
    trace = newTrace;
  }

  /** Returns when the request's timeout began, on the clock of the coordinator's loop. */
  public final long getArrivalTimeMs() {
    return arrivalTimeMs;
  }

  /** See {@link Coordinator#prepareCall}. */
  final void prepare(TransactionTable table, long nowMs) {
    String id = getRequest().id();
    key = id == null ? null : CoordinatorKeys.encodeOutcomeKey(id);
    keyHash = key == null ? 0 : table.hashKey(key);
    arrivalTimeMs = nowMs;
  }

  /** Adds the call to the list of {@code head}. */
  final void open(Call head, long nowMs) {
    // The loop may have sampled its clock before the request arrived.
    arrivalTimeMs = Math.min(arrivalTimeMs, nowMs);
    deadlineMs = arrivalTimeMs + getRequest().timeoutMs();
    previous = head.previous;
    next = head;
    previous.next = this;
    head.previous = this;
  }

  /** Answers every call in the list that this one heads. */
  @SuppressWarnings("ReferenceEquality") // A call has no other equality.
  final void replyToList(CoordinatorReply reply) {
    while (next != this) {
      next.reply(reply);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A call has no other equality.
  final void reply(CoordinatorReply reply) {
    Invariants.check(next != this, "a call is answered once");
    previous.next = next;
    next.previous = previous;
    previous = this;
    next = this;
    onLeaderReply(reply);
  }

  final void replyWithError(Status status, ErrorCode code, String message) {
    reply(CoordinatorReply.ofError(status, code, message));
  }
}
