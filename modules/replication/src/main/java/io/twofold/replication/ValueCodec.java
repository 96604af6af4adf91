package io.twofold.replication;

import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.time.Instant;

/** A self-describing encoding of a {@link Value} in its stored form. It does not preserve order. */
public final class ValueCodec {
  private static final int NULL = 0;
  private static final int INT64 = 1;
  private static final int FLOAT64 = 2;
  private static final int TEXT = 3;
  private static final int BOOL = 4;
  private static final int BYTES = 5;
  private static final int TIMESTAMP = 6;

  private ValueCodec() {}

  public static void encode(Value value, ByteWriter writer) {
    switch (value) {
      case Value.Int64(long number) -> encodeInt64(number, writer);
      case Value.Null _ -> writer.writeByte(NULL);
      case Value.Float64(double number) ->
          writer.writeByte(FLOAT64).writeLong(Double.doubleToLongBits(number));
      case Value.Text(String text) -> writer.writeByte(TEXT).writeString(text);
      case Value.Bool(boolean flag) -> writer.writeByte(BOOL).writeBoolean(flag);
      case Value.Bytes(byte[] bytes) -> writer.writeByte(BYTES).writeBytes(bytes);
      case Value.Decimal _, Value.Date _, Value.Uuid _ ->
          throw new IllegalArgumentException(value + " is not in its stored form");
      case Value.Timestamp(Instant time) ->
          writer
              .writeByte(TIMESTAMP)
              .writeSignedVarint(time.getEpochSecond())
              .writeVarint(time.getNano());
    }
  }

  public static void encodeInt64(long number, ByteWriter writer) {
    writer.writeByte(INT64).writeSignedVarint(number);
  }

  public static void encodeText(byte[] utf8, int offset, int length, ByteWriter writer) {
    writer.writeByte(TEXT).writeVarint(length).writeRaw(utf8, offset, length);
  }

  public static Value decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NULL -> Value.NULL;
      case INT64 -> Value.of(reader.readSignedVarint());
      case FLOAT64 -> Value.of(Double.longBitsToDouble(reader.readLong()));
      case TEXT -> Value.of(reader.readString());
      case BOOL -> Value.of(reader.readBoolean());
      case BYTES -> Value.of(reader.readBytes());
      case TIMESTAMP ->
          Value.of(Instant.ofEpochSecond(reader.readSignedVarint(), reader.readVarint()));
      default -> throw new DecodingException("unknown value tag " + tag);
    };
  }

  public static boolean isInt64(byte[] array, int offset) {
    return array[offset] == INT64;
  }

  /** Decodes the int64 that starts at {@code offset}. */
  public static long decodeInt64(byte[] array, int offset) {
    long zigzag = decodeVarint(array, offset + 1);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Returns the end of the value that starts at {@code offset}. */
  public static int findEnd(byte[] array, int offset) {
    int start = offset + 1;
    return switch (array[offset]) {
      case INT64 -> skipVarint(array, start);
      case NULL -> start;
      case FLOAT64 -> start + Long.BYTES;
      case BOOL -> start + 1;
      case TEXT, BYTES -> skipVarint(array, start) + (int) decodeVarint(array, start);
      case TIMESTAMP -> skipVarint(array, skipVarint(array, start));
      default -> throw new DecodingException("unknown value tag " + array[offset]);
    };
  }

  private static long decodeVarint(byte[] array, int offset) {
    long value = 0;
    for (int index = offset, shift = 0; ; index++, shift += 7) {
      value |= (array[index] & 0x7FL) << shift;
      if (array[index] >= 0) {
        return value;
      }
    }
  }

  private static int skipVarint(byte[] array, int offset) {
    int index = offset;
    while (array[index] < 0) {
      index++;
    }
    return index + 1;
  }
}
