package io.twofold.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Applies a {@link SchemaChange.ColumnChange} to a table. Errors are INVALID. */
final class ColumnChanges {
  private final Catalog.Table table;
  private final TableSchema schema;
  private final long newVersion;
  private final boolean hasFeed;

  private ColumnChanges(Catalog.Table table, long newVersion, boolean hasFeed) {
    this.hasFeed = hasFeed;
    this.table = table;
    this.schema = table.schema();
    this.newVersion = newVersion;
  }

  /** Returns the table for the next catalog, or an equal one if it has the change. */
  static Catalog.Table apply(Catalog catalog, SchemaChange.ColumnChange change) {
    ColumnChanges changes =
        new ColumnChanges(
            catalog.getTable(change.table()), catalog.version() + 1, catalog.hasFeed());
    if (change instanceof SchemaChange.AddColumn add) {
      return changes.addColumn(add.column());
    } else if (change instanceof SchemaChange.RenameColumn rename) {
      return changes.renameColumn(rename.column(), rename.newName());
    } else if (change instanceof SchemaChange.DropColumn drop) {
      return changes.dropColumn(drop.column());
    }
    return changes.setBounds((SchemaChange.SetBounds) change);
  }

  /** Returns {@code table} with the column {@code name} under a name that no column had in it. */
  static Catalog.Table maskColumnName(Catalog.Table table, String name) {
    int suffix = 0;
    while (table.schema().findColumn("masked_" + suffix).isPresent()) {
      suffix++;
    }
    return new ColumnChanges(table, 0, false).renameColumn(name, "masked_" + suffix);
  }

  private Catalog.Table addColumn(Column column) {
    Optional<Column> existing = schema.findColumn(column.name());
    if (existing.isPresent()) {
      Catalog.requireSameDefinition(existing.get().equals(column), "column " + column.name());
      return table;
    }
    if (!column.nullable() && column.defaultValue() == null) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "added column " + column.name() + " must be nullable or have a default");
    }
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(column);
    return table.withSchema(createSchema(columns));
  }

  private Catalog.Table renameColumn(String oldName, String newName) {
    Column column = schema.getColumn(oldName);
    if (newName.equals(oldName)) {
      return table;
    }
    if (schema.findColumn(newName).isPresent()) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS, "table " + schema.name() + " already has a column " + newName);
    }
    UnaryOperator<String> renamer = name -> name.equals(oldName) ? newName : name;
    List<Column> checkedColumns =
        table.checkedColumns().stream()
            .map(checked -> checked.withName(renamer.apply(checked.name())))
            .toList();
    // The feed stores column names, so an open transaction's writes must not follow the change.
    return new Catalog.Table(
        table.id(),
        new TableSchema(
            schema.name(),
            schema.partitionKey().stream().map(renamer).toList(),
            schema.clusteringKey().stream().map(renamer).toList(),
            replaceColumn(column, column.withName(newName))),
        table.droppedIndexes(),
        hasFeed ? newVersion : table.alteredVersion(),
        table.attachedVersion(),
        checkedColumns,
        table.indexes().renameColumns(renamer));
  }

  private Catalog.Table dropColumn(String name) {
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.remove(schema.getColumn(name));
    TableSchema.require(
        !schema.isKeyColumn(name), schema.name(), "key column " + name + " cannot be dropped");
    table.indexes().requireUnindexed(schema.name(), name);
    List<Integer> droppedIndexes = new ArrayList<>(table.droppedIndexes());
    droppedIndexes.add(table.mapValueIndexes().get(name));
    TableSchema.require(
        droppedIndexes.size() <= TableSchema.MAX_COLUMNS,
        schema.name(),
        "more than " + TableSchema.MAX_COLUMNS + " dropped columns");
    return new Catalog.Table(
        table.id(),
        createSchema(columns),
        droppedIndexes,
        newVersion,
        table.attachedVersion(),
        table.listCheckedColumnsExcept(name),
        table.indexes());
  }

  private Catalog.Table setBounds(SchemaChange.SetBounds change) {
    Column old = schema.getColumn(change.column());
    TableSchema.require(
        change.min() != null || change.max() != null,
        schema.name(),
        "a change of bounds needs min, max or both");
    Column changed = old.withBounds(change.min(), change.max());
    List<Column> checkedColumns = new ArrayList<>(table.listCheckedColumnsExcept(old.name()));
    Column checked = table.getCheckedColumn(old.name());
    if (!changed.isAsWideAs(checked)) {
      checkedColumns.add(checked);
    }
    return changed.equals(old)
        ? table
        : new Catalog.Table(
            table.id(),
            createSchema(replaceColumn(old, changed)),
            table.droppedIndexes(),
            newVersion,
            table.attachedVersion(),
            checkedColumns,
            table.indexes());
  }

  private List<Column> replaceColumn(Column old, Column replacement) {
    return schema.columns().stream()
        .map(column -> column.equals(old) ? replacement : column)
        .toList();
  }

  private TableSchema createSchema(List<Column> columns) {
    return new TableSchema(schema.name(), schema.partitionKey(), schema.clusteringKey(), columns);
  }
}
