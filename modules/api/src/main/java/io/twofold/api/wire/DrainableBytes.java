package io.twofold.api.wire;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Lets gRPC copy a message to the socket's buffer directly. */
final class DrainableBytes extends ByteArrayInputStream implements Drainable, KnownLength {
  DrainableBytes(byte[] bytes, int length) {
    super(bytes, 0, length);
  }

  /** Unlike {@link #transferTo}, makes no defensive copy. */
  @Override
  public synchronized int drainTo(OutputStream target) throws IOException {
    int length = count - pos;
    target.write(buf, pos, length);
    pos = count;
    return length;
  }
}
