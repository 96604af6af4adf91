package io.twofold.rowstore.external;

import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs {@link RowDatabase#applyCatalog} for a node's shards, one call at a time. Thread-safe. */
final class CatalogApplier {
  private static final int CALL_RETRY_DELAY_MS = 100;

  /** DDL that waits for a lock delays other programs' reads of its table. */
  private static final int TABLE_RETRY_DELAY_MS = 1_000;

  private final RowDatabase database;
  private final Executor worker;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile long catalogVersion = -1;
  private volatile long nextAttemptMs;
  private volatile Map<Integer, String> tableFailures = Map.of();
  private volatile @Nullable String callFailure;

  CatalogApplier(RowDatabase database, Executor worker) {
    this.database = database;
    this.worker = worker;
  }

  /** Returns, by table id, why the last call that completed left a table's change pending. */
  Map<Integer, String> getTableFailures() {
    return tableFailures;
  }

  /** Returns why the last call failed as a whole, or null. */
  @Nullable String getCallFailure() {
    return callFailure;
  }

  /** Starts a call, unless one runs or the retry delay for the caller's catalog has not passed. */
  void requestApplication(
      RowDatabase.Caller caller, RowDatabase.FenceCheck fenceCheck, LongSupplier clockMs) {
    boolean isDue =
        caller.catalog().version() > catalogVersion || clockMs.getAsLong() >= nextAttemptMs;
    if (isDue && isRunning.compareAndSet(false, true)) {
      worker.execute(
          () -> {
            applyCatalog(caller, fenceCheck);
            catalogVersion = caller.catalog().version();
            nextAttemptMs =
                clockMs.getAsLong()
                    + (tableFailures.isEmpty() ? CALL_RETRY_DELAY_MS : TABLE_RETRY_DELAY_MS);
            isRunning.set(false);
          });
    }
  }

  private void applyCatalog(RowDatabase.Caller caller, RowDatabase.FenceCheck fenceCheck) {
    try {
      tableFailures = database.applyCatalog(caller, fenceCheck);
      callFailure = null;
    } catch (DatabaseException e) {
      callFailure = e.getMessage();
    }
  }
}
