package io.twofold.api.wire;

import com.google.protobuf.CodedInputStream;
import io.twofold.api.v1.Proto;
import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable view of a {@code Field}. An int64 or a string becomes an object only on demand. */
public final class FieldView {
  private final TextView text = new TextView();
  private String name = "";
  private long number;

  /** Null while the value is in {@link #number} or {@link #text}. */
  private @Nullable Value value;

  private @Nullable Value convertedValue;

  FieldView() {}

  public String name() {
    return name;
  }

  /** Returns whether {@link #number} or {@link #text} holds a value of {@code type}. */
  public boolean isInPlaceAs(ColumnType type) {
    return value == null && type == (text.isPresent() ? ColumnType.STRING : ColumnType.INT64);
  }

  public long number() {
    return number;
  }

  public TextView text() {
    return text;
  }

  /** Returns the value as the client gave it. */
  public Value getValue() {
    if (value != null) {
      return value;
    }
    return text.isPresent() ? Value.of(text.toString()) : Value.of(number);
  }

  /** Records the value in its column's type. */
  public void setConvertedValue(Value converted) {
    convertedValue = converted;
  }

  public Value getConvertedValue() {
    return convertedValue == null ? getValue() : convertedValue;
  }

  boolean isChangedByConversion() {
    return convertedValue != null && !convertedValue.equals(value);
  }

  void read(WireReader reader) throws IOException {
    name = "";
    value = Value.NULL;
    convertedValue = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Field.NAME_FIELD_NUMBER -> name = reader.readName();
        case Proto.Field.VALUE_FIELD_NUMBER -> readValue(reader);
        default -> throw reader.createUnknownFieldException("Field");
      }
    }
    reader.endMessage(limit);
  }

  private void readValue(WireReader reader) throws IOException {
    value = Value.NULL;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      value = null;
      text.clear();
      switch (field) {
        case Proto.Value.INT64_VALUE_FIELD_NUMBER ->
            number = CodedInputStream.decodeZigZag64(reader.readLong());
        case Proto.Value.STRING_VALUE_FIELD_NUMBER -> text.read(reader);
        default -> value = ValueWire.readKind(reader, field);
      }
    }
    reader.endMessage(limit);
  }
}
