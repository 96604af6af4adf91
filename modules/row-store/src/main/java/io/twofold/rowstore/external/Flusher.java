package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.RowKeys;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the dirty set to the database, one batch at a time, and owns the {@link FlushState}. */
final class Flusher {
  private static final int SLOW_FLUSH_MS = 5_000;

  private final ReplicatedStore store;
  private final DatabaseLink link;
  private final DirtySet dirtySet;
  private final RetainedBatches retainedBatches;
  private final PendingTables pendingTables;
  private FlushState state;

  /** The last issued number that is durable. A higher one may also be given out by a successor. */
  private volatile long durableNumber;

  /** Whether the next flush is due even without rows. */
  private boolean isFenceAdvanceDue;

  private boolean isFlushing;

  /** When the batch that the database has not answered was sent, or {@link Long#MAX_VALUE}. */
  private long sendTimeMs = Long.MAX_VALUE;

  private int pauseCount;
  private RowDatabase.@Nullable Batch unsentBatch;
  private @Nullable String problem;
  private boolean isRejected;

  /** The tables whose rows stay dirty, so that they do not fail the flushes of the others. */
  private Set<Integer> blockedTableIds = Set.of();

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
    this.state = state;
    this.durableNumber = state.issuedNumber();
  }

  /** Returns the lowest fence of an intact database, from now on. */
  long getMinFence() {
    return state.clearedNumber();
  }

  /** Returns the highest fence that this leader and its predecessors can have written so far. */
  long getMaxFence() {
    return durableNumber;
  }

  /** Returns the check for a fence that is read after this call. */
  RowDatabase.FenceCheck createFenceCheck() {
    return createFenceCheck(getMinFence());
  }

  RowDatabase.FenceCheck createFenceCheck(long minFence) {
    return fence -> {
      String mismatch = FlushState.findFenceValidationError(fence, minFence, durableNumber);
      if (mismatch != null) {
        throw fence < minFence
            ? DatabaseException.ofLostBatches(mismatch, fence)
            : new DatabaseException(mismatch, null);
      }
    };
  }

  /** Makes the fence tell the present schema from any earlier state of the database or the log. */
  void requestFenceAdvance() {
    isFenceAdvanceDue = true;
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

  void setBlockedTableIds(Set<Integer> tableIds) {
    blockedTableIds = tableIds;
  }

  /** Keeps a successor with an older catalog from flushing a row without its newest columns. */
  void logCatalogVersion() {
    long version = link.getCatalog().version();
    if (version > state.catalogVersion()) {
      logState(new FlushState(state.clearedNumber(), state.issuedNumber(), version));
    }
  }

  /** Sends no further batch until a matching {@link #resume}. */
  void pause() {
    pauseCount++;
  }

  void resume() {
    pauseCount--;
    sendUnlessPaused();
  }

  /** Starts a flush, unless one is in progress or the database is current. */
  void startFlush() {
    if (isFlushing) {
      return;
    }
    List<Entry> rows = dirtySet.takeBatch(this::isFlushable);
    if (rows.isEmpty() && !isFenceAdvanceDue) {
      return;
    }
    isFenceAdvanceDue = false;
    isFlushing = true;
    RowDatabase.Batch batch =
        new RowDatabase.Batch(state.issuedNumber() + 1, state.clearedNumber(), rows);
    logState(new FlushState(state.clearedNumber(), batch.number(), state.catalogVersion()));
    store.whenDurable(
        () -> {
          durableNumber = batch.number();
          unsentBatch = batch;
          sendUnlessPaused();
        });
  }

  private boolean isFlushable(byte[] key) {
    int tableId = RowKeys.decodeTableId(key);
    return !pendingTables.isPending(tableId)
        && (blockedTableIds.isEmpty() || !blockedTableIds.contains(tableId));
  }

  private void sendUnlessPaused() {
    RowDatabase.Batch batch = unsentBatch;
    if (batch == null || pauseCount > 0) {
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
        _ -> onFlushed(),
        this::onFailure);
  }

  private void onFlushed() {
    isFlushing = false;
    sendTimeMs = Long.MAX_VALUE;
    problem = null;
    retainedBatches.addBatch(state.issuedNumber(), dirtySet.clearBatch());
    logState(new FlushState(state.issuedNumber(), state.issuedNumber(), state.catalogVersion()));
    if (dirtySet.hasFullBatch()) {
      startFlush();
    }
  }

  private void onFailure(DatabaseException failure) {
    isFlushing = false;
    sendTimeMs = Long.MAX_VALUE;
    problem = failure.isCatalogStale() ? null : "a flush failed: " + failure.getMessage();
    isFenceAdvanceDue = true;
    isRejected = failure.isRejection();
    dirtySet.requeueBatch();
  }

  private void logState(FlushState newState) {
    state = newState;
    store.put(FlushState.KEY, newState.toBytes());
  }
}
