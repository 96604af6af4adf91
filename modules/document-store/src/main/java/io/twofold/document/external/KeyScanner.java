package io.twofold.document.external;

import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.Catalog;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lists a shard's keys: those in its database, as its unflushed changes amend them. */
final class KeyScanner {
  /** A listing fetches each of its documents, and a retry has as many. */
  private static final long RETRY_TIMEOUT_MS = 60_000;

  private final ExternalDocumentStore store;
  private final UnflushedChanges changes;
  private final CollectionDirectory collections;
  private boolean mayHaveStoredAttachments = true;
  private boolean hasListingFailed;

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
    if (filter == KeyFilter.WITH_ATTACHMENT) {
      DatabaseCalls.await(
          store.loop,
          callScan(store.database, fromKey, filter, limit, DocumentDatabase.LATEST),
          callback,
          _ -> retryLater.run());
      return;
    }
    store.session.confirmReads(
        outcome -> {
          if (outcome == DatabaseSession.Outcome.DURABLE) {
            runListing(database -> scanAtFence(database, fromKey, limit), callback, retryLater);
          } else {
            retryLater.run();
          }
        });
  }

  /** Runs a call that lists documents, with a long timeout if the last one has failed. */
  <T> void runListing(
      Function<DocumentDatabase, CompletableFuture<T>> listing,
      Consumer<T> onResult,
      Runnable onFailure) {
    DatabaseCalls.await(
        store.loop,
        listing.apply(
            hasListingFailed
                ? store.database.withMinReadTimeout(RETRY_TIMEOUT_MS)
                : store.database),
        result -> {
          hasListingFailed = false;
          onResult.accept(result);
        },
        _ -> {
          hasListingFailed = true;
          onFailure.run();
        });
  }

  /**
   * An index would lack an omitted key for good. So this reads the snapshot of the last fence, and
   * fails unless it has that fence, as on an old copy or a replaced primary (R33).
   */
  private CompletableFuture<List<ByteKey>> scanAtFence(
      DocumentDatabase database, ByteKey fromKey, int limit) {
    Catalog catalog = collections.getCatalog();
    long fence = store.session.getFence();
    long snapshotTime = store.session.getSnapshotTime();
    return callScan(database, fromKey, KeyFilter.WITH_BODY, limit, snapshotTime)
        .thenCompose(
            keys ->
                store
                    .database
                    .read(catalog, List.of(), snapshotTime)
                    .thenApply(
                        result -> {
                          DatabaseView.requireFence(result, fence);
                          return keys;
                        }));
  }

  private CompletableFuture<List<ByteKey>> callScan(
      DocumentDatabase database, ByteKey fromKey, KeyFilter filter, int limit, long snapshotTime) {
    return database.scanKeys(
        collections.getCatalog(), fromKey, null, filter, limit, snapshotTime, () -> false);
  }
}
