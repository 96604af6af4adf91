package io.twofold.document.store;

import io.twofold.model.Catalog;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The collections of the node's newest catalog, by id. */
public final class CollectionDirectory {
  private final Supplier<Catalog> catalogSupplier;
  private final Map<Integer, String> names = new HashMap<>();
  private final BitSet liveIds = new BitSet();
  private Catalog catalog = Catalog.EMPTY;

  public CollectionDirectory(Supplier<Catalog> catalogSupplier) {
    this.catalogSupplier = catalogSupplier;
  }

  public Catalog getCatalog() {
    return catalogSupplier.get();
  }

  public boolean isDropped(int collectionId) {
    refreshNames();
    return collectionId < catalog.nextId() && !liveIds.get(collectionId);
  }

  /** Returns the number of tables and collections that were ever dropped. */
  public int countDroppedIds() {
    refreshNames();
    return catalog.nextId() - Catalog.EMPTY.nextId() - catalog.tables().size() - names.size();
  }

  public String getName(int collectionId) {
    refreshNames();
    String name = names.get(collectionId);
    return name != null ? name : "#" + collectionId;
  }

  private void refreshNames() {
    Catalog newest = catalogSupplier.get();
    if (newest.version() != catalog.version()) {
      catalog = newest;
      names.clear();
      newest.collections().values().forEach(entry -> names.put(entry.id(), entry.name()));
      liveIds.clear();
      names.keySet().forEach(liveIds::set);
    }
  }
}
