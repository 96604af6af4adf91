package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.api.wire.TextView;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowLimits;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.textheld.TextHeldType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Validates the columns of an operation against a table, and encodes them. Errors are INVALID. */
final class ColumnBinder {
  private ColumnBinder() {}

  /** Encodes a key that must have exactly the table's first {@code columnCount} key columns. */
  static byte[] bindKey(TableLayout layout, ColumnsView key, int columnCount) {
    ByteWriter writer = new ByteWriter().writeRaw(layout.getPrefix().bytes());
    appendKeyColumns(layout, "key", key, 0, columnCount, writer);
    return writer.toByteArray();
  }

  /**
   * Appends {@code values}, which must be exactly the key columns of the given index range.
   *
   * @return the size of {@code key} after the partition key, if the range ends that
   */
  static int appendKeyColumns(
      TableLayout layout,
      String fieldName,
      ColumnsView values,
      int fromIndex,
      int toIndex,
      ByteWriter key) {
    List<Column> keyColumns = layout.getKeyColumns();
    if (toIndex > keyColumns.size() || values.size() != toIndex - fromIndex) {
      throw createKeyError(layout, fieldName, values, fromIndex, toIndex);
    }
    int partitionPrefixLength = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      Column column = keyColumns.get(index);
      FieldView field = findKeyField(layout, values, index);
      if (field == null) {
        throw createKeyError(layout, fieldName, values, fromIndex, toIndex);
      }
      convertValue(layout, column, field, false);
      encodeKeyValue(column, field, key);
      if (index < layout.getPartitionColumnCount()) {
        partitionPrefixLength = key.size();
      }
    }
    if (!RowLimits.fitsKey(layout, key, toIndex)) {
      throw createError(
          layout, ErrorCode.TOO_LARGE, fieldName + " exceeds " + Limits.MAX_KEY_BYTES + " bytes");
    }
    return partitionPrefixLength;
  }

  /**
   * Converts the values of columns outside the key.
   *
   * @param rowKey if not null, {@code values} may repeat this key's columns and may contain nulls
   * @return an entry for each such column in index order, see {@link #getColumn} and {@link
   *     #getField}
   */
  static LongArrayList bindValues(
      TableLayout layout,
      String fieldName,
      ColumnsView values,
      @Nullable ColumnsView rowKey,
      BoundOperation bound) {
    LongArrayList entries = bound.takeScratchNumbers();
    for (int position = 0; position < values.size(); position++) {
      FieldView field = values.get(position);
      int index = field.name().resolve(layout, TableLayout::findValueIndex);
      if (index >= 0) {
        Column column = layout.getValueColumns().get(index);
        convertValue(layout, column, field, rowKey != null && column.nullable());
        entries.add((long) index << Integer.SIZE | position);
      } else if (!isRepeatedKeyValue(layout, field, rowKey)) {
        throw createError(
            layout,
            ErrorCode.MALFORMED,
            "key column "
                + field.name()
                + (rowKey == null ? " cannot appear in " : " differs between key and ")
                + fieldName);
      }
    }
    LongArrays.quickSort(entries.elements(), 0, entries.size());
    return entries;
  }

  /** Returns the stored form of a value of any column. A null also needs a nullable column. */
  static Value bindValue(TableLayout layout, FieldView field, boolean allowsNull) {
    String name = field.name().toString();
    requireKnownColumn(layout, name);
    Column column = layout.getStoredColumn(layout.findStoredIndex(name));
    convertValue(layout, column, field, allowsNull && column.nullable());
    return getStoredValue(column, field);
  }

  /** Like {@link #bindValues}, for the values of an insert, put or update. */
  static LongArrayList bindWrittenValues(
      TableLayout layout, RowOperationView write, boolean allowsGenerated, BoundOperation bound) {
    LongArrayList entries = bindValues(layout, "values", write.values(), write.key(), bound);
    for (int index = 0; index < entries.size(); index++) {
      long entry = entries.getLong(index);
      requireWritable(getColumn(layout, entry), getField(write.values(), entry));
      if (!allowsGenerated) {
        requireNotGenerated(layout, getColumn(layout, entry));
      }
    }
    return entries;
  }

  /** Validates and appends the deltas of an add, and returns whether they can use escrow. */
  static boolean encodeDeltas(TableLayout layout, ColumnsView deltas, BoundOperation bound) {
    LongArrayList entries = bindValues(layout, "deltas", deltas, null, bound);
    boolean hasFloat = false;
    for (int index = 0; index < entries.size(); index++) {
      Column column = getColumn(layout, entries.getLong(index));
      hasFloat |= column.type() == ColumnType.FLOAT64;
      requireNotGenerated(layout, column);
      if (!column.type().isNumeric()) {
        throw createError(
            layout,
            ErrorCode.TYPE_MISMATCH,
            "cannot add to column " + column.name() + " of type " + column.type().getLabel());
      }
    }
    encodeValues(layout, deltas, entries, bound.commandWriter());
    return !hasFloat;
  }

  static int getValueIndex(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  static Column getColumn(TableLayout layout, long entry) {
    return layout.getValueColumns().get(getValueIndex(entry));
  }

  static FieldView getField(ColumnsView values, long entry) {
    return values.get((int) entry);
  }

  /** Writes the count of the {@code entries}, and the index and stored value of each. */
  static void encodeValues(
      TableLayout layout, ColumnsView values, LongArrayList entries, ByteWriter writer) {
    writer.writeVarint(entries.size());
    for (int index = 0; index < entries.size(); index++) {
      long entry = entries.getLong(index);
      Column column = getColumn(layout, entry);
      FieldView field = getField(values, entry);
      writer.writeVarint(getValueIndex(entry));
      if (!field.isInPlaceAs(column.type())) {
        ValueCodec.encode(getStoredValue(column, field), writer);
      } else if (column.type() == ColumnType.INT64) {
        ValueCodec.encodeInt64(field.number(), writer);
      } else {
        TextView text = field.text();
        ValueCodec.encodeText(text.array(), text.offset(), text.length(), writer);
      }
    }
  }

  static Value getStoredValue(Column column, FieldView field) {
    return column.toStored(field.getConvertedValue());
  }

  /** Throws unless {@code values} has every NOT NULL column without a default. */
  static void requireWholeRow(TableLayout layout, ColumnsView values) {
    for (Column column : layout.getValueColumns()) {
      if (isRequired(column) && values.find(column.name()) == null) {
        throw createError(
            layout,
            ErrorCode.MALFORMED,
            "values lacks column " + column.name() + ", which is NOT NULL and has no default");
      }
    }
  }

  /** Returns whether an insert or put must give the column. */
  static boolean isRequired(Column column) {
    return !column.nullable() && column.defaultValue() == null && !column.traits().isComputed();
  }

  static void requireNotGenerated(TableLayout layout, Column column) {
    if (column.traits().isGenerated()) {
      throw createError(
          layout,
          ErrorCode.MALFORMED,
          "column " + column.name() + " is generated and cannot be written");
    }
  }

  /** Throws for a column that holds another type as text, whose order is not that of its values. */
  static void requireOrdered(TableLayout layout, String columnName, String usage, String advice) {
    int storedIndex = layout.findStoredIndex(columnName);
    SqlTraits traits =
        storedIndex < 0 ? SqlTraits.NONE : layout.getStoredColumn(storedIndex).traits();
    if (!traits.getComparedType().isEmpty()) {
      throw createError(
          layout,
          ErrorCode.TYPE_MISMATCH,
          "column %s holds the type %s as text, so %s; %s"
              .formatted(columnName, traits.getComparedType(), usage, advice));
    }
  }

  /** Throws unless Twofold can tell which stored values equal each of {@code operands}. */
  static void requireComparable(TableLayout layout, String fieldName, ColumnsView operands) {
    for (int position = 0;
        !layout.getDryRunColumns().isEmpty() && position < operands.size();
        position++) {
      FieldView field = operands.get(position);
      int storedIndex = layout.findStoredIndex(field.name().toString());
      TextHeldType type =
          storedIndex < 0 ? null : TextHeldType.findType(layout.getStoredColumn(storedIndex));
      if (type != null
          && field.getValue() instanceof Value.Text(String text)
          && type.findKey(text) == null) {
        throw createError(
            layout,
            ErrorCode.TYPE_MISMATCH,
            "cannot compare column %1$s in %2$s, since %3$s; a condition can compare its text as string(%1$s)"
                .formatted(field.name(), fieldName, type.describeUnknownOperand()));
      }
    }
  }

  /** Throws unless the columns that {@code bounds} limit by a value are ordered. */
  static void requireOrderedBounds(TableLayout layout, String fieldName, ColumnsView bounds) {
    if (layout.getDryRunColumns().isEmpty()) {
      return;
    }
    for (int position = 0; position < bounds.size(); position++) {
      FieldView field = bounds.get(position);
      if (!(field.getValue() instanceof Value.Null)) {
        requireOrdered(
            layout,
            field.name().toString(),
            "it cannot be in " + fieldName,
            "a condition can compare a number as decimal(" + field.name() + ")");
      }
    }
  }

  static void requireWritable(Column column, FieldView field) {
    if (!field.isInPlaceAs(column.type())) {
      column.requireWritable(field.getValue());
    }
  }

  static TwofoldException createError(TableLayout layout, ErrorCode code, String problem) {
    return TwofoldException.invalid(code, "table " + layout.getName() + ": " + problem);
  }

  private static @Nullable FieldView findKeyField(
      TableLayout layout, ColumnsView values, int keyIndex) {
    for (int position = 0; position < values.size(); position++) {
      if (values.get(position).name().resolve(layout, TableLayout::findKeyIndex) == keyIndex) {
        return values.get(position);
      }
    }
    return null;
  }

  private static void encodeKeyValue(Column column, FieldView field, ByteWriter key) {
    if (!field.isInPlaceAs(column.type())) {
      KeyCodec.encode(getStoredValue(column, field), key);
    } else if (column.type() == ColumnType.INT64) {
      KeyCodec.encodeInteger(field.number(), key);
    } else {
      TextView text = field.text();
      KeyCodec.encodeBytes(text.array(), text.offset(), text.length(), key);
    }
  }

  private static boolean isRepeatedKeyValue(
      TableLayout layout, FieldView field, @Nullable ColumnsView rowKey) {
    String name = field.name().toString();
    requireKnownColumn(layout, name);
    Column column = layout.getKeyColumns().get(layout.findKeyIndex(name));
    convertValue(layout, column, field, false);
    return rowKey != null
        && KeyCodec.compareValues(
                getStoredValue(column, field),
                getStoredValue(column, requireNonNull(rowKey.find(name))))
            == 0;
  }

  private static void convertValue(
      TableLayout layout, Column column, FieldView field, boolean allowsNull) {
    if (field.isInPlaceAs(column.type())) {
      return;
    }
    Value value = field.getValue();
    if (value instanceof Value.Null && !allowsNull) {
      throw createError(
          layout, ErrorCode.TYPE_MISMATCH, "column " + column.name() + " cannot be null here");
    }
    field.setConvertedValue(column.convert(value));
  }

  static void requireKnownColumn(TableLayout layout, String columnName) {
    if (layout.findKeyIndex(columnName) < 0 && layout.findValueIndex(columnName) < 0) {
      throw createError(layout, ErrorCode.UNKNOWN_COLUMN, "unknown column " + columnName);
    }
  }

  private static TwofoldException createKeyError(
      TableLayout layout, String fieldName, ColumnsView values, int fromIndex, int toIndex) {
    Set<String> actualNames = new TreeSet<>(values.toMap().keySet());
    actualNames.forEach(name -> requireKnownColumn(layout, name));
    List<String> expectedNames =
        layout.getKeyColumns().stream().limit(toIndex).skip(fromIndex).map(Column::name).toList();
    return createError(
        layout,
        ErrorCode.MALFORMED,
        fieldName + " must have the columns " + expectedNames + ", got " + actualNames);
  }
}
