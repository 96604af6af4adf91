package io.twofold.api.wire;

import com.google.protobuf.CodedInputStream;
import io.twofold.api.v1.Proto;
import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable view of a {@code Field}. An int64 or a string becomes an object only on demand. */
public final class FieldView extends Placeholder {
  private static final int INT64 = Proto.Value.INT64_VALUE_FIELD_NUMBER;
  private static final int STRING = Proto.Value.STRING_VALUE_FIELD_NUMBER;

  private final NameView name = new NameView();

  /** The field number of the value's kind, or 0 for a null. */
  private int kind;

  private final TextView text;
  private long number;

  /** Set for the kinds that are in neither {@link #number} nor {@link #text}. */
  private @Nullable Value value;

  private @Nullable Value convertedValue;

  FieldView(WireReader reader) {
    text = new TextView(reader);
  }

  public NameView name() {
    return name;
  }

  /** Returns whether {@link #number} or {@link #text} holds a value of {@code type}. */
  public boolean isInPlaceAs(ColumnType type) {
    return kind == INT64 ? type == ColumnType.INT64 : kind == STRING && type == ColumnType.STRING;
  }

  public long number() {
    return number;
  }

  public TextView text() {
    return text;
  }

  /** Returns the value as the client gave it. */
  public Value getValue() {
    return switch (kind) {
      case INT64 -> Value.of(number);
      case STRING -> Value.of(text.toString());
      default -> value == null ? Value.NULL : value;
    };
  }

  /** Records the value in its column's type. */
  public void setConvertedValue(Value converted) {
    convertedValue = converted;
  }

  public Value getConvertedValue() {
    return convertedValue == null ? getValue() : convertedValue;
  }

  boolean isChangedByConversion() {
    return convertedValue != null && !convertedValue.equals(getValue());
  }

  void read(WireReader reader) throws IOException {
    boolean hasName = false;
    kind = 0;
    value = null;
    convertedValue = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Field.NAME_FIELD_NUMBER -> {
          name.read(reader);
          hasName = true;
        }
        case Proto.Field.VALUE_FIELD_NUMBER -> {
          reader.recordPlaceholder(this);
          readArgument(reader);
        }
        default -> throw reader.createUnknownFieldException("Field");
      }
    }
    reader.endMessage(limit);
    name.clearUnless(hasName);
  }

  @Override
  void readArgument(WireReader reader) throws IOException {
    kind = 0;
    value = null;
    convertedValue = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      kind = field;
      switch (field) {
        case INT64 -> number = CodedInputStream.decodeZigZag64(reader.readLong());
        case STRING -> text.read();
        default -> value = ValueWire.readKind(reader, field);
      }
    }
    reader.endMessage(limit);
  }
}
