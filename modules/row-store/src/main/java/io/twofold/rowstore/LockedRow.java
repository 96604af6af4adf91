package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Value;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.lock.Hold;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of a row while it is locked: the store state of its {@link Lock}. It keeps
 * the row in memory, so that a commit never waits for a read.
 *
 * <p>The row stays encoded, because a commit arrives after its objects have left the CPU cache, and
 * decoding one array then costs less than visiting an object for each column.
 */
final class LockedRow {

  private boolean isLoaded;
  private byte @Nullable [] encodedRow;

  /** The head of the list of columns that have been added to. */
  private @Nullable EscrowColumn firstEscrowColumn;

  static LockedRow getOrCreate(Hold hold) {
    if (hold.getLock().getStoreState() instanceof LockedRow row) {
      return row;
    }
    LockedRow row = new LockedRow();
    hold.getLock().setStoreState(row);
    return row;
  }

  boolean isLoaded() {
    return isLoaded;
  }

  /** Accepts the result of a read, unless an earlier read or a commit has supplied the row. */
  void load(byte @Nullable [] storedRow) {
    if (!isLoaded) {
      replace(storedRow);
    }
  }

  /** Drops a row above {@code maxBytes} that no add depends on, and returns the bytes freed. */
  int unloadIfLarger(int maxBytes) {
    if (encodedRow == null || encodedRow.length <= maxBytes || firstEscrowColumn != null) {
      return 0;
    }
    int byteCount = encodedRow.length;
    isLoaded = false;
    encodedRow = null;
    return byteCount;
  }

  /** Replaces the committed row, or deletes it. No add may be pending. */
  void replace(byte @Nullable [] newRow) {
    for (EscrowColumn column = firstEscrowColumn; column != null; column = column.next) {
      Invariants.check(!column.hasPendingAdd(), "a replaced row has no pending add");
    }
    isLoaded = true;
    encodedRow = newRow;
    firstEscrowColumn = null;
  }

  /** Returns the committed row, or null if it is absent. */
  byte @Nullable [] getEncodedRow() {
    return encodedRow;
  }

  /** Gives a present row the defaults of the columns added since it was written, and returns it. */
  byte[] addMissingColumns(TableLayout layout) {
    encodedRow = RowCodec.encode(layout.decodeValues(requireNonNull(encodedRow)));
    return encodedRow;
  }

  /** Returns the escrow state of an int64 column, or null if the row stores no number for it. */
  @Nullable EscrowColumn findEscrowColumn(int index) {
    for (EscrowColumn column = firstEscrowColumn; column != null; column = column.next) {
      if (column.index == index) {
        return column;
      }
    }
    if (encodedRow != null
        && RowCodec.decodeColumn(encodedRow, index) instanceof Value.Int64(long value)) {
      firstEscrowColumn = new EscrowColumn(index, value, firstEscrowColumn);
      return firstEscrowColumn;
    }
    return null;
  }

  EscrowColumn getEscrowColumn(int index) {
    return requireNonNull(findEscrowColumn(index));
  }

  /** Returns the row as it would be after an attempt's adds. */
  byte[] previewAdds(PendingWrite.Adds adds) {
    return adds.applyTo(requireNonNull(encodedRow));
  }

  /** Commits an attempt's adds and returns the new row. */
  byte[] commitAdds(PendingWrite.Adds adds) {
    for (Reservation own = adds.getFirst(); own != null; own = own.next) {
      getEscrowColumn(own.columnIndex).commit(own);
    }
    encodedRow = previewAdds(adds);
    return encodedRow;
  }

  void releaseAdds(PendingWrite.Adds adds) {
    for (Reservation own = adds.getFirst(); own != null; own = own.next) {
      getEscrowColumn(own.columnIndex).release(own);
    }
  }
}
