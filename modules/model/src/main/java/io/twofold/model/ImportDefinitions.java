package io.twofold.model;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The definitions that an import adds, which must not outlive its data (R55). */
public final class ImportDefinitions {
  private ImportDefinitions() {}

  /** Removes the foreign keys of the stores of {@code record}. */
  public static Catalog removeDefinitions(Catalog catalog, ImportRecord record) {
    return ImportLog.applyUnderLock(catalog, unlocked -> dropForeignKeys(unlocked, record));
  }

  /** Returns the tables of {@code record} that it created, or that an aborted import did. */
  public static List<StoreName> listCreatedTables(Catalog catalog, ImportRecord record) {
    Set<Integer> tableIds = new HashSet<>(record.listCreatedTableIds(catalog));
    catalog.imports().listRecords().forEach(other -> tableIds.addAll(other.abandonedTableIds()));
    return record.stores().stream()
        .filter(store -> tableIds.contains(store.getId(catalog)))
        .toList();
  }

  /** Returns the changes that add {@code source}'s policies, paused (R84), where none exists. */
  public static List<SchemaChange.SetExpiry> listPolicyCopies(
      Catalog source, Catalog target, ImportRecord record) {
    Map<StoreName, ExpiryPolicy> policies = new LinkedHashMap<>(source.mapExpiryPolicies());
    policies.keySet().retainAll(Set.copyOf(record.stores()));
    policies.keySet().removeAll(target.mapExpiryPolicies().keySet());
    return policies.entrySet().stream()
        .map(
            entry ->
                new SchemaChange.SetExpiry(
                    entry.getKey(),
                    entry.getValue().column(),
                    Duration.ofMillis(entry.getValue().afterMs()),
                    true))
        .toList();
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
