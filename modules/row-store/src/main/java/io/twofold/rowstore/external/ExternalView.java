package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.ReadCancellation;
import io.twofold.rowstore.format.RowKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The view of a shard whose rows are external: a view of its replicated store, which has the dirty
 * rows, over a snapshot of the database. {@link OverwrittenRows} keeps later flushes out of the
 * view until that snapshot is open, or the view is closed.
 */
final class ExternalView implements ShardView {
  private static final int POLL_INTERVAL_MS = 10;
  private static final String CLOSED_CAUSE = "the view is closed";

  private final DatabaseLink link;
  private final ShardView localView;
  private final RowDatabase.Caller caller;

  /** The scans and the closing that wait for the snapshot, which serves one call at a time. */
  private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();

  /** By table id, why the snapshot lacks a table. */
  private final Map<Integer, String> tableProblems = new HashMap<>();

  private final CompletableFuture<Boolean> catalogConfirmation = new CompletableFuture<>();

  /** Is also read by the worker that opens the snapshot. */
  private volatile boolean isClosed;

  private @Nullable OverwrittenRows overwrittenRows;
  private boolean isBusy = true;
  private RowDatabase.@Nullable Snapshot snapshot;
  private List<Entry> overlayRows = List.of();
  private @Nullable String problem;

  /** {@code link} must have a loop that outlasts the leadership. */
  ExternalView(DatabaseLink link, ShardView localView) {
    this.link = link;
    this.localView = localView;
    this.caller = link.createCaller();
  }

  /** {@code fitsMemory} limits the bytes of the {@link OverwrittenRows}. */
  void open(Flusher flusher, PendingTables pendingTables, LongPredicate fitsMemory) {
    overwrittenRows = new OverwrittenRows(link, caller, flusher, fitsMemory);
    overwrittenRows.start();
    openSnapshot(pendingTables, overwrittenRows);
  }

  private void resumeFlusher() {
    if (overwrittenRows != null) {
      overwrittenRows.end();
      overwrittenRows = null;
    }
  }

  private void openSnapshot(PendingTables pendingTables, OverwrittenRows overwritten) {
    boolean isCatalogCurrent = link.getCatalog().version() == caller.catalog().version();
    if (isCatalogCurrent && pendingTables.hasUnexpiredWait()) {
      link.loop().schedule(POLL_INTERVAL_MS, () -> openSnapshot(pendingTables, overwritten));
      return;
    }
    List<Catalog.Table> tables = new ArrayList<>();
    for (Catalog.Table table : caller.catalog().tables().values()) {
      if (pendingTables.isPending(table.id())) {
        tableProblems.put(
            table.id(), link.describeProblem(pendingTables.describeProblem(table.id())));
      } else {
        tables.add(table);
      }
    }
    link.submit(
        link.workers().viewReaders(),
        () -> {
          if (isClosed) {
            throw new DatabaseException(CLOSED_CAUSE, null);
          }
          return link.getDatabase().openView(caller, tables);
        },
        opened -> {
          resumeFlusher();
          snapshot = opened;
          catalogConfirmation.complete(true);
          String validationError =
              isClosed ? CLOSED_CAUSE : overwritten.findMismatch(opened.getFence());
          if (validationError == null) {
            localView.scan(
                DirtySet.FIRST_KEY,
                DirtySet.END_KEY,
                Integer.MAX_VALUE,
                page -> onDirtyRows(page, overwritten, opened.getFence()),
                this::fail);
          } else {
            fail(validationError);
          }
        },
        failure -> {
          resumeFlusher();
          if (failure.isConnectionLimit()) {
            // Refusing the whole snapshot frees the connections of its other shards.
            catalogConfirmation.completeExceptionally(
                new TwofoldException(
                    Status.RETRY,
                    new TransactionError(
                        ErrorCode.OVERLOADED, link.describeProblem(failure.getMessage()))));
          }
          catalogConfirmation.complete(!failure.isCatalogStale());
          fail(failure.getMessage());
        });
  }

  /** Makes every further scan of rows fail. */
  void fail(String cause) {
    problem = link.describeProblem(cause);
    catalogConfirmation.complete(true);
    finishTask();
  }

  @Override
  public CompletableFuture<Boolean> confirmCatalog() {
    return catalogConfirmation;
  }

  @Override
  public void scan(Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    scanIfNeeded(query, () -> true, onPage, onFailure);
  }

  @Override
  public void scanIfNeeded(
      Query query,
      BooleanSupplier isNeeded,
      Consumer<ShardView.Page> onPage,
      Consumer<String> onFailure) {
    if (RowKeys.isRowKey(query.fromKey())) {
      enqueueTask(() -> scanRows(query, isNeeded, onPage, onFailure));
    } else {
      localView.scan(query, onPage, onFailure);
    }
  }

  @Override
  public Cost getCost() {
    return localView.getCost();
  }

  @Override
  public void close() {
    isClosed = true;
    resumeFlusher();
    enqueueTask(
        () -> {
          localView.close();
          if (snapshot != null) {
            link.workers().viewReaders().execute(snapshot::close);
            snapshot = null;
          }
          fail(CLOSED_CAUSE);
        });
  }

  private void onDirtyRows(ShardView.Page page, OverwrittenRows overwritten, long fence) {
    overlayRows =
        overwritten.listOverlay(fence, page.entries().stream().map(DirtySet::toRow).toList());
    finishTask();
  }

  private void scanRows(
      Query query,
      BooleanSupplier isNeeded,
      Consumer<ShardView.Page> onPage,
      Consumer<String> onFailure) {
    RowRange range = new RowRange(query.fromKey(), query.toKey(), query.isReversed());
    List<Catalog.Table> tables = range.listTables(caller.catalog());
    String cause = problem;
    for (Catalog.Table table : tables) {
      cause = tableProblems.getOrDefault(table.id(), cause);
    }
    if (cause != null) {
      onFailure.accept(cause);
      finishTask();
      return;
    }
    RowDatabase.Snapshot source = requireNonNull(snapshot);
    ReadCancellation cancellation = new ReadCancellation(link.loop(), isNeeded);
    link.submit(
        link.workers().viewReaders(),
        () ->
            new MergedScan(range, query.maxCount(), query.maxBytes(), cancellation::isCancelled)
                .readPage(link, source, tables, overlayRows),
        page -> {
          cancellation.stopPolling();
          if (cancellation.isCancelled()) {
            onFailure.accept(ReadCancellation.CAUSE);
          } else {
            onPage.accept(page);
          }
          finishTask();
        },
        failure -> {
          cancellation.stopPolling();
          onFailure.accept(link.describeProblem(failure.getMessage()));
          fail(failure.getMessage());
        });
  }

  private void enqueueTask(Runnable task) {
    waitingTasks.add(task);
    if (!isBusy) {
      finishTask();
    }
  }

  private void finishTask() {
    isBusy = !waitingTasks.isEmpty();
    if (isBusy) {
      waitingTasks.remove().run();
    }
  }
}
