package io.twofold.rowstore;

import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locks and reads one shard's page of a scan.
 *
 * <p>A scan of a partition, or of one value of an index, locks that. Any other locks only the keys
 * that its page covers. It finds their end by reading the page first, and reads again if anything
 * has committed by the time it has the lock. An index scan then locks and reads each entry's row.
 */
final class ScanExecution {

  private final RowParticipant participant;
  private final RowBranch branch;
  private final TableLayout layout;
  private final RowCommand.Scan scan;

  /** The rows of an index scan that stay charged until their page is complete. */
  private final List<RowHold> largeRowHolds = new ArrayList<>();

  /** Null until a range scan has found the end of its page. */
  private byte @Nullable [] lockKey;

  /** Where the locked range ends, unless it has the whole scan. */
  private byte @Nullable [] resumeKey;

  private @Nullable ScanPage page;
  private @Nullable IndexPage indexPage;
  private @Nullable Rejection rejection;
  private long commitCountAtRead;
  private boolean isLocked;

  /** {@code branch} runs when a call of {@link #advance} can get further than the last. */
  ScanExecution(
      RowParticipant participant, RowBranch branch, TableLayout layout, RowCommand.Scan scan) {
    this.participant = participant;
    this.branch = branch;
    this.layout = layout;
    this.scan = scan;
    this.lockKey = scan.isRangeScan() ? null : scan.key();
  }

  /** Returns the range of a whole table or index, whose lock key is its {@code prefix}. */
  static ScannedRanges.Range getCoarseRange(byte[] prefix) {
    return new ScannedRanges.Range(prefix, KeyCodec.getPrefixEnd(prefix), prefix);
  }

  RowCommand.Scan getScan() {
    return scan;
  }

  /** Returns the page, or null if the scan must wait for a lock or a read. */
  @Nullable ScanPage advance(RowLoader loader) throws Rejection {
    ScanPage lockedPage = lockPage();
    if (lockedPage == null || !scan.isIndexScan()) {
      return lockedPage;
    }
    IndexPage rows = indexPage;
    if (rows == null) {
      rows = new IndexPage(layout, scan, lockedPage);
      indexPage = rows;
      // The entries stay in memory through each wait for a row's lock.
      branch.loadedBytes += rows.getEntryBytes();
      if (!RowLoader.reserveLockedBytes(branch)) {
        return null;
      }
    }
    LockedRowMemory rowMemory = participant.getRowMemory();
    for (byte[] rowKey; (rowKey = rows.findNextRowKey()) != null; ) {
      RowHold hold = loader.lockAndLoadRow(branch, layout, rowKey, LockMode.SHARED);
      if (hold == null) {
        return null;
      }
      byte[] row = hold.readOwnRow(new RowEditor());
      if (!hold.isWriting() && hold.measureOwnRow() > rowMemory.getMaxRetainedBytes()) {
        largeRowHolds.add(hold);
      }
      try {
        rows.addRow(row);
      } catch (RuntimeException e) {
        throw Rejection.ofDefect(participant.getStore().loop(), e);
      }
    }
    branch.loadedBytes -= rows.getEntryBytes();
    largeRowHolds.forEach(hold -> rowMemory.unloadLargeRow(branch, hold));
    return rows.toScanPage();
  }

  /** Like {@link #advance}, but returns the entries of an index instead of their rows. */
  @Nullable ScanPage lockPage() throws Rejection {
    if (rejection != null) {
      throw rejection;
    }
    if (lockKey == null) {
      if (page == null) {
        readPage();
        return null;
      }
      resumeKey = page.resumeKey();
      RowCommand.Scan covered = getCoveredScan();
      branch.loadedBytes += ScannedRanges.estimateRangeBytes(covered.fromKey(), covered.toKey());
      if (!RowLoader.reserveLockedBytes(branch)) {
        return null;
      }
      lockKey =
          participant
              .getScannedRanges()
              .add(
                  branch,
                  RowKeys.startRangeLockKey(scan.key()),
                  covered.fromKey(),
                  covered.toKey(),
                  getCoarseRange(scan.key()));
    }
    if (!isLocked) {
      if (participant.getLockTable().acquire(branch, lockKey, LockMode.SHARED, branch) == null) {
        page = null; // It is not charged to buffer_budget, and the wait can be long.
        return null;
      }
      isLocked = true;
      if (isValueAbsent()) {
        page = new ScanPage(List.of(), null);
      } else if (page == null || commitCountAtRead != participant.getCommitCount()) {
        readPage();
        return null;
      }
    }
    return page;
  }

  private boolean isValueAbsent() {
    return scan.isIndexScan()
        && !scan.isRangeScan()
        && !participant.getIndexes().mayContainValue(scan.key())
        && !branch.isWritingIn(scan.fromKey(), scan.toKey());
  }

  private RowCommand.Scan getCoveredScan() {
    RowCommand.Scan stored = scan.isIndexScan() ? scan.toEntryScan() : scan;
    return resumeKey == null ? stored : stored.endAt(resumeKey);
  }

  private void readPage() {
    commitCountAtRead = participant.getCommitCount();
    RowScanner.readPage(
        participant.getStore(),
        branch,
        layout,
        getCoveredScan(),
        read -> {
          page = read.resumeKey() == null ? new ScanPage(read.entries(), resumeKey) : read;
          branch.run();
        },
        failure -> {
          rejection = failure;
          branch.run();
        });
  }
}
