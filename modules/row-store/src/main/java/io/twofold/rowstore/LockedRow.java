package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.lock.Lock;
import io.twofold.transaction.lock.LockMode;
import org.jspecify.annotations.Nullable;

/**
 * A locked key with its committed row and pending adds. It keeps the row in memory, so that a
 * commit never waits for a read.
 *
 * <p>While one attempt alone adds to the row, its reservations say all there is to know. {@link
 * EscrowColumn}s are made once a second attempt adds, or an add is rejected.
 */
final class LockedRow extends Lock {
  /** See {@link ReplicatedStore#getCacheHint}. */
  long cacheHint;

  /** What {@link LockedRowMemory} has charged to this lock rather than to an attempt. */
  int chargedBytes;

  private boolean isLoaded;
  private byte @Nullable [] value;

  /** The altered version of the table, modulo 2^32, when a command last asked for the row. */
  private int alteredVersion;

  /** The only hold with reservations, while there is no escrow column. */
  private @Nullable RowHold soleAdder;

  /** If there is an escrow column, there is one for each reservation. */
  private @Nullable EscrowColumn firstEscrowColumn;

  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the committed row, or null if it is absent. */
  byte @Nullable [] getValue() {
    return value;
  }

  /** The row must be loaded and present. */
  StoreRestrictions.PinnedRow toPinnedRow() {
    return new StoreRestrictions.PinnedRow(requireNonNull(value), alteredVersion);
  }

  /** Reads what a commit uses, and returns a checksum. */
  int preload() {
    return getKey().length
        + (value == null ? 0 : value.length)
        + (firstEscrowColumn == null ? 0 : firstEscrowColumn.index);
  }

  /** Accepts the result of a read, unless an earlier read or a commit has supplied the row. */
  void load(byte @Nullable [] storedRow) {
    if (!isLoaded) {
      replace(storedRow);
    }
  }

  /** Returns whether the row was loaded before the alteration with {@code newAlteredVersion}. */
  private boolean isOlder(long newAlteredVersion) {
    return alteredVersion != (int) newAlteredVersion;
  }

  /** Returns whether the row was loaded before an attachment, which may have replaced it. */
  boolean predatesAttachment(long attachedVersion) {
    return attachedVersion > 0 && (int) attachedVersion - alteredVersion > 0;
  }

  /**
   * Drops a row that was loaded before an alteration of its table, which may have accepted another
   * program's rows. The row stays while adds may be pending, whose commit overwrites those.
   */
  void unloadIfOlder(long newAlteredVersion, RowHold hold) {
    if (!isOlder(newAlteredVersion)) {
      return;
    }
    boolean mayHaveAdds =
        hold.getMode() == LockMode.ESCROW
            ? soleAdder != null || firstEscrowColumn != null
            : hold.firstReservation != null;
    if (!mayHaveAdds) {
      alteredVersion = (int) newAlteredVersion;
      isLoaded = false;
      value = null;
    }
  }

  /** Drops a row above {@code maxBytes} that no add depends on, and returns whether it did. */
  boolean unloadIfLarger(int maxBytes) {
    if (value == null
        || value.length <= maxBytes
        || soleAdder != null
        || firstEscrowColumn != null) {
      return false;
    }
    isLoaded = false;
    value = null;
    return true;
  }

  /** Replaces the committed row, or deletes it. No add may be pending. */
  void replace(byte @Nullable [] newRow) {
    Invariants.check(soleAdder == null, "a replaced row has no pending add");
    for (EscrowColumn column = firstEscrowColumn; column != null; column = column.next) {
      Invariants.check(!column.hasPendingAdd(), "a replaced row has no pending add");
    }
    isLoaded = true;
    value = newRow;
    firstEscrowColumn = null;
  }

  /** Replaces the committed row with one that also stores the defaults of newer columns. */
  void extend(byte[] extendedRow) {
    value = extendedRow;
  }

  /** Returns whether the reservations of {@code hold} are all that an add must respect. */
  @SuppressWarnings("ReferenceEquality")
  boolean isUncontendedFor(RowHold hold) {
    return firstEscrowColumn == null && (soleAdder == null || soleAdder == hold);
  }

  void setSoleAdder(RowHold hold) {
    soleAdder = hold;
  }

  /** Returns the escrow state of an int64 column. {@code columns} views the committed row. */
  EscrowColumn getOrAddEscrowColumn(int index, EncodedValues columns) {
    Reservation soleReservations = soleAdder == null ? null : soleAdder.firstReservation;
    soleAdder = null;
    for (Reservation own = soleReservations; own != null; own = own.next) {
      addEscrowColumn(own.columnIndex, columns).include(own);
    }
    EscrowColumn column = findEscrowColumn(index);
    return column != null ? column : addEscrowColumn(index, columns);
  }

  /** Commits the adds of {@code hold}, which is about to be released. They give {@code newRow}. */
  void commitAdds(RowHold hold, ByteWriter newRow) {
    releaseAdds(hold, true);
    isLoaded = isShared();
    value = isLoaded ? newRow.toByteArray() : null;
  }

  void releaseAdds(RowHold hold, boolean isCommitted) {
    if (firstEscrowColumn == null) {
      Invariants.check(hold.equals(soleAdder), "a reservation is released once");
      soleAdder = null;
    } else {
      for (Reservation own = hold.firstReservation; own != null; own = own.next) {
        requireNonNull(findEscrowColumn(own.columnIndex)).release(own, isCommitted);
      }
    }
    hold.firstReservation = null;
  }

  private @Nullable EscrowColumn findEscrowColumn(int index) {
    EscrowColumn column = firstEscrowColumn;
    while (column != null && column.index != index) {
      column = column.next;
    }
    return column;
  }

  private EscrowColumn addEscrowColumn(int index, EncodedValues columns) {
    firstEscrowColumn = new EscrowColumn(index, columns.getInteger(index), firstEscrowColumn);
    return firstEscrowColumn;
  }
}
