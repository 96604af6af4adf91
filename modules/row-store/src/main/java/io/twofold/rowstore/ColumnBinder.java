package io.twofold.rowstore;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Validates the column maps of an operation against a table. Errors are INVALID. */
final class ColumnBinder {
  private ColumnBinder() {}

  /** Encodes a key that must have exactly the table's first {@code columnCount} key columns. */
  static byte[] bindKey(TableLayout layout, Map<String, Value> key, int columnCount) {
    return appendKeyColumns(layout, layout.getPrefix().bytes(), "key", key, 0, columnCount);
  }

  /** Appends {@code values}, which must be exactly the key columns of the given index range. */
  static byte[] appendKeyColumns(
      TableLayout layout,
      byte[] prefix,
      String fieldName,
      Map<String, Value> values,
      int fromIndex,
      int toIndex) {
    List<Column> keyColumns = layout.getKeyColumns();
    if (toIndex > keyColumns.size() || values.size() != toIndex - fromIndex) {
      throw createKeyError(layout, fieldName, values, fromIndex, toIndex);
    }
    ByteWriter writer = new ByteWriter(prefix.length + 24).writeRaw(prefix);
    for (int index = fromIndex; index < toIndex; index++) {
      Column column = keyColumns.get(index);
      Value value = values.get(column.name());
      if (value == null) {
        throw createKeyError(layout, fieldName, values, fromIndex, toIndex);
      }
      KeyCodec.encode(convertValue(layout, column, value, false), writer);
    }
    // The limit is on the values: the table prefix and two framing bytes a column are free.
    if (writer.size() - layout.getPrefix().bytes().length - 2 * toIndex > Limits.MAX_KEY_BYTES) {
      throw createError(
          layout, ErrorCode.TOO_LARGE, fieldName + " exceeds " + Limits.MAX_KEY_BYTES + " bytes");
    }
    return writer.toByteArray();
  }

  /**
   * Converts the values of columns outside the key, in index order.
   *
   * @param rowKey if not null, {@code values} may repeat this key's columns and may contain nulls
   */
  static List<ColumnValue> bindValues(
      TableLayout layout, String fieldName, Map<String, Value> values, byte @Nullable [] rowKey) {
    List<ColumnValue> bound = new ArrayList<>(values.size());
    for (Map.Entry<String, Value> entry : values.entrySet()) {
      int index = layout.findValueIndex(entry.getKey());
      if (index >= 0) {
        Column column = layout.getValueColumns().get(index);
        boolean allowsNull = rowKey != null && column.nullable();
        bound.add(
            new ColumnValue(index, convertValue(layout, column, entry.getValue(), allowsNull)));
      } else if (!isRepeatedKeyValue(layout, entry.getKey(), entry.getValue(), rowKey)) {
        throw createError(
            layout,
            ErrorCode.MALFORMED,
            "key column "
                + entry.getKey()
                + (rowKey == null ? " cannot appear in " : " differs between key and ")
                + fieldName);
      }
    }
    bound.sort(Comparator.comparingInt(ColumnValue::index));
    return bound;
  }

  /** Converts values that have been bound to the types of their columns. */
  static Map<String, Value> convertColumns(TableLayout layout, Map<String, Value> values) {
    Map<String, Value> copy = null;
    for (Map.Entry<String, Value> entry : values.entrySet()) {
      int index = layout.findValueIndex(entry.getKey());
      Column column =
          index >= 0
              ? layout.getValueColumns().get(index)
              : layout.getKeyColumns().get(layout.findKeyIndex(entry.getKey()));
      Value converted = column.convert(entry.getValue());
      if (!converted.equals(entry.getValue())) {
        copy = copy == null ? new LinkedHashMap<>(values) : copy;
        copy.put(entry.getKey(), converted);
      }
    }
    return copy == null ? values : copy;
  }

  /** Throws unless {@code values} has every NOT NULL column without a default. */
  static void requireWholeRow(TableLayout layout, Map<String, Value> values) {
    for (Column column : layout.getValueColumns()) {
      if (!column.nullable()
          && column.defaultValue() == null
          && !values.containsKey(column.name())) {
        throw createError(
            layout,
            ErrorCode.MALFORMED,
            "values lacks column " + column.name() + ", which is NOT NULL and has no default");
      }
    }
  }

  static void requireWritable(Column column, Map<String, Value> values) {
    column.requireWritable(values.getOrDefault(column.name(), Value.NULL));
  }

  static TwofoldException createError(TableLayout layout, ErrorCode code, String problem) {
    return TwofoldException.invalid(code, "table " + layout.getName() + ": " + problem);
  }

  private static boolean isRepeatedKeyValue(
      TableLayout layout, String columnName, Value value, byte @Nullable [] rowKey) {
    requireKnownColumn(layout, columnName);
    int index = layout.findKeyIndex(columnName);
    Value converted = convertValue(layout, layout.getKeyColumns().get(index), value, false);
    return rowKey != null
        && KeyCodec.compareValues(converted, layout.decodeKey(rowKey).get(index)) == 0;
  }

  private static Value convertValue(
      TableLayout layout, Column column, Value value, boolean allowsNull) {
    if (value instanceof Value.Null && !allowsNull) {
      throw createError(
          layout, ErrorCode.TYPE_MISMATCH, "column " + column.name() + " cannot be null here");
    }
    return column.toStored(column.convert(value));
  }

  private static void requireKnownColumn(TableLayout layout, String columnName) {
    if (layout.findKeyIndex(columnName) < 0 && layout.findValueIndex(columnName) < 0) {
      throw createError(layout, ErrorCode.UNKNOWN_COLUMN, "unknown column " + columnName);
    }
  }

  private static TwofoldException createKeyError(
      TableLayout layout, String fieldName, Map<String, Value> values, int fromIndex, int toIndex) {
    Set<String> actualNames = new TreeSet<>(values.keySet());
    actualNames.forEach(name -> requireKnownColumn(layout, name));
    List<String> expectedNames =
        layout.getKeyColumns().stream().limit(toIndex).skip(fromIndex).map(Column::name).toList();
    return createError(
        layout,
        ErrorCode.MALFORMED,
        fieldName + " must have the columns " + expectedNames + ", got " + actualNames);
  }
}
