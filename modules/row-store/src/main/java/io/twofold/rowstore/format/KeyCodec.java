package io.twofold.rowstore.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * An encoding of key values whose unsigned byte order is the values' order. No encoding is a prefix
 * of another of the same type, so the concatenation of several orders like a tuple.
 */
public final class KeyCodec {
  /** An integer's first byte is this plus its byte count, or one less minus it if negative. */
  private static final int ZERO_MARKER = 0x80;

  /** Follows a zero byte that is part of a string. */
  private static final int ESCAPE = 0xFF;

  /** Follows the zero byte that ends a string. */
  private static final int TERMINATOR = 0x01;

  private KeyCodec() {}

  public static void encode(Value value, ByteWriter writer) {
    switch (value) {
      case Value.Int64(long number) -> encodeInteger(number, writer);
      case Value.Text(String text) -> encodeBytes(text.getBytes(UTF_8), writer);
      case Value.Bytes(byte[] bytes) -> encodeBytes(bytes, writer);
      case Value.Bool(boolean flag) -> writer.writeBoolean(flag);
      case Value.Float64(double number) -> {
        // Adding zero turns -0.0 into 0.0, so that equal numbers are one key.
        long bits = Double.doubleToLongBits(number + 0.0);
        writer.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
      }
      case Value.Timestamp(Instant time) -> {
        encodeInteger(time.getEpochSecond(), writer);
        encodeInteger(time.getNano(), writer);
      }
      case Value.Decimal _, Value.Date _, Value.Uuid _ ->
          throw new IllegalArgumentException(value + " is not in its stored form");
      case Value.Null _ -> throw new IllegalArgumentException("a key value cannot be null");
    }
  }

  public static byte[] encodeValues(List<Value> values) {
    ByteWriter writer = new ByteWriter();
    values.forEach(value -> encode(value, writer));
    return writer.toByteArray();
  }

  public static Value decode(ColumnType type, ByteReader reader) {
    return switch (type) {
      case INT64, DECIMAL, DATE -> Value.of(decodeInteger(reader));
      case STRING -> Value.of(new String(decodeBytes(reader), UTF_8));
      case BYTES, UUID -> Value.of(decodeBytes(reader));
      case BOOL -> Value.of(reader.readBoolean());
      case FLOAT64 -> {
        long bits = reader.readLong();
        yield Value.of(Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits));
      }
      case TIMESTAMP ->
          Value.of(Instant.ofEpochSecond(decodeInteger(reader), decodeInteger(reader)));
    };
  }

  /** Compares two values of one type, neither of them null, in key order. */
  public static int compareValues(Value left, Value right) {
    ByteWriter writer = new ByteWriter();
    encode(left, writer);
    int split = writer.size();
    encode(right, writer);
    return Arrays.compareUnsigned(writer.array(), 0, split, writer.array(), split, writer.size());
  }

  /** Returns the lowest key above every key that starts with {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public static void encodeInteger(long number, ByteWriter writer) {
    long magnitude = number < 0 ? ~number : number;
    int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(magnitude) + 7) / Byte.SIZE;
    writer.writeByte(number < 0 ? ZERO_MARKER - 1 - byteCount : ZERO_MARKER + byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      writer.writeByte((int) (number >> (index * Byte.SIZE)));
    }
  }

  static long decodeInteger(ByteReader reader) {
    int offset = reader.skip(1);
    reader.skip(countIntegerBytes(reader.array()[offset]));
    return decodeInteger(reader.array(), offset);
  }

  static long decodeInteger(byte[] array, int offset) {
    long number = Byte.toUnsignedInt(array[offset]) < ZERO_MARKER ? -1 : 0;
    int byteCount = countIntegerBytes(array[offset]);
    for (int index = 1; index <= byteCount; index++) {
      number = (number << Byte.SIZE) | Byte.toUnsignedInt(array[offset + index]);
    }
    return number;
  }

  private static int countIntegerBytes(byte firstByte) {
    int marker = Byte.toUnsignedInt(firstByte);
    return marker < ZERO_MARKER ? ZERO_MARKER - 1 - marker : marker - ZERO_MARKER;
  }

  private static void encodeBytes(byte[] bytes, ByteWriter writer) {
    encodeBytes(bytes, 0, bytes.length, writer);
  }

  /** Encodes bytes, or a string from its UTF-8. */
  public static void encodeBytes(byte[] bytes, int offset, int length, ByteWriter writer) {
    int start = offset;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == 0) {
        writer.writeRaw(bytes, start, index + 1 - start).writeByte(ESCAPE);
        start = index + 1;
      }
    }
    writer.writeRaw(bytes, start, offset + length - start).writeByte(0).writeByte(TERMINATOR);
  }

  private static byte[] decodeBytes(ByteReader reader) {
    ByteWriter bytes = new ByteWriter();
    while (true) {
      int next = reader.readByte();
      if (next == 0 && reader.readByte() == TERMINATOR) {
        return bytes.toByteArray();
      }
      bytes.writeByte(next);
    }
  }
}
