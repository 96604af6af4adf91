package io.twofold.document.external;

import io.twofold.document.store.DocumentStore.KeyFilter;
import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.AbsentVersions;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.PatchValidator;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists a shard's keys: those in its database, as its unflushed changes amend them. */
final class KeyScanner {
private final ExternalDocumentStore store;
private final UnflushedChanges changes;
private final CollectionDirectory collections;
private boolean mayHaveStoredAttachments = true;

KeyScanner(ExternalDocumentStore store, UnflushedChanges changes, CollectionDirectory collections) {
this.store = store; this.changes = changes; this.collections = collections;
}

/** Is true until a scan has found no attachment of release 0.2.0 in the database. */
boolean mayHaveStoredAttachments() {return mayHaveStoredAttachments;}

void scanKeys(ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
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
    unflushed.keySet().stream().filter(store::isDropped).forEach(store::discardAttachment);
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
            store.loop.schedule(
                DatabaseSession.RETRY_DELAY_MS,
                () -> scanStoredKeys(fromKey, filter, limit, callback));
    if (!store.session.hasRaisedFence()) {
      retryLater.run();
      return;
    }
    DatabaseCalls.await(
        store.loop,
        store.database.scanKeys(
            collections.getCatalog(),
            fromKey,
            null,
            filter,
            limit,
            DocumentDatabase.LATEST,
            () -> false),
        callback,
        _ -> retryLater.run());}}
