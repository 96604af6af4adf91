package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Preloading;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that a coordinator has not answered, so that each gets exactly one reply. */
final class Calls {
  private final Call head = new Call(null, null, reply -> {}, 0);

  /** A request and where its reply goes. It is a node of a circular list until it is answered. */
  static final class Call {
    private final @Nullable CoordinatorRequest request;
    private final Consumer<CoordinatorReply> responder;
    final @Nullable TransactionKey key;
    final long deadlineMs;
    boolean wasQueued;
    private Call previous = this;
    private Call next = this;

    private Call(
        @Nullable CoordinatorRequest request,
        @Nullable TransactionKey key,
        Consumer<CoordinatorReply> responder,
        long deadlineMs) {
      this.request = request;
      this.key = key;
      this.responder = responder;
      this.deadlineMs = deadlineMs;
    }

    CoordinatorRequest request() {
      return requireNonNull(request);
    }

    long getArrivalTimeMs() {
      return deadlineMs - request().timeoutMs();
    }

    int preload() {
      return request().fingerprint().length
          + (key == null ? 0 : key.outcomeKey().length)
          + Preloading.readHeader(responder);
    }

    void reply(CoordinatorReply reply) {
      Invariants.check(next != this, "a call is answered once");
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
      responder.accept(reply);
    }

    void replyWithError(Status status, ErrorCode code, String message) {
      reply(CoordinatorReply.ofError(status, code, message));
    }
  }

  Call add(CoordinatorRequest request, Consumer<CoordinatorReply> responder, long nowMs) {
    String id = request.id();
    Call call =
        new Call(
            request,
            id == null ? null : TransactionKey.of(id),
            responder,
            nowMs + request.timeoutMs());
    call.previous = head.previous;
    call.next = head;
    head.previous.next = call;
    head.previous = call;
    return call;
  }

  void replyToAll(CoordinatorReply reply) {
    while (head.next != head) {
      head.next.reply(reply);
    }
  }
}
