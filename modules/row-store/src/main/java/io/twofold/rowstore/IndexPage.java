package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.ScanPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a page of index entries into one shard's page of their rows, each under its entry's key.
 */
final class IndexPage {
  private final TableLayout layout;
  private final RowCommand.Scan scan;
  private final ScanPage entries;
  private final List<ReplicatedStore.Entry> rows = new ArrayList<>();
  private final long entryBytes;
  private int examinedCount;
  private long examinedBytes;
  private long rowBytes;

  IndexPage(TableLayout layout, RowCommand.Scan scan, ScanPage entries) {
    this.layout = layout;
    this.scan = scan;
    this.entries = entries;
    this.entryBytes = entries.estimateHeapBytes();
  }

  /** Returns the memory of the listed entries. */
  long getEntryBytes() {
    return entryBytes;
  }

  /** Returns the size of the selected rows so far. */
  long getRowBytes() {
    return rowBytes;
  }

  /**
   * Returns the key of the row that {@link #addRow} needs next, or null if the page is complete.
   */
  byte @Nullable [] findNextRowKey() {
    return examinedCount == entries.entries().size()
            || rows.size() > scan.maxRowCount()
            || examinedBytes > scan.maxBytes()
        ? null
        : IndexKeys.toRowKey(entries.entries().get(examinedCount).key());
  }

  /** {@code row} is null only if another program has deleted it from an external database. */
  void addRow(byte @Nullable [] row) {
    byte[] entryKey = entries.entries().get(examinedCount++).key();
    if (row == null) {
      return;
    }
    examinedBytes += entryKey.length + row.length;
    RowFilter filter = scan.filter();
    if (filter == null
        || filter.matchesRow(
            layout, new ReplicatedStore.Entry(IndexKeys.toRowKey(entryKey), row))) {
      rows.add(new ReplicatedStore.Entry(entryKey, row));
      rowBytes += row.length;
    }
  }

  ScanPage toScanPage() {
    byte[] resumeKey =
        examinedCount == entries.entries().size()
            ? entries.resumeKey()
            : ScanPage.getResumeKey(entries.entries().get(examinedCount - 1).key(), scan.reverse());
    return scan.cutBeforeLargeRow(new ScanPage(rows, resumeKey));
  }
}
