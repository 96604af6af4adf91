package io.twofold.api.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.twofold.api.v1.Proto;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The messages {@code Value} and {@code Field}. */
public final class ValueWire {
  private static final int INT64 = Proto.Value.INT64_VALUE_FIELD_NUMBER;
  private static final int FLOAT64 = Proto.Value.FLOAT64_VALUE_FIELD_NUMBER;
  private static final int STRING = Proto.Value.STRING_VALUE_FIELD_NUMBER;
  private static final int BOOL = Proto.Value.BOOL_VALUE_FIELD_NUMBER;
  private static final int BYTES = Proto.Value.BYTES_VALUE_FIELD_NUMBER;
  private static final int TIMESTAMP = Proto.Value.TIMESTAMP_VALUE_FIELD_NUMBER;
  private static final int DECIMAL = Proto.Value.DECIMAL_VALUE_FIELD_NUMBER;
  private static final int DATE = Proto.Value.DATE_VALUE_FIELD_NUMBER;
  private static final int UUID = Proto.Value.UUID_VALUE_FIELD_NUMBER;

  private ValueWire() {}

  public static Proto.Value toProto(Value value) {
    WireWriter writer = new WireWriter(32);
    writeValue(writer, value);
    return WireReader.parseOwnBytes(Proto.Value.parser(), writer.toByteArray());
  }

  public static Value fromProto(Proto.Value proto) {
    return WireReader.decode(proto.toByteArray(), ValueWire::readValue);
  }

  /** Writes a repeated {@code Field}. */
  static void writeColumns(WireWriter writer, int field, Map<String, Value> columns) {
    writer.columnWriter.field = field;
    columns.forEach(writer.columnWriter);
  }

  /** Writes one {@code Field}. A writer reuses one, because a lambda would cost an allocation. */
  static final class ColumnWriter implements BiConsumer<String, Value> {
    private final WireWriter writer;
    private int field;

    ColumnWriter(WireWriter writer) {
      this.writer = writer;
    }

    @Override
    public void accept(String name, Value value) {
      writer.writeColumn(field, name, value);
    }
  }

  /** Reads one {@code Field}, and returns {@code columns}, or a larger map, with it added. */
  static Map<String, Value> readColumn(WireReader reader, Map<String, Value> columns)
      throws IOException {
    String name = "";
    Value value = Value.NULL;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Field.NAME_FIELD_NUMBER -> name = reader.readName();
        case Proto.Field.VALUE_FIELD_NUMBER -> {
          int valueLimit = reader.beginMessage();
          value = readValue(reader);
          reader.endMessage(valueLimit);
        }
        default -> throw reader.createUnknownFieldException("Field");
      }
    }
    reader.endMessage(limit);
    return addColumn(columns, name, value);
  }

  /** Returns {@code columns}, or a larger map, with one more column. Most keys have only one. */
  public static Map<String, Value> addColumn(Map<String, Value> columns, String name, Value value) {
    if (columns.isEmpty()) {
      return ColumnArray.of(name, value);
    }
    if (columns.containsKey(name)) {
      throw createDuplicateException(name);
    }
    if (columns instanceof ColumnArray few && few.size() < ColumnArray.MAX_SIZE) {
      return few.with(name, value);
    }
    Map<String, Value> many =
        columns instanceof ColumnArray ? new LinkedHashMap<>(columns) : columns;
    many.put(name, value);
    return many;
  }

  static TwofoldException createDuplicateException(String name) {
    return WireReader.malformed("column " + name + " is given twice");
  }

  static void writeValue(WireWriter writer, int field, Value value) {
    int start = writer.beginMessage(field);
    writeValue(writer, value);
    writer.endMessage(start);
  }

  private static void writeValue(WireWriter writer, Value value) {
    if (value instanceof Value.Int64 integer) {
      writer.writeVarint(INT64, CodedOutputStream.encodeZigZag64(integer.value()));
    } else if (value instanceof Value.Float64 number) {
      writer.writeDouble(FLOAT64, number.value());
    } else if (value instanceof Value.Text text) {
      writer.writeString(STRING, text.value());
    } else if (value instanceof Value.Bool bool) {
      writer.writeOptionalBoolean(BOOL, bool.value());
    } else if (value instanceof Value.Bytes bytes) {
      writer.writeBytes(BYTES, bytes.value());
    } else if (value instanceof Value.Decimal decimal) {
      writer.writeString(DECIMAL, decimal.format());
    } else if (value instanceof Value.Date date) {
      writer.writeString(DATE, date.value().toString());
    } else if (value instanceof Value.Uuid uuid) {
      writer.writeString(UUID, uuid.value().toString());
    } else if (value instanceof Value.Timestamp timestamp) {
      Instant instant = timestamp.value();
      writer.writeBytes(
          TIMESTAMP,
          Proto.Timestamp.newBuilder()
              .setSeconds(instant.getEpochSecond())
              .setNanos(instant.getNano())
              .build()
              .toByteArray());
    }
  }

  private static Value readValue(WireReader reader) throws IOException {
    Value value = Value.NULL;
    for (int field; (field = reader.nextField()) != 0; ) {
      value = readKind(reader, field);
    }
    return value;
  }

  /** Reads one field of a {@code Value}. */
  static Value readKind(WireReader reader, int field) throws IOException {
    return switch (field) {
      case INT64 -> Value.of(CodedInputStream.decodeZigZag64(reader.readLong()));
      case FLOAT64 -> Value.of(reader.readDouble());
      case STRING -> Value.of(reader.readString());
      case BOOL -> Value.of(reader.readBoolean());
      case BYTES -> Value.of(reader.readBytes());
      case TIMESTAMP -> Value.of(toInstant(Proto.Timestamp.parseFrom(reader.readBytes())));
      case DECIMAL -> readTypedText(reader, ColumnType.DECIMAL);
      case DATE -> readTypedText(reader, ColumnType.DATE);
      case UUID -> readTypedText(reader, ColumnType.UUID);
      default -> throw reader.createUnknownFieldException("Value");
    };
  }

  private static Value readTypedText(WireReader reader, ColumnType type) throws IOException {
    String text = reader.readString();
    Value parsed = type.parseValue(text);
    if (parsed == null && !reader.isReadingFeed) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "%s_value %s is not a valid %s of at most %d characters"
              .formatted(
                  type.getLabel(),
                  Value.of(text).describe(),
                  type.getLabel(),
                  Value.Decimal.MAX_TEXT_CHARS));
    }
    return parsed == null ? Value.of(text) : parsed;
  }

  private static Instant toInstant(Proto.Timestamp timestamp) {
    try {
      return Instant.ofEpochSecond(timestamp.getSeconds(), timestamp.getNanos());
    } catch (DateTimeException | ArithmeticException e) {
      throw WireReader.malformed(
          "timestamp with seconds " + timestamp.getSeconds() + " is out of range");
    }
  }
}
