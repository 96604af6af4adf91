package io.twofold.server.grpc;

import io.twofold.model.Reply;
import org.jspecify.annotations.Nullable;

/** One request of a stream, from its arrival until its reply is encoded. */
final class StreamCall {
  final RequestStream stream;
  final long tag;
  final long arrivalNanos;

  /** What the request holds of the node's budget. */
  final int reservedBytes;

  /** Set by the thread that hands the call back to the I/O thread. */
  @Nullable Reply reply;

  StreamCall(RequestStream stream, long tag, long arrivalNanos, int reservedBytes) {
    this.stream = stream;
    this.tag = tag;
    this.arrivalNanos = arrivalNanos;
    this.reservedBytes = reservedBytes;
  }
}
