package io.twofold.replication.index;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Deletes the entries of dropped indexes, and again after the last attempt that writes any. */
public final class DroppedIndexCleaner {
  private static final long INTERVAL_MS = 2000;

  private final ReplicatedStore store;
  private final IndexKeyspaces keyspaces;
  private final Supplier<Catalog> catalog;
  private final Predicate<byte[]> isDropped;
  private final Supplier<Set<ByteKey>> prefixesInUse;

  /** The catalog version of the latest pass, or -1 if that pass must be repeated. */
  private long cleanedVersion = -1;

  /** {@code isDropped} tests the prefix of an index, and also ends its build and its lookups. */
  public DroppedIndexCleaner(
      ReplicatedStore store,
      IndexKeyspaces keyspaces,
      Supplier<Catalog> catalog,
      Predicate<byte[]> isDropped,
      Supplier<Set<ByteKey>> prefixesInUse) {
    this.store = store;
    this.keyspaces = keyspaces;
    this.catalog = catalog;
    this.isDropped = isDropped;
    this.prefixesInUse = prefixesInUse;
  }

  public void start() {
    store.loop().scheduleRepeating(INTERVAL_MS, this::startPass);
  }

  private void startPass() {
    long version = catalog.get().version();
    if (version != cleanedVersion) {
      boolean hasWriter =
          prefixesInUse.get().stream().anyMatch(prefix -> isDropped.test(prefix.bytes()));
      cleanedVersion = hasWriter ? -1 : version;
      cleanFrom(new byte[] {keyspaces.entryKeyspace()});
    }
  }

  /** Visits the first entry of each index from {@code fromKey} on. */
  private void cleanFrom(byte[] fromKey) {
    store.scan(
        fromKey,
        new byte[] {(byte) (keyspaces.entryKeyspace() + 1)},
        1,
        1,
        entries -> {
          if (!entries.isEmpty()) {
            byte[] prefix = keyspaces.prefixFinder().apply(entries.getFirst().key());
            byte[] endKey = keyspaces.endFinder().apply(prefix);
            if (isDropped.test(prefix)) {
              store.deleteRange(prefix, endKey);
            }
            cleanFrom(endKey);
          }
        });
  }
}
