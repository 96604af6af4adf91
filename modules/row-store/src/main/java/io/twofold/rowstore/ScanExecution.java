package io.twofold.rowstore;

import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.LockMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Locks and reads one shard's page of a scan.
 *
 * <p>A partition scan locks its partition. A table scan locks only the keys that its page covers.
 * It finds their end by reading the page first, and reads again if anything has committed by the
 * time it has the lock.
 */
final class ScanExecution {
  private final RowParticipant participant;
  private final RowBranch branch;
  private final TableLayout layout;
  private final RowCommand.Scan scan;

  /** Null until a table scan has found the end of its page. */
  private byte @Nullable [] lockKey;

  private byte[] endKey;
  private @Nullable ScanPage page;
  private long commitCountAtRead;
  private boolean isLocked;

  /** {@code branch} runs when a call of {@link #advance} can get further than the last. */
  ScanExecution(
      RowParticipant participant, RowBranch branch, TableLayout layout, RowCommand.Scan scan) {
    this.participant = participant;
    this.branch = branch;
    this.layout = layout;
    this.scan = scan;
    this.endKey = scan.toKey();
    ByteKey prefix = new ByteKey(scan.key());

    this.lockKey = prefix.equals(layout.getPrefix()) ? null : scan.key();
  }

  /** Returns the range of a whole table, whose lock key is the table's prefix. */
  static ScannedRanges.Range getTableRange(int tableId) {
    byte[] prefix = RowKeys.encodeTablePrefix(tableId);
    return new ScannedRanges.Range(prefix, KeyCodec.getPrefixEnd(prefix), prefix);
  }

  int getColumnCount() {
    return scan.columnCount();
  }

  /** Returns the page, or null if the scan must wait for a lock or a read. */
  @Nullable ScanPage advance() {
    if (lockKey == null) {
      if (page == null) {
        readPage();
        return null;
      }
      endKey = Objects.requireNonNullElse(page.resumeKey(), endKey);
      lockKey =
          participant
              .getScannedRanges()
              .add(
                  branch,
                  RowKeys.startRangeLockKey(scan.key()),
                  scan.fromKey(),
                  endKey,
                  getTableRange(RowKeys.decodeTableId(scan.key())));
    }
    if (!isLocked) {

      if (participant.getLockTable().acquire(branch, lockKey, LockMode.SHARED, branch) == null) {
        page = null; // It is not charged to buffer_budget, and the wait can be long.
        return null;
      }
      isLocked = true;
      if (page == null || commitCountAtRead != participant.getCommitCount()) {
        readPage();
        return null;
      }
    }
    return page;
  }

  private void readPage() {
    commitCountAtRead = participant.getCommitCount();
    RowScanner.readPage(
        participant.getStore(),
        branch,
        layout,
        scan.withToKey(endKey),
        read -> {
          boolean endsEarly = read.resumeKey() == null && !Arrays.equals(endKey, scan.toKey());
          page = endsEarly ? new ScanPage(read.entries(), endKey) : read;
          branch.run();
        });
  }
}
