package io.twofold.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The secondary indexes of a table. Errors are INVALID.
 *
 * @param nextId the id of the next index. Ids are never reused, so a smaller one that is not listed
 *     was dropped.
 * @param version the last catalog version that changed an id, or 0
 */
public record TableIndexes(List<Index> definitions, int nextId, long version) {
  public static final TableIndexes NONE = new TableIndexes(List.of(), 0, 0);

  private static final int MAX_INDEX_COUNT = 16;
  private static final int MAX_COLUMN_COUNT = 16;

  /** An index. Its entries are stored under its {@code id}. */
  public record Index(int id, String name, List<String> columns) {
    public Index {
      columns = List.copyOf(columns);
    }
  }

  public TableIndexes {
    definitions = List.copyOf(definitions);
  }

  public Optional<Index> findIndex(String name) {
    return definitions.stream().filter(index -> index.name.equals(name)).findAny();
  }

  public static TwofoldException createUnknownIndexError(String tableName, String indexName) {
    return TwofoldException.invalid(
        ErrorCode.UNKNOWN_INDEX, "table " + tableName + ": unknown index " + indexName);
  }

  /** Returns the indexes of catalog {@code newVersion}, or these if they have the change. */
  TableIndexes applyChange(SchemaChange.IndexChange change, TableSchema schema, long newVersion) {
    if (change instanceof SchemaChange.AddIndex add) {
      return addIndex(add, schema, newVersion);
    }
    List<Index> remaining = new ArrayList<>(definitions);
    remaining.remove(
        findIndex(change.name())
            .orElseThrow(() -> createUnknownIndexError(schema.name(), change.name())));
    return new TableIndexes(remaining, nextId, newVersion);
  }

  /** Gives each index a new id, under which the shards build it again (R115). */
  TableIndexes renewIds(long newVersion) {
    List<Index> renewed = new ArrayList<>();
    for (Index index : definitions) {
      renewed.add(new Index(nextId + renewed.size(), index.name, index.columns));
    }
    return renewed.isEmpty()
        ? this
        : new TableIndexes(renewed, nextId + renewed.size(), newVersion);
  }

  TableIndexes renameColumns(UnaryOperator<String> renamer) {
    return new TableIndexes(
        definitions.stream()
            .map(
                index ->
                    new Index(index.id, index.name, index.columns.stream().map(renamer).toList()))
            .toList(),
        nextId,
        version);
  }

  void requireUnindexed(String tableName, String columnName) {
    for (Index index : definitions) {
      TableSchema.require(
          !index.columns.contains(columnName),
          tableName,
          "index " + index.name + " has column " + columnName + "; drop that index first");
    }
  }

  private TableIndexes addIndex(SchemaChange.AddIndex add, TableSchema schema, long newVersion) {
    Catalog.requireValidName(add.name(), "index");
    List<String> columns = add.columns();
    Optional<Index> existing = findIndex(add.name());
    if (existing.isPresent()) {
      Catalog.requireSameDefinition(existing.get().columns.equals(columns), "index " + add.name());
      return this;
    }
    TableSchema.require(
        !columns.isEmpty()
            && columns.size() <= MAX_COLUMN_COUNT
            && new HashSet<>(columns).size() == columns.size(),
        schema.name(),
        "index " + add.name() + " needs 1 to " + MAX_COLUMN_COUNT + " distinct columns");
    columns.forEach(schema::getColumn);
    TableSchema.require(
        definitions.size() < MAX_INDEX_COUNT,
        schema.name(),
        "more than " + MAX_INDEX_COUNT + " indexes");
    List<Index> extended = new ArrayList<>(definitions);
    extended.add(new Index(nextId, add.name(), columns));
    return new TableIndexes(extended, nextId + 1, newVersion);
  }
}
