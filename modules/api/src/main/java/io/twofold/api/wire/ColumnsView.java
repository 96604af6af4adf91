package io.twofold.api.wire;

import io.twofold.model.Value;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A reusable view of a repeated {@code Field}, in the client's order and with distinct names. */
public final class ColumnsView {
  private static final int MAX_UNINDEXED_FIELDS = 8;
  private static final FieldView[] NO_FIELDS = {};

  private FieldView[] fields = NO_FIELDS;
  private int size;
  private @Nullable Map<String, FieldView> fieldsByName;

  ColumnsView() {}

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public FieldView get(int position) {
    return fields[position];
  }

  public @Nullable FieldView find(String name) {
    if (fieldsByName != null) {
      return fieldsByName.get(name);
    }
    for (int position = 0; position < size; position++) {
      if (fields[position].name().equals(name)) {
        return fields[position];
      }
    }
    return null;
  }

  /** Returns the values, each as it was converted. */
  public Map<String, Value> toMap() {
    Map<String, Value> columns = Map.of();
    for (int position = 0; position < size; position++) {
      FieldView field = fields[position];
      columns = ValueWire.addColumn(columns, field.name(), field.getConvertedValue());
    }
    return columns;
  }

  boolean isChangedByConversion() {
    for (int position = 0; position < size; position++) {
      if (fields[position].isChangedByConversion()) {
        return true;
      }
    }
    return false;
  }

  void clear() {
    size = 0;
    fieldsByName = null;
  }

  void readField(WireReader reader) throws IOException {
    if (size == fields.length) {
      fields = Arrays.copyOf(fields, 2 * size + 2);
      for (int position = size; position < fields.length; position++) {
        fields[position] = new FieldView();
      }
    }
    FieldView field = fields[size];
    field.read(reader);
    if (find(field.name()) != null) {
      throw ValueWire.createDuplicateException(field.name());
    }
    if (++size > MAX_UNINDEXED_FIELDS) {
      if (fieldsByName == null) {
        fieldsByName = new HashMap<>();
      }
      for (int position = fieldsByName.size(); position < size; position++) {
        fieldsByName.put(fields[position].name(), fields[position]);
      }
    }
  }
}
