package io.twofold.coordinator;

import io.twofold.model.Catalog;
import io.twofold.model.Tiering;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What changed between the recent catalogs of a node. It tells whether binding a request again
 * would give the same work, in which case the fence need not refuse it (R261).
 */
final class CatalogHistory {
  private static final int MAX_STEP_COUNT = 256;

  /**
   * The difference between a catalog and the next one that this node has seen.
   *
   * @param changedIds the tables and collections that were altered or dropped
   * @param onlyCreates whether each version in between has created a store, and done nothing else
   */
  private record Step(long fromVersion, Set<Integer> changedIds, boolean onlyCreates) {}

  /** Newest first. A change that may affect every store empties it. */
  private final ArrayDeque<Step> steps = new ArrayDeque<>();

  private @Nullable Catalog newest;

  void recordCatalog(Catalog catalog) {
    Catalog previous = newest;
    if (previous != null && catalog.version() == previous.version()) {
      return;
    }
    newest = catalog;
    if (previous == null || !differsOnlyInStores(previous, catalog)) {
      steps.clear();
      return;
    }
    Set<Integer> changedIds = listChangedIds(previous, catalog);
    boolean onlyCreates =
        changedIds.isEmpty()
            && catalog.version() - previous.version() == catalog.nextId() - previous.nextId();
    steps.addFirst(new Step(previous.version(), changedIds, onlyCreates));
    if (steps.size() > MAX_STEP_COUNT) {
      steps.removeLast();
    }
  }

  /**
   * Returns whether {@code storeIds} are defined in the last recorded catalog as in {@code
   * version}. An empty list stands for any store.
   */
  boolean areUnchangedSince(long version, List<Integer> storeIds) {
    for (Step step : steps) {
      if (!step.changedIds.isEmpty()
          && (storeIds.isEmpty() || !Collections.disjoint(step.changedIds, storeIds))) {
        return false;
      }
      if (step.fromVersion <= version) {
        // A version within a step may have had a change that a later one has undone.
        return step.fromVersion == version || step.onlyCreates;
      }
    }
    return false;
  }

  private static boolean differsOnlyInStores(Catalog previous, Catalog next) {
    return next.version() > previous.version() && omitStores(previous).equals(omitStores(next));
  }

  /**
   * A field that the catalog gains must be passed here, and so counts as affecting every store. No
   * binding depends on the tiering.
   */
  private static Catalog omitStores(Catalog catalog) {
    return new Catalog(
        0,
        1,
        Map.of(),
        Map.of(),
        catalog.importedCatalogs(),
        catalog.feedId(),
        List.of(),
        catalog.imports(),
        catalog.detachments(),
        catalog.changedShardMap(),
        catalog.expiryPolicies(),
        List.of(),
        Tiering.NONE);
  }

  /** A foreign key makes a write depend on a second table, so each end counts with the other. */
  private static Set<Integer> listChangedIds(Catalog previous, Catalog next) {
    Set<Integer> ids = new HashSet<>();
    previous
        .tables()
        .forEach(
            (name, table) -> {
              if (!table.equals(next.tables().get(name))) {
                ids.add(table.id());
              }
            });
    if (!ids.isEmpty()) {
      next.tables().values().stream()
          .filter(CatalogHistory::hasForeignKey)
          .forEach(table -> ids.add(table.id()));
    }
    next.pendingChanges().stream()
        .filter(change -> change.version() > previous.version())
        .filter(change -> change.storeId() < previous.nextId())
        .forEach(change -> ids.add(change.storeId()));
    previous
        .collections()
        .forEach(
            (name, collection) -> {
              if (!collection.equals(next.collections().get(name))) {
                ids.add(collection.id());
              }
            });
    return ids;
  }

  private static boolean hasForeignKey(Catalog.Table table) {
    return !table.indexes().childTables().isEmpty()
        || table.indexes().definitions().stream().anyMatch(index -> index.parentTable() != null);
  }
}
