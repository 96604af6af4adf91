package io.twofold.model;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The column names in a catalog's current and former definitions under one table name. */
final class ColumnNameHistory {
  /** A column of a table: its value index, or below 0 its position in the key. */
  record ColumnId(int tableId, int position) {}

  private final Map<String, ColumnId> currentColumns;
  private final Map<String, Set<ColumnId>> columnsByName = new HashMap<>();
  private final Map<ColumnId, Set<String>> namesByColumn = new HashMap<>();

  ColumnNameHistory(Catalog catalog, String tableName) {
    currentColumns = mapColumnIds(catalog.tables().get(tableName));
    Stream.concat(Stream.of(catalog), catalog.formerDefinitions().stream())
        .flatMap(definition -> mapColumnIds(definition.tables().get(tableName)).entrySet().stream())
        .forEach(entry -> addName(entry.getKey(), entry.getValue()));
  }

  static Map<String, ColumnId> mapColumnIds(Catalog.@Nullable Table table) {
    Map<String, ColumnId> columns = new HashMap<>();
    if (table != null) {
      table
          .mapValueIndexes()
          .forEach((name, index) -> columns.put(name, new ColumnId(table.id(), index)));
      int keyPosition = 0;
      for (List<String> key :
          List.of(table.schema().partitionKey(), table.schema().clusteringKey())) {
        for (String name : key) {
          columns.put(name, new ColumnId(table.id(), --keyPosition));
        }
      }
    }
    return columns;
  }

  boolean hasSeveralNames(ColumnId column) {
    return namesByColumn.getOrDefault(column, Set.of()).size() > 1;
  }

  boolean hasRenamedColumn(int tableId) {
    return namesByColumn.keySet().stream()
        .anyMatch(column -> column.tableId() == tableId && hasSeveralNames(column));
  }

  boolean isCurrentName(String name, ColumnId column) {
    return Objects.equals(currentColumns.get(name), column);
  }

  /** Returns every column that has or had {@code name}. */
  Set<ColumnId> getColumns(String name) {
    return columnsByName.getOrDefault(name, Set.of());
  }

  private void addName(String name, ColumnId column) {
    columnsByName.computeIfAbsent(name, unused -> new HashSet<>()).add(column);
    namesByColumn.computeIfAbsent(column, unused -> new HashSet<>()).add(name);
  }
}
