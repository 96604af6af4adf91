package io.twofold.document.cold;

import io.twofold.model.Catalog;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's connection to the cold tier's location, which never changes. Blocks. Thread-safe. */
public final class ColdConnection implements AutoCloseable {
  private final ObjectStore.Factory factory;
  private final Supplier<Catalog> catalog;
  private @Nullable ObjectStore store;

  public ColdConnection(ObjectStore.Factory factory, Supplier<Catalog> catalog) {
    this.factory = factory;
    this.catalog = catalog;
  }

  public synchronized ObjectStore getStore() throws IOException {
    if (store == null) {
      String url = catalog.get().tiering().url();
      if (url == null) {
        throw new IOException("this node has not learned of the cold tier's location yet");
      }
      store = factory.openStore(StoreUrl.parse(url));
    }
    return store;
  }

  /** Is {@link SegmentReader#readRecords}. The reads also fail if the store cannot be opened. */
  public List<CompletableFuture<ColdRead>> readRecords(List<ColdPointer> pointers) {
    try {
      return new SegmentReader(getStore()).readRecords(pointers);
    } catch (IOException e) {
      return pointers.stream()
          .map(pointer -> ColdRead.Failed.create(pointer, ObjectStore.describeException(e)))
          .map(CompletableFuture::<ColdRead>completedFuture)
          .toList();
    }
  }

  @Override
  public synchronized void close() {
    if (store != null) {
      store.close();
    }
  }
}
