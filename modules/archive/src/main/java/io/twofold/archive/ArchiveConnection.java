package io.twofold.archive;

import io.twofold.archive.format.Archive;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A node's connection to the store of the archive that it used last. Blocks. Thread-safe. */
public final class ArchiveConnection implements AutoCloseable {
  private record OpenStore(StoreUrl url, ObjectStore store) {}

  private record OpenArchive(ArchiveTarget target, ObjectStore store, Archive archive) {}

  private final ObjectStore.Factory factory;
  private volatile @Nullable OpenStore openStore;
  private volatile @Nullable OpenArchive openArchive;

  ArchiveConnection(ObjectStore.Factory factory) {
    this.factory = factory;
  }

  /** Like {@link #reopenArchive}, but reads the header only once. */
  public Archive getArchive(ArchiveTarget target) throws IOException {
    OpenArchive known = openArchive;
    return known != null
            && known.target.equals(target)
            && known.store.equals(getStore(known.archive.getUrl()))
        ? known.archive
        : reopenArchive(target);
  }

  /** Throws unless the target's location still holds that archive. */
  public Archive reopenArchive(ArchiveTarget target) throws IOException {
    StoreUrl url = StoreUrl.parse(target.url());
    ObjectStore store = getStore(url);
    Archive archive = Archive.open(store, url);
    if (!archive.getHeader().archiveId().equals(target.archiveId())) {
      throw new IOException(
          "%s holds archive %s, expected %s"
              .formatted(url, archive.getHeader().archiveId(), target.archiveId()));
    }
    openArchive = new OpenArchive(target, store, archive);
    return archive;
  }

  private synchronized ObjectStore getStore(StoreUrl url) throws IOException {
    OpenStore current = openStore;
    if (current == null || !current.url.equals(url)) {
      close();
      current = new OpenStore(url, factory.openStore(url));
      openStore = current;
    }
    return current.store;
  }

  @Override
  public synchronized void close() {
    OpenStore current = openStore;
    openStore = null;
    if (current != null) {
      current.store.close();
    }
  }
}
