package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import org.jspecify.annotations.Nullable;

/** Scans an index on a snapshot: it reads the index's state, its entries, and then each row. */
final class SnapshotLookup {
  private final TableLayout layout;
  private final RowCommand.Scan scan;
  private @Nullable IndexPage page;

  SnapshotLookup(TableLayout layout, RowCommand.Scan scan) {
    this.layout = layout;
    this.scan = scan;
  }

  SnapshotRead readState() {
    String subject = requireNonNull(layout.getIndexes().findIndex(scan.key())).describe();
    return SnapshotRead.ofBuiltIndex(IndexKeys.toStateKey(scan.key()), subject)
        .withContinuation(this::readEntries);
  }

  private SnapshotRead readEntries() {
    return new SnapshotRead(
            scan.toEntryScan().toQuery(),
            (entries, resumeKey) -> {
              page = new IndexPage(layout, scan, new ScanPage(entries, resumeKey));
              return encodeIfComplete();
            })
        .withContinuation(this::readNextRow);
  }

  private @Nullable SnapshotRead readNextRow() {
    IndexPage rows = requireNonNull(page);
    byte[] rowKey = rows.findNextRowKey();
    return rowKey == null
        ? null
        : SnapshotRead.ofKey(rowKey, this::addRow)
            .withContinuation(this::readNextRow)
            .withRetainedBytes(rows.getEntryBytes() + rows.getRowBytes());
  }

  private byte[] addRow(byte @Nullable [] row) {
    requireNonNull(page).addRow(row);
    return encodeIfComplete();
  }

  private byte[] encodeIfComplete() {
    IndexPage rows = requireNonNull(page);
    return rows.findNextRowKey() == null
        ? scan.encodeResult(rows.toScanPage())
        : CommandResults.EMPTY;
  }
}
