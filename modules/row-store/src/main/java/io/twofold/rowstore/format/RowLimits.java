package io.twofold.rowstore.format;

import io.twofold.model.Limits;
import io.twofold.model.Value;

/** The measures by which keys and rows are compared with their {@link Limits}. */
public final class RowLimits {
  private RowLimits() {}

  /** The limit is on the values: the table prefix and two framing bytes a column are free. */
  public static boolean fitsKey(TableLayout layout, int keyBytes, int columnCount) {
    return keyBytes - layout.getPrefix().bytes().length - 2 * columnCount <= Limits.MAX_KEY_BYTES;
  }

  /**
   * Only strings and bytes that differ from their default count, so neither an add nor a new column
   * can make a row impossible to write again.
   */
  public static boolean fitsRow(TableLayout layout, EncodedValues values) {
    Value[] defaults = layout.createDefaultValues();
    long rowBytes = 1;
    for (int position = 0; position < values.count(); position++) {
      int index = values.getColumnIndex(position);
      Value value = values.decodeValue(position);
      if ((value instanceof Value.Text || value instanceof Value.Bytes)
          && (index >= defaults.length || !value.equals(defaults[index]))) {
        rowBytes += values.getLength(position);
      }
    }
    return rowBytes <= Limits.MAX_ROW_BYTES;
  }
}
