package io.twofold.model;

/** The cause of a status other than COMMITTED. Ordinals are stored, so add constants at the end. */
public enum ErrorCode {
  // ABORTED. TYPE_MISMATCH and TOO_LARGE are INVALID when the request alone shows them.
  BOUND_VIOLATED,
  CHECK_FAILED,
  NOT_FOUND,
  ALREADY_EXISTS,
  TYPE_MISMATCH,
  TOO_LARGE,
  ROLLED_BACK,
  RESOLVED,
  // RETRY. UNAVAILABLE is also the code of UNKNOWN.
  DEADLOCK,
  LOCK_TIMEOUT,
  LOCK_LOST,
  LEASE_EXPIRED,
  OVERLOADED,
  UNAVAILABLE,
  // The statuses of the same name.
  ID_CONFLICT,
  EXPIRED,
  UNDECIDED,
  // INVALID.
  MALFORMED,
  UNKNOWN_TABLE,
  UNKNOWN_COLLECTION,
  UNKNOWN_COLUMN,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  // INVALID for a change with a token, and RETRY for one without.
  STALE_CHANGE,

  // RETRY, on another snapshot.
  SNAPSHOT_LOST,

  // INVALID. Unlike after STALE_CHANGE, sending it with a new token would apply it twice.
  CHANGE_UNDONE,

  // INVALID, or UNKNOWN after a send that may have applied. The client must connect again.
  HISTORY_CHANGED,

  // INVALID.
  UNKNOWN_INDEX,

  // In a client, any code of a later release. The status still tells the caller what to do.
  UNRECOGNIZED
}
