package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.InheritedFence;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link RetainedBatches} to a database that has lost them, such as a promoted standby
 * (R50).
 *
 * <p>Batches keep their original numbers, so the fence always states what the database has. It is
 * the replay's only progress record, and keeps reads and flushes out until the replay is complete.
 */
final class BatchReplayer {
  /** A leader starts after this time, so that it can report a database that does not answer. */
  private static final int INHERITANCE_TIMEOUT_MS = 200;

  private final ReplicatedStore store;
  private final DatabaseLink link;
  private final Flusher flusher;
  private final RetainedBatches retainedBatches;
  private final DirtySet dirtySet;
  private @Nullable InheritedFence inherited;
  private boolean isRunning;
  private @Nullable String failure;

  BatchReplayer(
      ReplicatedStore store,
      DatabaseLink link,
      Flusher flusher,
      RetainedBatches retainedBatches,
      DirtySet dirtySet) {
    this.dirtySet = dirtySet;
    this.store = store;
    this.link = link;
    this.flusher = flusher;
    this.retainedBatches = retainedBatches;
  }

  /**
   * Runs {@code onStarted} once a shard that a split has just made has its fence, or has failed to
   * get it.
   */
  void start(Runnable onStarted) {
    InheritedFence.loadFrom(
        store,
        loaded -> {
          inherited = loaded;
          if (loaded == null || loaded.fence() < flusher.getMinFence()) {
            onStarted.run();
            return;
          }
          AtomicBoolean hasStarted = new AtomicBoolean();
          Runnable starter =
              () -> {
                if (!hasStarted.getAndSet(true)) {
                  onStarted.run();
                }
              };
          store.loop().schedule(INHERITANCE_TIMEOUT_MS, starter);
          inheritFence(loaded, starter);
        });
  }

  private void inheritFence(InheritedFence fence, Runnable onEnded) {
    isRunning = true;
    RowDatabase.Caller caller = link.createCaller();
    Runnable finisher =
        () -> {
          isRunning = false;
          onEnded.run();
        };
    link.submit(
        link.workers().writers(),
        () -> {
          link.getDatabase().inheritFence(caller, fence);
          return fence;
        },
        _ -> finisher.run(),
        _ -> finisher.run());
  }

  /**
   * Starts a replay from the fence of {@code loss}, unless one runs. Returns the shard's problem.
   */
  String requestReplay(DatabaseException loss) {
    long fence = requireNonNull(loss.findFence());
    if (inherited != null && fence < inherited.fence()) {
      if (!isRunning) {
        inheritFence(inherited, () -> {});
      }
      return "%s, and shard %s must first reach batch %d, at which it was split"
          .formatted(loss.getMessage(), inherited.parent(), inherited.fence());
    }
    if (fence < retainedBatches.getMinReplayableFence()) {
      return "%s, and database_replay_window covers only a database at batch %d or later"
          .formatted(loss.getMessage(), retainedBatches.getMinReplayableFence());
    }
    if (!isRunning) {
      replayFrom(fence);
    }
    return failure == null
        ? DatabaseMonitor.REPLAYING_ROWS
        : loss.getMessage() + ", and their replay failed: " + failure;
  }

  /** Returns whether a replay runs, and its last batch has not failed. */
  boolean isProgressing() {
    return isRunning && failure == null;
  }

  private void replayFrom(long fence) {
    long clearedNumber = flusher.getMinFence();
    isRunning = fence < clearedNumber;
    if (isRunning) {
      store.whenDurable(
          () -> retainedBatches.readMergedBatch(fence, clearedNumber, this::sendBatch));
    }
  }

  private void sendBatch(RowDatabase.Batch batch) {
    if (batch.minFence() < retainedBatches.getMinReplayableFence()) {
      isRunning = false;
      return;
    }
    RowDatabase.Caller caller = createCaller();
    Set<Integer> tableIds =
        batch.rows().stream()
            .map(row -> RowKeys.decodeTableId(row.key()))
            .collect(Collectors.toSet());
    List<Catalog.Table> detachedTables = new ArrayList<>();
    for (Catalog.Detachment detachment : caller.catalog().detachments()) {
      if (!detachment.isFinished() || !tableIds.contains(detachment.storeId())) {
        continue;
      }
      if (detachment.table() == null && detachment.minFences().isEmpty()) {
        // Release 0.6.0 has evicted it, and the database rebuilds it or keeps the rows aside.
        continue;
      }
      if (detachment.table() == null) {
        onFailure(
            new DatabaseException("some belong to a table that has been detached since", null));
        return;
      }
      if (batch.minFence() < detachment.minFences().get(caller.shardIndex())) {
        detachedTables.add(detachment.table());
      }
    }
    link.submit(
        link.workers().writers(),
        () -> {
          link.getDatabase()
              .write(
                  caller,
                  new RowDatabase.Batch(
                      batch.number(),
                      batch.minFence(),
                      batch.rows(),
                      detachedTables,
                      flusher.getGaps().listGaps(batch.minFence(), batch.number())));
          return batch;
        },
        _ -> {
          failure = null;
          replayFrom(batch.number());
        },
        cause -> onBatchFailure(batch, cause));
  }

