package io.twofold.server.grpc;

import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.Reply;
import io.twofold.server.access.Session;
import io.twofold.server.access.SessionCall;
import org.jspecify.annotations.Nullable;

/** One request of a stream, from its arrival until its reply is encoded. */
final class StreamCall extends SessionCall {
  final RequestStream stream;
  final long arrivalNanos;
  final int requestBytes;
  final boolean startsTransaction;
  private final long tag;

  /** Null for a commit without results. */
  private @Nullable Reply reply;

  /** Set while the call is queued for its I/O thread to decode its results. */
  private @Nullable Runnable decoder;

  StreamCall(
      RequestStream stream,
      long tag,
      long arrivalNanos,
      byte[] encodedRequest,
      @Nullable RequestTemplate template) {
    super(stream.session, encodedRequest, template);
    this.stream = stream;
    this.tag = tag;
    this.arrivalNanos = arrivalNanos;
    this.requestBytes = getRequestBytes();
    this.startsTransaction =
        RequestWire.startsTransaction(encodedRequest, 0, encodedRequest.length);
  }

  /** Adds the reply to {@code batch}, and returns the size of its results. */
  long encodeReply(WireWriter batch) {
    if (reply == null && isTemplated()) {
      StreamWire.addCommittedTag(batch, tag);
      return 0;
    }
    if (reply == null) {
      StreamWire.addCommit(batch, tag, getId(), getOperationCount());
      return 0;
    }
    batch.reserveForResults(getReservedResultBytes());
    StreamWire.addReply(batch, tag, reply);
    return getReservedResultBytes();
  }

  /** Runs the queued decoder, which answers the call, or returns false if there is none. */
  boolean tryRunDecoder() {
    Runnable task = decoder;
    if (task == null) {
      return false;
    }
    decoder = null;
    try {
      task.run();
    } catch (RuntimeException e) {
      complete(Session.createFailureReply(getId(), e));
    }
    return true;
  }

  @Override
  protected void runDecoder(Runnable task) {
    decoder = task;
    stream.scheduler.enqueue(this);
  }

  @Override
  protected void sendReply(Reply newReply) {
    reply = newReply;
    stream.scheduler.answer(this);
  }

  @Override
  protected void onCommit() {
    stopTimer();
    stream.scheduler.answer(this);
  }
}
