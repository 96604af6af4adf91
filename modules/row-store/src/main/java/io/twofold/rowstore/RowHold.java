package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.rowstore.format.RowEditor;
import io.twofold.runtime.HeapFootprint;
import io.twofold.transaction.lock.Hold;
import org.jspecify.annotations.Nullable;

/** An attempt's lock on a key, with its uncommitted change: an after-image, adds, or neither. */
final class RowHold extends Hold {
  /** The after-image of a deletion. A stored row is never empty. */
  static final byte[] DELETION = {};

  private static final int BYTES_PER_RESERVATION = 40;

  /** The whole new row, under an exclusive lock. */
  byte @Nullable [] afterImage;

  /** The adds that were made under an escrow lock, in the order of their columns. */
  @Nullable Reservation firstReservation;

  /** This row's part of {@link RowBranch#loadedBytes}. */
  int loadedBytes;

  static int estimateHeapBytes(byte @Nullable [] row) {
    return row == null ? 0 : (int) HeapFootprint.estimateBytes(row.length);
  }

  LockedRow getRow() {
    return (LockedRow) getLock();
  }

  @Nullable RowHold getNextHold() {
    return (RowHold) getNext();
  }

  boolean isWriting() {
    return afterImage != null || firstReservation != null;
  }

  @Nullable Reservation findReservation(int columnIndex) {
    Reservation own = firstReservation;
    while (own != null && own.columnIndex != columnIndex) {
      own = own.next;
    }
    return own;
  }

  /** Returns the reservation for a column, which is empty if it is new. */
  Reservation getOrAddReservation(int columnIndex) {
    Reservation own = findReservation(columnIndex);
    if (own == null) {
      own = new Reservation(columnIndex);
      firstReservation = own.insertInto(firstReservation);
    }
    return own;
  }

  /** Returns a loaded row as the holder sees it, with its own writes, or null if it is absent. */
  byte @Nullable [] readOwnRow(RowEditor editor) {
    if (afterImage != null) {
      return afterImage.length == 0 ? null : afterImage;
    }
    byte[] row = getRow().getValue();
    return firstReservation == null
        ? row
        : firstReservation.applyAll(requireNonNull(row), editor.clearOutput()).toByteArray();
  }

  /** Returns about the length of {@link #readOwnRow} without building it, or 0 if unloaded. */
  int measureOwnRow() {
    byte[] row = afterImage != null ? afterImage : getRow().getValue();
    return row == null ? 0 : row.length;
  }

  /** Returns the memory of the uncommitted change. */
  int measureChange() {
    int byteCount = afterImage == null ? 0 : afterImage.length;
    for (Reservation own = firstReservation; own != null; own = own.next) {
      byteCount += BYTES_PER_RESERVATION;
    }
    return byteCount;
  }

  /** Returns the heap that the after-image occupies beyond its length. */
  int measurePadding() {
    return afterImage == null ? 0 : estimateHeapBytes(afterImage) - afterImage.length;
  }

  void discardWrite() {
    if (firstReservation != null) {
      getRow().releaseAdds(this, false);
    }
    afterImage = null;
  }
}
