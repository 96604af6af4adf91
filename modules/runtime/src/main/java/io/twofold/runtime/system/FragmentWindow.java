package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteReader;

/**
 * Limits the unacknowledged {@link Fragments} of one connection. The buffers of its sockets hold
 * many MiB, which on a slow link would delay the heartbeats of all shards past the election
 * timeout.
 *
 * <p>An acknowledgement is a frame whose body, shorter than any run, is a byte count (4 bytes).
 */
final class FragmentWindow {
  static final int MAX_UNACKNOWLEDGED_BYTES = 4 * Fragments.FRAGMENT_BYTES;

  private int unacknowledgedBytes;

  /** Returns the frame that acknowledges fragment runs of {@code byteCount} bytes. */
  static ByteBuf createAcknowledgement(int byteCount) {
    return Frames.begin(Integer.BYTES).writeInt(byteCount);
  }

  static boolean isAcknowledgement(ByteReader frameBody) {
    return frameBody.remaining() == Integer.BYTES;
  }

  boolean isOpen() {
    return unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES;
  }

  /** Adds the next fragments of {@code message} to {@code frame}. */
  void writeFragments(Fragments message, ByteBuf frame) {
    int startIndex = frame.writerIndex();
    message.writeNext(frame);
    unacknowledgedBytes += frame.writerIndex() - startIndex;
  }

  void onAcknowledgement(ByteReader frameBody) {
    unacknowledgedBytes -= frameBody.readInt();
  }
}
