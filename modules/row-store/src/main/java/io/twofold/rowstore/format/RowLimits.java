package io.twofold.rowstore.format;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/** The measures by which keys and rows are compared with their {@link Limits}. */
public final class RowLimits {
  /** PostgreSQL's limit for a primary key. The other values of so many columns fit a cursor. */
  private static final int MAX_FREE_KEY_COLUMNS = 32;

  /**
   * A key's strings and bytes take at most twice their size, and its other values 32 bytes each.
   */
  private static final int MAX_ENCODED_KEY_BYTES = 3 * Limits.MAX_KEY_BYTES;

  private RowLimits() {}

  /**
   * Only the content of strings and bytes counts, as in an attached table's check. In a key of more
   * than {@link #MAX_FREE_KEY_COLUMNS} columns, the encoding of all values does.
   */
  public static boolean fitsKey(TableLayout layout, ByteWriter key, int columnCount) {
    int encodedBytes = key.size() - layout.getPrefix().bytes().length - 2 * columnCount;
    if (encodedBytes <= Limits.MAX_KEY_BYTES) {
      return true;
    }
    if (columnCount > MAX_FREE_KEY_COLUMNS || encodedBytes > MAX_ENCODED_KEY_BYTES) {
      return false;
    }
    List<Value> values = layout.decodeKey(key.toByteArray());
    int contentBytes = 0;
    for (int index = 0; index < values.size(); index++) {
      contentBytes += measureContent(layout.getKeyColumns().get(index), values.get(index));
    }
    return contentBytes <= Limits.MAX_KEY_BYTES;
  }

  /**
   * Only strings and bytes that differ from their default count, so neither an add nor a new column
   * can make a row impossible to write again.
   */
  public static boolean fitsRow(TableLayout layout, EncodedValues values) {
    Value[] defaults = layout.createDefaultValues();
    long rowBytes = 0;
    for (int position = 0; position < values.count(); position++) {
      int index = values.getColumnIndex(position);
      Value value = values.decodeValue(position);
      if (index >= defaults.length) {
        rowBytes += Column.measureContent(value);
      } else if (!value.equals(defaults[index])) {
        rowBytes += measureContent(layout.getValueColumns().get(index), value);
      }
    }
    return rowBytes <= Limits.MAX_ROW_BYTES;
  }

  /** A UUID is stored as bytes, but has a fixed size. */
  private static int measureContent(Column column, Value stored) {
    return column.type() == ColumnType.UUID ? 0 : Column.measureContent(stored);
  }
}
