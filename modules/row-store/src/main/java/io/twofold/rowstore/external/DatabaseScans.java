package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.model.Limits;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.ReadCancellation;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.ScanPage;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The scans that one leadership sends to the database, merged with its dirty rows. */
final class DatabaseScans {
  /** Decides whether and when a failed call is repeated. */
  interface FailureHandler {
    void onFailure(DatabaseException failure, RowDatabase.FenceCheck fenceCheck, Runnable retry);
  }

  private final ReplicatedStore store;
  private final ByteWindow.Share scanShare;
  private final DatabaseLink link;
  private final EventLoop loop;
  private final Flusher flusher;
  private final DirtySet dirtySet;
  private final PendingTables pendingTables;
  private final FailureHandler failureHandler;
  private int pendingScanCount;
  private volatile boolean areScansCancelled;

  DatabaseScans(
      ReplicatedStore store,
      DatabaseLink link,
      Flusher flusher,
      DirtySet dirtySet,
      PendingTables pendingTables,
      FailureHandler failureHandler) {
    this.store = store;
    this.link = link;
    this.loop = link.loop();
    this.flusher = flusher;
    this.dirtySet = dirtySet;
    this.pendingTables = pendingTables;
    this.failureHandler = failureHandler;
    this.scanShare = link.workers().scanWindow().openShare(loop);
    store.onClose(scanShare::close);
    store.onClose(() -> areScansCancelled = true);
  }

  int getPendingCount() {
    return pendingScanCount;
  }

  /** Reads a page once the node has memory for it, unless it is no longer needed by then. */
  void scan(ShardView.Query query, BooleanSupplier isNeeded, Consumer<List<Entry>> callback) {
    long reservedBytes =
        (long) Math.min(query.maxBytes(), ScanPage.MAX_BYTES) + Limits.MAX_ROW_BYTES;
    Runnable release = () -> scanShare.releaseBytes(reservedBytes);
    Runnable retry = () -> scan(query, isNeeded, callback);
    Consumer<List<Entry>> onPage =
        rows -> {
          // The callback may keep the page until the shard's earlier writes are durable.
          long keptBytes =
              Math.min(
                  reservedBytes,
                  rows.stream().mapToLong(row -> row.key().length + row.value().length).sum());
          scanShare.releaseBytes(reservedBytes - keptBytes);
          store.whenDurable(() -> scanShare.releaseBytes(keptBytes));
          callback.accept(rows);
        };
    pendingScanCount++;
    scanShare.reserveBytes(
        reservedBytes,
        () -> {
          pendingScanCount--;
          if (isNeeded.getAsBoolean()) {
            sendScan(query, isNeeded, onPage, release, retry);
          } else {
            release.run();
          }
        });
  }

  /** Runs either {@code callback} or {@code onUnread}, which {@code retry} may follow. */
  private void sendScan(
      ShardView.Query query,
      BooleanSupplier isNeeded,
      Consumer<List<Entry>> callback,
      Runnable onUnread,
      Runnable retry) {
    RowRange range = new RowRange(query.fromKey(), query.toKey(), query.isReversed());
    RowDatabase.Caller caller = link.createCaller();
    List<Catalog.Table> tables = range.listTables(caller.catalog());
    if (tables.isEmpty()) {
      loop.execute(() -> callback.accept(List.of()));
      return;
    }

    if (tables.stream().anyMatch(table -> pendingTables.isPending(table.id()))) {
      onUnread.run();
      loop.schedule(DatabaseReads.RETRY_DELAY_MS, retry);
      return;
    }
    List<Entry> dirtyRows = dirtySet.listRows(range);
    RowDatabase.FenceCheck fenceCheck = flusher.createFenceCheck();
    ReadCancellation cancellation = new ReadCancellation(loop, isNeeded);
    BooleanSupplier isCancelled = () -> areScansCancelled || cancellation.isCancelled();
    pendingScanCount++;
    link.submit(
        link.workers().scanners(),
        () -> {
          if (isCancelled.getAsBoolean()) {
            return new ShardView.Page(List.of(), true);
          }
          try (RowDatabase.Snapshot snapshot = link.getDatabase().openSnapshot(caller, tables)) {
            fenceCheck.requireIntact(snapshot.getFence());
            return new MergedScan(range, query.maxCount(), query.maxBytes(), isCancelled)
                .readPage(link, snapshot, tables, dirtyRows);
          }
        },
        page -> {
          pendingScanCount--;
          cancellation.stopPolling();
          if (isCancelled.getAsBoolean()) {
            onUnread.run();
          } else {
            callback.accept(page.entries());
          }
        },
        failure -> {
          pendingScanCount--;
          cancellation.stopPolling();
          onUnread.run();
          failureHandler.onFailure(failure, fenceCheck, retry);
        });
  }
}
