package io.twofold.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The secondary indexes of a table, or of a collection, whose columns are paths. Errors are
 * INVALID.
 *
 * @param nextId the id of the next index. Ids are never reused, so a smaller one that is not listed
 *     was dropped.
 * @param version the last catalog version that changed an id, or 0
 * @param childTables the tables with an enforced foreign key to this one, which may be detached
 */
public record TableIndexes(
    List<Index> definitions, int nextId, long version, List<String> childTables) {
  public static final TableIndexes NONE = new TableIndexes(List.of(), 0, 0, List.of());

  private static final int MAX_INDEX_COUNT = 16;
  public static final int MAX_COLUMN_COUNT = 16;

  /** How far the addition of a constraint has come (R164). Ordinals are stored. */
  public enum Phase {
    /** Writes do not probe. An index without a constraint stays in this phase. */
    BUILDING,
    /** Writes probe, and the earlier rows are being checked. */
    VALIDATING,
    VALID,
    /** Like VALIDATING, but after rows of other programs, and a violation drops nothing. */
    REVALIDATING
  }

  /**
   * An index. Its entries are stored under its {@code id}.
   *
   * @param parentTable the table whose key the columns reference, or null
   * @param sortTypes empty if the entries have the order of the stored values, and otherwise one of
   *     {@link IndexSortTypes} for each column
   */
  public record Index(
      int id,
      String name,
      List<String> columns,
      boolean isUnique,
      @Nullable String parentTable,
      Phase phase,
      List<String> sortTypes) {
    public Index {
      columns = List.copyOf(columns);
      sortTypes = List.copyOf(sortTypes);
    }

    public Index(
        int id,
        String name,
        List<String> columns,
        boolean isUnique,
        @Nullable String parentTable,
        Phase phase) {
      this(id, name, columns, isUnique, parentTable, phase, List.of());
    }

    /** Returns whether writes probe for its constraints. */
    public boolean isEnforced() {
      return phase != Phase.BUILDING;
    }

    /** Returns whether it has a constraint that the rows are not known to satisfy. */
    public boolean isPending() {
      return isConstraint() && phase != Phase.VALID;
    }

    boolean isConstraint() {
      return isUnique || parentTable != null;
    }

    /** Returns the change that adds this index to {@code table}. */
    public SchemaChange.AddIndex toAddition(String table) {
      return new SchemaChange.AddIndex(table, name, columns, isUnique, parentTable);
    }

    Index withPhase(Phase newPhase) {
      return new Index(id, name, columns, isUnique, parentTable, newPhase, sortTypes);
    }

    private Index withKeys(int newId, List<String> newColumns) {
      return new Index(newId, name, newColumns, isUnique, parentTable, phase, sortTypes);
    }

    /** Returns the sort type of the column at {@code position}. */
    public String getSortType(int position) {
      return sortTypes.isEmpty() ? IndexSortTypes.NONE : sortTypes.get(position);
    }

    public Index withSortTypes(List<String> newSortTypes) {
      return new Index(id, name, columns, isUnique, parentTable, phase, newSortTypes);
    }
  }

  public TableIndexes {
    definitions = List.copyOf(definitions);
    childTables = List.copyOf(childTables);
  }

  public Optional<Index> findIndex(String name) {
    return definitions.stream().filter(index -> index.name.equals(name)).findAny();
  }

  public static TwofoldException createUnknownIndexError(StoreName store, String indexName) {
    return TwofoldException.invalid(
        ErrorCode.UNKNOWN_INDEX, store + ": unknown index " + indexName);
  }

  public boolean hasConstraint() {
    return hasForeignKey() || definitions.stream().anyMatch(Index::isUnique);
  }

  /** Returns whether the table references a table, or another references it. */
  public boolean hasForeignKey() {
    return !childTables.isEmpty()
        || definitions.stream().anyMatch(index -> index.parentTable != null);
  }

  public List<Index> listForeignKeys(String parentTable) {
    return definitions.stream().filter(index -> parentTable.equals(index.parentTable)).toList();
  }

  Index getIndex(StoreName store, String name) {
    return findIndex(name).orElseThrow(() -> createUnknownIndexError(store, name));
  }

  TableIndexes dropIndex(StoreName store, String name, long newVersion) {
    List<Index> remaining = new ArrayList<>(definitions);
    remaining.remove(getIndex(store, name));
    return new TableIndexes(remaining, nextId, newVersion, childTables);
  }

  TableIndexes replaceIndex(Index old, Index replacement) {
    List<Index> replaced = new ArrayList<>(definitions);
    replaced.set(definitions.indexOf(old), replacement);
    return new TableIndexes(replaced, nextId, version, childTables);
  }

  TableIndexes withChildTable(String name, boolean isChild) {
    Set<String> names = new TreeSet<>(childTables);
    boolean isChanged = isChild ? names.add(name) : names.remove(name);
    return isChanged ? new TableIndexes(definitions, nextId, version, List.copyOf(names)) : this;
  }

  /** Gives each index a new id, under which the shards build it again (R115). */
  TableIndexes renewIds(long newVersion) {
    List<Index> renewed = new ArrayList<>();
    for (Index index : definitions) {
      renewed.add(index.withKeys(nextId + renewed.size(), index.columns));
    }
    return renewed.isEmpty()
        ? this
        : new TableIndexes(renewed, nextId + renewed.size(), newVersion, childTables);
  }

  /** Is {@link #renewIds} for one index, whose new entries have {@code sortTypes}. */
  TableIndexes renewId(Index index, List<String> sortTypes, long newVersion) {
    Index renewed = index.withKeys(nextId, index.columns).withSortTypes(sortTypes);
    return new TableIndexes(
        replaceIndex(index, renewed).definitions, nextId + 1, newVersion, childTables);
  }

  TableIndexes renameColumns(UnaryOperator<String> renamer) {
    return new TableIndexes(
        definitions.stream()
            .map(index -> index.withKeys(index.id, index.columns.stream().map(renamer).toList()))
            .toList(),
        nextId,
        version,
        childTables);
  }

  void requireUnindexed(String tableName, String columnName) {
    for (Index index : definitions) {
      TableSchema.require(
          !index.columns.contains(columnName),
          tableName,
          "index " + index.name + " has column " + columnName + "; drop that index first");
    }
  }

  /** Returns the indexes of catalog {@code newVersion}, or these if they have the index. */
  TableIndexes addIndex(StoreName store, Index index, long newVersion) {
    Catalog.requireValidName(index.name, "index");
    List<String> columns = index.columns;
    Optional<Index> existing = findIndex(index.name);
    if (existing.isPresent()) {
      Catalog.requireSameDefinition(
          existing.get().toAddition(store.name()).equals(index.toAddition(store.name())),
          "index " + index.name);
      return this;
    }
    if (columns.isEmpty()
        || columns.size() > MAX_COLUMN_COUNT
        || new HashSet<>(columns).size() < columns.size()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "%s: index %s needs 1 to %d distinct %s"
              .formatted(
                  store, index.name, MAX_COLUMN_COUNT, store.isTable() ? "columns" : "paths"));
    }
    if (definitions.size() == MAX_INDEX_COUNT) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, store + ": more than " + MAX_INDEX_COUNT + " indexes");
    }
    List<Index> extended = new ArrayList<>(definitions);
    extended.add(index);
    return new TableIndexes(extended, nextId + 1, newVersion, childTables);
  }
}
