package io.twofold.server.access;

import io.twofold.model.Catalog;
import io.twofold.model.TableIndexes;
import org.jspecify.annotations.Nullable;

/**
 * Remembers for a scope and a catalog whether any request can fail the {@link ForeignKeyCheck}.
 * Thread-safe: entries are immutable, so a race costs only a miss.
 *
 * <p>The check itself depends on which values are null, so no template may stand for its result.
 */
final class ScopePlans {
  private static final @Nullable Plan[] PLANS = new Plan[64];

  private record Plan(Scope scope, Catalog catalog, boolean hasOutsideRelation) {}

  private ScopePlans() {}

  /** Returns whether a foreign key joins a table of {@code scope} with one outside it. */
  @SuppressWarnings("ReferenceEquality") // Both are immutable, and costly to compare.
  static boolean hasOutsideRelation(Scope scope, Catalog catalog) {
    int slot = System.identityHashCode(scope) & (PLANS.length - 1);
    Plan plan = PLANS[slot];
    if (plan == null || plan.scope != scope || plan.catalog != catalog) {
      boolean hasRelation =
          scope.stores().stream()
              .map(store -> catalog.tables().get(store.name()))
              .anyMatch(table -> table != null && leavesScope(table.indexes(), scope));
      plan = new Plan(scope, catalog, hasRelation);
      PLANS[slot] = plan;
    }
    return plan.hasOutsideRelation;
  }

  private static boolean leavesScope(TableIndexes indexes, Scope scope) {
    return !indexes.childTables().stream().allMatch(scope::hasTable)
        || indexes.definitions().stream()
            .anyMatch(index -> index.parentTable() != null && !scope.hasTable(index.parentTable()));
  }
}
