package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.Limits;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the enum labels in the catalog. Only indexes need them. A small catalog also has those of
 * other columns, for an index that is added to a restored or imported copy.
 */
final class EnumLabelLimits {
  private static final int MAX_BYTES_WITH_UNINDEXED_LABELS = Limits.MAX_CATALOG_BYTES / 16;

  private EnumLabelLimits() {}

  /**
   * Returns {@code changed} without those labels of table {@code name} that do not fit and that
   * {@code current} lacks. {@code newIndexColumns} count as indexed.
   */
  static Catalog limitLabels(
      Catalog current, Catalog changed, String name, List<String> newIndexColumns) {
    Catalog.Table table = changed.getTable(name);
    if (!hasLabels(table) || computeSize(changed) <= MAX_BYTES_WITH_UNINDEXED_LABELS) {
      return changed;
    }
    Set<String> unchangedColumns = new HashSet<>();
    Catalog.Table currentTable = current.tables().get(name);
    if (currentTable != null) {
      table.schema().columns().stream()
          .filter(new HashSet<>(currentTable.schema().columns())::contains)
          .forEach(column -> unchangedColumns.add(column.name()));
    }
    Set<String> retainedColumns = new HashSet<>(unchangedColumns);
    retainedColumns.addAll(newIndexColumns);
    retainedColumns.addAll(listIndexedColumns(table));
    Catalog limited = retainLabels(changed, table, retainedColumns);
    return computeSize(limited) <= Limits.MAX_CATALOG_BYTES
        ? limited
        : retainLabels(changed, table, unchangedColumns);
  }

  static boolean hasLabels(Catalog.Table table) {
    return table.schema().columns().stream()
        .anyMatch(column -> !column.traits().labels().isEmpty());
  }

  /** Returns the columns that follow the first one of some index, as only those need labels. */
  static List<String> listIndexedColumns(Catalog.Table table) {
    return table.indexes().definitions().stream()
        .flatMap(index -> index.columns().stream().skip(1))
        .toList();
  }

  /** Includes the copies of the labels in the sort types of indexes. */
  private static int computeSize(Catalog catalog) {
    return CatalogLimits.computeOwnSize(IndexSortTypes.updateIndexes(catalog, catalog.version()));
  }

  private static Catalog retainLabels(Catalog catalog, Catalog.Table table, Set<String> columns) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.put(
        table.schema().name(),
        table.withSchema(
            table
                .schema()
                .mapColumns(
                    column -> columns.contains(column.name()) ? column : removeLabels(column))));
    return catalog.withTables(catalog.version(), tables);
  }

  private static Column removeLabels(Column column) {
    return column.withTraits(column.traits().withLabels(List.of()));
  }
}
