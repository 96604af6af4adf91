package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.FenceRange;
import io.twofold.rowstore.format.RowKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the dirty set to the database, one batch at a time, and owns the {@link FlushState}. */
final class Flusher implements FenceRange.Format {
  private static final int SLOW_FLUSH_MS = 5_000;

  private final ReplicatedStore store;
  private final DatabaseLink link;
  private final DirtySet dirtySet;
  private final RetainedBatches retainedBatches;
  private final PendingTables pendingTables;
  private final FenceRange fence;
  private final FenceGaps gaps;

  /** The numbers that this leadership skips, until its first batch logs them. */
  private RowDatabase.@Nullable FenceGap unloggedGap;

  private final RejectedRows rejectedRows = new RejectedRows();
  private long loggedCatalogVersion;

  /** Whether the next flush is due even without rows. */
  private boolean isFenceAdvanceDue;

  private boolean isFlushing;

  /** When the batch that the database has not answered was sent, or {@link Long#MAX_VALUE}. */
  private long sendTimeMs = Long.MAX_VALUE;

  private final List<Pause> pauses = new ArrayList<>();
  private RowDatabase.@Nullable Batch unsentBatch;
  private @Nullable String problem;
  private boolean isRejected;

  /**
   * Whether the last batch retried rejected rows. The next one does not, so that they starve no
   * other row.
   */
  private boolean wasRetry;

  /** The tables whose rows stay dirty, so that they do not fail the flushes of the others. */
  private Set<Integer> blockedTableIds = Set.of();

  /** Keeps every batch from being sent, except those that it has admitted, until it ends. */
  final class Pause {
    private long maxAdmittedNumber;

    /** Returns the batch that waits for this pause, or null. */
    RowDatabase.@Nullable Batch findHeldBatch() {
      return unsentBatch != null && unsentBatch.number() > maxAdmittedNumber ? unsentBatch : null;
    }

    void admitBatch(long number) {
      maxAdmittedNumber = number;
      sendUnlessPaused();
    }

    /** May be repeated. */
    void end() {
      if (pauses.remove(this)) {
        sendUnlessPaused();
      }
    }
  }

  Flusher(
      ReplicatedStore store,
      DatabaseLink link,
      DirtySet dirtySet,
      RetainedBatches retainedBatches,
      PendingTables pendingTables,
      FlushState state) {
    this.store = store;
    this.link = link;
    this.dirtySet = dirtySet;
    this.retainedBatches = retainedBatches;
    this.pendingTables = pendingTables;
    this.loggedCatalogVersion = state.catalogVersion();
    this.fence = new FenceRange(store, this, 0);
    this.gaps = new FenceGaps(store);
    long lastSkipped =
        state.issuedNumber() + 1 + store.loop().random().nextLong(FenceGaps.MAX_SKIPPED_COUNT);
    this.unloggedGap = new RowDatabase.FenceGap(state.issuedNumber() + 1, lastSkipped);
    fence.restoreRange(state.clearedNumber(), state.issuedNumber(), lastSkipped);
  }

  /** Must have ended before the first check of a fence. */
  void loadGaps(Runnable onLoaded) {
    gaps.loadGaps(onLoaded);
  }

  FenceGaps getGaps() {
    return gaps;
  }

  @Override
  public void logRange(long min, long max) {
    store.put(FlushState.KEY, new FlushState(min, max, loggedCatalogVersion).toBytes());
  }

  @Override
  public String describeLoss(long found, long min) {
    return "it has lost committed rows: it is at batch %d, but had confirmed batch %d"
        .formatted(found, min);
  }

  /** Returns whether a flush is running, or the last one has failed. */
  boolean isBusy() {
    return isFlushing || problem != null;
  }

  boolean isLastBatchConfirmed() {
    return !isFlushing && fence.getMin() == fence.getMax();
  }

  FenceRange getFence() {
    return fence;
  }

  /** Returns the lowest fence of an intact database, from now on. */
  long getMinFence() {
    return fence.getMin();
  }

  /** Returns the check for a fence that is read after this call. */
  RowDatabase.FenceCheck createFenceCheck() {
    return createFenceCheck(getMinFence());
  }

  RowDatabase.FenceCheck createFenceCheck(long minFence) {
    return found -> {
      String mismatch = findMismatch(found, minFence, fence.getMax());
      if (mismatch != null) {
        throw found < minFence && !gaps.containsFence(found)
            ? DatabaseException.ofLostBatches(mismatch, found)
            : new DatabaseException(mismatch, null);
      }
    };
  }

