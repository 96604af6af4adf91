package io.twofold.document.store.index;

import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.runtime.ByteKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The indexes of one catalog, by collection id. Immutable. */
public final class IndexDirectory {
  public static final IndexDirectory EMPTY = new IndexDirectory(Catalog.EMPTY);

  private final Catalog catalog;

  /** Has the collections that have ever had an index. */
  private final Int2ObjectSortedMap<CollectionIndexes> indexesByCollectionId =
      new Int2ObjectAVLTreeMap<>();

  public IndexDirectory(Catalog catalog) {
    this.catalog = catalog;
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      if (collection.indexes().version() > 0) {
        indexesByCollectionId.put(
            collection.id(), new CollectionIndexes(collection.id(), collection.indexes()));
      }
    }
  }

  /** Returns the directory of {@code newest}, which is this one unless the version differs. */
  public IndexDirectory followCatalog(Catalog newest) {
    return newest.version() == catalog.version() ? this : new IndexDirectory(newest);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns whether no collection has ever had an index. */
  public boolean isEmpty() {
    return indexesByCollectionId.isEmpty();
  }

  public CollectionIndexes getIndexes(ByteKey documentKey) {
    return isEmpty()
        ? CollectionIndexes.NONE
        : getIndexes(DocumentKeys.getCollectionId(documentKey));
  }

  /** As {@link CollectionIndexes#findIndex}. */
  public @Nullable DocumentIndex findIndex(byte[] key) {
    return getIndexes(EntryKeys.decodeCollectionId(key)).findIndex(key);
  }

  Collection<CollectionIndexes> listAll() {
    return indexesByCollectionId.values();
  }

  /** Returns whether the index with {@code prefix} or its collection was dropped. */
  boolean isDropped(byte[] prefix) {
    int collectionId = EntryKeys.decodeCollectionId(prefix);
    boolean isLive =
        indexesByCollectionId.containsKey(collectionId)
            || catalog.collections().values().stream().anyMatch(live -> live.id() == collectionId);
    return isLive ? getIndexes(collectionId).isDropped(prefix) : collectionId < catalog.nextId();
  }

  private CollectionIndexes getIndexes(int collectionId) {
    return indexesByCollectionId.getOrDefault(collectionId, CollectionIndexes.NONE);
  }
}
