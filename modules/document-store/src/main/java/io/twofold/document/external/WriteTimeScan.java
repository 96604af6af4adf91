package io.twofold.document.external;

import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.document.store.WriteTimeStore.Stamp;
import io.twofold.model.Catalog;
import io.twofold.runtime.ByteKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lists the write times of a shard's records in its database. */
final class WriteTimeScan {
  private WriteTimeScan() {}

  static CompletableFuture<List<Stamp>> readPage(
      DocumentDatabase database, Catalog catalog, ByteKey fromKey, int limit) {
    ByteKey toKey = DocumentKeys.getCollectionEnd(fromKey);
    return database
        .scanKeys(
            catalog,
            fromKey,
            toKey,
            KeyFilter.WITH_BODY,
            limit,
            DocumentDatabase.LATEST,
            () -> false)
        .thenCompose(keys -> readStamps(database, catalog, keys));
  }

  /** Returns the stamp of a document that is changing, and so has not expired. */
  static Stamp createPendingStamp(ByteKey key) {
    return new Stamp(key, DocumentDatabase.NO_RECORD, WriteTimes.PENDING);
  }

  /** Returns a stamp for each key, because an empty page would end the scan. */
  private static CompletableFuture<List<Stamp>> readStamps(
      DocumentDatabase database, Catalog catalog, List<ByteKey> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int collectionId = DocumentKeys.getCollectionId(keys.getFirst());
    return database
        .readWriteTimes(catalog, keys)
        // A foreign write can remove a write time, which only its acceptance makes up for.
        .thenCompose(
            stamps ->
                database
                    .read(catalog, List.of(), DocumentDatabase.LATEST)
                    .thenApply(
                        result ->
                            result.foreignWrites().containsKey(collectionId)
                                ? List.<Stamp>of()
                                : stamps))
        .thenApply(
            stamps -> {
              Map<ByteKey, Stamp> stampsByKey = new HashMap<>();
              stamps.forEach(stamp -> stampsByKey.put(stamp.key(), stamp));
              return keys.stream()
                  .map(key -> stampsByKey.getOrDefault(key, createPendingStamp(key)))
                  .toList();
            });
  }
}
