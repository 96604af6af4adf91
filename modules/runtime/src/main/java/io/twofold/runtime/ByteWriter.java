package io.twofold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer with the encodings that {@link ByteReader} reads. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Room beyond a large write, so that the few bytes after it do not double the array. */
  private static final int SPARE_BYTES = 256;

  /** A larger array grows by a quarter, since no budget counts its unused capacity. */
  private static final int MAX_DOUBLED_BYTES = 4 << 20;

  private final @Nullable SegmentBuilder segments;
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
    segments = null;
  }

  /** Creates a writer for the messages that {@code segments} encodes. */
  public ByteWriter(SegmentBuilder segments) {
    this.buffer = new byte[0];
    this.segments = segments;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] array() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Discards everything, and frees the array if a burst has grown it past {@code maxCapacity}. */
  public void clear(int maxCapacity) {
    size = 0;
    if (buffer.length > maxCapacity) {
      buffer = new byte[0];
    }
  }

  /** Gives up the backing array, and continues with a copy of its first {@code newSize} bytes. */
  public byte[] detachArray(int newSize) {
    byte[] detached = buffer;
    truncate(newSize);
    buffer = toByteArray();
    return detached;
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  /** Writes four big-endian bytes. */
  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Overwrites four bytes written earlier, such as a length prefix. */
  public void setInt(int position, int value) {
    INT.set(buffer, position, value);
  }

  /** Writes eight big-endian bytes. */
  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes an unsigned LEB128 integer. */
  public ByteWriter writeVarint(long value) {
    reserve(10);
    byte[] bytes = buffer;
    int end = size;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[end++] = (byte) (rest | 0x80);
    }
    bytes[end] = (byte) rest;
    size = end + 1;
    return this;
  }

  /** Writes a zigzag-encoded integer, which is short for small negative values too. */
  public ByteWriter writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes bytes without a length prefix. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes bytes without a length prefix. */
  public ByteWriter writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  /**
   * Adds {@code byteCount} bytes that the caller fills in {@link #array}, and returns their offset.
   */
  public int extend(int byteCount) {
    reserve(byteCount);
    size += byteCount;
    return size - byteCount;
  }

  /** Writes what {@code source} holds, without a length prefix. */
  public ByteWriter writeRaw(ByteWriter source) {
    return writeRaw(source.buffer, 0, source.size);
  }

  /** Writes what {@code source} holds, with a length prefix. */
  public ByteWriter writeBytes(ByteWriter source) {
    return writeVarint(source.size).writeRaw(source);
  }

  /** Writes bytes with a length prefix. */
  public ByteWriter writeBytes(byte[] value) {
    return writeVarint(value.length).writeRaw(value);
  }

  /** Writes bytes with a length prefix. */
  public ByteWriter writeBytes(ByteSlice value) {
    return writeVarint(value.length()).writeRaw(value.array(), value.offset(), value.length());
  }

  /**
   * Like {@link #writeBytes}, for bytes that never change. A large message references them instead
   * of copying them. The caller must not depend on {@link #size} across this call.
   */
  public ByteWriter writeShared(byte[] array, int offset, int length) {
    return writeVarint(length).shareRaw(array, offset, length);
  }

  public ByteWriter writeShared(byte[] value) {
    return writeShared(value, 0, value.length);
  }

  ByteWriter shareRaw(byte[] array, int offset, int length) {
    boolean isShared = segments != null && segments.tryShare(size, array, offset, length);
    return isShared ? this : writeRaw(array, offset, length);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarint(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  public <T> ByteWriter writeOptional(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
    return this;
  }

  public ByteWriter writeStringMap(Map<String, String> map) {
    return writeList(
        map.entrySet(),
        (entry, output) -> output.writeString(entry.getKey()).writeString(entry.getValue()));
  }

  /** Makes room for {@code byteCount} more bytes, so that writing them copies nothing. */
  public void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      grow(byteCount);
    }
  }

  private void grow(int byteCount) {
    int minCapacity = Math.addExact(size, byteCount + Math.min(byteCount, SPARE_BYTES));
    int growthBytes = buffer.length > MAX_DOUBLED_BYTES ? buffer.length / 4 : buffer.length;
    buffer = Arrays.copyOf(buffer, Math.max(minCapacity, buffer.length + growthBytes));
  }
}
