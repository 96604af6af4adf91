package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.DatabaseHealth;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.rowstore.StoreRestrictions.ReadFailureHandler;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reads that one leadership sends to the database, which also tell whether that is available.
 * Point reads go one batch at a time, so batches grow with the load.
 */
final class DatabaseReads {
  /** Bounds the memory of one result, since a row can have 1 MiB. */
  private static final int MAX_BATCH_KEY_COUNT = 64;

  private static final int PROBE_INTERVAL_MS = 500;
  static final int RETRY_DELAY_MS = 50;

  private final DatabaseLink link;
  private final EventLoop loop;
  private final Flusher flusher;
  private final BatchReplayer replayer;
  private final DirtySet dirtySet;
  private final RowCache cache;
  private final PendingTables pendingTables;
  private final DatabaseHealth health;
  private final DatabaseScans scans;
  private final long startTimeMs;
  private final Map<ByteKey, PendingRead> pendingReads = new LinkedHashMap<>();
  private @Nullable ReadFailureHandler failureHandler;
  private boolean hasAnswered;
  private boolean isReading;
  private long nextInspectionMs = Long.MIN_VALUE;
  private Map<Integer, RowDatabase.TableProblem> tableProblems = Map.of();
  private SchemaState schemaState = new SchemaState(0, 0, Set.of(), Set.of());
  private boolean isInspectionScheduled;

  /** Whether a call has met a schema change. No key is read until an inspection has followed. */
  private boolean isCatalogSuspect;

  private record Answer(RowDatabase.Rows rows, RowDatabase.@Nullable Inspection inspection) {}

  /**
   * The catalog of the latest inspection, how far the database had applied it, and the tables that
   * others had changed or released.
   */
  private record SchemaState(
      long callerVersion,
      long storedVersion,
      Set<Integer> pendingTableIds,
      Set<Integer> problemTableIds) {}

  private record Waiter(BooleanSupplier isNeeded, Consumer<byte @Nullable []> callback) {}

  private static final class PendingRead {
    final List<Waiter> waiters = new ArrayList<>(1);

    /** The value written during the read, which the database's answer may be older than. */
    byte @Nullable [] writtenValue;

    boolean isNeeded() {
      waiters.removeIf(waiter -> !waiter.isNeeded().getAsBoolean());
      return !waiters.isEmpty();
    }
  }

  DatabaseReads(
      ReplicatedStore store,
      DatabaseLink link,
      Flusher flusher,
      BatchReplayer replayer,
      DirtySet dirtySet,
      RowCache cache,
      PendingTables pendingTables,
      DatabaseHealth health) {
    this.health = health;
    this.scans = new DatabaseScans(store, link, flusher, dirtySet, pendingTables, this::onFailure);
    this.link = link;
    this.loop = link.loop();
    this.flusher = flusher;
    this.replayer = replayer;
    this.dirtySet = dirtySet;
    this.cache = cache;
    this.pendingTables = pendingTables;
    this.startTimeMs = loop.nowMs();
  }

  /** Returns whether the latest read found the database intact. */
  boolean isAvailable() {
    return hasAnswered && getProblem() == null;
  }

  @Nullable String getProblem() {
    return health.getLastFailure();
  }

  @Nullable TransactionError findOutage() {
    String problem = getProblem();
    return problem == null ? null : link.createError(problem);
  }

  /** Returns the problems by table id, as of the latest inspection. */
  Map<Integer, RowDatabase.TableProblem> getTableProblems() {
    return tableProblems;
  }

  /** Returns the database's catalog version, as of the latest inspection. */
  long getStoredCatalogVersion() {
    return schemaState.storedVersion();
  }

  int getPendingCount() {
    return pendingReads.size() + scans.getPendingCount();
  }

  void setFailureHandler(ReadFailureHandler handler) {
    failureHandler = handler;
  }

  /** Notices a read that hangs, and probes the database even while no row is read. */
  void checkAvailability() {
    if (health.isCallSlow()) {
      failReads("it has not answered for " + DatabaseMonitor.SLOW_CALL_MS + " ms");
    } else {
      inspectIfDue();
    }
  }

  void inspectIfDue() {
    if (isInspectionDue()) {
      scheduleBatch();
    }
  }

  /** Reads a row that is neither dirty nor cached. */
  void get(ByteKey key, BooleanSupplier isNeeded, Consumer<byte @Nullable []> callback) {
    pendingReads
        .computeIfAbsent(key, _ -> new PendingRead())
        .waiters
        .add(new Waiter(isNeeded, callback));
    scheduleBatch();
  }

