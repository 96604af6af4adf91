package io.twofold.document.external;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.Document;
import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each compare-and-set is a {@link Change} in the shard's log. A document is its record in the
 * database, plus the changes with higher versions. Attachments never reach the database.
 */
final class DeferredStore extends ExternalDocumentStore {
  private static final RecordState UNREAD = RecordState.of(StoredDocument.MISSING);

  private final UnflushedChanges changes;
  private final ChangeFlusher flusher;

  DeferredStore(
      ReplicatedStore log,
      DocumentDatabase database,
      Supplier<Catalog> catalog,
      BodyWorker worker) {
    super(log, database, catalog, worker);
    changes = new UnflushedChanges(log);
    flusher = new ChangeFlusher(this, changes);
  }

  @Override
  void recover(Runnable onRecovered) {
    changes.recover(
        () -> {
          changes.copy().values().forEach(recovered -> recovered.forEach(flusher::onDurable));
          onRecovered.run();
        });
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    Consumer<Document> deliver =
        consistency == Consistency.POSSIBLY_STALE
            ? callback
            : document -> log.confirmLeadership(() -> callback.accept(document));
    read(
        key,
        projection != null,
        state ->
            project(key, describe(key, state), state, listEdits(key, state), projection, deliver));
  }

  @Override
  public void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {
    Consumer<@Nullable Outline> compareAndLog =
        newOutline ->
            read(
                key,
                false,
                state -> {
                  Document current = describe(key, state);
                  if (current.version() == expectedVersion) {
                    Outline outline = newOutline != null ? newOutline : current.outline();
                    Document result =
                        new Document(session.issueVersion(), attachment, outline, null);
                    logChange(new Change(key, List.copyOf(patch), result), callback);
                  } else {
                    callback.accept(CONFLICT);
                  }
                });
    if (patch.isEmpty()) {
      compareAndLog.accept(null);
      return;
    }
    planPatch(
        key,
        expectedVersion,
        patch,
        false,
        (_, plan) -> {
          if (plan instanceof PatchPlan.Ready ready) {
            compareAndLog.accept(ready.outline());
          } else {
            callback.accept(INVALID_PATCH);
          }
        },
        () -> callback.accept(CONFLICT));
  }

  @Override
  public void validatePatch(
      ByteKey key, long version, List<Edit> patch, Consumer<@Nullable EditException> callback) {
    planPatch(
        key,
        version,
        patch,
        false,
        (_, plan) -> callback.accept(plan instanceof PatchPlan.Invalid(var cause) ? cause : null),
        () -> callback.accept(null));
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    NavigableMap<ByteKey, List<Change>> unflushed = changes.copy().tailMap(fromKey, true);
    if (filter == KeyFilter.WITH_ATTACHMENT) {
      unflushed.values().removeIf(each -> !each.getLast().result().hasAttachment());
      // No get shows an attachment in a dropped collection, so no caller would remove it.
      unflushed.keySet().stream().filter(this::isDropped).forEach(this::discardAttachment);
      callback.accept(unflushed.keySet().stream().limit(limit).toList());
      return;
    }
    super.scanKeys(
        fromKey,
        filter,
        limit + unflushed.size(),
        stored -> {
          NavigableSet<ByteKey> keys = new TreeSet<>(stored);
          keys.addAll(unflushed.keySet());
          unflushed.values().removeIf(each -> each.getLast().result().outline().exists());
          keys.removeAll(unflushed.keySet());
          callback.accept(keys.stream().limit(limit).toList());
        });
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
  Document describe(ByteKey key, RecordState state) {
    List<Change> unflushed = changes.get(key);
    return unflushed.isEmpty() ? super.describe(key, state) : unflushed.getLast().result();
  }

  @Override
  List<Edit> listEdits(ByteKey key, RecordState state) {
    return Change.listEditsAfter(state.version(), changes.get(key));
  }

  @Override
  NavigableMap<ByteKey, List<Change>> copyUnflushedChanges() {
    return changes.copy();
  }

  @Override
  LongSummaryStatistics summarizeUnflushedTimes() {
    return changes.summarizeTimes();
  }

  /** Reads a document's record, unless its last change tells all that is needed. */
  private void read(ByteKey key, boolean needsBody, Consumer<RecordState> callback) {
    if (needsBody || changes.get(key).isEmpty()) {
      session.read(key, needsBody, callback);
    } else {
      callback.accept(UNREAD);
    }
  }

  private void discardAttachment(ByteKey key) {
    compareAndSet(key, describe(key, UNREAD).version(), List.of(), NO_ATTACHMENT, _ -> {});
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
