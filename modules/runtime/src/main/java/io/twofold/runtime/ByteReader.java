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

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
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
    return readRaw(readVarintAsInt());
  }

  /** Like {@link #readBytes}, but moves {@code view} to the bytes instead of copying them. */
  public ByteSlice readBytes(ByteSlice view) {
    int length = readVarintAsInt();
    return view.wrap(buffer, skip(length), length);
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
