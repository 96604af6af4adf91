package io.twofold.postgres;

/** The column {@code guard_state} of {@code twofold_internal.tables}. */
enum GuardState {
  /** The table is served while its guard has the recorded version. */
  GUARDED,
  /** The table was found changed or moved. Only an attachment ends this state. */
  CHANGED,
  /**
   * An attachment has checked the rows. The table stays unreadable until a catalog records that
   * attachment, which ends all use of its cached rows.
   */
  ATTACHING
}
