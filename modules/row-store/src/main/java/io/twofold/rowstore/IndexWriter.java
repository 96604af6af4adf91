package io.twofold.rowstore;

import io.twofold.model.ErrorCode;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the changes of a row's index entries to the attempt that writes the row (R110). */
final class IndexWriter {
  private final RowParticipant participant;

  private record EntryChange(IndexLayout index, RowHold hold, byte[] afterImage) {}

  IndexWriter(RowParticipant participant) {
    this.participant = participant;
  }

  /**
   * Changes nothing and returns false if the branch must wait for a lock. Null is an absent row.
   */
  boolean writeEntries(
      RowBranch branch,
      TableLayout layout,
      byte[] rowKey,
      byte @Nullable [] oldRow,
      byte @Nullable [] newRow)
      throws Rejection {
    int clusterVersion = participant.getStore().loop().getClusterVersion();
    List<EntryChange> changes = new ArrayList<>();
    for (IndexLayout index : layout.getIndexes().getAll()) {
      byte[] oldValueKey = encodeValueKey(index, rowKey, oldRow);
      byte[] newValueKey = encodeValueKey(index, rowKey, newRow);
      if (Arrays.equals(oldValueKey, newValueKey)) {
        continue;
      }
      if (newValueKey != null && !index.admitsEntry(newValueKey, clusterVersion)) {
        throw new Rejection(ErrorCode.TOO_LARGE, index.describeOversizeRow(rowKey));
      }
      String spellingError = newRow == null ? null : index.findSpellingError(rowKey, newRow);
      if (spellingError != null) {
        throw new Rejection(ErrorCode.TYPE_MISMATCH, spellingError);
      }
      // A row that is older than its index may be too large to have an entry.
      boolean hasOldEntry = oldValueKey != null && index.fitsLimit(oldValueKey);
      if (!lockEntry(
              branch, index, hasOldEntry ? oldValueKey : null, rowKey, RowHold.DELETION, changes)
          || !lockEntry(branch, index, newValueKey, rowKey, IndexKeys.getEntryValue(), changes)) {
        return false;
      }
    }
    for (EntryChange change : changes) {
      if (!change.hold.isWriting()) {
        int byteCount = change.hold.getRow().getKey().length + IndexKeys.getEntryValue().length;
        branch.writtenBytes += byteCount;
        branch.changeBytes += byteCount;
      }
      change.hold.afterImage = change.afterImage;
      if (change.index.isEnforced() && change.afterImage.length > 0) {
        branch.addUncheckedWrite(change.hold);
      }
    }
    return true;
  }

  private byte @Nullable [] encodeValueKey(IndexLayout index, byte[] rowKey, byte @Nullable [] row)
      throws Rejection {
    try {
      return row == null ? null : index.encodeValueKey(rowKey, row);
    } catch (RuntimeException e) {
      throw Rejection.ofDefect(participant.getStore().loop(), e);
    }
  }

  /** Takes the locks that lookups conflict with (R111), unless {@code valueKey} is null. */
  private boolean lockEntry(
      RowBranch branch,
      IndexLayout index,
      byte @Nullable [] valueKey,
      byte[] rowKey,
      byte[] afterImage,
      List<EntryChange> changes) {
    if (valueKey == null) {
      return true;
    }
    byte[] entryKey = IndexKeys.toEntryKey(valueKey, rowKey);
    LockTable lockTable = participant.getLockTable();
    if (!participant.getScannedRanges().lockForWrite(branch, entryKey, branch)
        || lockTable.acquire(branch, valueKey, LockMode.INTENTION, branch) == null) {
      return false;
    }
    RowHold hold = (RowHold) lockTable.acquire(branch, entryKey, LockMode.EXCLUSIVE, branch);
    return hold != null && changes.add(new EntryChange(index, hold, afterImage));
  }
}