  void onRowWritten(byte[] key, byte[] value) {
    PendingRead read = pendingReads.isEmpty() ? null : pendingReads.get(new ByteKey(key));
    if (read != null) {
      read.writtenValue = value;
    }
  }

  DatabaseScans getScans() {
    return scans;
  }

  private boolean isInspectionDue() {
    return loop.nowMs() >= nextInspectionMs
        || !isAvailable()
        || isCatalogSuspect
        || link.getCatalog().version() != schemaState.callerVersion();
  }

  private void scheduleBatch() {
    if (!isReading) {
      isReading = true;
      health.recordCallStart(loop.nowMs());
      loop.runAtIterationEnd(this::sendBatch);
    }
  }

  /** Also drops the reads that it passes and that no request needs. */
  private Map<ByteKey, PendingRead> selectBatch() {
    Map<ByteKey, PendingRead> batch = new LinkedHashMap<>();
    var reads = pendingReads.entrySet().iterator();
    while (reads.hasNext() && batch.size() < MAX_BATCH_KEY_COUNT) {
      Map.Entry<ByteKey, PendingRead> read = reads.next();
      if (!read.getValue().isNeeded()) {
        reads.remove();
      } else if (isReadable(read.getKey())) {
        batch.put(read.getKey(), read.getValue());
      }
    }
    return batch;
  }

  private void sendBatch() {
    Map<ByteKey, PendingRead> batch = selectBatch();

    List<byte[]> keys = batch.keySet().stream().map(ByteKey::bytes).toList();
    int invalidationCount = cache.getInvalidationCount();
    RowDatabase.Caller caller = link.createCaller();
    RowDatabase.FenceCheck fenceCheck = flusher.createFenceCheck();
    long nowMs = loop.nowMs();
    boolean isInspectionDue = isInspectionDue();
    link.submit(
        link.workers().readers(),
        () -> {
          RowDatabase.Rows rows = link.getDatabase().read(caller, keys);
          fenceCheck.requireIntact(rows.fence());
          return new Answer(
              rows,
              isInspectionDue ? link.workers().inspections().inspectTables(caller, nowMs) : null);
        },
        answer -> {
          isReading = false;
          health.recordCallEnd();
          if (answer.inspection() != null) {
            nextInspectionMs = nowMs + PROBE_INTERVAL_MS;
            onInspection(caller.catalog(), answer.inspection());
          }
          if (invalidationCount != cache.getInvalidationCount()) {
            // The rows may be older than a change that has been accepted since.
            scheduleBatch();
          } else {
            // These stay in pendingReads for the next batch.
            answer.rows().unreadKeys().forEach(key -> batch.remove(new ByteKey(key)));
            completeBatch(batch, answer.rows().entries(), invalidationCount);
          }
        },
        failure -> {
          isReading = false;
          health.recordCallEnd();
          onFailure(failure, fenceCheck, this::scheduleBatch);
        });
  }

  /** A recovery's read of a changed table waits for the attachment, which needs this shard. */
  private boolean isReadable(ByteKey key) {
    int tableId = RowKeys.decodeTableId(key.bytes());
    RowDatabase.TableProblem change = tableProblems.get(tableId);
    boolean awaitsAttachment = failureHandler == null && change != null && !change.isReadable();
    return !isCatalogSuspect && !pendingTables.isPending(tableId) && !awaitsAttachment;
  }

  private void onInspection(Catalog catalog, RowDatabase.Inspection inspection) {
    isCatalogSuspect = false;
    SchemaState state =
        new SchemaState(
            catalog.version(),
            inspection.catalogVersion(),
            inspection.pendingTableIds(),
            Set.copyOf(inspection.problems().keySet()));
    if (!state.equals(schemaState) || inspection.hasFlushBarrier()) {
      schemaState = state;
      flusher.requestFenceAdvance();
    }
    setTableProblems(inspection.problems());
    pendingTables.onInspection(catalog.version(), inspection.pendingTableIds());
    if (!inspection.hasApplied(catalog)) {
      requestCatalogApplication();
    }
    if (pendingTables.hasUnexpiredWait() && !isInspectionScheduled) {
      isInspectionScheduled = true;
      loop.schedule(
          TableInspections.PENDING_MAX_AGE_MS,
          () -> {
            isInspectionScheduled = false;
            nextInspectionMs = Long.MIN_VALUE;
            scheduleBatch();
          });
    }
  }

