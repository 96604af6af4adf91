package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.AbsentVersions;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.PatchValidator;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.FlushCheck;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's documents in a {@link DocumentDatabase}. Each compare-and-set is a {@link Change} in
 * the shard's log, and a document is its record in the database plus the changes with higher
 * versions. A record has an attachment only if release 0.2.0 wrote it, until its next flush.
 */
public final class ExternalDocumentStore
    implements DocumentStore, WriteTimeStore, PatchValidator, ValueMapping.Provider {
  private static final RecordState UNREAD = RecordState.of(StoredDocument.MISSING);
  private static final long REPORT_INTERVAL_MS = 250;
  private static final long FENCE_POLL_INTERVAL_MS = 10;

  /** About how many copies of its input a {@link PatchPlan} makes. */
  private static final int PLAN_COPY_COUNT = 6;

  private enum PlanPurpose {
    COMMIT,
    VOTE,
    GROUP_VOTE
  }

  final ReplicatedStore log;
  final EventLoop loop;
  final DocumentDatabase database;
  private final BodyWorker worker;
  private final ByteWindow.Share planWindow;

  /** Counts committed patches until they are flushed, so that they keep new large attempts out. */
  private final ByteBudget.Account account;

  private final CollectionDirectory collections;
  private final DatabaseHealth health;
  final DataProblems problems;
  final DatabaseSession session;
  final AbsentVersions absentVersions;
  private final UnflushedChanges changes;
  private final ChangeFlusher flusher;
  private final ProjectionQueue projections;
  LongSupplier writeClock = () -> WriteTimes.NONE;
  private boolean mayHaveStoredAttachments = true;
  private boolean hasRestoredRecords;
  private @Nullable String restoreFailure;
  private boolean isReady;

  /** {@code attachmentValidator} throws unless an attachment in the database is well-formed. */
  public ExternalDocumentStore(
      ReplicatedStore log,
      DocumentDatabase database,
      Supplier<Catalog> catalog,
      BodyWorker worker,
      BodyWindows windows,
      MemoryPlan memory,
      Consumer<byte[]> attachmentValidator) {
    this.log = log;
    this.loop = log.loop();
    this.database = database;
    this.worker = worker;
    this.planWindow = windows.largeRewrites().openShare(loop, Long.MAX_VALUE);
    this.account = memory.participants().openAccount();
    log.onClose(planWindow::close);
    log.onClose(account::close);
    this.collections = new CollectionDirectory(catalog);
    this.health = new DatabaseHealth(loop, log.shard(), database.getName());
    this.problems = new DataProblems(collections);
    this.session =
        new DatabaseSession(
            log, database, collections, health, problems, attachmentValidator, this::isDrained);
    this.absentVersions = new AbsentVersions(loop, session.issueVersion());
    this.changes = new UnflushedChanges(log, memory, account);
    this.flusher = new ChangeFlusher(this, changes);
    this.projections = new ProjectionQueue(worker, session);
  }

  /** Runs {@code onReady} once any restored documents are in the database. */
  public void start(DatabaseMonitor monitor, Runnable onReady) {
    session.start();
    FlushCheck.registerHandler(log, session::getFence, this::findFlushProblem);
    Runnable reportState = () -> monitor.report(log.shard(), getState());
    reportState.run();
    loop.scheduleRepeating(
        REPORT_INTERVAL_MS,
        () -> {
          changes.storeOldestTime();
          reportState.run();
        });
    session.confirmReads(_ -> reportState.run());
    log.onClose(() -> monitor.report(log.shard(), null));
    Runnable onRecordsFound =
        () -> {
          hasRestoredRecords = true;
          reportState.run();
        };
    Runnable onLoaded =
        () -> {
          isReady = true;
          reportState.run();
          onReady.run();
        };
    changes.recover(
        () -> {
          changes.copy().values().forEach(recovered -> recovered.forEach(flusher::onDurable));
          new RestoreLoader(
                  log, this, onRecordsFound, onLoaded, failure -> restoreFailure = failure)
              .start();
        });
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    getIfNeeded(key, projection, () -> true, consistency.wrapCallback(log, callback));
  }

  @Override
  public void getIfNeeded(
      ByteKey key,
      @Nullable String projection,
      BooleanSupplier isNeeded,
      Consumer<Document> callback) {
    read(
        key,
        projection != null,
        isNeeded,
        state -> project(key, state, projection, isNeeded, callback));
  }

  @Override
  public void compareAndSet(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer callback) {
    int byteCount = patch.size();
    account.forceReserve(byteCount);
    planAndLogChange(
        key,
        expectedVersion,
        patch,
        attachment,
        version -> {
          account.release(byteCount);
          callback.accept(version);
        });
  }

  private void planAndLogChange(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer callback) {
    Consumer<PatchPlan.@Nullable Ready> compareAndLog =
        ready ->
            read(
                key,
                false,
                () -> true,
                state -> {
                  Document current = describe(key, state);
                  if (current.version() == expectedVersion) {
                    Outline outline = ready != null ? ready.outline() : current.outline();
                    List<Edit> edits = ready != null ? ready.edits() : List.of();
                    Document result =
                        new Document(session.issueVersion(), attachment, outline, null);
                    logChange(new Change(key, edits, result), callback);
                  } else {
                    callback.accept(CONFLICT);
                  }
                });
    if (patch.editCount() == 0) {
      compareAndLog.accept(null);
      return;
    }
    planPatch(
        key,
        expectedVersion,
        patch,
        PlanPurpose.COMMIT,
        false,
        () -> true,
        (state, plan) -> {
          if (plan instanceof PatchPlan.Ready ready) {
            compareAndLog.accept(ready);
          } else if (plan instanceof PatchPlan.Invalid(var cause, int _)
              && describe(key, state).hasAttachment()) {
            // The patch was validated before the vote (R9), so another program has changed the
            // record.
            problems.recordWriteFailure(key, String.valueOf(cause.getMessage()));
            session.rereadLater(
                key,
                false,
                () -> true,
                _ -> planAndLogChange(key, expectedVersion, patch, attachment, callback));
          } else {
            callback.accept(INVALID_PATCH);
          }
        },
        () -> callback.accept(CONFLICT));
  }

  @Override
  public void validatePatch(
      ByteKey key,
      long version,
      Patch patch,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback) {
    findViolation(key, version, patch, PlanPurpose.VOTE, isNeeded, callback);
  }

  @Override
  public void validateGroupPatch(
      ByteKey key,
      long version,
      Patch patch,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback) {
    PlanPurpose purpose = patch.editCount() > 1 ? PlanPurpose.GROUP_VOTE : PlanPurpose.VOTE;
    findViolation(key, version, patch, purpose, isNeeded, callback);
  }

  private void findViolation(
      ByteKey key,
      long version,
      Patch patch,
      PlanPurpose purpose,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback) {
    planPatch(
        key,
        version,
        patch,
        purpose,
        false,
        isNeeded,
        (_, plan) ->
            callback.accept(
                plan instanceof PatchPlan.Invalid(var cause, int validCount)
                    ? new Violation(cause, Math.min(validCount, patch.editCount() - 1))
                    : null),
        () -> callback.accept(null));
  }

  /** Runs {@code task} once this leader's start has succeeded, failed or begun a restore. */
  public void whenConnectedOrFailed(Runnable task) {
    if (getStartDelay() == Delay.LEADER_START && health.findProblem() == null) {
      loop.schedule(FENCE_POLL_INTERVAL_MS, () -> whenConnectedOrFailed(task));
    } else {
      task.run();
    }
  }

  /**
   * Returns the documents in the records of {@link DocumentFormat}.
   *
   * @param replicaLoop runs the view's callbacks, and must outlast the leadership
   */
  public ShardView openView(EventLoop replicaLoop) {
    NavigableMap<ByteKey, List<Change>> unflushed = changes.copy();
    unflushed.keySet().removeIf(this::isDropped);
    return new DatabaseView(
        replicaLoop,
        database,
        collections.getCatalog(),
        session.getFence(),
        isReady ? session.getSnapshotTime() : DatabaseView.NOT_READY,
        unflushed);
  }

  /** Completes a get of the document whose record has {@code state}. */
  private void project(
      ByteKey key,
      RecordState state,
      @Nullable String projection,
      BooleanSupplier isNeeded,
      Consumer<Document> callback) {
    Document document = describe(key, state);
    if (isDropped(key)) {
      // The name may belong to another collection by now. No read of this version is confirmed.
      callback.accept(new Document(session.issueVersion(), NO_ATTACHMENT, Outline.ABSENT, null));
    } else if (projection == null) {
      callback.accept(document);
    } else {
      List<Edit> edits = listEdits(key, state);
      projections.submitTask(
          Edit.estimateSize(edits),
          state.outline().size(),
          isNeeded,
          () -> {
            try {
              byte[] value = requireNonNull(state.document()).editBody(edits).read(projection);
              return () ->
                  callback.accept(
                      new Document(
                          document.version(), document.attachment(), document.outline(), value));
            } catch (EditException _) {
              // Another program has changed the record, which the flush of these edits reports.
              return () ->
                  session.rereadLater(
                      key,
                      true,
                      isNeeded,
                      read -> project(key, read, projection, isNeeded, callback));
            }
          });
    }
  }

  private void readVersion(
      ByteKey key,
      long version,
      boolean needsBody,
      Consumer<RecordState> onFound,
      Runnable onConflict) {
    session.read(
        key,
        needsBody,
        state -> {
          if (describe(key, state).version() == version && !isDropped(key)) {
            onFound.accept(state);
          } else {
            onConflict.run();
          }
        });
  }

  /** Passes a plan that is ready or invalid to {@code onPlanned}. */
  private void planPatch(
      ByteKey key,
      long version,
      Patch patch,
      PlanPurpose purpose,
      boolean usesBody,
      BooleanSupplier isNeeded,
      BiConsumer<RecordState, PatchPlan> onPlanned,
      Runnable onConflict) {
    Consumer<RecordState> onFound =
        state -> {
          List<Edit> unflushed = listEdits(key, state);
          StoredDocument document = usesBody ? state.document() : null;
          runOnWorker(
              Edit.estimateSize(unflushed) + patch.size(),
              usesBody ? state.outline().size() : 0,
              isNeeded,
              () -> {
                boolean isVote = purpose != PlanPurpose.COMMIT;
                IntermediateBodyCheck check =
                    purpose == PlanPurpose.GROUP_VOTE ? new IntermediateBodyCheck(database) : null;
                PatchPlan plan =
                    PatchPlan.compute(
                        database,
                        state,
                        document,
                        unflushed,
                        patch.decodeEdits(),
                        isVote,
                        check != null ? check::tryApply : Draft::tryApply);
                int collectionId = DocumentKeys.getCollectionId(key);
                plan = isVote ? plan.checkIndexes(database, collectionId) : plan;
                return check != null ? check.checkPlan(plan, collectionId) : plan;
              },
              plan -> {
                if (plan instanceof PatchPlan.NeedsBody) {
                  planPatch(key, version, patch, purpose, true, isNeeded, onPlanned, onConflict);
                } else {
                  onPlanned.accept(state, plan);
                }
              });
        };
    readVersion(key, version, usesBody, onFound, onConflict);
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    NavigableMap<ByteKey, List<Change>> unflushed = changes.copy().tailMap(fromKey, true);
    Consumer<List<ByteKey>> merge =
        stored -> {
          NavigableSet<ByteKey> keys = new TreeSet<>(stored);
          unflushed.forEach(
              (key, keyChanges) -> {
                Document latest = keyChanges.getLast().result();
                if (filter == KeyFilter.WITH_BODY
                    ? latest.outline().exists()
                    : latest.hasAttachment()) {
                  keys.add(key);
                } else {
                  keys.remove(key);
                }
              });
          callback.accept(keys.stream().limit(limit).toList());
        };
    if (filter == KeyFilter.WITH_BODY) {
      scanStoredKeys(fromKey, filter, limit + unflushed.size(), merge);
      return;
    }
    // No get shows an attachment in a dropped collection, so no caller would remove it.
    unflushed.keySet().stream().filter(this::isDropped).forEach(this::discardAttachment);
    if (!mayHaveStoredAttachments) {
      merge.accept(List.of());
      return;
    }
    scanStoredKeys(
        fromKey,
        filter,
        limit + unflushed.size(),
        stored -> {
          mayHaveStoredAttachments = !stored.isEmpty() || !fromKey.equals(DocumentKeys.MIN_KEY);
          merge.accept(stored);
        });
  }

  private void scanStoredKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    Runnable retryLater =
        () ->
            loop.schedule(
                DatabaseSession.RETRY_DELAY_MS,
                () -> scanStoredKeys(fromKey, filter, limit, callback));
    if (!session.hasRaisedFence()) {
      retryLater.run();
      return;
    }
    DatabaseCalls.await(
        loop,
        database.scanKeys(
            collections.getCatalog(),
            fromKey,
            null,
            filter,
            limit,
            DocumentDatabase.LATEST,
            () -> false),
        callback,
        _ -> retryLater.run());
  }

  @Override
  public void setWriteClock(LongSupplier clock) {
    writeClock = clock;
  }

  @Override
  public void scanWriteTimes(
      ByteKey fromKey, int limit, Consumer<List<WriteTimeStore.Stamp>> callback) {
    Runnable retry = () -> scanWriteTimes(fromKey, limit, callback);
    DatabaseCalls.await(
        loop,
        WriteTimeScan.readPage(database, collections.getCatalog(), fromKey, limit),
        stamps ->
            callback.accept(
                stamps.stream()
                    .map(
                        stamp ->
                            changes.get(stamp.key()).isEmpty()
                                ? stamp
                                : WriteTimeScan.createPendingStamp(stamp.key()))
                    .toList()),
        _ -> loop.schedule(DatabaseSession.RETRY_DELAY_MS, retry));
  }

  @Override
  public boolean isCongested() {
    return changes.isFull() || session.hasReadBacklog() || log.isCongested();
  }

  @Override
  public boolean areUpdatesVisible() {
    return true;
  }

  @Override
  public ValueMapping getValueMapping() {
    return database.getValueMapping();
  }

  @Override
  public @Nullable String findOutage(ByteKey key) {
    String problem = health.findProblem();
    problem = problem != null ? problem : problems.find(key);
    return problem == null ? null : database.getName() + ": " + problem;
  }

  @Override
  public int getInvalidationCount(ByteKey key) {
    return problems.getInvalidationCount(key);
  }

  /**
   * Is {@link BodyWorker#run} for a task that applies edits to a body from the database. A large
   * one waits for the node's window, and is dropped unless {@code isNeeded} at its turn (R31).
   */
  <T> void runOnWorker(
      long editBytes,
      int bodyBytes,
      BooleanSupplier isNeeded,
      Supplier<T> task,
      Consumer<T> callback) {
    long inputBytes = editBytes + bodyBytes;
    if (worker.isInline(inputBytes)) {
      callback.accept(task.get());
      return;
    }
    Runnable releaser =
        () -> {
          session.releaseBody(bodyBytes);
          planWindow.releaseBytes(PLAN_COPY_COUNT * inputBytes);
        };
    session.retainBody(bodyBytes);
    planWindow.reserveBytes(
        PLAN_COPY_COUNT * inputBytes,
        () -> {
          if (!isNeeded.getAsBoolean()) {
            releaser.run();
            return;
          }
          worker.run(
              inputBytes,
              task,
              result -> {
                releaser.run();
                callback.accept(result);
              });
        });
  }

  boolean isDropped(ByteKey key) {
    return collections.isDropped(DocumentKeys.getCollectionId(key));
  }

  private @Nullable String findFlushProblem(FlushCheck check) {
    if (!isReady || !session.hasRaisedFence() || mayHaveStoredAttachments) {
      return "its leader is starting";
    }
    return changes.hasChange(check.storeId())
        ? Objects.requireNonNullElse(
            findOutage(DocumentKeys.encode(check.storeId(), "")),
            "a write is prepared or unflushed")
        : null;
  }

  private boolean isDrained(int collectionId) {
    return isReady && !changes.hasAttachment(collectionId);
  }

  private ClusterStatus.DatabaseState getState() {
    String problem = restoreFailure != null ? restoreFailure : health.findProblem();
    problem = problem != null ? problem : problems.findAny();
    Delay delay = restoreFailure == null && health.isCallSlow() ? Delay.SLOW_CALL : Delay.NONE;
    if (problem == null) {
      problem = findStartProblem();
      delay = getStartDelay();
    }
    LongSummaryStatistics queueTimes = changes.summarizeTimes();
    return new ClusterStatus.DatabaseState(
        database.getName(),
        problem,
        problem == null,
        queueTimes.getCount(),
        queueTimes.getCount() == 0 ? 0 : loop.nowMs() - queueTimes.getMin(),
        delay);
  }

  private @Nullable String findStartProblem() {
    return switch (getStartDelay()) {
      case RESTORE -> DatabaseMonitor.LOADING_DOCUMENTS;
      case LEADER_START -> DatabaseMonitor.STARTING;
      case NONE, REPLAY, SLOW_CALL -> null;
    };
  }

  private Delay getStartDelay() {
    if (!isReady && hasRestoredRecords) {
      return Delay.RESTORE;
    }
    return isReady && session.hasRaisedFence() ? Delay.NONE : Delay.LEADER_START;
  }

  /** Returns a record's state without a value. */
  private Document describe(ByteKey key, RecordState state) {
    List<Change> unflushed = changes.get(key);
    if (!unflushed.isEmpty()) {
      return unflushed.getLast().result();
    }
    long version = state.version() == NO_RECORD ? absentVersions.get(key) : state.version();
    return new Document(version, state.attachment(), state.outline(), null);
  }

  /** Returns the edits that turn a record's body into its document's. */
  private List<Edit> listEdits(ByteKey key, RecordState state) {
    return Change.listEditsAfter(state.version(), changes.get(key));
  }

  /** Reads a document's record, unless its last change tells all that is needed. */
  private void read(
      ByteKey key, boolean needsBody, BooleanSupplier isNeeded, Consumer<RecordState> callback) {
    if (needsBody || changes.get(key).isEmpty()) {
      session.readIfNeeded(key, needsBody, isNeeded, callback);
    } else if (!session.hasRaisedFence() && health.findProblem() == null) {
      // The log may be older than the database, which findOutage does not report yet (R33).
      loop.schedule(FENCE_POLL_INTERVAL_MS, () -> read(key, false, isNeeded, callback));
    } else {
      callback.accept(UNREAD);
    }
  }

  private void discardAttachment(ByteKey key) {
    Document latest = describe(key, UNREAD);
    if (latest.hasAttachment()) {
      compareAndSet(key, latest.version(), List.of(), NO_ATTACHMENT, _ -> {});
    }
  }

  private void logChange(Change change, LongConsumer callback) {
    changes.add(change);
    log.whenDurable(
        () -> {
          flusher.onDurable(change);
          callback.accept(change.version());
        });
  }
}
