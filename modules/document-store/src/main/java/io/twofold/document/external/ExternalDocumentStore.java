package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DatabaseSession.Outcome;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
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
import io.twofold.model.ErrorCode;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's documents in a {@link DocumentDatabase}, where each compare-and-set is one of the
 * database's own.
 *
 * <p>A document with neither body nor attachment has no record, so that other readers of the
 * database see no tombstones. Its version comes from {@link AbsentVersions}. The database can
 * compare only its absence, so a delayed call may create a record after a later deletion. For that
 * reason a record is never created with a body: a late one holds at most an intent that no vote
 * names, which is aborted when it is found.
 */
public final class ExternalDocumentStore implements DocumentStore, PatchValidator {
  private static final long REPORT_INTERVAL_MS = 250;

  /** What an attachment may hold beside the encoded edits. */
  private static final int ATTACHMENT_HEADER_BYTES = 128;

  private final ReplicatedStore log;
  private final EventLoop loop;
  private final DocumentDatabase database;
  private final BodyWorker worker;
  private final CollectionDirectory collections;
  private final DatabaseHealth health;
  private final DatabaseSession session;
  private final AbsentVersions absentVersions;
  private @Nullable String restoreFailure;
  private boolean isReady;

  public ExternalDocumentStore(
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
    new RestoreLoader(log, this, onLoaded, failure -> restoreFailure = failure).start();
  }

  /** Returns the documents in the records of {@link DocumentFormat}, for a backup. */
  public ShardView openView() {
    return new DatabaseView(
        loop,
        database,
        collections.getCatalog(),
        session.getFence(),
        isReady ? session.getSnapshotTime() : DatabaseView.NOT_READY);
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    session.read(
        key,
        projection != null,
        state -> {
          long version = getVersion(key, state);
          if (consistency == Consistency.POSSIBLY_STALE) {
            project(key, state, version, projection, callback);
            return;
          }
          session.confirmReads(
              outcome -> {
                if (outcome == Outcome.DURABLE) {
                  project(key, state, version, projection, callback);
                } else {
                  get(key, projection, consistency, callback);
                }
              });
        });
  }

  private void project(
      ByteKey key,
      RecordState state,
      long version,
      @Nullable String projection,
      Consumer<Document> callback) {
    if (isDropped(key)) {
      // The name may belong to another collection by now. No read of this version is confirmed.
      callback.accept(new Document(session.issueVersion(), NO_ATTACHMENT, Outline.ABSENT, null));
    } else if (projection == null) {
      callback.accept(new Document(version, state.attachment(), state.outline(), null));
    } else {
      worker.<byte @Nullable []>run(
          state.outline().size(),
          () -> new JsonTree(requireNonNull(state.document()).text()).read(projection),
          value ->
              callback.accept(new Document(version, state.attachment(), state.outline(), value)));
    }
  }

  @Override
  public void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {
    Runnable onConflict = () -> callback.accept(CONFLICT);
    if (patch.isEmpty()) {
      readVersion(
          key,
          expectedVersion,
          false,
          state -> writeRecord(key, state, null, state.outline(), attachment, callback),
          onConflict);
      return;
    }
    planPatch(
        key,
        expectedVersion,
        patch,
        false,
        (state, plan) -> {
          if (plan instanceof PatchPlan.Ready ready) {
            writeRecord(key, state, ready.patch(), ready.outline(), attachment, callback);
          } else {
            callback.accept(INVALID_PATCH);
          }
        },
        onConflict);
  }

  /** Plans the patch exactly as {@link #compareAndSet} will. */
  @Override
  public void validatePatch(
      ByteKey key, long version, List<Edit> patch, Consumer<@Nullable EditException> callback) {
    planPatch(
        key,
        version,
        patch,
        false,
        (state, plan) ->
            callback.accept(
                plan instanceof PatchPlan.Invalid(EditException cause)
                    ? cause
                    : checkRecordSize(state, patch)),
        () -> callback.accept(null));
  }

  private @Nullable EditException checkRecordSize(RecordState state, List<Edit> patch) {
    long size = ATTACHMENT_HEADER_BYTES + state.storedSize() + Edit.estimateSize(patch);
    return size <= database.getMaxRecordSize()
        ? null
        : new EditException(
            ErrorCode.TOO_LARGE,
            "it and its pending writes would take %d bytes in the database, the limit is %d"
                .formatted(size, database.getMaxRecordSize()));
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
          if (getVersion(key, state) == version) {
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
      List<Edit> patch,
      boolean usesBody,
      BiConsumer<RecordState, PatchPlan> onPlanned,
      Runnable onConflict) {
    Consumer<RecordState> onFound =
        state ->
            worker.run(
                Edit.estimateSize(patch) + (usesBody ? state.outline().size() : 0),
                () -> PatchPlan.compute(database, state, usesBody ? state.document() : null, patch),
                plan -> {
                  if (plan instanceof PatchPlan.NeedsBody) {
                    planPatch(key, version, patch, true, onPlanned, onConflict);
                  } else {
                    onPlanned.accept(state, plan);
                  }
                });
    readVersion(key, version, usesBody, onFound, onConflict);
  }

  private void writeRecord(
      ByteKey key,
      RecordState state,
      @Nullable EncodedPatch patch,
      Outline outline,
      byte[] attachment,
      LongConsumer callback) {
    boolean deletesRecord = !outline.exists() && attachment.length == 0;
    if (state.version() == NO_RECORD && (patch != null || deletesRecord)) {
      RecordState empty =
          new RecordState(session.issueVersion(), NO_ATTACHMENT, Outline.ABSENT, 0, null);
      sendWrite(
          key,
          state,
          null,
          empty,
          () -> writeRecord(key, empty, patch, outline, attachment, callback),
          callback);
      return;
    }
    long version = session.issueVersion();
    if (deletesRecord) {
      absentVersions.raise(key, version);
    }
    RecordState result =
        new RecordState(
            deletesRecord ? NO_RECORD : version,
            attachment,
            outline,
            patch == null ? state.storedSize() : patch.storedSize(),
            null);
    sendWrite(key, state, patch, result, () -> callback.accept(version), callback);
  }

  private void sendWrite(
      ByteKey key,
      RecordState state,
      @Nullable EncodedPatch patch,
      RecordState result,
      Runnable onDurable,
      LongConsumer onConflict) {
    session.write(
        new Write(
            key,
            state.version(),
            result.version(),
            patch,
            result.attachment(),
            result.outline().exists()),
        result,
        outcome -> {
          if (outcome == Outcome.DURABLE) {
            onDurable.run();
          } else {
            onConflict.accept(CONFLICT);
          }
        });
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
    LongSummaryStatistics queueTimes = session.summarizeQueueTimes();
    return new ClusterStatus.DatabaseState(
        database.getName(),
        problem,
        problem == null,
        queueTimes.getCount(),
        queueTimes.getCount() == 0 ? 0 : loop.nowMs() - queueTimes.getMin());
  }

  private long getVersion(ByteKey key, RecordState state) {
    return state.version() == NO_RECORD ? absentVersions.get(key) : state.version();
  }
}
