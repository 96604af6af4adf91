package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.DecodingException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A large message on its way, one fragment in each frame, so that it holds neither a thread nor a
 * connection for long. Later messages overtake it, and a lost fragment loses it.
 *
 * <p>A fragment is a message to {@link #ADDRESS}: an id (8 bytes); the address, the length and the
 * fragment's offset (4 bytes each); and a part of the payload.
 */
final class Fragments {
  static final int ADDRESS = -1;
  static final int MAX_UNFRAGMENTED_BYTES = 1 << 20;
  static final int FRAGMENT_BYTES = 256 << 10;

  private static final int HEADER_BYTES = Long.BYTES + 3 * Integer.BYTES;

  final int address;
  private final long id;
  private final byte[] array;
  private final int start;
  private final int length;
  private int transferredBytes;

  private Fragments(long id, int address, byte[] array, int start, int length) {
    this.id = id;
    this.address = address;
    this.array = array;
    this.start = start;
    this.length = length;
  }

  /** Takes ownership of {@code array}, a slice of which is the payload to send. */
  static Fragments wrap(int address, byte[] array, int start, int length) {
    return new Fragments(ThreadLocalRandom.current().nextLong(), address, array, start, length);
  }

  /** Adds a received fragment, and returns the message that it starts or continues, if any. */
  static @Nullable Fragments receive(@Nullable Fragments previous, ByteReader fragment) {
    long id = fragment.readLong();
    int address = fragment.readInt();
    int length = fragment.readInt();
    int offset = fragment.readInt();
    if (length < 0 || length > Outbox.MAX_MESSAGE_BYTES) {
      throw new DecodingException("a fragmented message has " + length + " bytes");
    }
    Fragments message =
        offset == 0 ? new Fragments(id, address, new byte[length], 0, length) : previous;
    if (message == null || message.id != id || message.transferredBytes != offset) {
      return null;
    }
    System.arraycopy(
        fragment.array(), fragment.position(), message.array, offset, fragment.remaining());
    message.transferredBytes += fragment.remaining();
    return message;
  }

  void writeNext(ByteBuf frame) {
    int count = Math.min(FRAGMENT_BYTES, getRemainingBytes());
    frame.writeInt(ADDRESS).writeInt(HEADER_BYTES + count);
    frame.writeLong(id).writeInt(address).writeInt(length).writeInt(transferredBytes);
    frame.writeBytes(array, start + transferredBytes, count);
    transferredBytes += count;
  }

  int getRemainingBytes() {
    return length - transferredBytes;
  }

  ByteReader openPayload() {
    return new ByteReader(array, start, length);
  }
}
