package io.twofold.model;

import io.twofold.model.TableIndexes.Index;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives the indexes of tables the {@link Index#sortTypes} that their columns need (R117). The
 * entries under one id keep their encoding, so an index whose sort types change gets a new id.
 */
public final class IndexSortTypes {
  /** The sort type of a column whose entries have the order of its stored values. */
  public static final String NONE = "";

  public static final String NUMERIC = "numeric";
  public static final String INTERVAL = "interval";
  public static final String INET = "inet";

  /** The sort type of an enum is this and its labels, with {@link #LABEL_SEPARATOR} before each. */
  private static final String ENUM = "enum";

  /** No text in PostgreSQL has it. */
  private static final String LABEL_SEPARATOR = "\0";

  private IndexSortTypes() {}

  /** Returns the labels in the sort type of an enum, or an empty list for any other. */
  public static List<String> listLabels(String sortType) {
    return Stream.of(sortType.split(LABEL_SEPARATOR, -1)).skip(1).toList();
  }

  /** Returns {@code catalog} if no index changes, and otherwise {@code newVersion} of it. */
  public static Catalog updateIndexes(Catalog catalog, long newVersion) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((name, table) -> updateTable(table, newVersion));
    return tables.equals(catalog.tables()) ? catalog : catalog.withTables(newVersion, tables);
  }

  /** Returns whether any index of {@code catalog} has a sort type. */
  public static boolean isUsedIn(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.indexes().definitions().stream())
        .anyMatch(index -> !index.sortTypes().isEmpty());
  }

  private static Catalog.Table updateTable(Catalog.Table table, long newVersion) {
    Catalog.Table updated = table;
    for (Index index : table.indexes().definitions()) {
      List<String> sortTypes = listSortTypes(table.schema(), index);
      if (!sortTypes.equals(index.sortTypes())) {
        updated = updated.withIndexes(updated.indexes().renewId(index, sortTypes, newVersion));
        // An open transaction would list no probe for its entries under the former id.
        updated = index.isEnforced() ? updated.withAlteredVersion(newVersion) : updated;
      }
    }
    return updated;
  }

  /** A foreign key needs the exact text of its values, by which it finds the parent's key. */
  private static List<String> listSortTypes(TableSchema schema, Index index) {
    List<String> sortTypes =
        index.columns().stream()
            .map(
                name ->
                    getSortType(
                        schema.getColumn(name).traits(), name.equals(index.columns().get(0))))
            .toList();
    return index.parentTable() != null || sortTypes.stream().allMatch(NONE::equals)
        ? List.of()
        : sortTypes;
  }

  /** An enum in the first column orders no lookup by a key, so it causes no rebuild. */
  private static String getSortType(SqlTraits traits, boolean isFirstColumn) {
    if (!traits.labels().isEmpty() && !isFirstColumn) {
      return ENUM + LABEL_SEPARATOR + String.join(LABEL_SEPARATOR, traits.labels());
    }
    String type = traits.getComparedType();
    return switch (type) {
      case "numeric", "oid" -> NUMERIC;
      case "interval" -> INTERVAL;
      case "inet", "pg_catalog.inet", "cidr" -> INET;
      default -> type.startsWith("numeric(") ? NUMERIC : NONE;
    };
  }
}
