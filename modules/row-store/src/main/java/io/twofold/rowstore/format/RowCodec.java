package io.twofold.rowstore.format;

import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored value of a row: a format version, then the columns outside the key in schema order. A
 * row that was written before a column was added is shorter than its table's schema.
 */
public final class RowCodec {
  private static final int FORMAT_VERSION = 1;

  private RowCodec() {}

  public static byte[] encode(Value[] values) {
    ByteWriter writer = new ByteWriter(16 + 8 * values.length).writeByte(FORMAT_VERSION);
    for (Value value : values) {
      ValueCodec.encode(value, writer);
    }
    return writer.toByteArray();
  }

  /** Decodes the stored columns, and takes any that follow them from {@code defaults}. */
  public static Value[] decode(byte[] row, Value[] defaults) {
    ByteReader reader = openRow(row);
    Value[] values = defaults.clone();
    for (int index = 0; reader.hasRemaining(); index++) {
      if (index == values.length) {
        values = Arrays.copyOf(values, index + 1);
      }
      values[index] = ValueCodec.decode(reader);
    }
    return values;
  }

  /** Decodes one column, or returns null if the row was written before that column was added. */
  public static @Nullable Value decodeColumn(byte[] row, int valueIndex) {
    ByteReader reader = openRow(row);
    for (int index = 0; index < valueIndex && reader.hasRemaining(); index++) {
      ValueCodec.decode(reader);
    }
    return reader.hasRemaining() ? ValueCodec.decode(reader) : null;
  }

  /**
   * Returns a row with each delta added to the column of its index, if that is an int64 and fits.
   */
  public static byte[] addToColumns(byte[] row, long[] deltas) {
    ByteReader reader = openRow(row);
    ByteWriter writer = new ByteWriter(row.length + 16);
    int copiedLength = 0;
    for (long delta : deltas) {
      int start = reader.position();
      Value value = ValueCodec.decode(reader);
      if (value instanceof Value.Int64(long number) && (delta < 0) == (number + delta < number)) {
        writer.writeRaw(row, copiedLength, start - copiedLength);
        ValueCodec.encodeInt64(number + delta, writer);
        copiedLength = reader.position();
      }
    }
    return writer.writeRaw(row, copiedLength, row.length - copiedLength).toByteArray();
  }

  private static ByteReader openRow(byte[] row) {
    if (row[0] != FORMAT_VERSION) {
      throw new DecodingException("unknown row format version " + row[0]);
    }
    return new ByteReader(row, 1, row.length - 1);
  }
}
