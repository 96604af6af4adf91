package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Deletes the entries of dropped indexes, and again after the last attempt that writes any. */
final class DroppedIndexCleaner {
  private static final long INTERVAL_MS = 2000;
  private static final byte[] END_KEY = {RowKeys.INDEX_KEYSPACE + 1};

  private final ReplicatedStore store;
  private final Supplier<Catalog> catalog;
  private final Predicate<byte[]> isDropped;
  private final Supplier<Set<ByteKey>> prefixesInUse;

  /** The catalog version of the latest pass, or -1 if that pass must be repeated. */
  private long cleanedVersion = -1;

  /** {@code isDropped} tests the prefix of an index, and also ends its build and its lookups. */
  DroppedIndexCleaner(
      ReplicatedStore store,
      Supplier<Catalog> catalog,
      Predicate<byte[]> isDropped,
      Supplier<Set<ByteKey>> prefixesInUse) {
    this.store = store;
    this.catalog = catalog;
    this.isDropped = isDropped;
    this.prefixesInUse = prefixesInUse;
  }

  void start() {
    store.loop().scheduleRepeating(INTERVAL_MS, this::startPass);
  }

  private void startPass() {
    long version = catalog.get().version();
    if (version != cleanedVersion) {
      boolean hasWriter =
          prefixesInUse.get().stream().anyMatch(prefix -> isDropped.test(prefix.bytes()));
      cleanedVersion = hasWriter ? -1 : version;
      cleanFrom(new byte[] {RowKeys.INDEX_KEYSPACE});
    }
  }

  /** Visits the first entry of each index from {@code fromKey} on. */
  private void cleanFrom(byte[] fromKey) {
    store.scan(
        fromKey,
        END_KEY,
        1,
        1,
        entries -> {
          if (!entries.isEmpty()) {
            byte[] prefix = IndexKeys.toPrefix(entries.getFirst().key());
            if (isDropped.test(prefix)) {
              store.deleteRange(prefix, IndexKeys.getEnd(prefix));
            }
            cleanFrom(IndexKeys.getEnd(prefix));
          }
        });
  }
}
