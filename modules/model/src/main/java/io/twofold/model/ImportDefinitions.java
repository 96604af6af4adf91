package io.twofold.model;

import java.util.Map;

/** The definitions of an unfinished import that must not outlive its data (R55). */
public final class ImportDefinitions {
  private ImportDefinitions() {}

  /** Removes the foreign keys and the paused expiry policies of the stores of {@code record}. */
  public static Catalog removeDefinitions(Catalog catalog, ImportRecord record) {
    return ImportLog.applyUnderLock(
        catalog, unlocked -> dropForeignKeys(removePausedPolicies(unlocked, record), record));
  }

  /** The import has copied them, and the data of the next one would expire by them. */
  private static Catalog removePausedPolicies(Catalog catalog, ImportRecord record) {
    Catalog changed = catalog;
    for (Map.Entry<StoreName, ExpiryPolicy> entry : catalog.mapExpiryPolicies().entrySet()) {
      if (entry.getValue().isPaused() && record.stores().contains(entry.getKey())) {
        changed =
            ExpiryChanges.applyChange(
                changed, new SchemaChange.RemoveExpiry(entry.getKey()), () -> 0);
      }
    }
    return changed;
  }

  /** The import has added them all, and they would reject the deletion of a parent row. */
  private static Catalog dropForeignKeys(Catalog catalog, ImportRecord record) {
    Catalog changed = catalog;
    for (StoreName store : record.stores()) {
      if (store.existsIn(catalog)) {
        for (TableIndexes.Index index : store.getIndexes(catalog).definitions()) {
          if (index.parentTable() != null) {
            changed = changed.apply(store.createIndexDrop(index.name()));
          }
        }
      }
    }
    return changed;
  }
}
