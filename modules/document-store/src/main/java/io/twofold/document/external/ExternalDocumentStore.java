package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.external.PatchPlanner.PlanPurpose;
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
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.Versions;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.document.store.index.IndexDirectory;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.document.store.index.ShardEntries;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseHealth;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.FlushCheck;
import io.twofold.replication.external.WriteBehind;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPlan;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's documents in a {@link DocumentDatabase}. Each compare-and-set is a {@link Change} in
 * the shard's log, and a document is its record in the database plus the changes with higher
 * versions. A record has an attachment only if release 0.2.0 wrote it, until its next flush.
 */
public final class ExternalDocumentStore
    implements DocumentStore,
        IndexedStore,
        WriteTimeStore,
        PatchValidator,
        ValueMapping.Provider,
        WriteBehind.Adapter {
  private static final RecordState UNREAD = RecordState.of(StoredDocument.MISSING);
  private static final long MIN_FLUSH_DELAY_MS = 50;
  private static final long REPORT_INTERVAL_MS = 250;
  private static final long FENCE_POLL_INTERVAL_MS = 10;

  /**
   * Past either limit, a collection's unstorable documents admit only the writes that repair it.
   */
  private static final InternalLimit MAX_UNSTORABLE_CHANGE_COUNT =
      new InternalLimit("unstorable_change_count", 64, 2);

  private static final long MAX_UNSTORABLE_BYTES = 4 << 20;

  final ReplicatedStore log;
  final EventLoop loop;
  final DocumentDatabase database;
  final WriteBehind writeBehind;
  final PatchPlanner planner;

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
  private final KeyScanner scanner;
  private final ShardEntries entries;
  LongSupplier writeClock = () -> WriteTimes.NONE;
  private @Nullable String restoreFailure;

  /** {@code attachmentValidator} throws unless an attachment in the database is well-formed. */
  public ExternalDocumentStore(
      ReplicatedStore log,
      DocumentDatabase database,
      FlushLimiter flushLimiter,
      Supplier<Catalog> catalog,
      BodyWorker worker,
      BodyWindows windows,
      MemoryPlan memory,
      long replayWindowMs,
      Consumer<byte[]> attachmentValidator) {
    this.log = log;
    this.loop = log.loop();
    this.database = database;
    this.account = memory.participants().openAccount();
    log.onClose(account::close);
    this.collections = new CollectionDirectory(catalog);
    this.health = new DatabaseHealth(loop, log.shard(), database.getName());
    this.problems = new DataProblems(collections);
    this.session =
        new DatabaseSession(
            log,
            database,
            flushLimiter.createPermit(),
            account,
            collections,
            health,
            problems,
            attachmentValidator,
            this::isDrained,
            this::onBatchFlushed,
            this::getReplayDeferrals,
            worker,
            replayWindowMs);
    this.absentVersions = new AbsentVersions(loop, session.issueVersion());
    this.changes = new UnflushedChanges(log, memory, account, session.reads);
    this.flusher = new ChangeFlusher(this, changes);
    this.projections = new ProjectionQueue(worker, session);
    this.planner = new PatchPlanner(this, worker, windows);
    this.scanner = new KeyScanner(this, changes, collections);
    this.entries =
        new ShardEntries(log, this, null, worker, catalog, Versions.getFirstVersion(log.term()));
    WriteBehind.Options options =
        new WriteBehind.Options(
            MIN_FLUSH_DELAY_MS,
            REPORT_INTERVAL_MS,
            Math.min(
                DatabaseSession.MIN_SLOW_BATCH_COUNT,
                loop.getLimit(DatabaseSession.MAX_BATCH_COUNT)),
            DatabaseMonitor.LOADING_DOCUMENTS);
    this.writeBehind = new WriteBehind(log, options, this, changes, session.fence, health);
  }

  /** Runs {@code onReady} once any restored documents are in the database. */
  public void start(DatabaseMonitor monitor, Runnable onReady) {
    session.start();
    writeBehind.start(monitor);
    session.confirmReads(_ -> writeBehind.reportState());
    Runnable onLoaded =
        new Countdown(
            2,
            () -> {
              entries.start();
              onReady.run();
            });
    entries.recover(onLoaded);
    changes.recover(
        () -> {
          changes.copy().values().forEach(recovered -> recovered.forEach(flusher::onDurable));
          writeBehind.loadRestoredRecords(
              new RestoredDocuments(log, this, failure -> restoreFailure = failure).createLoader(),
              onLoaded);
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
    compareAndSetIndexed(
        log.shard(), key, expectedVersion, patch, attachment, IndexUpdate.NONE, callback);
  }

  @Override
  public void compareAndSetIndexed(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate indexUpdate,
      LongConsumer callback) {
    int byteCount = patch.size();
    account.forceReserve(byteCount);
    planAndLogChange(
        key,
        expectedVersion,
        patch,
        attachment,
        indexUpdate,
        version -> {
          account.release(byteCount);
          callback.accept(version);
        });
  }

  private void planAndLogChange(
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate indexUpdate,
      LongConsumer callback) {
    BiConsumer<List<Edit>, @Nullable Outline> compareAndLog =
        (edits, newOutline) ->
            read(
                key,
                false,
                () -> true,
                state -> {
                  Document current = describe(key, state);
                  if (current.version() == expectedVersion
                      && entries.admitsWrite(key, attachment, indexUpdate)) {
                    entries.applyUpdate(indexUpdate);
                    Outline outline = newOutline != null ? newOutline : current.outline();
                    Document result =
                        new Document(session.issueVersion(), attachment, outline, null);
                    logChange(new Change(key, edits, result), callback);
                  } else {
                    callback.accept(CONFLICT);
                  }
                });
    if (patch.editCount() == 0) {
      compareAndLog.accept(List.of(), null);
      return;
    }
    planner.planPatch(
        key,
        expectedVersion,
        patch,
        PlanPurpose.COMMIT,
        false,
        () -> true,
        (state, plan) -> {
          if (plan instanceof PatchPlan.Ready ready) {
            compareAndLog.accept(ready.edits(), ready.outline());
          } else if (plan instanceof PatchPlan.Unstorable(_, Outline outline, List<Edit> edits)
              && describe(key, state).hasAttachment()) {
            // An earlier release has voted for it without validation. Its flush reports the
            // problem.
            compareAndLog.accept(edits, outline);
          } else if (plan instanceof PatchPlan.Invalid(var cause, int _)
              && describe(key, state).hasAttachment()) {
            // The patch was validated before the vote (R9), so another program has changed the
            // record.
            problems.recordWriteFailure(key, String.valueOf(cause.getMessage()));
            session.reads.rereadLater(
                key,
                false,
                () -> true,
                _ ->
                    planAndLogChange(
                        key, expectedVersion, patch, attachment, indexUpdate, callback));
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
    planner.findViolation(key, version, patch, PlanPurpose.VOTE, isNeeded, callback);
  }

  @Override
  public void validateGroupPatch(
      ByteKey key,
      long version,
      Patch patch,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback) {
    PlanPurpose purpose = patch.editCount() > 1 ? PlanPurpose.GROUP_VOTE : PlanPurpose.VOTE;
    planner.findViolation(key, version, patch, purpose, isNeeded, callback);
  }

  @Override
  public @Nullable String findWriteRefusal(ByteKey key, Draft draft) {
    if (!draft.exists() || (!draft.dependsOnOriginal() && problems.isUnstorable(key))) {
      return null;
    }
    int changeCount = 0;
    long byteCount = 0;
    for (Map.Entry<ByteKey, String> unstorable : problems.mapUnstorable(key).entrySet()) {
      for (Change change : changes.get(unstorable.getKey())) {
        byteCount += Edit.estimateSize(change.patch());
        if (++changeCount >= loop.getLimit(MAX_UNSTORABLE_CHANGE_COUNT)
            || byteCount >= MAX_UNSTORABLE_BYTES) {
          return database.getName() + ": " + unstorable.getValue();
        }
      }
    }
    return null;
  }

  /** Runs {@code task} once this leader's start has succeeded, failed or begun a restore. */
  public void whenConnectedOrFailed(Runnable task) {
    if (writeBehind.getStartDelay() == Delay.LEADER_START && findDatabaseProblem() == null) {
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
    DatabaseView documents =
        new DatabaseView(
            replicaLoop,
            database.withPresentAcceptances(),
            collections.getCatalog(),
            session.getFence(),
            writeBehind.isReady() ? session.getSnapshotTime() : DatabaseView.NOT_READY,
            unflushed,
            Feature.LONG_KEYS.isEnabledAt(loop.getClusterVersion()));
    boolean hasIndexes = !new IndexDirectory(documents.catalog()).isEmpty();
    return new IndexedDatabaseView(documents, hasIndexes ? log.openView() : null);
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
                  session.reads.rereadLater(
                      key,
                      true,
                      isNeeded,
                      read -> project(key, read, projection, isNeeded, callback));
            }
          });
    }
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    scanner.scanKeys(fromKey, filter, limit, callback);
  }

  @Override
  public void listEntries(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<RangeLister.Listing> callback) {
    entries.listEntries(fromKey, toKey, limit, sinceVersion, isNeeded, callback);
  }

  @Override
  public void setWriteClock(LongSupplier clock) {
    writeClock = clock;
  }

  @Override
  public void scanWriteTimes(
      ByteKey fromKey, int limit, Consumer<List<WriteTimeStore.Stamp>> callback) {
    scanner.runListing(
        source -> WriteTimeScan.readPage(source, collections.getCatalog(), fromKey, limit),
        stamps -> callback.accept(addUnflushedStamps(fromKey, limit, stamps)),
        () -> {});
  }

  /**
   * Only an unstorable document stays unflushed for long enough to expire. It may lack a record.
   */
  private List<WriteTimeStore.Stamp> addUnflushedStamps(
      ByteKey fromKey, int limit, List<WriteTimeStore.Stamp> stored) {
    NavigableMap<ByteKey, WriteTimeStore.Stamp> stampsByKey = new TreeMap<>();
    for (WriteTimeStore.Stamp stamp : stored) {
      ByteKey key = stamp.key();
      stampsByKey.put(
          key, changes.get(key).isEmpty() ? stamp : WriteTimeScan.createPendingStamp(key));
    }
    for (ByteKey key : problems.mapUnstorable(fromKey).keySet()) {
      if (key.compareTo(fromKey) >= 0
          && (stored.isEmpty() || key.compareTo(stored.getLast().key()) <= 0)) {
        stampsByKey.put(key, flusher.getStamp(key));
      }
    }
    if (problems.find(fromKey) != null) {
      stampsByKey.replaceAll((key, _) -> WriteTimeScan.createPendingStamp(key));
    }
    return stampsByKey.values().stream().limit(limit).toList();
  }

  @Override
  public boolean isCongested() {
    return writeBehind.isCongested() || session.hasReadBacklog();
  }

  @Override
  public void setAbsentKeySupplier(Supplier<Stream<ByteKey>> supplier) {
    absentVersions.setReadKeySupplier(supplier);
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
    String problem = findDatabaseProblem();
    problem = problem != null ? problem : problems.find(key);
    return problem == null ? null : database.getName() + ": " + problem;
  }

  private @Nullable String findDatabaseProblem() {
    String problem = health.findProblem();
    return problem == null && session.isReplaying() ? DatabaseMonitor.REPLAYING_DOCUMENTS : problem;
  }

  @Override
  public int getInvalidationCount(ByteKey key) {
    return problems.getInvalidationCount(key);
  }

  boolean isDropped(ByteKey key) {
    return collections.isDropped(DocumentKeys.getCollectionId(key));
  }

  @Override
  public @Nullable String findFlushProblem(FlushCheck check) {
    if (!writeBehind.isReady() || !session.hasRaisedFence() || scanner.mayHaveStoredAttachments()) {
      return "its leader is starting";
    }
    ByteKey firstKey = DocumentKeys.encode(check.storeId(), "");
    return changes.hasChange(check.storeId())
        ? Objects.requireNonNullElse(
            findOutage(firstKey),
            problems.mapUnstorable(firstKey).values().stream()
                .findFirst()
                .map(
                    problem ->
                        problem
                            + "; before such a write, cancel the detachment with `collection attach`")
                .orElse("a write is prepared or unflushed"))
        : null;
  }

  /** The outline of an unflushed change may describe the state before a foreign write. */
  private boolean isDrained(int collectionId) {
    return writeBehind.isReady()
        && !changes.hasPendingChange(collectionId, key -> !problems.isUnstorable(key));
  }

  private ReplayDeferrals getReplayDeferrals() {
    return new ReplayDeferrals(changes, flusher);
  }

  private void onBatchFlushed(int documentCount) {
    writeBehind.recordBatch(documentCount);
  }

  @Override
  public void startFlush() {
    flusher.flushDueKeys();
  }

  @Override
  public void pollDatabase() {
    changes.storeOldestTime();
    if (session.isVerified()) {
      session.retained.advanceTime(session.getFence());
    }
    changes.measureHeldBack(problems::isHeldBack);
  }

  @Override
  public boolean isFlushed() {
    return changes.isEmpty() && session.areWritesConfirmed();
  }

  @Override
  public boolean isVerified() {
    return session.hasRaisedFence();
  }

  @Override
  public WriteBehind.@Nullable Problem findProblem() {
    if (session.isReplaying() && health.getLastFailure() == null) {
      return new WriteBehind.Problem(DatabaseMonitor.REPLAYING_DOCUMENTS, false, Delay.REPLAY);
    }
    String problem = restoreFailure != null ? restoreFailure : health.findProblem();
    problem = problem != null ? problem : problems.findAny();
    String unstorable = problems.findAnyUnstorable();
    if (problem == null && unstorable != null && writeBehind.getStartDelay() == Delay.NONE) {
      return new WriteBehind.Problem(unstorable, true, Delay.NONE);
    }
    Delay delay = restoreFailure == null && health.isCallSlow() ? Delay.SLOW_CALL : Delay.NONE;
    return problem == null ? null : new WriteBehind.Problem(problem, false, delay);
  }

  /** Returns a record's state without a value. */
  Document describe(ByteKey key, RecordState state) {
    List<Change> unflushed = changes.get(key);
    if (!unflushed.isEmpty()) {
      return unflushed.getLast().result();
    }
    long version = state.version() == NO_RECORD ? absentVersions.get(key) : state.version();
    return new Document(version, state.attachment(), state.outline(), null);
  }

  /** Returns the edits that turn a record's body into its document's. */
  List<Edit> listEdits(ByteKey key, RecordState state) {
    return Change.listEditsAfter(state.version(), changes.get(key));
  }

  /** Reads a document's record, unless its last change tells all that is needed. */
  private void read(
      ByteKey key, boolean needsBody, BooleanSupplier isNeeded, Consumer<RecordState> callback) {
    if (needsBody || changes.get(key).isEmpty()) {
      session.reads.readIfNeeded(key, needsBody, isNeeded, callback);
    } else if (!session.hasRaisedFence() && health.findProblem() == null) {
      // The log may be older than the database, which findOutage does not report yet (R33).
      loop.schedule(FENCE_POLL_INTERVAL_MS, () -> read(key, false, isNeeded, callback));
    } else {
      callback.accept(UNREAD);
    }
  }

  void discardAttachment(ByteKey key) {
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
