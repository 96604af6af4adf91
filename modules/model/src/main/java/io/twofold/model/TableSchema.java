package io.twofold.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A table's definition. {@code columns} includes the key columns, and new columns go at its end.
 * The constructor throws an INVALID {@link TwofoldException} for an inconsistent definition.
 */
public record TableSchema(
    String name, List<String> partitionKey, List<String> clusteringKey, List<Column> columns) {
  static final int MAX_COLUMNS = 1000;

  public TableSchema {
    Catalog.requireValidName(name, "table");
    partitionKey = List.copyOf(partitionKey);
    clusteringKey = List.copyOf(clusteringKey);
    columns = List.copyOf(columns);
    require(!partitionKey.isEmpty(), name, "partition_key is empty");
    require(columns.size() <= MAX_COLUMNS, name, "more than " + MAX_COLUMNS + " columns");
    Map<String, Column> unusedColumns = new HashMap<>();
    for (Column column : columns) {
      require(
          unusedColumns.put(column.name(), column) == null,
          name,
          "column " + column.name() + " is declared twice");
    }
    for (String keyName : Stream.concat(partitionKey.stream(), clusteringKey.stream()).toList()) {
      Column column = unusedColumns.remove(keyName);
      require(
          column != null && !column.nullable(),
          name,
          "key column " + keyName + " must be declared, not nullable, and used once");
    }
  }

  /** Returns a column, or throws an INVALID {@link TwofoldException}. */
  public Column getColumn(String columnName) {
    return findColumn(columnName)
        .orElseThrow(
            () ->
                TwofoldException.invalid(
                    ErrorCode.UNKNOWN_COLUMN, "table " + name + ": unknown column " + columnName));
  }

  public Optional<Column> findColumn(String columnName) {
    return columns.stream().filter(column -> column.name().equals(columnName)).findFirst();
  }

  public TableSchema mapColumns(UnaryOperator<Column> mapper) {
    return new TableSchema(
        name, partitionKey, clusteringKey, columns.stream().map(mapper).toList());
  }

  public boolean isKeyColumn(String columnName) {
    return partitionKey.contains(columnName) || clusteringKey.contains(columnName);
  }

  static void require(boolean condition, String tableName, String problem) {
    if (!condition) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "table " + tableName + ": " + problem);
    }
  }
}
