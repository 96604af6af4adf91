package io.twofold.rowstore.format;

import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;

/**
 * A reusable view of the columns of a row or of a command, which stay encoded. A value's position
 * counts from 0; in a row it is also the column's value index.
 */
public final class EncodedValues {
  private static final int INITIAL_CAPACITY = 8;

  private byte[] array = {};
  private int count;
  private int[] columnIndexes = new int[INITIAL_CAPACITY];
  private int[] startOffsets = new int[INITIAL_CAPACITY];
  private int[] endOffsets = new int[INITIAL_CAPACITY];

  /** Views a stored row. */
  public EncodedValues wrapRow(byte[] row) {
    array = row;
    count = 0;
    for (int offset = RowCodec.findFirstColumn(row); offset < row.length; ) {
      offset = addValue(count, offset);
    }
    return this;
  }

  /** Consumes and views a command's list: a count, then a value index and a value for each. */
  public EncodedValues readList(ByteReader reader) {
    array = reader.array();
    count = 0;
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      int columnIndex = reader.readVarintAsInt();
      reader.skip(addValue(columnIndex, reader.position()) - reader.position());
    }
    return this;
  }

  public int count() {
    return count;
  }

  public int getColumnIndex(int position) {
    return columnIndexes[position];
  }

  /** Returns whether there is a value at {@code position}, and it is an int64. */
  public boolean isInteger(int position) {
    return position < count && ValueCodec.isInt64(array, startOffsets[position]);
  }

  public long getInteger(int position) {
    return ValueCodec.decodeInt64(array, startOffsets[position]);
  }

  public Value decodeValue(int position) {
    return ValueCodec.decode(new ByteReader(array, startOffsets[position], getLength(position)));
  }

  public int getLength(int position) {
    return endOffsets[position] - startOffsets[position];
  }

  public void copyValue(int position, ByteWriter writer) {
    writer.writeRaw(array, startOffsets[position], getLength(position));
  }

  byte[] getArray() {
    return array;
  }

  int getStartOffset(int position) {
    return startOffsets[position];
  }

  /** Adds the value that starts at {@code offset}, and returns its end. */
  private int addValue(int columnIndex, int offset) {
    if (count == columnIndexes.length) {
      columnIndexes = Arrays.copyOf(columnIndexes, 2 * count);
      startOffsets = Arrays.copyOf(startOffsets, 2 * count);
      endOffsets = Arrays.copyOf(endOffsets, 2 * count);
    }
    int endOffset = ValueCodec.findEnd(array, offset);
    columnIndexes[count] = columnIndex;
    startOffsets[count] = offset;
    endOffsets[count++] = endOffset;
    return endOffset;
  }
}
