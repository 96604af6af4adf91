package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** One page of a range: the database's rows, overlaid with dirty rows. Runs on a worker. */
final class MergedScan {
  private final RowRange range;
  private final int maxCount;
  private final int maxBytes;
  private final BooleanSupplier isCancelled;
  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;

  /** The page is incomplete if {@code isCancelled} has returned true. */
  MergedScan(RowRange range, int maxCount, int maxBytes, BooleanSupplier isCancelled) {
    this.range = range;
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.isCancelled = isCancelled;
  }

  ShardView.Page readPage(
      DatabaseLink link,
      RowDatabase.Snapshot snapshot,
      List<Catalog.Table> tables,
      List<Entry> dirtyRows)
      throws DatabaseException {
    for (Catalog.Table table : tables) {
      if (isFull()) {
        break;
      }
      RowRange tableRange = range.limitTo(table);
      Deque<Entry> overlay =
          dirtyRows.stream()
              .filter(row -> tableRange.contains(row.key()))
              .sorted(Comparator.comparing(Entry::key, range.getOrder()))
              .collect(Collectors.toCollection(ArrayDeque::new));
      snapshot.scan(
          tableRange,
          maxCount,
          link.createKeyFilter(table),
          isCancelled,
          stored -> mergeRow(stored, overlay));
      overlay.forEach(this::addRow);
    }
    return new ShardView.Page(entries, isFull());
  }

  /** Returns whether the page has room for more. */
  private boolean mergeRow(Entry stored, Deque<Entry> overlay) {
    boolean isReplaced = false;
    while (!overlay.isEmpty()
        && range.getOrder().compare(overlay.getFirst().key(), stored.key()) <= 0) {
      isReplaced = Arrays.equals(overlay.getFirst().key(), stored.key());
      addRow(overlay.removeFirst());
    }
    if (!isReplaced) {
      addRow(stored);
    }
    return !isFull();
  }

  private void addRow(Entry row) {
    if (row.value().length > 0 && !isFull()) {
      entries.add(row);
      byteCount += row.key().length + row.value().length;
    }
  }

  private boolean isFull() {
    return entries.size() >= maxCount || byteCount > maxBytes;
  }
}
