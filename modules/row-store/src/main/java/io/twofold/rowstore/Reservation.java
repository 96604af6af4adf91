package io.twofold.rowstore;

import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** One attempt's adds on one column of a row. {@code lowestSum <= 0 <= highestSum}. */
final class Reservation {
  final int columnIndex;

  /** The attempt's reservation on the next higher column of the row. */
  @Nullable Reservation next;

  long sum;
  long lowestSum;
  long highestSum;

  /** The attempt's rejection on this column, which must stay true until the attempt ends. */
  EscrowColumn.@Nullable BoundCheck rejection;

  Reservation(int columnIndex) {
    this.columnIndex = columnIndex;
  }

  void setSum(long newSum) {
    sum = newSum;
    lowestSum = Math.min(lowestSum, newSum);
    highestSum = Math.max(highestSum, newSum);
  }

  /** Links this reservation into the list that starts at {@code first}, and returns its start. */
  Reservation insertInto(@Nullable Reservation first) {
    if (first == null || columnIndex < first.columnIndex) {
      next = first;
      return this;
    }
    Reservation previous = first;
    while (previous.next != null && previous.next.columnIndex < columnIndex) {
      previous = previous.next;
    }
    next = previous.next;
    previous.next = this;
    return first;
  }

  /** Writes {@code row} after the adds of the list that starts here, and returns {@code output}. */
  ByteWriter applyAll(byte[] row, ByteWriter output) {
    int offset = RowCodec.findFirstColumn(row);
    RowCodec.encodeHeader(output);
    Reservation own = this;
    for (int index = 0; own != null; index++) {
      int end = ValueCodec.findEnd(row, offset);
      if (index == own.columnIndex) {
        ValueCodec.encodeInt64(ValueCodec.decodeInt64(row, offset) + own.sum, output);
        own = own.next;
      } else {
        output.writeRaw(row, offset, end - offset);
      }
      offset = end;
    }
    return offset == row.length ? output : output.writeRaw(row, offset, row.length - offset);
  }
}
