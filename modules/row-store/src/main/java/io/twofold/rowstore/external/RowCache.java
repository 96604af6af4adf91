package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.replication.ValueCache;
import io.twofold.runtime.ByteWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of rows that is invalidated whenever a catalog alters a table, as attaching it again
 * does. Invalidation changes the suffix of its keys.
 */
final class RowCache implements ValueCache {
  private final ValueCache delegate;
  private final Supplier<Catalog> catalog;
  private long catalogVersion;
  private int invalidationCount;

  RowCache(ValueCache delegate, Supplier<Catalog> catalog) {
    this.delegate = delegate;
    this.catalog = catalog;
    this.catalogVersion = catalog.get().version();
  }

  @Override
  public byte @Nullable [] find(byte[] key) {
    return delegate.find(addSuffix(key));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    delegate.put(addSuffix(key), value);
  }

  /** Returns a number that changes with each invalidation. */
  int getInvalidationCount() {
    Catalog current = catalog.get();
    if (current.version() != catalogVersion) {
      if (current.tables().values().stream()
          .anyMatch(table -> table.alteredVersion() > catalogVersion)) {
        invalidationCount++;
      }
      catalogVersion = current.version();
    }
    return invalidationCount;
  }

  /** Caches a row whose read began at {@code readInvalidationCount}. */
  void putRead(byte[] key, byte[] value, int readInvalidationCount) {
    delegate.put(addSuffix(key, readInvalidationCount), value);
  }

  private byte[] addSuffix(byte[] key) {
    return addSuffix(key, getInvalidationCount());
  }

  /** No row's key is a prefix of another, so the results of different suffixes never collide. */
  private static byte[] addSuffix(byte[] key, int suffix) {
    return suffix == 0
        ? key
        : new ByteWriter(key.length + Integer.BYTES).writeRaw(key).writeInt(suffix).toByteArray();
  }
}
