package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int ANSWER_TIMEOUT_MS = 2_000;
  private static final int RETRY_DELAY_MS = 50;

  private final DatabaseLink link;
  private final EventLoop loop;
  private final Flusher flusher;
  private final DirtySet dirtySet;
  private final RowCache cache;
  private final Map<ByteKey, PendingRead> pendingReads = new LinkedHashMap<>();
  private int pendingScanCount;
  private @Nullable Consumer<TransactionError> failureHandler;
  private @Nullable String problem;
  private boolean hasAnswered;
  private boolean isReading;
  private long readStartMs;
  private long nextInspectionMs = Long.MIN_VALUE;
  private Map<Integer, RowDatabase.TableProblem> tableProblems = Map.of();

  private record Answer(
      RowDatabase.Rows rows, @Nullable Map<Integer, RowDatabase.TableProblem> tableProblems) {}

  private static final class PendingRead {
    final List<Consumer<byte @Nullable []>> callbacks = new ArrayList<>(1);

    /** The value written during the read, which the database's answer may be older than. */
    byte @Nullable [] writtenValue;
  }

  DatabaseReads(DatabaseLink link, Flusher flusher, DirtySet dirtySet, RowCache cache) {
    this.link = link;
    this.loop = link.loop();
    this.flusher = flusher;
    this.dirtySet = dirtySet;
    this.cache = cache;
  }

  /** Returns whether the latest read found the database intact. */
  boolean isAvailable() {
    return hasAnswered && problem == null;
  }

  @Nullable String getProblem() {
    return problem;
  }

  @Nullable TransactionError findOutage() {
    return problem == null ? null : link.createError(problem);
  }

  /** Returns the problems by table id, as of the latest inspection. */
  Map<Integer, RowDatabase.TableProblem> getTableProblems() {
    return tableProblems;
  }

  int getPendingCount() {
    return pendingReads.size() + pendingScanCount;
  }

  void setFailureHandler(Consumer<TransactionError> handler) {
    failureHandler = handler;
  }

  /** Notices a read that hangs, and probes the database even while no row is read. */
  void checkAvailability() {
    long elapsedMs = loop.nowMs() - readStartMs;
    if (isReading && elapsedMs >= ANSWER_TIMEOUT_MS && problem == null) {
      failReads("it has not answered for " + ANSWER_TIMEOUT_MS + " ms");
    } else if (loop.nowMs() >= nextInspectionMs || !isAvailable()) {
      scheduleBatch();
    }
  }

  /** Reads a row that is neither dirty nor cached. */
  void get(ByteKey key, Consumer<byte @Nullable []> callback) {
    pendingReads.computeIfAbsent(key, _ -> new PendingRead()).callbacks.add(callback);
    scheduleBatch();
  }

  void onRowWritten(byte[] key, byte[] value) {
    PendingRead read = pendingReads.isEmpty() ? null : pendingReads.get(new ByteKey(key));
    if (read != null) {
      read.writtenValue = value;
    }
  }

  void scan(RowRange range, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    RowDatabase.Caller caller = link.createCaller();
    List<Catalog.Table> tables = range.listTables(caller.catalog());
    if (tables.isEmpty()) {
      loop.execute(() -> callback.accept(List.of()));
      return;
    }
    List<Entry> dirtyRows = dirtySet.listRows(range);
    long minFence = flusher.getMinFence();
    Runnable retry = () -> scan(range, maxCount, maxBytes, callback);
    pendingScanCount++;
    link.submit(
        link.workers().scanners(),
        () -> {
          try (RowDatabase.Snapshot snapshot = link.getDatabase().openSnapshot(caller, tables)) {
            MergedScan scan = new MergedScan(range, maxCount, maxBytes);
            return new RowDatabase.Rows(
                snapshot.getFence(), scan.readPage(link, snapshot, tables, dirtyRows).entries());
          }
        },
        rows -> {
          pendingScanCount--;
          if (checkFence(rows, minFence, retry)) {
            callback.accept(rows.entries());
          }
        },
        failure -> {
          pendingScanCount--;
          onFailure(failure, retry);
        });
  }

  private void scheduleBatch() {
    if (!isReading) {
      isReading = true;
      readStartMs = loop.nowMs();
      loop.runAtIterationEnd(this::sendBatch);
    }
  }

  private void sendBatch() {
    Map<ByteKey, PendingRead> batch = new LinkedHashMap<>();
    pendingReads.entrySet().stream()
        .limit(MAX_BATCH_KEY_COUNT)
        .forEach(read -> batch.put(read.getKey(), read.getValue()));
    List<byte[]> keys = batch.keySet().stream().map(ByteKey::bytes).toList();
    int invalidationCount = cache.getInvalidationCount();
    RowDatabase.Caller caller = link.createCaller();
    long minFence = flusher.getMinFence();
    long nowMs = loop.nowMs();
    boolean isInspectionDue = nowMs >= nextInspectionMs || !isAvailable();
    link.submit(
        link.workers().readers(),
        () ->
            new Answer(
                link.getDatabase().read(caller, keys),
                isInspectionDue ? link.workers().inspections().findProblems(caller, nowMs) : null),
        answer -> {
          isReading = false;
          RowDatabase.Rows rows = answer.rows();
          if (answer.tableProblems() != null) {
            nextInspectionMs = nowMs + PROBE_INTERVAL_MS;
            setTableProblems(answer.tableProblems());
          }
          if (invalidationCount != cache.getInvalidationCount()) {
            // The rows may be older than a change that has been accepted since.
            scheduleBatch();
          } else if (checkFence(rows, minFence, this::scheduleBatch)) {
            completeBatch(batch, rows.entries(), invalidationCount);
          }
        },
        failure -> {
          isReading = false;
          onFailure(failure, this::scheduleBatch);
        });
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
        .filter(entry -> !entry.getValue().equals(previous.get(entry.getKey())))
        .findFirst()
        .ifPresent(entry -> refusePendingReads(entry.getValue().message()));
  }

  private void completeBatch(
      Map<ByteKey, PendingRead> batch, List<Entry> rows, int invalidationCount) {
    hasAnswered = true;
    problem = null;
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
    if (!pendingReads.isEmpty()) {
      scheduleBatch();
    }
  }

  private void completeRead(
      ByteKey key, PendingRead read, byte[] storedValue, int invalidationCount) {
    byte[] value = Objects.requireNonNullElse(read.writtenValue, storedValue);
    cache.putRead(key.bytes(), value, invalidationCount);
    for (Consumer<byte @Nullable []> callback : read.callbacks) {
      // An earlier callback may have written the row.
      byte[] current = Objects.requireNonNullElse(dirtySet.find(key), value);
      callback.accept(current.length == 0 ? null : current);
    }
  }

  /** Returns whether {@code rows} may be served, and otherwise handles the read as a failed one. */
  private boolean checkFence(RowDatabase.Rows rows, long minFence, Runnable retry) {
    String defect = FlushState.findFenceDefect(rows.fence(), minFence, flusher.getMaxFence());
    if (defect != null) {
      onFailure(new DatabaseException(defect, null), retry);
    }
    return defect == null;
  }

  private void onFailure(DatabaseException failure, Runnable retry) {
    if (!failure.isCatalogStale()) {
      failReads(failure.getMessage());
    }
    if (failure.isCatalogStale() || failureHandler == null) {
      loop.schedule(RETRY_DELAY_MS, retry);
    }
  }

  private void failReads(String cause) {
    problem = cause;
    refusePendingReads(cause);
  }

  private void refusePendingReads(String cause) {
    if (failureHandler != null) {
      pendingReads.clear();
      failureHandler.accept(link.createError(cause));
    }
  }
}
