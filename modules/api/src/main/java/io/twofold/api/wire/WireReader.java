package io.twofold.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads protobuf fields in place, and checks the wire type of each. */
final class WireReader {
  /** Reads the fields of one message. */
  interface Decoder<T> {
    T decode(WireReader reader) throws IOException;
  }

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Far above any valid name, path or token. A longer one is not decoded (R31). */
  private static final int MAX_DECODED_NAME_BYTES = 1 << 20;

  private static final int MIN_TAG = 1 << 3;
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
  private static final long SIGN_BITS = 0x8080_8080_8080_8080L;

  private byte[] bytes = {};
  private int position;

  /** The end of the innermost open message. */
  private int limit;

  private int tag;

  /** Up to release 0.6.0 a string column took an invalid decimal, date or uuid as its text. */
  boolean isReadingFeed;

  /** While a template is parsed, collects its placeholders in wire order. */
  @Nullable List<Placeholder> placeholders;

  void recordPlaceholder(Placeholder placeholder) {
    if (placeholders != null) {
      placeholders.add(placeholder);
    }
  }

  WireReader wrap(byte[] newBytes, int offset, int length) {
    bytes = newBytes;
    position = offset;
    limit = offset + length;
    return this;
  }

  /** Continues at {@code offset}, outside any message. */
  void seek(int offset) {
    position = offset;
    limit = bytes.length;
  }

  static <T> T decode(byte[] bytes, Decoder<T> decoder) {
    return decode(bytes, 0, bytes.length, decoder);
  }

