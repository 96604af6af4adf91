package io.twofold.transaction.lock;

import java.util.List;

/** Follows the conflicts of a {@link LockTable}. */
public interface ConflictListener {
  /**
   * Runs a few milliseconds after a change, and also periodically while the table has waiters.
   *
   * @param removed objects that an earlier call has added
   */
  void onConflicts(List<Conflict> removed, List<Conflict> added);
}
