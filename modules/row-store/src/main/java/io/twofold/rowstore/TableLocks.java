package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The locks of whole tables, which a scan takes when {@link ScannedRanges} has no room for it.
 *
 * <p>Writers take a table's intention lock only while that table has a holder or a waiter. The scan
 * that becomes the first gives the lock to those that have written already, so every writer of a
 * locked table holds its lock.
 */
final class TableLocks {
  private final LockTable lockTable;
  private final Collection<RowBranch> branches;

  /** The prefixes of all locked tables, and of some that no longer are. */
  private final Set<ByteKey> lockedPrefixes = new HashSet<>();

  /** {@code branches} is a view of all attempts on the shard. */
  TableLocks(LockTable lockTable, Collection<RowBranch> branches) {
    this.lockTable = lockTable;
    this.branches = branches;
  }

  /** Must directly precede each request for the shared lock of the table with {@code prefix}. */
  void prepareScan(ByteKey prefix) {
    if (!lockTable.isLocked(prefix)) {
      grantToWriters(prefix);
    }
  }

  /** Returns whether a write to the table may proceed; otherwise as {@link LockTable#acquire}. */
  boolean lockForWrite(RowBranch writer, ByteKey prefix, Runnable onGranted) {
    if (lockedPrefixes.isEmpty()) {
      return true;
    }
    if (!lockTable.isLocked(prefix)) {
      lockedPrefixes.remove(prefix);
      return true;
    }
    return lockTable.acquire(writer, prefix, LockMode.INTENTION, onGranted) != null;
  }

  /** Completes the locks of inherited attempts, whose records lack those granted after prepare. */
  void restore() {
    for (int tableId : listTableIdsInUse()) {
      ByteKey prefix = new ByteKey(RowKeys.encodeTablePrefix(tableId));
      if (lockTable.isLocked(prefix)) {
        grantToWriters(prefix);
      }
    }
  }

  /** Returns the ids of the tables in which any attempt holds a lock. */
  Set<Integer> listTableIdsInUse() {
    Set<Integer> tableIds = new TreeSet<>();
    for (RowBranch branch : branches) {
      for (Hold hold : branch.getHolds()) {
        tableIds.add(RowKeys.decodeTableId(hold.getLock().getKey().bytes()));
      }
    }
    return tableIds;
  }

  private void grantToWriters(ByteKey prefix) {
    lockedPrefixes.add(prefix);
    byte[] end = KeyCodec.getPrefixEnd(prefix.bytes());
    for (RowBranch branch : branches) {
      if (branch.isWritingIn(prefix.bytes(), end)) {
        requireNonNull(lockTable.acquire(branch, prefix, LockMode.INTENTION, () -> {}));
      }
    }
  }
}
