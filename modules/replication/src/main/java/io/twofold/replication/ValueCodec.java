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
}
