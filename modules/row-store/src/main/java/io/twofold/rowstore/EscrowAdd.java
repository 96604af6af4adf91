package io.twofold.rowstore;

import io.twofold.model.Bounds;
import io.twofold.model.Value;
import io.twofold.rowstore.EscrowColumn.BoundCheck;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.TableLayout;
import java.util.function.BooleanSupplier;

/**
 * Decides the add that a {@link RowCommand} shows, under an escrow lock on a loaded row. Its
 * columns are reserved all together or not at all (R10). {@link #openOperands} comes first.
 */
final class EscrowAdd {
  /** Stands for the reservation of an attempt that has none. It is never changed. */
  private static final Reservation NO_RESERVATION = new Reservation(-1);

  private final RowCommand add;
  private final EncodedValues deltas;
  private final EncodedValues columns = new EncodedValues();

  EscrowAdd(RowCommand add) {
    this.add = add;
    this.deltas = add.getValues();
  }

  /** Returns whether the row is present and stores a number for every column of the add. */
  boolean openOperands(LockedRow row) {
    byte[] value = row.getValue();
    if (value == null) {
      return false;
    }
    columns.wrapRow(value);
    for (int position = 0; position < deltas.count(); position++) {
      if (!columns.isInteger(deltas.getColumnIndex(position))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a running sum would not fit a long, which only an exclusive lock can serve. */
  boolean isRunningSumOverflowing(RowHold hold) {
    for (int position = 0; position < deltas.count(); position++) {
      if (EscrowColumn.isSumOverflowing(getOwn(hold, position).sum, deltas.getInteger(position))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reserves the add and returns true, or rejects it, or returns false if it must wait.
   *
   * @param holdsRejection whether a rejection must stay true, because a client may see it
   */
  boolean reserve(TableLayout layout, RowHold hold, boolean holdsRejection) throws Rejection {
    LockedRow row = hold.getRow();
    boolean isAlone = row.isUncontendedFor(hold) && fitsCommittedRow(layout, hold);
    if (!isAlone) {
      int position = findDecisiveDelta(layout, hold);
      if (position >= 0) {
        BoundCheck check = evaluateDelta(layout, hold, position);
        if (check == BoundCheck.WAIT) {
          return false;
        }
        int index = deltas.getColumnIndex(position);
        if (holdsRejection) {
          row.getOrAddEscrowColumn(index, columns)
              .holdRejection(hold.getOrAddReservation(index), check);
        }
        throw RowEvaluator.rejectAdd(
            layout, add, position, describeViolation(layout, index, check));
      }
    }
    for (int position = 0; position < deltas.count(); position++) {
      int index = deltas.getColumnIndex(position);
      Reservation own = hold.getOrAddReservation(index);
      long newSum = own.sum + deltas.getInteger(position);
      if (isAlone) {
        own.setSum(newSum);
        row.setSoleAdder(hold);
      } else {
        row.getOrAddEscrowColumn(index, columns).reserve(own, newSum);
      }
    }
    return true;
  }

  /**
   * Returns a test of whether the add need not wait any longer, which has a copy of the command. An
   * exclusive holder may delete the row or set a column to null meanwhile.
   */
  BooleanSupplier createResumeCondition(TableLayout layout, RowHold hold) {
    EscrowAdd copy = new EscrowAdd(add.copy());
    return () -> {
      int position = copy.openOperands(hold.getRow()) ? copy.findDecisiveDelta(layout, hold) : -1;
      return position < 0 || copy.evaluateDelta(layout, hold, position) != BoundCheck.WAIT;
    };
  }

  private boolean fitsCommittedRow(TableLayout layout, RowHold hold) {
    for (int position = 0; position < deltas.count(); position++) {
      int index = deltas.getColumnIndex(position);
      long value = columns.getInteger(index);
      long newSum = getOwn(hold, position).sum + deltas.getInteger(position);
      if (EscrowColumn.isSumOverflowing(value, newSum)
          || !layout.allowsInteger(index, value + newSum)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the position of the first delta that is rejected, else of one that waits, else -1. */
  private int findDecisiveDelta(TableLayout layout, RowHold hold) {
    int waitingPosition = -1;
    for (int position = 0; position < deltas.count(); position++) {
      BoundCheck check = evaluateDelta(layout, hold, position);
      if (check == BoundCheck.WAIT) {
        waitingPosition = position;
      } else if (check != BoundCheck.GRANT) {
        return position;
      }
    }
    return waitingPosition;
  }

  private BoundCheck evaluateDelta(TableLayout layout, RowHold hold, int position) {
    int index = deltas.getColumnIndex(position);
    Reservation own = getOwn(hold, position);
    return hold.getRow()
        .getOrAddEscrowColumn(index, columns)
        .evaluate(
            own,
            own.sum + deltas.getInteger(position),
            layout.getMinInteger(index),
            layout.getMaxInteger(index));
  }

  private Reservation getOwn(RowHold hold, int position) {
    Reservation own = hold.findReservation(deltas.getColumnIndex(position));
    return own != null ? own : NO_RESERVATION;
  }

  private static String describeViolation(TableLayout layout, int valueIndex, BoundCheck check) {
    Bounds bounds = layout.getValueBounds(valueIndex);
    Value bound = check == BoundCheck.BELOW_MIN ? bounds.min() : bounds.max();
    if (bound == null) {
      return "would overflow " + layout.getValueColumns().get(valueIndex).describeType();
    }
    return (check == BoundCheck.BELOW_MIN ? "would go below its min " : "would go above its max ")
        + bound.describe();
  }
}