  /** Rejected rows become dirty again, durably before the batch is written without them. */
  private void onBatchFailure(RowDatabase.Batch batch, DatabaseException cause) {
    Set<ByteKey> rejectedKeys =
        cause.listRejectedKeys().stream().map(ByteKey::new).collect(Collectors.toSet());
    if (rejectedKeys.isEmpty()) {
      onFailure(cause);
      return;
    }
    Map<ByteKey, Entry> rejectedRows = new LinkedHashMap<>();
    List<Entry> otherRows = new ArrayList<>();
    for (Entry row : batch.rows()) {
      if (rejectedKeys.contains(new ByteKey(row.key()))) {
        rejectedRows.put(new ByteKey(row.key()), row);
      } else {
        otherRows.add(row);
      }
    }
    if (!dirtySet.canHoldBack(
        rejectedRows.values().stream().mapToLong(row -> row.value().length).sum())) {
      waitForOwner(cause);
      return;
    }
    restoreDirtyRows(
        rejectedRows,
        batch.number(),
        cause,
        () -> sendBatch(new RowDatabase.Batch(batch.number(), batch.minFence(), otherRows)));
  }

  /** Omits those of {@code rows} that a batch after {@code fence} or a dirty row replaces. */
  private void restoreDirtyRows(
      Map<ByteKey, Entry> rows, long fence, DatabaseException cause, Runnable onDurable) {
    if (fence < flusher.getMinFence()) {
      retainedBatches.readMergedBatch(
          fence,
          flusher.getMinFence(),
          later -> {
            if (fence < retainedBatches.getMinReplayableFence()) {
              isRunning = false;
              return;
            }
            later.rows().forEach(row -> rows.remove(new ByteKey(row.key())));
            store.whenDurable(() -> restoreDirtyRows(rows, later.number(), cause, onDurable));
          });
    } else if (rows.values().stream().allMatch(row -> canBeDirty(row.key()))) {
      flusher.logCatalogVersion();
      rows.forEach(
          (key, row) -> {
            if (dirtySet.find(key) == null) {
              dirtySet.put(row.key(), row.value());
            }
          });
      store.whenDurable(onDurable);
    } else {
      waitForOwner(cause);
    }
  }

  private void waitForOwner(DatabaseException rejection) {
    onFailure(
        new DatabaseException(
            rejection.getMessage() + ". Only the latter helps during a replay", rejection));
  }

  /** A detachment may have counted the row as flushed, and a split may have given it away. */
  private boolean canBeDirty(byte[] key) {
    Catalog catalog = link.getCatalog();
    int tableId = RowKeys.decodeTableId(key);
    return catalog.findDetachment(tableId).isEmpty()
        && catalog.tables().values().stream()
            .anyMatch(table -> table.id() == tableId && link.createKeyFilter(table).test(key));
  }

  /** The shard's next probe of the database requests the replay again. */
  private void onFailure(DatabaseException cause) {
    isRunning = false;
    failure = cause.getMessage();
    if (cause.isCatalogStale()) {
      CatalogApplier applier = link.workers().applier();
      failure =
          applier.getTableFailures().values().stream().findFirst().orElse(applier.getCallFailure());
      applier.requestApplication(
          createCaller(),
          flusher.createFenceCheck(retainedBatches.getMinReplayableFence()),
          link.loop()::readClockMs);
    }
  }

  /**
   * An attachment accepts rows that no batch contains, and the catalog has no definition of a
   * detached table. So the database must have recorded the former, and the start of the latter.
   */
  private RowDatabase.Caller createCaller() {
    RowDatabase.Caller caller = link.createCaller();
    Catalog catalog = caller.catalog();
    return caller.withMinCatalogVersion(
        Stream.concat(
                catalog.tables().values().stream().map(Catalog.Table::attachedVersion),
                catalog.detachments().stream()
                    .filter(each -> each.isTable() && catalog.isDetached(each.storeId()))
                    .map(Catalog.Detachment::startVersion))
            .reduce(0L, Math::max));
  }
}
