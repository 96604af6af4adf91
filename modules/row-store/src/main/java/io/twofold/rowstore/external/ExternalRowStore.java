package io.twofold.rowstore.external;

import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseHealth;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.FlushCheck;
import io.twofold.replication.external.ForwardingStore;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.replication.external.WriteBehind;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.StoreRestrictions;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A row shard's store for one term, with the row keyspace moved to an external database. A read
 * tries the cache, which every write updates, then the dirty set, and last the database.
 */
final class ExternalRowStore extends ForwardingStore
    implements StoreRestrictions, WriteBehind.Adapter {
  private static final WriteBehind.Options OPTIONS =
      new WriteBehind.Options(
          /* minFlushDelayMs= */ 100,
          /* pollIntervalMs= */ 100,
          DirtySet.MAX_BATCH_ROW_COUNT,
          DatabaseMonitor.LOADING_ROWS);
  private static final int MAX_PENDING_READ_COUNT = 8192;

  private final DatabaseLink link;
  private final EventLoop replicaLoop;
  private final DatabaseMonitor monitor;
  private final RowCache cache;
  private final DirtySet dirtySet;
  private final DirtyMemory dirtyMemory;
  private final PendingTables pendingTables;
  private final PinnedRows pinnedRows;
  private final RetainedBatches retainedBatches;
  private final Flusher flusher;
  private final BatchReplayer replayer;
  private final DatabaseReads reads;
  private final DryRunQueue dryRuns;
  private final DefaultChecks defaultChecks;
  private final WriteBehind writeBehind;
  private BooleanSupplier outdatedAddCheck = () -> false;
  private IntPredicate preparedWriteCheck = _ -> true;

  private @Nullable ServerTimeline loggedTimeline;

  ExternalRowStore(
      ReplicatedStore store,
      DatabaseLink replicaLink,
      DatabaseMonitor monitor,
      FlushState state,
      RetainedBatches retainedBatches,
      List<Entry> dirtyRecords,
      OldestWriteTime oldestWrite,
      DirtyMemory dirtyMemory) {
    super(store);
    this.link = replicaLink.withLoop(store.loop());
    this.replicaLoop = replicaLink.loop();
    this.monitor = monitor;
    this.dirtyMemory = dirtyMemory;
    this.dryRuns = new DryRunQueue(link);
    this.defaultChecks = new DefaultChecks(link);
    this.cache = new RowCache(store.getCache(), link::getCatalog);
    this.dirtySet = new DirtySet(store, dirtyRecords, oldestWrite, dirtyMemory);
    this.pendingTables = new PendingTables(link);
    this.pinnedRows = new PinnedRows(store);
    this.retainedBatches = retainedBatches;
    this.flusher = new Flusher(store, link, dirtySet, retainedBatches, pendingTables, state);
    DatabaseHealth health =
        new DatabaseHealth(store.loop(), store.shard(), link.getDatabase().getName());
    this.replayer = new BatchReplayer(store, link, flusher, retainedBatches, dirtySet);
    this.reads =
        new DatabaseReads(store, link, flusher, replayer, dirtySet, cache, pendingTables, health);
    this.writeBehind = new WriteBehind(store, OPTIONS, this, dirtySet, flusher.getFence(), health);
  }

  /** Starts to flush, and runs {@code onReady} once the store may be used. */
  void start(Runnable onReady) {
    delegate.get(
        ServerTimeline.KEY,
        stored -> {
          if (stored != null) {
            loggedTimeline = ServerTimeline.decode(stored);
            link.getDatabase().raiseMinTimeline(loggedTimeline);
          }
          flusher.loadGaps(() -> replayer.start(() -> startFlushing(onReady)));
        });
  }

  private void startFlushing(Runnable onReady) {
    retainedBatches.startExpiry(flusher::getMinFence, reads::isAvailable);
    writeBehind.start(monitor);
    if (shard().equals(SequenceServer.SHARD)) {
      new SequenceServer(delegate, link, reads::findOutage).start();
    }
    pinnedRows.recover(
        dirtySet,
        () ->
            RestoredRows.createLoader(
                delegate, this, loader -> writeBehind.loadRestoredRecords(loader, onReady)));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    if (RowKeys.isRowKey(key)) {
      writeRow(key, value);
    } else {
      delegate.put(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (RowKeys.isRowKey(key)) {
      writeRow(key, DirtySet.ABSENT);
    } else {
      delegate.delete(key);
    }
  }

  @Override
  public void putTransient(byte[] key, byte[] value) {
    flusher.logCatalogVersion();
    delegate.putTransient(key, value);
  }

  @Override
  public void get(byte[] key, Consumer<byte @Nullable []> callback) {
    getIfNeeded(key, () -> true, callback);
  }

  @Override
  public void getIfNeeded(
      byte[] key, BooleanSupplier isNeeded, Consumer<byte @Nullable []> callback) {
    if (!RowKeys.isRowKey(key)) {
      delegate.get(key, callback);
      return;
    }
    byte[] cached = cache.find(key);
    byte[] value = cached != null ? cached : dirtySet.find(new ByteKey(key));
    if (value == null) {
      reads.get(new ByteKey(key), isNeeded, callback);
    } else {
      callback.accept(value.length == 0 ? null : value);
    }
  }

  @Override
  public void scan(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanIfNeeded(
        new ShardView.Query(fromKey, toKey, false, maxCount, maxBytes), () -> true, callback);
  }

  @Override
  public void scanReverse(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanIfNeeded(
        new ShardView.Query(fromKey, toKey, true, maxCount, maxBytes), () -> true, callback);
  }

  @Override
  public void scanIfNeeded(
      ShardView.Query query, BooleanSupplier isNeeded, Consumer<List<Entry>> callback) {
    if (!RowKeys.isRowKey(query.fromKey())) {
      delegate.scanIfNeeded(query, isNeeded, callback);
    } else if (query.isReversed()) {
      reads.getScans().scan(query, isNeeded, callback);
    } else {
      // Once a scan has checked narrower bounds, no successor may find an earlier add prepared.
      reads.getScans().scan(query, isNeeded, rows -> whenDurable(() -> callback.accept(rows)));
    }
  }

  @Override
  public ShardView openView() {
    ExternalView view = new ExternalView(link.withLoop(replicaLoop), delegate.openView());
    String problem = reads.getProblem();
    if (problem == null && outdatedAddCheck.getAsBoolean()) {
      problem =
          "an add that was prepared before its table was altered or attached is still pending";
    }
    if (problem == null) {
      view.open(flusher, pendingTables, byteCount -> !dirtyMemory.exceedsHalfOfShare(byteCount));
    } else {
      view.fail(problem);
    }
    return view;
  }

  @Override
  public boolean isCongested() {
    return writeBehind.isCongested() || reads.getPendingCount() > MAX_PENDING_READ_COUNT;
  }

  @Override
  public @Nullable TransactionError findWriteOverload(long writtenBytes) {
    return dirtySet.hasCapacity(writtenBytes)
        ? null
        : new TransactionError(
            ErrorCode.OVERLOADED,
            "unflushed rows fill their part of buffer_budget on the leader of shard " + shard());
  }

  @Override
  public @Nullable TransactionError findOutage() {
    return reads.findOutage();
  }

  @Override
  public boolean deferUntilTableIsReady(int tableId, Runnable onReady) {
    if (!pendingTables.isPending(tableId) || !pendingTables.addWaiter(tableId, onReady)) {
      return false;
    }
    reads.inspectIfDue();
    return true;
  }

  @Override
  public @Nullable TransactionError findTableOutage(int tableId, boolean isWrite) {
    if (pendingTables.isPending(tableId)) {
      return link.createError(pendingTables.describeProblem(tableId));
    }
    Map<Integer, RowDatabase.TableProblem> problems = reads.getTableProblems();
    RowDatabase.TableProblem problem = problems.isEmpty() ? null : problems.get(tableId);
    if (problem != null && !(isWrite ? problem.isWritable() : problem.isReadable())) {
      return link.createError(problem.message());
    }
    String rejection = isWrite ? flusher.findRejection() : null;
    return rejection == null ? null : link.createError(rejection);
  }

  @Override
  public @Nullable TransactionError findWriteRefusal(ByteSlice key, boolean replacesRow) {
    RejectedRows rejectedRows = flusher.getRejectedRows();
    String problem = rejectedRows.findProblem(RowKeys.decodeTableId(key));
    return problem == null || (replacesRow && rejectedRows.containsKey(key.toByteArray()))
        ? null
        : link.createError(problem);
  }

  @Override
  public boolean mayAcceptForeignRows() {
    return true;
  }

  @Override
  public void pinRow(byte[] key, PinnedRow row) {
    pinnedRows.pinRow(new ByteKey(key), row);
  }

  @Override
  public void unpinRow(byte[] key) {
    pinnedRows.unpinRow(new ByteKey(key));
  }

  @Override
  public @Nullable PinnedRow findPinnedRow(byte[] key) {
    return pinnedRows.findRow(new ByteKey(key));
  }

  @Override
  public void setOutdatedAddCheck(BooleanSupplier check) {
    outdatedAddCheck = check;
  }

  @Override
  public void setPreparedWriteCheck(IntPredicate check) {
    preparedWriteCheck = check;
  }

  @Override
  public void setReadFailureHandler(ReadFailureHandler handler) {
    reads.setFailureHandler(handler);
  }

  @Override
  public @Nullable String findValidationError(TableLayout layout, byte[] key, byte[] row) {
    for (Map.Entry<String, Value> column :
        layout.viewColumns(key, row, layout.getColumnCount()).entrySet()) {
      String validationError = link.getDatabase().findValidationError(column.getValue());
      if (validationError != null) {
        return "column %s of %s: %s"
            .formatted(column.getKey(), layout.describeKey(key), validationError);
      }
    }
    return StoreRestrictions.super.findValidationError(layout, key, row);
  }

  @Override
  public void startDryRun(
      RowDryRun dryRun, BooleanSupplier isNeeded, Consumer<RowDryRun.Outcome> callback) {
    dryRuns.addDryRun(dryRun, isNeeded, callback);
  }

  /** Before cluster version 7 the catalog never follows a changed default. */
  @Override
  public @Nullable DefaultCheck joinDefaultCheck(int tableId, Runnable onFinished) {
    return Feature.PRINTED_TYPES.isEnabledAt(link.loop().getClusterVersion())
        ? defaultChecks.joinCheck(tableId, onFinished)
        : null;
  }

  long getDirtyBytes() {
    return dirtySet.getByteCount();
  }

  boolean hasDirtyRows() {
    return dirtySet.getRowCount() > 0;
  }

  private void writeRow(byte[] key, byte[] value) {
    flusher.logCatalogVersion();
    dirtySet.put(key, value);
    flusher.getRejectedRows().removeKey(key);
    writeBehind.recordWrite(dirtySet.hasFullBatch() && !flusher.isBusy());
    if (dirtySet.isShortOfMemory()) {
      writeBehind.requestPromptFlush();
    }
    cache.put(key, value);
    pinnedRows.onRowWritten(new ByteKey(key), value);
    reads.onRowWritten(key, value);
  }

  @Override
  public void pollDatabase() {
    reads.checkAvailability();
    pendingTables.resumeExpiredWaiters();
    if (reads.isAvailable()) {
      logTimeline();
    }
    if (flusher.isFenceAdvanceDue()) {
      writeBehind.flushNow();
    } else if (hasDirtyRows()) {
      writeBehind.requestFlush();
    }
  }

  @Override
  public void startFlush() {
    // Issuing batches to a database that is ahead would in the end make its fence look right.
    if (reads.isAvailable()) {
      logTimeline();
      flusher.startFlush();
    }
  }

  @Override
  public boolean isFlushed() {
    return isVerified() && !hasDirtyRows() && flusher.isLastBatchConfirmed();
  }

  @Override
  public boolean isVerified() {
    return reads.isAvailable();
  }

  @Override
  public WriteBehind.@Nullable Problem findProblem() {
    String message = reads.isAvailable() ? findWriteProblem() : reads.getProblem();
    return message == null
        ? null
        : new WriteBehind.Problem(
            message,
            reads.isAvailable() && writeBehind.isReady(),
            reads.isAwaitingReplay() ? Delay.REPLAY : Delay.NONE);
  }

  private @Nullable String findWriteProblem() {
    return reads.getTableProblems().values().stream()
        .map(RowDatabase.TableProblem::message)
        .findFirst()
        .or(pendingTables::findProblem)
        .or(() -> Optional.ofNullable(flusher.getProblem()))
        .orElse(flusher.getRejectedRows().findAnyProblem());
  }

  @Override
  public @Nullable String findFlushProblem(FlushCheck check) {
    int tableId = check.storeId();
    if (!reads.isAvailable() || reads.getStoredCatalogVersion() < check.catalogVersion()) {
      return Objects.requireNonNullElse(
          reads.getProblem(), "its database lacks the latest catalog");
    }
    if (pendingTables.isPending(tableId)) {
      return pendingTables.describeProblem(tableId);
    }
    if (preparedWriteCheck.test(tableId)) {
      return "a prepared transaction writes the table";
    }
    return dirtySet.hasRowOfTable(tableId) ? describeUnflushedRows(tableId) : null;
  }

  /** A detachment refuses every write, and so the repair of a rejected row too. */
  private String describeUnflushedRows(int tableId) {
    String rejection = flusher.getRejectedRows().findProblem(tableId);
    return rejection == null
        ? Objects.requireNonNullElse(findWriteProblem(), "a flush is due")
        : rejection + ". To write it, first cancel the detachment with 'table attach'";
  }

  private void logTimeline() {
    ServerTimeline timeline = link.getDatabase().findTimeline();
    if (timeline != null && !timeline.equals(loggedTimeline)) {
      loggedTimeline = timeline;
      delegate.put(ServerTimeline.KEY, timeline.toBytes());
    }
  }
}
