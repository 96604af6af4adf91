package io.twofold.rowstore;

import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.RowEditor;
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

  /** Returns {@code row} after the adds of the list that starts here. */
  ByteWriter applyAll(byte[] row, RowEditor editor) {
    EncodedValues columns = editor.open(row);
    for (Reservation own = this; own != null; own = own.next) {
      long value = columns.getInteger(own.columnIndex);
      ValueCodec.encodeInt64(value + own.sum, editor.replaceColumn(own.columnIndex));
    }
    return editor.finish();
  }
}
