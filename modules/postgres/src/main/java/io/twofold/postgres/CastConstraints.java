package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableIndexes;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the adopted constraints whose columns PostgreSQL compares by a cast, as release 0.6.0 or a
 * later change of a type has left them. Twofold would miss references or duplicates, so their
 * tables may not be written.
 */
record CastConstraints(SqlSession session, String foundingId) {
  /** Takes a table's id and a column's name. */
  private static final String BASE_TYPE =
      """
      SELECT base.id FROM twofold_internal.tables JOIN twofold_internal.clusters USING (founding_id)
        JOIN pg_attribute ON attrelid = to_regclass(format('%%I.%%I', schema_name, name)), LATERAL %s base
      WHERE founding_id = ? AND table_id = ? AND attname = ?
      """
          .formatted(ColumnInspector.BASE_TYPE);

  /** The tables and names of the adopted unique indexes that compare a column as another type. */
  private static final String COERCING_INDEXES =
      """
      SELECT table_id, index_name FROM twofold_internal.tables t
        JOIN twofold_internal.alterations a ON (a.founding_id, table_name) = (t.founding_id, t.name)
        JOIN pg_index ON indrelid = t.relation JOIN pg_class i ON i.oid = indexrelid
      WHERE t.founding_id = ? AND subject = format('index %%I', i.relname) AND EXISTS (%s)
      """
          .formatted(TableInspector.COERCED_COLUMNS);

  /** Returns a message by table id. */
  Map<Integer, String> findProblems(Catalog catalog) throws SQLException {
    Map<Integer, String> problems = new TreeMap<>();
    for (Catalog.Table child : catalog.tables().values()) {
      for (TableIndexes.Index index : child.indexes().definitions()) {
        Catalog.Table parent =
            index.parentTable() == null ? null : catalog.tables().get(index.parentTable());
        if (parent != null && hasCast(child, index, parent) && isAdopted(child, index)) {
          String message =
              "foreign key %s of table %s compares two types by a cast, so Twofold cannot enforce it; detach that table and table %s, and alter the columns to one type"
                  .formatted(index.name(), child.schema().name(), parent.schema().name());
          problems.put(child.id(), message);
          problems.put(parent.id(), message);
        }
      }
    }
    if (new Alterations(session, foundingId).hasTable()) {
      for (Map.Entry<Integer, String> index :
          session.query(
              COERCING_INDEXES, row -> Map.entry(row.getInt(1), row.getString(2)), foundingId)) {
        problems.put(
            index.getKey(),
            "unique index %s compares a column as another type, so Twofold cannot enforce it; detach its table, and create the index without that operator class"
                .formatted(index.getValue()));
      }
    }
    return problems;
  }

  private boolean hasCast(Catalog.Table child, TableIndexes.Index index, Catalog.Table parent)
      throws SQLException {
    List<String> keyNames =
        Stream.concat(
                parent.schema().partitionKey().stream(), parent.schema().clusteringKey().stream())
            .toList();
    for (int position = 0;
        position < Math.min(keyNames.size(), index.columns().size());
        position++) {
      Column column = child.schema().getColumn(index.columns().get(position));
      Column referenced = parent.schema().getColumn(keyNames.get(position));
      // The other pairs of types need no query: all of their casts keep a value, or none exists.
      boolean isAmbiguous =
          column.type() == ColumnType.TIMESTAMP
              || column.type() == ColumnType.FLOAT64
              || referenced.traits().type().equals(SqlTraits.CHAR);
      if (isAmbiguous
          && Stream.concat(
                      queryBaseType(child, column).stream(),
                      queryBaseType(parent, referenced).stream())
                  .distinct()
                  .count()
              > 1) {
        return true;
      }
    }
    return false;
  }

  private List<String> queryBaseType(Catalog.Table table, Column column) throws SQLException {
    return session.queryStrings(BASE_TYPE, foundingId, table.id(), column.name());
  }

  private boolean isAdopted(Catalog.Table child, TableIndexes.Index index) throws SQLException {
    String name = child.schema().name();
    return new Alterations(session, foundingId)
        .listAlterations(name).stream()
            .anyMatch(each -> each.table().equals(name) && each.indexName().equals(index.name()));
  }
}
