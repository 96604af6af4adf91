package io.twofold.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.v1.Proto;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes protobuf fields in one pass. The library's writer needs each message's size in advance;
 * this one fills it in afterwards.
 */
public sealed class WireWriter permits TemplateEncoder {
  private static final int MAX_HEADER_BYTES = 16;

  /** For a longer string the JDK's encoder is as fast, and needs no second pass beyond ASCII. */
  private static final int MAX_COPIED_CHARS = 1024;

  final ValueWire.ColumnWriter columnWriter = new ValueWire.ColumnWriter(this);
  private final int maxRetainedBytes;
  private byte[] buffer;
  private int size;

  public WireWriter(int initialCapacity) {
    this(initialCapacity, 4 * Batcher.TARGET_MESSAGE_BYTES);
  }

  public WireWriter(int initialCapacity, int maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
    buffer = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  /** Grows once for results of an estimated size, where doubling could take three times as much. */
  public void reserveForResults(long resultBytes) {
    if (resultBytes > Batcher.TARGET_MESSAGE_BYTES) {
      reserve((int) resultBytes + MAX_HEADER_BYTES * Limits.MAX_OPERATIONS);
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Returns the bytes without copying them. The writer must not be used again. */
  InputStream toStream() {
    return new DrainableBytes(buffer, size);
  }

  /** Sends the bytes as one message without copying them, and empties the writer. */
  public void sendTo(StreamObserver<InputStream> sender) {
    DrainableBytes message = new DrainableBytes(buffer, size);
    sender.onNext(message);
    if (message.available() > 0) {
      // gRPC has queued the message unread, and keeps the buffer.
      buffer = new byte[MAX_HEADER_BYTES];
    }
    clear();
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

  /** Starts a field of a known length, which needs no {@link #endMessage}. */
  void beginMessage(int field, int length) {
    writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    putVarint(length);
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
    beginMessage(field, bytes.length);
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
    if (text != null && (text.length() > MAX_COPIED_CHARS || !writeAscii(field, text))) {
      byte[] bytes = text.getBytes(UTF_8);
      if (containsQuestionMark(bytes)) {
        Limits.requireWellFormed(text, "a string");
      }
      writeBytes(field, bytes);
    }
  }

  /**
   * Like {@link #writeString}, for a field that a {@link RequestTemplate} leaves to each request.
   */
  void writeTextArgument(int field, @Nullable String text) {
    writeString(field, text);
  }

  /** Writes one {@code Field}. */
  void writeColumn(int field, String name, Value value) {
    int start = beginMessage(field);
    writeString(Proto.Field.NAME_FIELD_NUMBER, name);
    ValueWire.writeValue(this, Proto.Field.VALUE_FIELD_NUMBER, value);
    endMessage(start);
  }

  /** Writes {@code text} without a temporary array, or returns false unless it is ASCII. */
  private boolean writeAscii(int field, String text) {
    int fieldStart = size;
    int length = text.length();
    beginMessage(field, length);
    reserve(length);
    // The loop has no branch and reads no field, which makes it several times faster.
    byte[] target = buffer;
    int offset = size;
    int bits = 0;
    for (int i = 0; i < length; i++) {
      char character = text.charAt(i);
      bits |= character;
      target[offset + i] = (byte) character;
    }
    size = bits < 0x80 ? offset + length : fieldStart;
    return bits < 0x80;
  }

  private static boolean containsQuestionMark(byte[] bytes) {
    // Without an early exit the compiler vectorizes the loop.
    int zeroFlags = 0;
    for (byte value : bytes) {
      zeroFlags |= ((value ^ '?') & 0xFF) - 1;
    }
    return zeroFlags < 0;
  }

  /** Writes a tag, and reserves the space for a length or a number after it. */
  private void writeTag(int field, int wireType) {
    reserve(MAX_HEADER_BYTES);
    putVarint(field << 3 | wireType);
  }

  private void putVarint(long value) {
    if ((value & ~0x7FL) == 0) {
      buffer[size++] = (byte) value;
    } else {
      putLongVarint(value);
    }
  }

  private void putLongVarint(long value) {
    int offset = size;
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      buffer[offset++] = (byte) (value | 0x80);
    }
    buffer[offset] = (byte) value;
    size = offset + 1;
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
