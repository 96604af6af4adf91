package io.twofold.rowstore;

import io.twofold.rowstore.format.RowCodec;
import io.twofold.transaction.lock.Hold;
import org.jspecify.annotations.Nullable;

/** An attempt's uncommitted change to a row: the store state of its {@link Hold}. */
sealed interface PendingWrite {
  /** The whole new row under an exclusive lock, or null for a deletion. */
  record AfterImage(byte @Nullable [] row) implements PendingWrite {}

  /** Adds that were made under an escrow lock: a list of reservations, one for each column. */
  final class Adds implements PendingWrite {
    private @Nullable Reservation first;

    @Nullable Reservation getFirst() {
      return first;
    }

    /** Returns the reservation for a column, which is empty if it is new. */
    Reservation getOrAddReservation(int columnIndex) {
      for (Reservation own = first; own != null; own = own.next) {
        if (own.columnIndex == columnIndex) {
          return own;
        }
      }
      first = new Reservation(columnIndex, first);
      return first;
    }

    /** Returns {@code row}, which stores a number for each added column, after the adds. */
    byte[] applyTo(byte[] row) {
      int columnCount = 0;
      for (Reservation own = first; own != null; own = own.next) {
        columnCount = Math.max(columnCount, own.columnIndex + 1);
      }
      long[] deltas = new long[columnCount];
      for (Reservation own = first; own != null; own = own.next) {
        deltas[own.columnIndex] = own.sum;
      }
      return RowCodec.addToColumns(row, deltas);
    }
  }

  /** Returns a loaded row as the holder sees it, with its own writes, or null if it is absent. */
  static byte @Nullable [] readOwnRow(Hold hold) {
    LockedRow row = LockedRow.getOrCreate(hold);
    return switch ((PendingWrite) hold.getStoreState()) {
      case null -> row.getEncodedRow();
      case AfterImage image -> image.row;
      case Adds adds -> row.previewAdds(adds);
    };
  }

  /** Discards the holder's change, if it has one. */
  static void discardWrite(Hold hold) {
    if (hold.getStoreState() instanceof Adds adds) {
      LockedRow.getOrCreate(hold).releaseAdds(adds);
    }
    hold.setStoreState(null);
  }

  /**
   * Returns about the length of {@link #readOwnRow} without building it, or 0 if none is loaded.
   */
  static int measureOwnRow(Hold hold) {
    byte[] row = null;
    if (hold.getStoreState() instanceof AfterImage image) {
      row = image.row;
    } else if (hold.getLock().getStoreState() instanceof LockedRow lockedRow) {
      row = lockedRow.getEncodedRow();
    }
    return row == null ? 0 : row.length;
  }
}
