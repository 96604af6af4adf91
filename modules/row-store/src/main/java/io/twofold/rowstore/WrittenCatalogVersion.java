package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.function.Supplier;

/**
 * The newest catalog version that a write to this shard was bound to. A new leader serves only once
 * its node has that version, since it would otherwise omit an added column's value, or show a
 * dropped column's erased value as null.
 */
final class WrittenCatalogVersion {
  private static final byte[] KEY = {RowKeys.CATALOG_VERSION_KEYSPACE};
  private static final int POLL_INTERVAL_MS = 10;

  private final ReplicatedStore store;
  private final Supplier<Catalog> catalog;
  private long version;

  WrittenCatalogVersion(ReplicatedStore store, Supplier<Catalog> catalog) {
    this.store = store;
    this.catalog = catalog;
  }

  /** Runs {@code onCurrent} once the node's catalog is no older than any row. */
  void recover(Runnable onCurrent) {
    store.get(
        KEY,
        value -> {
          version = value == null ? 0 : new ByteReader(value).readVarint();
          awaitCatalog(onCurrent);
        });
  }

  void raise(long newVersion) {
    if (newVersion > version) {
      version = newVersion;
      store.put(KEY, new ByteWriter().writeVarint(version).toByteArray());
    }
  }

  private void awaitCatalog(Runnable onCurrent) {
    if (catalog.get().version() >= version) {
      onCurrent.run();
    } else {
      store.loop().schedule(POLL_INTERVAL_MS, () -> awaitCatalog(onCurrent));
    }
  }
}