  /** Is {@link FenceRange#findMismatch(long, long, long)}, but also refuses a gap. Thread-safe. */
  @Nullable String findMismatch(long found, long minFence, long maxFence) {
    return gaps.containsFence(found)
        ? "it has diverged: its fence is %d, which only a copy of this cluster can have written"
            .formatted(found)
        : fence.findMismatch(found, minFence, maxFence);
  }

  /** Makes the fence tell the present schema from any earlier state of the database or the log. */
  void requestFenceAdvance() {
    isFenceAdvanceDue = true;
  }

  boolean isFenceAdvanceDue() {
    return isFenceAdvanceDue;
  }

  /** Returns why the last flush failed or has not ended, or null. */
  @Nullable String getProblem() {
    return sendTimeMs <= link.loop().nowMs() - SLOW_FLUSH_MS
        ? "it has not answered a flush for " + SLOW_FLUSH_MS + " ms"
        : problem;
  }

  /** Returns the problem if only an administrator can end it, and otherwise null. */
  @Nullable String findRejection() {
    return isRejected ? problem : null;
  }

  RejectedRows getRejectedRows() {
    return rejectedRows;
  }

  void setBlockedTableIds(Set<Integer> tableIds) {
    blockedTableIds = tableIds;
  }

  /** Keeps a successor with an older catalog from flushing a row without its newest columns. */
  void logCatalogVersion() {
    long version = link.getCatalog().version();
    if (version > loggedCatalogVersion) {
      loggedCatalogVersion = version;
      fence.logRange();
    }
  }

  Pause beginPause() {
    Pause pause = new Pause();
    pauses.add(pause);
    return pause;
  }

  /** Starts a flush, unless one is in progress or the database is current. */
  void startFlush() {
    if (isFlushing) {
      return;
    }
    List<Entry> rows = takeBatch();
    if (rows.isEmpty() && !isFenceAdvanceDue && isLastBatchConfirmed()) {
      return;
    }
    isFenceAdvanceDue = false;
    isFlushing = true;
    if (unloggedGap != null) {
      gaps.addGap(unloggedGap, retainedBatches.getMinReplayableFence());
      unloggedGap = null;
    }
    fence.issueNext(
        number -> {
          unsentBatch =
              new RowDatabase.Batch(
                  number, fence.getMin(), rows, List.of(), gaps.listGaps(fence.getMin(), number));
          sendUnlessPaused();
        });
  }

  private List<Entry> takeBatch() {
    Integer retriedId =
        wasRetry ? null : rejectedRows.findDueTableId(link.loop().nowMs(), this::isFlushable);
    wasRetry = retriedId != null;
    return dirtySet.takeBatch(
        key -> {
          int tableId = RowKeys.decodeTableId(key);
          return retriedId == null
              ? isFlushable(tableId) && !rejectedRows.containsKey(key)
              : tableId == retriedId && rejectedRows.containsKey(key);
        });
  }

  private boolean isFlushable(int tableId) {
    return !pendingTables.isPending(tableId)
        && (blockedTableIds.isEmpty() || !blockedTableIds.contains(tableId));
  }

  private void sendUnlessPaused() {
    RowDatabase.Batch batch = unsentBatch;
    if (batch == null || pauses.stream().anyMatch(pause -> pause.findHeldBatch() != null)) {
      return;
    }
    unsentBatch = null;
    sendTimeMs = link.loop().nowMs();
    RowDatabase.Caller caller = link.createCaller();
    link.submit(
        link.workers().writers(),
        () -> {
          link.getDatabase().write(caller, batch);
          return batch;
        },
        _ -> onFlushed(batch),
        failure -> onFailure(batch, failure));
  }

  private void onFlushed(RowDatabase.Batch batch) {
    isFlushing = false;
    sendTimeMs = Long.MAX_VALUE;
    problem = null;
    batch.rows().forEach(row -> rejectedRows.removeKey(row.key()));
    retainedBatches.addBatch(batch.number(), dirtySet.clearBatch());
    fence.advanceMin(batch.number(), () -> {});
    if (dirtySet.hasFullBatch()) {
      startFlush();
    }
  }

  private void onFailure(RowDatabase.Batch batch, DatabaseException failure) {
    isFlushing = false;
    sendTimeMs = Long.MAX_VALUE;
    List<byte[]> rejectedKeys = failure.listRejectedKeys();
    if (!rejectedKeys.isEmpty()) {
      rejectedRows.addRejection(
          batch.rows(), rejectedKeys, failure.getMessage(), link.loop().nowMs());
    }
    problem =
        failure.isCatalogStale() || !rejectedKeys.isEmpty()
            ? null
            : "a flush failed: " + failure.getMessage();
    isFenceAdvanceDue = true;
    isRejected = failure.isRejection();
    dirtySet.requeueBatch(rejectedRows::containsKey);
  }
}
