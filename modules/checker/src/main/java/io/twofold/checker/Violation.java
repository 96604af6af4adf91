package io.twofold.checker;

/** Evidence that a guarantee was broken. */
public record Violation(Kind kind, String description) {
  public enum Kind {
    /** No serial order that agrees with real time explains the reads. Includes partial reads. */
    CYCLE,
    /** A read showed a value that no committed transaction left behind. */
    DIRTY_READ,
    /** A read contradicted an earlier access of its own transaction. */
    INTERNAL_READ,
    /** An acknowledged write is missing or was overwritten unseen. */
    LOST_WRITE,
    /** Two reads disagree on the order of a list, or an element appears twice. */
    LIST_ORDER,
    /** A balance is not the sum of its adds. */
    CONSERVATION,
    /** A balance left its bounds. */
    BOUND,
    /** Rows had a duplicate in a unique index, or referenced an absent row. */
    CONSTRAINT,
    /** A transaction was rejected for a condition that never held while it ran. */
    FALSE_REJECTION,
    /** An id had two outcomes, or applied twice. */
    OUTCOME,
    /** Replaying the change feed does not give the live data. */
    FEED,
    /** A reply does not fit its request. */
    REPLY
  }

  @Override
  public String toString() {
    return kind + ": " + description;
  }
}
