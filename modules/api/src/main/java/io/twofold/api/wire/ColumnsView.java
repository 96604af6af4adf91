package io.twofold.api.wire;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A reusable view of a repeated {@code Field}, in the client's order and with distinct names. */
public final class ColumnsView {
  /** Above the columns of any table. Each field takes a few hundred bytes here. */
  private static final int MAX_FIELDS = 4096;

  private static final int MAX_UNINDEXED_FIELDS = 8;
  private static final FieldView[] NO_FIELDS = {};

  private FieldView[] fields = NO_FIELDS;
  private int size;

  /** The distinct names of these fields, followed by those of an earlier, longer operation. */
  private final List<String> names = new ArrayList<>();

  /** The positions in {@link #names}, once those are too many to search. */
  private @Nullable Map<String, Integer> positionsByName;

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
    int position =
        positionsByName == null ? names.indexOf(name) : positionsByName.getOrDefault(name, -1);
    return position >= 0 && position < size ? fields[position] : null;
  }

  /** Returns the values, each as it was converted. */
  public Map<String, Value> toMap() {
    Map<String, Value> columns = Map.of();
    for (int position = 0; position < size; position++) {
      FieldView field = fields[position];
      columns = ValueWire.addColumn(columns, names.get(position), field.getConvertedValue());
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
  }

  /** Throws unless a list of {@code fieldCount} columns may get another. */
  static void requireCapacity(int fieldCount) {
    if (fieldCount == MAX_FIELDS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "an operation names more than " + MAX_FIELDS + " columns");
    }
  }

  void readField(WireReader reader) throws IOException {
    requireCapacity(size);
    if (size == fields.length) {
      fields = Arrays.copyOf(fields, 2 * size + 2);
      for (int position = size; position < fields.length; position++) {
        fields[position] = new FieldView(reader);
      }
    }
    FieldView field = fields[size];
    field.read(reader);
    String name = field.name().toString();
    if (size == names.size() || !name.equals(names.get(size))) {
      appendName(name);
    }
    size++;
  }

  private void appendName(String name) {
    if (size < names.size()) {
      names.subList(size, names.size()).clear();
      positionsByName = null;
    }
    if (find(name) != null) {
      throw ValueWire.createDuplicateException(name);
    }
    names.add(name);
    if (names.size() > MAX_UNINDEXED_FIELDS) {
      if (positionsByName == null) {
        positionsByName = new HashMap<>();
      }
      for (int position = positionsByName.size(); position < names.size(); position++) {
        positionsByName.put(names.get(position), position);
      }
    }
  }
}
