package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.runtime.Invariants;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The requests that a coordinator has not answered, so that each gets exactly one reply. */
final class Calls {
  private final Call head = new Call(null, null, 0, reply -> {}, 0);
  private final ToIntFunction<byte[]> keyHasher;

  /** A request and where its reply goes. It is a node of a circular list until it is answered. */
  static final class Call {
    private final @Nullable CoordinatorRequest request;
    private final Consumer<CoordinatorReply> responder;

    /** The key of the id's outcome. */
    final byte @Nullable [] key;

    final int keyHash;
    final long deadlineMs;
    boolean wasQueued;
    private Call previous = this;
    private Call next = this;

    private Call(
        @Nullable CoordinatorRequest request,
        byte @Nullable [] key,
        int keyHash,
        Consumer<CoordinatorReply> responder,
        long deadlineMs) {
      this.request = request;
      this.key = key;
      this.keyHash = keyHash;
      this.responder = responder;
      this.deadlineMs = deadlineMs;
    }

    CoordinatorRequest request() {
      return requireNonNull(request);
    }

    long getArrivalTimeMs() {
      return deadlineMs - request().timeoutMs();
    }

    /** Reads what a reply needs, for {@link AttemptPreloader}. */
    int preload() {
      return responder.getClass().getModifiers() + request().timeoutMs();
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

  Calls(ToIntFunction<byte[]> keyHasher) {
    this.keyHasher = keyHasher;
  }

  Call add(CoordinatorRequest request, Consumer<CoordinatorReply> responder, long arrivalTimeMs) {
    String id = request.id();
    byte[] key = id == null ? null : CoordinatorKeys.encodeOutcomeKey(id);
    int keyHash = key == null ? 0 : keyHasher.applyAsInt(key);
    Call call = new Call(request, key, keyHash, responder, arrivalTimeMs + request.timeoutMs());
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
