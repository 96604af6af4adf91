package io.twofold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Malformed input throws {@link DecodingException}. */
public final class ByteReader {
  private byte[] buffer;
  private int limit;
  private int position;

  /** For a large message, the {@linkplain SegmentBuilder segments} after the current one. */
  private @Nullable List<ByteSlice> laterSegments;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Returns a reader of a large message, whose segments never change. */
  public static ByteReader ofSegments(List<ByteSlice> segments) {
    ByteReader reader = new ByteReader(new byte[0]);
    reader.enterSegment(segments);
    return reader;
  }

  /** Returns whether the bytes stay valid after the handler of their message has returned. */
  public boolean isImmutable() {
    return laterSegments != null;
  }

  /** Like {@link #remaining}, but counts the later segments of a large message too. */
  public int countMessageBytes() {
    return laterSegments == null
        ? remaining()
        : remaining() + laterSegments.stream().mapToInt(ByteSlice::length).sum();
  }

  /** Consumes the rest of a message, and returns it in a form that can be kept and sent on. */
  public Message readRest() {
    byte[] first = readRaw(remaining());
    List<ByteSlice> rest = laterSegments == null ? List.of() : laterSegments;
    return writer -> {
      writer.writeRaw(first);
      for (int index = 0; index < rest.size(); index++) {
        ByteSlice segment = rest.get(index);
        if (index % 2 == 0) {
          writer.shareRaw(segment.array(), segment.offset(), segment.length());
        } else {
          writer.writeRaw(segment.array(), segment.offset(), segment.length());
        }
      }
    };
  }

  /** Reuses this reader for other bytes. */
  public ByteReader wrap(byte[] newBuffer, int offset, int length) {
    buffer = newBuffer;
    position = offset;
    limit = offset + length;
    return this;
  }

  public byte[] array() {
    return buffer;
  }

  /** Returns the offset in {@link #array} of the next byte. */
  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Consumes {@code byteCount} bytes and returns the offset of the first. */
  public int skip(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw createUnderflowException(byteCount);
    }
    int start = position;
    position += byteCount;
    return start;
  }

  private DecodingException createUnderflowException(int byteCount) {
    return new DecodingException("expected " + byteCount + " bytes, found " + remaining());
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    if (position >= limit) {
      throw createUnderflowException(1);
    }
    return buffer[position++] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new DecodingException("ordinal " + ordinal + " is not below " + constants.length);
    }
    return constants[ordinal];
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(buffer, skip(Long.BYTES));
  }

  public long readVarint() {
    int first = readByte();
    return first < 0x80 ? first : readLongVarint(first);
  }

  private long readLongVarint(int firstByte) {
    long value = firstByte & 0x7F;
    for (int shift = 7; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new DecodingException("varint is longer than 10 bytes");
  }

  /** Reads a varint that must fit a non-negative {@code int}. */
  public int readVarintAsInt() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new DecodingException("varint " + value + " does not fit an int");
    }
    return (int) value;
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    byte[] bytes = new byte[length];
    System.arraycopy(buffer, start, bytes, 0, length);
    return bytes;
  }

  public byte[] readBytes() {
    return readBytes(readVarintAsInt());
  }

  /** Like {@link #readBytes()}, after its length prefix. A shared string may be returned as is. */
  public byte[] readBytes(int length) {
    if (length <= remaining()) {
      return readRaw(length);
    }
    ByteSlice shared = takeSharedString(length);
    return shared.array().length == length ? shared.array() : shared.toByteArray();
  }

  /** Like {@link #readBytes}, but moves {@code view} to the bytes instead of copying them. */
  public ByteSlice readBytes(ByteSlice view) {
    int length = readVarintAsInt();
    if (length <= remaining()) {
      return view.wrap(buffer, skip(length), length);
    }
    ByteSlice shared = takeSharedString(length);
    return view.wrap(shared.array(), shared.offset(), length);
  }

  private ByteSlice takeSharedString(int length) {
    List<ByteSlice> segments = laterSegments;
    if (hasRemaining()
        || segments == null
        || segments.isEmpty()
        || segments.getFirst().length() != length) {
      throw createUnderflowException(length);
    }
    enterSegment(segments.subList(1, segments.size()));
    return segments.getFirst();
  }

  /** An empty last segment may be missing. */
  private void enterSegment(List<ByteSlice> segments) {
    if (segments.isEmpty()) {
      laterSegments = segments;
    } else {
      ByteSlice first = segments.getFirst();
      wrap(first.array(), first.offset(), first.length());
      laterSegments = segments.subList(1, segments.size());
    }
  }

  public Map<String, String> readStringMap() {
    Map<String, String> map = new TreeMap<>();
    for (int count = readVarintAsInt(); count > 0; count--) {
      map.put(readString(), readString());
    }
    return map;
  }

  public String readString() {
    int length = readVarintAsInt();
    return new String(buffer, skip(length), length, UTF_8);
  }

  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readVarintAsInt();
    if (count == 0) {
      return List.of();
    }
    List<T> elements = new ArrayList<>(Math.min(count, remaining()));
    for (int i = 0; i < count; i++) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  public <T> @Nullable T readOptional(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }
}
