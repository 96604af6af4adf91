package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.Branch;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import org.jspecify.annotations.Nullable;

/** Brings locked rows into memory, and charges them to their attempt. */
final class RowLoader {
  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final LockTable lockTable;
  private final RowEditor editor;

  /** {@code editor} lends its buffer. */
  RowLoader(RowParticipant participant, StoreRestrictions restrictions, RowEditor editor) {
    this.store = participant.getStore();
    this.restrictions = restrictions;
    this.lockTable = participant.getLockTable();
    this.editor = editor;
  }

  private static long measureLockedBytes(RowBranch branch) {
    return branch.loadedBytes + (long) Branch.BYTES_PER_LOCK * branch.getHoldCount();
  }

  /** Returns false if that has ended the request for lack of memory. */
  static boolean reserveLockedBytes(RowBranch branch) {
    long missingBytes =
        measureLockedBytes(branch)
            + branch.changeBytes
            + branch.paddingBytes
            - branch.getDataBytes();
    return missingBytes <= 0 || branch.reserveData(missingBytes);
  }

  /**
   * Returns false while earlier adds keep a row that accepted rows may have replaced. If those
   * abort, an add to that row would overwrite the accepted one, so it waits for them.
   */
  boolean unloadOutdatedRow(RowBranch branch, TableLayout layout, RowHold hold) {
    LockedRow row = hold.getRow();
    row.unloadIfOlder(layout.getAlteredVersion(), hold);
    if (row.predatesAttachment(layout.getAttachedVersion())
        && restrictions.mayAcceptForeignRows()) {
      if (lockTable.acquire(branch, row.getKey(), LockMode.EXCLUSIVE, branch) == null) {
        return false;
      }
      row.unloadIfOlder(layout.getAlteredVersion(), hold);
    }
    return true;
  }

  /** Returns whether the row is in memory. If not, the branch continues once it is. */
  boolean loadRow(RowBranch branch, RowHold hold, ByteSlice key) {
    LockedRow row = hold.getRow();
    if (row.isLoaded()) {
      return true;
    }
    ByteWriter buffer = editor.clearOutput();
    switch (store.readFromMemory(key, buffer)) {
      case PRESENT -> acceptRow(branch, hold, buffer.toByteArray());
      case ABSENT -> acceptRow(branch, hold, null);
      case UNKNOWN -> readRow(branch, hold);
    }
    row.cacheHint = store.getCacheHint();
    return row.isLoaded();
  }

  private void readRow(RowBranch branch, RowHold hold) {
    LockedRow row = hold.getRow();
    store.getIfNeeded(
        row.getKey(),
        branch::isActive,
        storedRow -> {
          if (!branch.isActive()) {
            return;
          }
          acceptRow(branch, hold, storedRow);
          if (branch.isWaitingForRow) {
            branch.isWaitingForRow = false;
            branch.run();
          }
        });
    branch.isWaitingForRow = !row.isLoaded();
  }

  private static void acceptRow(RowBranch branch, RowHold hold, byte @Nullable [] storedRow) {
    hold.getRow().load(storedRow);
    branch.addLoadedBytes(hold, RowHold.estimateHeapBytes(storedRow));
  }

  /** Returns null if the branch must wait or has ended. */
  @Nullable RowHold lockAndLoadRow(
      RowBranch branch, TableLayout layout, byte[] key, LockMode mode) {
    RowHold hold = (RowHold) lockTable.acquire(branch, key, mode, branch);
    boolean isLoaded =
        hold != null
            && unloadOutdatedRow(branch, layout, hold)
            && (hold.afterImage != null || loadRow(branch, hold, ByteSlice.of(key)));
    return isLoaded && reserveLockedBytes(branch) ? hold : null;
  }
}