  /** Decodes a message, or throws an INVALID {@link TwofoldException}. */
  static <T> T decode(byte[] bytes, int offset, int length, Decoder<T> decoder) {
    try {
      return decoder.decode(new WireReader().wrap(bytes, offset, length));
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** Parses what this package has written into a generated message. */
  static <T> T parseOwnBytes(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (IOException e) {
      throw new IllegalStateException("the encoding disagrees with twofold.proto", e);
    }
  }

  static TwofoldException malformed(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }

  static TwofoldException malformed(IOException cause) {
    return malformed("malformed protobuf message: " + cause.getMessage());
  }

  /** Returns the field number of a message that consists of a oneof. */
  int readKind(String messageName) throws IOException {
    int kind = nextField();
    if (kind == 0) {
      throw malformed(messageName + " has no kind");
    }
    return kind;
  }

  /** Leaves the message in a oneof, which must be the only field. */
  void endKind(int outerLimit, String messageName) throws IOException {
    endMessage(outerLimit);
    if (nextField() != 0) {
      throw malformed(messageName + " has more than one kind");
    }
  }

  /** Returns the next field's number, or 0 at the end of the message. */
  int nextField() throws IOException {
    int start = position;
    if (start == limit) {
      return 0;
    }
    // Tags, lengths and values each have their own one-byte case, so each has its own profile.
    int first = bytes[start];
    if (first >= MIN_TAG) {
      tag = first;
      position = start + 1;
      return WireFormat.getTagFieldNumber(first);
    }
    tag = (int) readLongVarint();
    int field = WireFormat.getTagFieldNumber(tag);
    if (field == 0) {
      throw new IOException("a tag has the field number 0");
    }
    return field;
  }

  /** Enters a nested message, and returns the argument for {@link #endMessage}. */
  int beginMessage() throws IOException {
    int length = readLength();
    int outerLimit = limit;
    limit = position + length;
    return outerLimit;
  }

  void endMessage(int outerLimit) {
    limit = outerLimit;
  }

  /** Skips a nested message, and returns its length. It ends at {@link #getPosition}. */
  int skipMessage() throws IOException {
    int length = readLength();
    position += length;
    return length;
  }

  /** Like {@link #skipMessage}, for valid UTF-8. */
  int skipString() throws IOException {
    int length = skipMessage();
    long signBits = 0;
    int index = position - length;
    for (; index <= position - Long.BYTES; index += Long.BYTES) {
      signBits |= (long) WORDS.get(bytes, index);
    }
    for (; index < position; index++) {
      signBits |= bytes[index];
    }
    if ((signBits & SIGN_BITS) != 0) {
      requireUtf8(length);
    }
    return length;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  int getRemainingBytes() {
    return limit - position;
  }

  /** Hashes both ends of the next field if it is a short string, and does not advance. */
  int hashNextField() {
    if (limit - position < Long.BYTES) {
      return 0;
    }
    int end = Math.min(position + 2 + (bytes[position + 1] & 0x7F), limit);
    // A string of under six bytes is followed by others within the word.
    int excessBits = Math.max(0, position + Long.BYTES - end) * Byte.SIZE;
    long first = (long) WORDS.get(bytes, position) << excessBits;
    long last = (long) WORDS.get(bytes, Math.max(position, end - Long.BYTES)) << excessBits;
    return Long.hashCode((first * HASH_MULTIPLIER + last) * HASH_MULTIPLIER);
  }

  long readLong() throws IOException {
    requireWireType(WireFormat.WIRETYPE_VARINT);
    return readVarint();
  }

  int readInt() throws IOException {
    return (int) readLong();
  }

  boolean readBoolean() throws IOException {
    return readLong() != 0;
  }

  double readDouble() throws IOException {
    requireWireType(WireFormat.WIRETYPE_FIXED64);
    double value = openRest().readDouble();
    position += Double.BYTES;
    return value;
  }

  String readString() throws IOException {
    return decodeString(skipMessage());
  }

  /** Reads a string that other requests are likely to repeat. */
  String readName() throws IOException {
    return decodeName(skipMessage());
  }

  /** Reads a handle, a cursor or another string that the cluster has issued. */
  String readToken() throws IOException {
    int length = skipMessage();
    requireDecodableLength("a handle, cursor or token", length);
    return decodeString(length);
  }

  private static void requireDecodableLength(String subject, int length) {
    if (length > MAX_DECODED_NAME_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, subject + " has " + length + " bytes, more than any valid one");
    }
  }

  /** Decodes a name from the {@code length} bytes before the position. */
  String decodeName(int length) throws IOException {
    requireDecodableLength("a name or path", length);
    if (length > NameCache.MAX_NAME_BYTES) {
      return decodeString(length);
    }
    String name = NameCache.find(bytes, position - length, position);
    if (name == null) {
      name = decodeString(length);
      NameCache.add(bytes, position - length, position, name);
    }
    return name;
  }

  byte[] readBytes() throws IOException {
    int length = skipMessage();
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  /** Skips a field of any type, such as one that a newer node has added to a reply. */
  void skipField() throws IOException {
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      skipMessage();
      return;
    }
    CodedInputStream rest = openRest();
    rest.skipField(tag);
    position += rest.getTotalBytesRead();
  }

  /** Refuses a field of a request, because ignoring it could change the request's meaning. */
  TwofoldException createUnknownFieldException(String messageName) {
    return malformed(messageName + " has the unknown field " + WireFormat.getTagFieldNumber(tag));
  }

  /** Decodes the {@code length} bytes before the position. */
  private String decodeString(int length) throws IOException {
    String text = new String(bytes, position - length, length, UTF_8);
    // The constructor replaces invalid input with U+FFFD, which valid input may contain too.
    if (text.indexOf('\uFFFD') >= 0) {
      requireUtf8(length);
    }
    return text;
  }

  private void requireUtf8(int length) throws IOException {
    if (!UnsafeByteOperations.unsafeWrap(bytes, position - length, length).isValidUtf8()) {
      throw new IOException("a string has invalid UTF-8");
    }
  }

  private int readLength() throws IOException {
    requireWireType(WireFormat.WIRETYPE_LENGTH_DELIMITED);
    int start = position;
    int first = start < limit ? bytes[start] : -1;
    if (first >= 0 && first < limit - start) {
      position = start + 1;
      return first;
    }
    long length = readLongVarint();
    if (length < 0 || length > limit - position) {
      throw new IOException("a field is longer than its message");
    }
    return (int) length;
  }

  private long readVarint() throws IOException {
    return position < limit && bytes[position] >= 0 ? bytes[position++] : readLongVarint();
  }

  private long readLongVarint() throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < limit; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IOException("a varint is truncated or longer than 10 bytes");
  }

  private CodedInputStream openRest() {
    return CodedInputStream.newInstance(bytes, position, limit - position);
  }

  private void requireWireType(int expected) {
    if (WireFormat.getTagWireType(tag) != expected) {
      throw malformed("field " + WireFormat.getTagFieldNumber(tag) + " has the wrong wire type");
    }
  }
}
