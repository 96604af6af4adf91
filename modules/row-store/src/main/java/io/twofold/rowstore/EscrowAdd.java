package io.twofold.rowstore;

import io.twofold.model.Column;
import io.twofold.model.Value;
import io.twofold.rowstore.EscrowColumn.BoundCheck;
import io.twofold.rowstore.format.TableLayout;

/**
 * One add under an escrow lock. Its columns are reserved all together or not at all (R10).
 *
 * @param row a loaded row
 * @param ownAdds the attempt's earlier adds on the row
 */
record EscrowAdd(TableLayout layout, RowCommand.Add add, LockedRow row, PendingWrite.Adds ownAdds) {
  /** Returns whether the row is present and stores a number for every column of the add. */
  boolean hasOperands() {
    for (ColumnValue delta : add.deltas()) {
      if (row.findEscrowColumn(delta.index()) == null) {
        return false;
      }
    }
    return row.getEncodedRow() != null;
  }

  /** Returns whether a running sum would not fit a long, which only an exclusive lock can serve. */
  boolean isRunningSumOverflowing() {
    for (ColumnValue delta : add.deltas()) {
      if (EscrowColumn.isSumOverflowing(getReservation(delta).sum, delta.value().asLong())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an add that has its operands can now be granted or rejected. */
  boolean isDecidable() {
    boolean mustWait = false;
    for (ColumnValue delta : add.deltas()) {
      BoundCheck check = evaluateDelta(delta);
      if (check == BoundCheck.BELOW_MIN || check == BoundCheck.ABOVE_MAX) {
        return true;
      }
      mustWait |= check == BoundCheck.WAIT;
    }
    return !mustWait;
  }

  /** Reserves a decidable add, or holds its rejection. */
  void reserve() throws Rejection {
    for (ColumnValue delta : add.deltas()) {
      BoundCheck check = evaluateDelta(delta);
      if (check == BoundCheck.BELOW_MIN || check == BoundCheck.ABOVE_MAX) {
        row.getEscrowColumn(delta.index()).holdRejection(getReservation(delta), check);
        throw RowEvaluator.rejectAdd(layout, add, delta, describeViolation(delta, check));
      }
    }
    for (ColumnValue delta : add.deltas()) {
      Reservation reservation = getReservation(delta);
      row.getEscrowColumn(delta.index())
          .reserve(reservation, reservation.sum + delta.value().asLong());
    }
  }

  private BoundCheck evaluateDelta(ColumnValue delta) {
    Reservation reservation = getReservation(delta);
    return row.getEscrowColumn(delta.index())
        .evaluate(
            reservation,
            reservation.sum + delta.value().asLong(),
            layout.getMinInteger(delta.index()),
            layout.getMaxInteger(delta.index()));
  }

  private Reservation getReservation(ColumnValue delta) {
    return ownAdds.getOrAddReservation(delta.index());
  }

  private String describeViolation(ColumnValue delta, BoundCheck check) {
    Column column = layout.getValueColumns().get(delta.index());
    Value bound = check == BoundCheck.BELOW_MIN ? column.min() : column.max();
    if (bound == null) {
      return "would overflow " + column.describeType();
    }
    return (check == BoundCheck.BELOW_MIN ? "would go below its min " : "would go above its max ")
        + bound.describe();
  }
}
