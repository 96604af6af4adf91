package io.twofold.replication.index;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.function.Supplier;

/**
 * The newest catalog version that a write to this shard was bound to. A new leader serves only once
 * its node has that version, since it would otherwise omit an added column's value, show a dropped
 * column's erased value as null, or maintain other indexes.
 */
public final class WrittenCatalogVersion {
  private static final int POLL_INTERVAL_MS = 10;

  private final ReplicatedStore store;
  private final byte[] key;
  private final Supplier<Catalog> catalog;
  private long version;

  public WrittenCatalogVersion(ReplicatedStore store, byte keyspace, Supplier<Catalog> catalog) {
    this.key = new byte[] {keyspace};
    this.store = store;
    this.catalog = catalog;
  }

  /** Runs {@code onCurrent} once the node's catalog is no older than any record. */
  public void recover(Runnable onCurrent) {
    store.get(
        key,
        value -> {
          version = value == null ? 0 : new ByteReader(value).readVarint();
          awaitCatalog(onCurrent);
        });
  }

  public void raise(long newVersion) {
    if (newVersion > version) {
      version = newVersion;
      store.put(key, new ByteWriter().writeVarint(version).toByteArray());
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
