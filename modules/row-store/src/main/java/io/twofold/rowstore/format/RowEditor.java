package io.twofold.rowstore.format;

import io.twofold.runtime.ByteWriter;

/** Copies a stored row with some columns replaced, and decodes none. It is reusable. */
public final class RowEditor {
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final EncodedValues columns = new EncodedValues();
  private ByteWriter output = new ByteWriter();

  /** The length of the old row's prefix that {@link #output} accounts for. */
  private int consumedLength;

  /** Starts a copy of {@code row}, and returns its columns. */
  public EncodedValues open(byte[] row) {
    clearOutput();
    consumedLength = 0;
    return columns.wrapRow(row);
  }

  /** Returns the writer for a column's new value. Indexes must ascend from call to call. */
  public ByteWriter replaceColumn(int index) {
    int startOffset = columns.getStartOffset(index);
    output.writeRaw(columns.getArray(), consumedLength, startOffset - consumedLength);
    consumedLength = startOffset + columns.getLength(index);
    return output;
  }

  /** Returns the new row, which is valid until the next call of this editor. */
  public ByteWriter finish() {
    byte[] row = columns.getArray();
    return output.writeRaw(row, consumedLength, row.length - consumedLength);
  }

  /** Returns the empty buffer of the next row. */
  public ByteWriter clearOutput() {
    if (output.array().length > MAX_RETAINED_BYTES) {
      output = new ByteWriter();
    }
    output.truncate(0);
    return output;
  }
}
