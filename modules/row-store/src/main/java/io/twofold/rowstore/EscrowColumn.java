package io.twofold.rowstore;

import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The pending adds on one int64 column of one row (R10).
 *
 * <p>Each attempt reserves the lowest and the highest running sum of its adds. The column tracks
 * the range of values that any subset of those attempts can produce, and keeps it within bounds.
 */
final class EscrowColumn {
  /** What an add may do, whichever other pending adds commit. */
  enum BoundCheck {
    GRANT,
    BELOW_MIN,
    ABOVE_MAX,
    /** The answer depends on other attempts. */
    WAIT
  }

  final int index;

  /** Another column of the row. */
  final @Nullable EscrowColumn next;

  private long lowestValue;
  private long highestValue;
  private int belowMinCount;
  private int aboveMaxCount;

  /** Whether an add waits for held rejections. New rejections then wait too, lest it starve. */
  private boolean isAddBlockedByRejection;

  EscrowColumn(int index, long value, @Nullable EscrowColumn next) {
    this.index = index;
    this.next = next;
    this.lowestValue = value;
    this.highestValue = value;
  }

  /** Decides whether an attempt may move its running sum to {@code newSum}. */
  BoundCheck evaluate(Reservation own, long newSum, long min, long max) {
    long lowestBase = lowestValue - own.lowestSum;
    long highestBase = highestValue - own.highestSum;
    boolean isBelowMin = compareSum(highestBase, newSum, min) < 0;
    if (isBelowMin || compareSum(lowestBase, newSum, max) > 0) {
      if (isAddBlockedByRejection) {
        return BoundCheck.WAIT;
      }
      return isBelowMin ? BoundCheck.BELOW_MIN : BoundCheck.ABOVE_MAX;
    }
    if ((newSum > own.highestSum && belowMinCount > 0)
        || (newSum < own.lowestSum && aboveMaxCount > 0)) {
      // A rejection is a read (R12), and this add could make it false.
      isAddBlockedByRejection = true;
      return BoundCheck.WAIT;
    }
    boolean isSafe =
        compareSum(lowestBase, newSum, min) >= 0 && compareSum(highestBase, newSum, max) <= 0;
    return isSafe ? BoundCheck.GRANT : BoundCheck.WAIT;
  }

  /** Moves a running sum that {@link #evaluate} granted. */
  void reserve(Reservation own, long newSum) {
    lowestValue += Math.min(own.lowestSum, newSum) - own.lowestSum;
    highestValue += Math.max(own.highestSum, newSum) - own.highestSum;
    own.setSum(newSum);
  }

  /** Counts a reservation that is older than this object. */
  void include(Reservation own) {
    lowestValue += own.lowestSum;
    highestValue += own.highestSum;
  }

  /** Returns whether {@code added} moves no value past a bound of {@code layout}, or of a long. */
  boolean fits(Reservation added, @Nullable TableLayout layout) {
    long min = layout == null ? Long.MIN_VALUE : layout.getMinInteger(index);
    long max = layout == null ? Long.MAX_VALUE : layout.getMaxInteger(index);
    return (added.lowestSum == 0 || compareSum(lowestValue, added.lowestSum, min) >= 0)
        && (added.highestSum == 0 || compareSum(highestValue, added.highestSum, max) <= 0);
  }

  /** Returns whether a pending add can change the value. */
  boolean hasPendingAdd() {
    return lowestValue != highestValue;
  }

  /** Keeps a rejection true until {@code own} is released. */
  void holdRejection(Reservation own, BoundCheck rejection) {
    own.rejection = rejection;
    countRejection(rejection, 1);
  }

  void release(Reservation own, boolean isCommitted) {
    long committedSum = isCommitted ? own.sum : 0;
    lowestValue += committedSum - own.lowestSum;
    highestValue += committedSum - own.highestSum;
    Invariants.check(lowestValue <= highestValue, "a reservation is released once");
    if (own.rejection != null) {
      Invariants.check(!isCommitted, "a rejected add is not committed");
      countRejection(own.rejection, -1);
    }
  }

  private void countRejection(BoundCheck rejection, int increment) {
    if (rejection == BoundCheck.BELOW_MIN) {
      belowMinCount += increment;
    } else {
      aboveMaxCount += increment;
    }
    Invariants.check(belowMinCount >= 0 && aboveMaxCount >= 0, "a rejection is released once");
    if (belowMinCount == 0 && aboveMaxCount == 0) {
      isAddBlockedByRejection = false;
    }
  }

  /** Returns whether {@code left + right} does not fit a long. */
  static boolean isSumOverflowing(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) < 0;
  }

  /** Compares the exact value of {@code left + right} with {@code bound}. */
  static int compareSum(long left, long right, long bound) {
    return isSumOverflowing(left, right) ? Long.signum(right) : Long.compare(left + right, bound);
  }
}
