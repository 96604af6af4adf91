package io.twofold.model;

import io.twofold.model.ColumnNameHistory.ColumnId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the columns of an imported definition that had several names, of which a later cluster has
 * reused one. A new request with that name would match the outcome of a request with another name.
 */
public final class AmbiguousColumns {
  private AmbiguousColumns() {}

  /**
   * Returns a catalog under which no request for {@code stores} can name an ambiguous column, and
   * any other has the fingerprint that it has under {@code definition}.
   *
   * @param definition {@code source} or one of its former definitions
   * @param source one of the imported catalogs of {@code importing}
   * @param mayLackRenames whether the outcome precedes cluster version 7, which began to record
   *     them
   */
  public static Catalog maskNames(
      Catalog definition,
      Catalog source,
      Catalog importing,
      Collection<StoreName> stores,
      boolean mayLackRenames) {
    List<Catalog> laterCatalogs = new ArrayList<>(List.of(importing));
    List<Catalog> imported = importing.importedCatalogs();
    laterCatalogs.addAll(imported.subList(0, imported.indexOf(source)));
    Map<String, Catalog.Table> maskedTables = new LinkedHashMap<>();
    for (StoreName store : stores) {
      if (!store.isTable() || !store.existsIn(definition)) {
        continue;
      }
      ColumnNameHistory sourceHistory = new ColumnNameHistory(source, store.name());
      List<ColumnNameHistory> laterHistories =
          laterCatalogs.stream().map(later -> new ColumnNameHistory(later, store.name())).toList();
      Catalog.Table table = definition.getTable(store.name());
      for (Map.Entry<String, ColumnId> column : ColumnNameHistory.mapColumnIds(table).entrySet()) {
        if (isAmbiguous(
            column.getKey(), column.getValue(), sourceHistory, laterHistories, mayLackRenames)) {
          table = ColumnChanges.maskColumnName(table, column.getKey());
          maskedTables.put(store.name(), table);
        }
      }
    }
    if (maskedTables.isEmpty()) {
      return definition;
    }
    definition.tables().forEach(maskedTables::putIfAbsent);
    return new Catalog(
            definition.version(), definition.nextId(), maskedTables, definition.collections())
        .withShardMap(definition.changedShardMap());
  }

  /** {@code laterHistories} has the latest first. An import maps columns by their names. */
  private static boolean isAmbiguous(
      String name,
      ColumnId column,
      ColumnNameHistory source,
      List<ColumnNameHistory> laterHistories,
      boolean mayLackRenames) {
    boolean isRenamed = mayLackRenames || source.hasSeveralNames(column);
    boolean isReleased = !source.isCurrentName(name, column);
    boolean isReused = false;
    for (int index = laterHistories.size() - 1; index >= 0; index--) {
      ColumnNameHistory history = laterHistories.get(index);
      for (ColumnId laterColumn : history.getColumns(name)) {
        isRenamed |= history.hasSeveralNames(laterColumn);
        isReused |= isReleased;
        isReleased |= !history.isCurrentName(name, laterColumn);
      }
      isReused |= history.getColumns(name).size() > 1;
    }
    return isRenamed && isReused;
  }
}
