package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.HeapFootprint;
import io.twofold.runtime.SegmentBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A large message or a run on its way, a little in each frame, so that it holds neither a thread
 * nor a connection for long. A lost fragment loses it. Each {@linkplain SegmentBuilder segment} of
 * a message arrives in an array of its own, and the messages of a run are one segment.
 *
 * <p>A fragment is a run for {@link #ADDRESS}: whether the sender's queue is saturated (1 byte);
 * the stream (4 bytes); an id (8 bytes); the address, the payload's length, the fragment's offset
 * in it, and the length of the segment that it starts or -1 (4 bytes each); and a part of one
 * segment.
 */
final class Fragments {
  static final int ADDRESS = -1;
  static final int FRAGMENT_BYTES = 256 << 10;

  /** Keeps every offset within an {@code int}. */
  static final int MAX_BYTES = Integer.MAX_VALUE - FRAGMENT_BYTES;

  private static final int HEADER_BYTES = 1 + Long.BYTES + 5 * Integer.BYTES;
  static final int OVERHEAD_BYTES = AddressTable.RUN_HEADER_BYTES + HEADER_BYTES;
  static final int LARGE_MESSAGE_STREAM = -1;
  private static final int SAME_SEGMENT = -1;

  final int address;
  final boolean isRun;
  final int length;
  private final long id;
  private final List<ByteSlice> segments;

  private int transferredBytes;

  /** The position of the next byte to send. A receiver is always in its last segment. */
  private int segmentIndex;

  private int segmentOffset;

  /** The budget that counts this received message, if any. */
  private @Nullable IncomingMessages budget;

  private long firstFragmentTimeNs;
  private long lastFragmentTimeNs;
  private boolean isDiscarded;

  private Fragments(long id, int address, boolean isRun, List<ByteSlice> segments, int length) {
    this.id = id;
    this.address = address;
    this.isRun = isRun;
    this.segments = segments;
    this.length = length;
  }

  /** Takes the segments of a payload of {@code length} bytes, which must not change. */
  static Fragments wrap(int address, List<ByteSlice> segments, int length) {
    return new Fragments(ThreadLocalRandom.current().nextLong(), address, false, segments, length);
  }

  /** Copies the messages of an {@link AddressTable} run. */
  static Fragments copyRun(int address, ByteWriter run) {
    byte[] messages = Arrays.copyOfRange(run.array(), AddressTable.RUN_HEADER_BYTES, run.size());
    return new Fragments(
        ThreadLocalRandom.current().nextLong(),
        address,
        true,
        List.of(ByteSlice.of(messages)),
        messages.length);
  }

  /** Returns the length of what a fragment, from its id on, starts, or 0 if it continues it. */
  static int peekStartedLength(ByteReader fragment) {
    ByteReader header = new ByteReader(fragment.array(), fragment.position(), fragment.remaining());
    header.skip(Long.BYTES + Integer.BYTES);
    int length = header.readInt();
    return header.readInt() == 0 ? length : 0;
  }

  /** Reads a fragment from its id on, and returns what it starts or continues, if anything. */
  static @Nullable Fragments receive(
      @Nullable Fragments previous,
      int stream,
      ByteReader fragment,
      IncomingMessages budget,
      long nowNs) {
    long id = fragment.readLong();
    int address = fragment.readInt();
    int length = fragment.readInt();
    int offset = fragment.readInt();
    int segmentLength = fragment.readInt();
    if (length < 0 || length > MAX_BYTES || segmentLength > length) {
      throw new DecodingException(
          "a fragmented message has " + length + " bytes and a segment of " + segmentLength);
    }
    Fragments message = previous;
    if (message != null
        && (offset == 0
            || message.isDiscarded
            || message.id != id
            || message.transferredBytes != offset)) {
      message.discard();
      message = null;
    }
    if (offset == 0) {
      message =
          new Fragments(id, address, stream != LARGE_MESSAGE_STREAM, new ArrayList<>(), length);
      if (!message.isRun && length > IncomingMessages.MAX_UNCOUNTED_BYTES) {
        if (!budget.tryReserve(message, nowNs)) {
          return null;
        }
        message.budget = budget;
        message.firstFragmentTimeNs = nowNs;
      }
    }
    if (message == null) {
      return null;
    }
    message.lastFragmentTimeNs = nowNs;
    if (segmentLength != SAME_SEGMENT) {
      message.segments.add(ByteSlice.of(new byte[segmentLength]));
      message.segmentOffset = 0;
    }
    int count = fragment.remaining();
    byte[] segment = message.segments.getLast().array();
    System.arraycopy(fragment.array(), fragment.position(), segment, message.segmentOffset, count);
    message.segmentOffset += count;
    message.transferredBytes += count;
    return message;
  }

  /** Writes fragments with up to {@code maxBytes} of the payload, and returns how many. */
  int writeNext(ByteBuf frame, int maxBytes, boolean isSaturated) {
    int byteCount = Math.min(maxBytes, getRemainingBytes());
    int endBytes = transferredBytes + byteCount;
    while (transferredBytes < endBytes) {
      ByteSlice segment = segments.get(segmentIndex);
      int count = Math.min(endBytes - transferredBytes, segment.length() - segmentOffset);
      frame.writeInt(ADDRESS).writeInt(HEADER_BYTES + count);
      frame.writeBoolean(isSaturated).writeInt(getStream());
      frame.writeLong(id).writeInt(address).writeInt(length).writeInt(transferredBytes);
      frame.writeInt(segmentOffset == 0 ? segment.length() : SAME_SEGMENT);
      frame.writeBytes(segment.array(), segment.offset() + segmentOffset, count);
      transferredBytes += count;
      segmentOffset += count;
      if (segmentOffset == segment.length()) {
        segmentIndex++;
        segmentOffset = 0;
      }
    }
    return byteCount;
  }

  /** The runs for each address are one stream, and all large messages are another. */
  int getStream() {
    return isRun ? address : LARGE_MESSAGE_STREAM;
  }

  /** A run is one array, whereas a large message has segments of any size. */
  long estimateHeapBytes() {
    return isRun ? HeapFootprint.estimateBytes(length) : length;
  }

  /** Returns the length, or 0 if {@link IncomingMessages} counts the message. */
  int getUncountedBytes() {
    return budget == null ? length : 0;
  }

  int getRemainingBytes() {
    return length - transferredBytes;
  }

  ByteReader openPayload() {
    return ByteReader.ofSegments(segments);
  }

  /**
   * Returns for how long an incomplete message has received no fragment, or 0 if it is complete.
   */
  long getStallDurationNs(long nowNs) {
    return getRemainingBytes() > 0 ? nowNs - lastFragmentTimeNs : 0;
  }

  /** Returns for how long an incomplete message has been arriving, or 0 if it is complete. */
  long getTransferDurationNs(long nowNs) {
    return getRemainingBytes() > 0 ? nowNs - firstFragmentTimeNs : 0;
  }

  /** Frees an incomplete message. Its later fragments are ignored. */
  void discard() {
    isDiscarded = true;
    segments.clear();
    releaseMemory();
  }

  /** Ends the reservation of a received message that was handled or dropped. */
  void releaseMemory() {
    if (budget != null) {
      budget.release(this);
    }
  }
}
