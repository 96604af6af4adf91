package io.twofold.document.external;

import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Lists a shard's keys: those in its database, as its unflushed changes amend them. */
final class KeyScanner {
  private final ExternalDocumentStore store;
  private final UnflushedChanges changes;
  private final CollectionDirectory collections;
  private boolean mayHaveStoredAttachments = true;

  KeyScanner(
      ExternalDocumentStore store, UnflushedChanges changes, CollectionDirectory collections) {
    this.store = store;
    this.changes = changes;
    this.collections = collections;
  }

  /** Is true until a scan has found no attachment of release 0.2.0 in the database. */
  boolean mayHaveStoredAttachments() {
    return mayHaveStoredAttachments;
  }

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
        _ -> retryLater.run());
  }
}
