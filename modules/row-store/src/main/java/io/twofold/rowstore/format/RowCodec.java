package io.twofold.rowstore.format;

import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.Arrays;

/**
 * The stored value of a row: a format version, then the columns outside the key in schema order. A
 * row that was written before a column was added is shorter than its table's schema.
 */
public final class RowCodec {
  private static final int FORMAT_VERSION = 1;

  private RowCodec() {}

  public static byte[] encode(Value[] values) {
    ByteWriter writer = encodeHeader(new ByteWriter(16 + 8 * values.length));
    for (Value value : values) {
      ValueCodec.encode(value, writer);
    }
    return writer.toByteArray();
  }

  /** Decodes the stored columns, and takes any that follow them from {@code defaults}. */
  public static Value[] decode(byte[] row, Value[] defaults) {
    ByteReader reader = new ByteReader(row);
    reader.skip(findFirstColumn(row));
    Value[] values = defaults.clone();
    for (int index = 0; reader.hasRemaining(); index++) {
      if (index == values.length) {
        values = Arrays.copyOf(values, index + 1);
      }
      values[index] = ValueCodec.decode(reader);
    }
    return values;
  }

  /**
   * Decodes the column at {@code valueIndex}, or returns {@code defaultValue} if the row is
   * shorter.
   */
  static Value decodeValue(byte[] row, int valueIndex, Value defaultValue) {
    int offset = findFirstColumn(row);
    for (int index = 0; index < valueIndex && offset < row.length; index++) {
      offset = ValueCodec.findEnd(row, offset);
    }
    return offset == row.length
        ? defaultValue
        : ValueCodec.decode(new ByteReader(row, offset, row.length - offset));
  }

  /** Writes what precedes the columns. */
  public static ByteWriter encodeHeader(ByteWriter writer) {
    return writer.writeByte(FORMAT_VERSION);
  }

  public static int findFirstColumn(byte[] row) {
    if (row[0] != FORMAT_VERSION) {
      throw new DecodingException("unknown row format version " + row[0]);
    }
    return 1;
  }
}
