package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads one shard's page of a scan, with the attempt's own writes. */
final class RowScanner {
  private RowScanner() {}

  /** Reads the first rows of a range. Both callbacks are always asynchronous. */
  static void readPage(
      ReplicatedStore store,
      RowBranch branch,
      TableLayout layout,
      RowCommand.Scan scan,
      Consumer<ScanPage> onRead,
      Consumer<Rejection> onRejected) {
    NavigableMap<byte[], RowHold> ownWrites = new TreeMap<>(Arrays::compareUnsigned);
    for (RowHold hold = null;
        (hold = (RowHold) branch.findNextHoldIn(scan.fromKey(), scan.toKey(), hold)) != null; ) {
      if (hold.isWriting()) {
        ownWrites.put(hold.getLock().getKey(), hold);
      }
    }
    // Each own write may delete a row.
    int maxCount = scan.getExaminedRowCount() + ownWrites.size();
    Consumer<List<Entry>> onEntries =
        entries -> {
          if (branch.isActive()) {
            boolean isCut = entries.size() == maxCount || countBytes(entries) >= scan.maxBytes();
            byte[] resumeKey =
                isCut ? ScanPage.getResumeKey(entries.getLast().key(), scan.reverse()) : null;
            ownWrites
                .keySet()
                .removeIf(key -> !ScanPage.isExamined(key, resumeKey, scan.reverse()));
            List<Entry> rows = applyOwnWrites(entries, ownWrites, scan.reverse());
            ScanPage page;
            try {
              page = scan.createPage(layout, rows, resumeKey);
            } catch (RuntimeException e) {
              onRejected.accept(Rejection.ofDefect(store.loop(), e));
              return;
            }
            onRead.accept(page);
          }
        };
    store.scanIfNeeded(
        new ShardView.Query(
            scan.fromKey(), scan.toKey(), scan.reverse(), maxCount, scan.maxBytes()),
        branch::isActive,
        onEntries);
  }

  private static List<Entry> applyOwnWrites(
      List<Entry> entries, NavigableMap<byte[], RowHold> ownWrites, boolean reverse) {
    if (ownWrites.isEmpty()) {
      return entries;
    }
    NavigableMap<byte[], Entry> rows = new TreeMap<>(ScanPage.getOrder(reverse));
    entries.forEach(entry -> rows.put(entry.key(), entry));
    RowEditor editor = new RowEditor();
    ownWrites.forEach(
        (key, hold) -> {
          byte[] row = hold.readOwnRow(editor);
          if (row == null) {
            rows.remove(key);
          } else {
            rows.put(key, new Entry(key, row));
          }
        });
    return List.copyOf(rows.values());
  }

  private static long countBytes(List<Entry> entries) {
    long byteCount = 0;
    for (Entry entry : entries) {
      byteCount += entry.key().length + entry.value().length;
    }
    return byteCount;
  }
}
