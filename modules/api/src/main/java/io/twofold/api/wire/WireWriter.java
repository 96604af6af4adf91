package io.twofold.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.twofold.api.Batcher;
import io.twofold.model.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes protobuf fields in one pass. The library's writer needs each message's size in advance;
 * this one fills it in afterwards.
 */
public final class WireWriter {
  private static final int MAX_HEADER_BYTES = 16;

  private final int maxRetainedBytes;
  private byte[] buffer;
  private int size;

  public WireWriter(int initialCapacity) {
    this(initialCapacity, 4 * Batcher.TARGET_MESSAGE_BYTES);
  }

  WireWriter(int initialCapacity, int maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
    buffer = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Returns the bytes and empties the writer. */
  public byte[] takeBytes() {
    byte[] bytes = toByteArray();
    clear();
    return bytes;
  }

  /** Empties the writer, which keeps its buffer unless that is large. */
  void clear() {
    size = 0;
    if (buffer.length > maxRetainedBytes) {
      buffer = new byte[MAX_HEADER_BYTES];
    }
  }

  /** Starts a nested message, and returns the argument for {@link #endMessage}. */
  int beginMessage(int field) {
    writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    return ++size;
  }

  void endMessage(int start) {
    int length = size - start;
    if (length < 0x80) {
      buffer[start - 1] = (byte) length;
      return;
    }
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    reserve(extraBytes);
    System.arraycopy(buffer, start, buffer, start + extraBytes, length);
    size = start - 1;
    putVarint(length);
    size += length;
  }

  void writeVarint(int field, long value) {
    writeTag(field, WireFormat.WIRETYPE_VARINT);
    putVarint(value);
  }

  /** Writes a field without presence, for which 0 is the same as absent. */
  void writeUnlessZero(int field, int value) {
    if (value != 0) {
      writeVarint(field, value);
    }
  }

  void writeFlag(int field, boolean value) {
    writeUnlessZero(field, value ? 1 : 0);
  }

  void writeOptionalBoolean(int field, @Nullable Boolean value) {
    if (value != null) {
      writeVarint(field, value ? 1 : 0);
    }
  }

  void writeDouble(int field, double value) {
    writeTag(field, WireFormat.WIRETYPE_FIXED64);
    ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN).putDouble(size, value);
    size += Double.BYTES;
  }

  void writeBytes(int field, byte[] bytes) {
    writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    putVarint(bytes.length);
    writeFields(bytes, 0, bytes.length);
  }

  /** Copies bytes that are already encoded. */
  void writeFields(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Writes nothing for null. Refuses an unpaired surrogate, which UTF-8 would turn into '?'. */
  void writeString(int field, @Nullable String text) {
    if (text != null) {
      byte[] bytes = text.getBytes(UTF_8);
      if (containsQuestionMark(bytes)) {
        Limits.requireWellFormed(text, "a string");
      }
      writeBytes(field, bytes);
    }
  }

  private static boolean containsQuestionMark(byte[] bytes) {
    for (byte value : bytes) {
      if (value == '?') {
        return true;
      }
    }
    return false;
  }

  /** Writes a tag, and reserves the space for a length or a number after it. */
  private void writeTag(int field, int wireType) {
    reserve(MAX_HEADER_BYTES);
    putVarint(field << 3 | wireType);
  }

  private void putVarint(long value) {
    while ((value & ~0x7FL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
  }

  private void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer =
          Arrays.copyOf(
              buffer,
              Math.max(Math.addExact(size, byteCount + MAX_HEADER_BYTES), 2 * buffer.length));
    }
  }
}