  private void requestCatalogApplication() {
    link.workers()
        .applier()
        .requestApplication(link.createCaller(), flusher.createFenceCheck(), loop::readClockMs);
  }

  private void setTableProblems(Map<Integer, RowDatabase.TableProblem> problems) {
    Map<Integer, RowDatabase.TableProblem> previous = tableProblems;
    tableProblems = problems;
    flusher.setBlockedTableIds(
        problems.keySet().stream()
            .filter(id -> !requireNonNull(problems.get(id)).isFlushable())
            .collect(Collectors.toSet()));
    // An open transaction may have passed the check of its table already.
    problems.entrySet().stream()
        .filter(entry -> !entry.getValue().isWritable())
        .filter(entry -> !entry.getValue().equals(previous.get(entry.getKey())))
        .forEach(entry -> refusePendingReads(entry.getKey(), entry.getValue().message()));
  }

  private void completeBatch(
      Map<ByteKey, PendingRead> batch, List<Entry> rows, int invalidationCount) {
    hasAnswered = true;
    health.recordSuccess();
    Map<ByteKey, byte[]> storedValues = HashMap.newHashMap(rows.size());
    rows.forEach(row -> storedValues.put(new ByteKey(row.key()), row.value()));
    batch.forEach(
        (key, read) -> {
          // A read that a failure has dropped has missed the writes since.
          if (pendingReads.remove(key, read)) {
            completeRead(
                key, read, storedValues.getOrDefault(key, DirtySet.ABSENT), invalidationCount);
          }
        });
    if (pendingReads.keySet().stream().anyMatch(this::isReadable)) {
      scheduleBatch();
    }
  }

  private void completeRead(
      ByteKey key, PendingRead read, byte[] storedValue, int invalidationCount) {
    byte[] value = Objects.requireNonNullElse(read.writtenValue, storedValue);
    cache.putRead(key.bytes(), value, invalidationCount);
    for (Waiter waiter : read.waiters) {
      // An earlier callback may have written the row.
      byte[] current = Objects.requireNonNullElse(dirtySet.find(key), value);
      waiter.callback().accept(current.length == 0 ? null : current);
    }
  }

  private void onFailure(
      DatabaseException failure, RowDatabase.FenceCheck fenceCheck, Runnable retry) {
    if (failure.isTableChanged()) {
      // The next inspection identifies the table, and refuses only the attempts that use it.
      isCatalogSuspect = true;
      link.workers().inspections().discardResult();
      scheduleBatch();
      loop.schedule(RETRY_DELAY_MS, retry);
      return;
    }
    Integer unreadableTableId = failure.findUnreadableTableId();
    if (unreadableTableId != null && failureHandler != null) {
      refusePendingReads(unreadableTableId, failure.getMessage());
      scheduleBatch();
      return;
    }
    Long fence = failure.findFence();
    if (fence == null || failure.hasLostBatches()) {
      failReads(failure.hasLostBatches() ? replayer.requestReplay(failure) : failure.getMessage());
      if (failureHandler == null) {
        loop.schedule(RETRY_DELAY_MS, retry);
      }
      return;
    }
    try {
      fenceCheck.requireIntact(fence);
      onCatalogMismatch(failure.getMessage());
      loop.schedule(RETRY_DELAY_MS, retry);
    } catch (DatabaseException fenceValidationError) {
      onFailure(fenceValidationError, fenceCheck, retry);
    }
  }

  /** A mismatch is the shard's problem only if it keeps the shard from becoming available. */
  private void onCatalogMismatch(String message) {
    isCatalogSuspect = true;
    requestCatalogApplication();
    if (!isAvailable() && loop.nowMs() - startTimeMs >= DatabaseMonitor.SLOW_CALL_MS) {
      failReads(Objects.requireNonNullElse(link.workers().applier().getCallFailure(), message));
    }
  }

  boolean isAwaitingReplay() {
    return getProblem() != null && replayer.isProgressing();
  }

  private void failReads(String cause) {
    health.recordFailure(cause);
    refusePendingReads(null, cause);
  }

  /** A null {@code tableId} selects all tables. */
  private void refusePendingReads(@Nullable Integer tableId, String cause) {
    if (failureHandler != null) {
      pendingReads
          .keySet()
          .removeIf(key -> tableId == null || RowKeys.decodeTableId(key.bytes()) == tableId);
      failureHandler.refuseAttempts(tableId, link.createError(cause));
    }
  }
}
