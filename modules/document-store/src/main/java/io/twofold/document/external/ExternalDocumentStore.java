package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.store.AbsentVersions;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.PatchValidator;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's documents in a {@link DocumentDatabase}. */
public abstract sealed class ExternalDocumentStore implements DocumentStore, PatchValidator
    permits DirectStore, DeferredStore {
  /** Where a compare-and-set becomes durable. */
  public enum WriteMode {
    /** In the database. */
    DIRECT,
    /** In the shard's log, from which changes to bodies reach the database shortly after. */
    DEFERRED
  }

  private static final long REPORT_INTERVAL_MS = 250;

  final ReplicatedStore log;
  final EventLoop loop;
  final DocumentDatabase database;
  final BodyWorker worker;
  private final CollectionDirectory collections;
  private final DatabaseHealth health;
  final DatabaseSession session;
  final AbsentVersions absentVersions;
  private @Nullable String restoreFailure;
  private boolean isReady;

  ExternalDocumentStore(
      ReplicatedStore log,
      DocumentDatabase database,
      Supplier<Catalog> catalog,
      BodyWorker worker) {
    this.log = log;
    this.loop = log.loop();
    this.database = database;
    this.worker = worker;
    this.collections = new CollectionDirectory(catalog);
    this.health = new DatabaseHealth(loop, log.shard(), database.getName());
    this.session = new DatabaseSession(log, database, collections, health);
    this.absentVersions = new AbsentVersions(session.issueVersion());
  }

  public static ExternalDocumentStore create(
      WriteMode mode,
      ReplicatedStore log,
      DocumentDatabase database,
      Supplier<Catalog> catalog,
      BodyWorker worker) {
    return switch (mode) {
      case DIRECT -> new DirectStore(log, database, catalog, worker);
      case DEFERRED -> new DeferredStore(log, database, catalog, worker);
    };
  }

  /** Runs {@code onReady} once any restored documents are in the database. */
  public void start(DatabaseMonitor monitor, Runnable onReady) {
    session.start();
    loop.scheduleRepeating(REPORT_INTERVAL_MS, () -> monitor.report(log.shard(), getState()));
    log.onClose(() -> monitor.report(log.shard(), null));
    Runnable onLoaded =
        () -> {
          isReady = true;
          onReady.run();
        };
    recover(new RestoreLoader(log, this, onLoaded, failure -> restoreFailure = failure)::start);
  }

  /** Loads what earlier leaders have left in the shard's log. */
  void recover(Runnable onRecovered) {
    onRecovered.run();
  }

  /** Returns the edits that turn a record's body into its document's. */
  List<Edit> listEdits(ByteKey key, RecordState state) {
    return List.of();
  }

  /** Returns when each change to a body that the database may lack was made. */
  LongSummaryStatistics summarizeUnflushedTimes() {
    return session.summarizeQueueTimes();
  }

  /** Returns a copy of the changes that the database may lack. */
  NavigableMap<ByteKey, List<Change>> copyUnflushedChanges() {
    return new TreeMap<>();
  }

  /** Returns the documents in the records of {@link DocumentFormat}, for a backup. */
  public ShardView openView() {
    NavigableMap<ByteKey, List<Change>> unflushed = copyUnflushedChanges();
    unflushed.keySet().removeIf(this::isDropped);
    return new DatabaseView(
        loop,
        database,
        collections.getCatalog(),
        session.getFence(),
        isReady ? session.getSnapshotTime() : DatabaseView.NOT_READY,
        unflushed);
  }

  /**
   * Completes a get of {@code document}, whose body is that of {@code state} after {@code edits}.
   */
  void project(
      ByteKey key,
      Document document,
      RecordState state,
      List<Edit> edits,
      @Nullable String projection,
      Consumer<Document> callback) {
    if (isDropped(key)) {
      // The name may belong to another collection by now. No read of this version is confirmed.
      callback.accept(new Document(session.issueVersion(), NO_ATTACHMENT, Outline.ABSENT, null));
    } else if (projection == null) {
      callback.accept(document);
    } else {
      worker.<byte @Nullable []>run(
          state.outline().size() + Edit.estimateSize(edits),
          () -> requireNonNull(state.document()).editBody(edits).read(projection),
          value ->
              callback.accept(
                  new Document(
                      document.version(), document.attachment(), document.outline(), value)));
    }
  }

  void readVersion(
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
  void planPatch(
      ByteKey key,
      long version,
      List<Edit> patch,
      boolean usesBody,
      BiConsumer<RecordState, PatchPlan> onPlanned,
      Runnable onConflict) {
    Consumer<RecordState> onFound =
        state -> {
          List<Edit> edits = new ArrayList<>(listEdits(key, state));
          edits.addAll(patch);
          worker.run(
              Edit.estimateSize(edits) + (usesBody ? state.outline().size() : 0),
              () -> PatchPlan.compute(database, state, usesBody ? state.document() : null, edits),
              plan -> {
                if (plan instanceof PatchPlan.NeedsBody) {
                  planPatch(key, version, patch, true, onPlanned, onConflict);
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
    Runnable retryLater =
        () ->
            loop.schedule(
                DatabaseSession.RETRY_DELAY_MS, () -> scanKeys(fromKey, filter, limit, callback));
    DatabaseCalls.await(
        loop,
        database.scanKeys(
            collections.getCatalog(), fromKey, filter, limit, DocumentDatabase.LATEST),
        callback,
        _ -> retryLater.run());
  }

  @Override
  public boolean isCongested() {
    return session.isCongested();
  }

  @Override
  public @Nullable String findOutage() {
    String problem = health.findProblem();
    return problem == null ? null : database.getName() + ": " + problem;
  }

  boolean isDropped(ByteKey key) {
    return collections.isDropped(DocumentKeys.getCollectionId(key));
  }

  private ClusterStatus.DatabaseState getState() {
    String problem = restoreFailure != null ? restoreFailure : health.findProblem();
    LongSummaryStatistics queueTimes = summarizeUnflushedTimes();
    return new ClusterStatus.DatabaseState(
        database.getName(),
        problem,
        problem == null,
        queueTimes.getCount(),
        queueTimes.getCount() == 0 ? 0 : loop.nowMs() - queueTimes.getMin());
  }

  /** Returns a record's state without a value. */
  Document describe(ByteKey key, RecordState state) {
    long version = state.version() == NO_RECORD ? absentVersions.get(key) : state.version();
    return new Document(version, state.attachment(), state.outline(), null);
  }
}
