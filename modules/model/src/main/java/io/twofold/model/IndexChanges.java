package io.twofold.model;

import io.twofold.model.TableIndexes.Index;
import io.twofold.model.TableIndexes.Phase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The effects of changes on the indexes of a catalog's tables. A foreign key changes its parent
 * table too. Errors are INVALID.
 */
public final class IndexChanges {
  private final Catalog catalog;
  private final Map<String, Catalog.Table> tables;
  private final long newVersion;

  /** Applies changes to {@code tables}, which are those of the version after {@code catalog}. */
  IndexChanges(Catalog catalog, Map<String, Catalog.Table> tables) {
    this.catalog = catalog;
    this.tables = tables;
    this.newVersion = catalog.version() + 1;
  }

  /** Returns the next version, in which the constraint of an index is in {@code phase}. */
  public static Catalog changePhase(Catalog catalog, String tableName, String name, Phase phase) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    new IndexChanges(catalog, tables).setPhase(tableName, name, phase);
    return catalog.withTables(catalog.version() + 1, tables);
  }

  /** Drops a table that no other references. The end of a detachment instead keeps all links. */
  static Catalog dropTable(Catalog catalog, SchemaChange.DropTable drop) {
    Catalog dropped = catalog.applyDefinition(drop);
    requireUnreferenced(dropped, drop.name());
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(dropped.tables());
    new IndexChanges(catalog, tables).unlinkChild(drop.name());
    return dropped.withTables(dropped.version(), tables);
  }

  private static void requireUnreferenced(Catalog catalog, String name) {
    for (Catalog.Table child : catalog.tables().values()) {
      for (Index index : child.indexes().listForeignKeys(name)) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "table %s: index %s of table %s references it; drop that index first"
                .formatted(name, index.name(), child.schema().name()));
      }
    }
  }

  void applyChange(SchemaChange.IndexChange change) {
    catalog.imports().requireUnlocked(StoreName.ofTable(change.table()));
    Catalog.Table table = catalog.getTable(change.table());
    if (change instanceof SchemaChange.AdoptIndex adopt) {
      addIndex(table, adopt.definition());
      setPhase(change.table(), change.name(), Phase.VALID);
    } else if (change instanceof SchemaChange.AddIndex add) {
      addIndex(table, add);
    } else {
      tables.put(
          change.table(),
          table.withIndexes(
              table
                  .indexes()
                  .dropIndex(StoreName.ofTable(change.table()), change.name(), newVersion)));
      unlinkChild(change.table());
    }
  }

  /** Removes {@code childName} from the tables that it no longer references. */
  private void unlinkChild(String childName) {
    Catalog.Table child = tables.get(childName);
    tables.replaceAll(
        (name, table) ->
            child == null || child.indexes().listForeignKeys(name).isEmpty()
                ? table.withIndexes(table.indexes().withChildTable(childName, false))
                : table);
  }

  private void addIndex(Catalog.Table table, SchemaChange.AddIndex add) {
    Index index =
        new Index(
            table.indexes().nextId(),
            add.name(),
            add.columns(),
            add.isUnique(),
            add.parentTable(),
            Phase.BUILDING);
    TableIndexes indexes =
        table.indexes().addIndex(StoreName.ofTable(add.table()), index, newVersion);
    add.columns().forEach(table.schema()::getColumn);
    if (add.parentTable() != null) {
      catalog.imports().requireUnlocked(StoreName.ofTable(add.parentTable()));
      requireKeyTypes(table.schema(), add, catalog.getTable(add.parentTable()).schema());
    }
    tables.put(add.table(), table.withIndexes(indexes));
  }

  /** The start of enforcement alters both tables, which ends the attempts that ask for no probe. */
  private void setPhase(String tableName, String name, Phase phase) {
    Catalog.Table table = tables.getOrDefault(tableName, catalog.getTable(tableName));
    Index index = table.indexes().getIndex(StoreName.ofTable(tableName), name);
    Catalog.Table changed =
        table.withIndexes(table.indexes().replaceIndex(index, index.withPhase(phase)));
    boolean isStart = index.phase() == Phase.BUILDING;
    tables.put(tableName, isStart ? changed.withAlteredVersion(newVersion) : changed);
    Catalog.Table parent = index.parentTable() == null ? null : tables.get(index.parentTable());
    if (parent != null && (isStart || !parent.indexes().childTables().contains(tableName))) {
      tables.put(
          parent.schema().name(),
          parent
              .withIndexes(parent.indexes().withChildTable(tableName, true))
              .withAlteredVersion(newVersion));
    }
  }

  /** A probe compares stored values, whose encoding depends on the type and the scale. */
  static void requireKeyTypes(TableSchema child, SchemaChange.AddIndex add, TableSchema parent) {
    List<Column> keyColumns =
        Stream.concat(parent.partitionKey().stream(), parent.clusteringKey().stream())
            .map(parent::getColumn)
            .toList();
    List<Column> columns = add.columns().stream().map(child::getColumn).toList();
    TableSchema.require(
        columns.size() == keyColumns.size()
            && IntStream.range(0, columns.size())
                .allMatch(
                    index ->
                        columns.get(index).type() == keyColumns.get(index).type()
                            && columns.get(index).scale() == keyColumns.get(index).scale()),
        child.name(),
        "the columns of index %s are %s, expected the types of the key of table %s, %s"
            .formatted(
                add.name(), describeColumns(columns), parent.name(), describeColumns(keyColumns)));
  }

  private static List<String> describeColumns(List<Column> columns) {
    return columns.stream().map(column -> column.name() + " " + column.describeType()).toList();
  }
}
