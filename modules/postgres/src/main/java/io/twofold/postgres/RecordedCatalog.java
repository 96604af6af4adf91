package io.twofold.postgres;

import io.twofold.model.Catalog;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the schema {@code twofold_internal} records of one cluster. Reading it takes no lock. */
record RecordedCatalog(String schemaName, long version, List<StoredTable> tables) {
  /**
   * A row of {@code twofold_internal.tables}.
   *
   * @param columnNames the result of {@link TableDefinition#listColumnNames}
   * @param isReleased whether its owner took it back under an earlier release
   * @param hasOutdatedGuard whether it is unchanged, and {@link TableGuard#IS_OUTDATED}
   */
  record StoredTable(
      int id,
      String name,
      List<String> columnNames,
      GuardState state,
      boolean isReleased,
      boolean hasOutdatedGuard) {}

  /**
   * A difference from a catalog. A creation lacks {@code stored}, and a drop or a detachment {@code
   * target}.
   */
  record TableChange(
      int tableId,
      String name,
      @Nullable StoredTable stored,
      Catalog.@Nullable Table target,
      boolean isDetachment) {}

  /** The cluster must be registered. */
  static RecordedCatalog query(SqlSession session, String foundingId) throws SQLException {
    return session
        .query(
            "SELECT schema_name, catalog_version, format_version FROM twofold_internal.clusters WHERE founding_id = ?",
            row -> {
              if (row.getInt(3) > InternalSchema.FORMAT_VERSION) {
                throw new SQLException(
                    "its records have format version %d, and this release reads versions 1 to %d"
                        .formatted(row.getInt(3), InternalSchema.FORMAT_VERSION));
              }
              return new RecordedCatalog(
                  row.getString(1), row.getLong(2), queryTables(session, foundingId));
            },
            foundingId)
        .stream()
        .findAny()
        .orElseThrow(() -> new SQLException("its record of this cluster was deleted"));
  }

  static String querySchemaName(SqlSession session, String foundingId) throws SQLException {
    return session
        .queryStrings(
            "SELECT schema_name FROM twofold_internal.clusters WHERE founding_id = ?", foundingId)
        .stream()
        .findAny()
        .orElseThrow(() -> new SQLException("it has no record of this cluster"));
  }

  /** Returns a cluster's catalog version, or -1 if it is not registered. */
  static long queryVersion(SqlSession session, String foundingId) throws SQLException {
    session.selectCluster(foundingId);
    return InternalSchema.isCreated(session)
        ? session
            .query(
                "SELECT coalesce(max(catalog_version), -1) FROM twofold_internal.clusters WHERE founding_id = ?",
                row -> row.getLong(1),
                foundingId)
            .getFirst()
        : -1;
  }

  /**
   * Returns the changes that lead to {@code catalog}: drops and alterations by id, then creations.
   */
  List<TableChange> listChanges(Catalog catalog) {
    Map<Integer, Catalog.Table> newTables = new TreeMap<>();
    catalog.tables().values().forEach(table -> newTables.put(table.id(), table));
    List<TableChange> changes = new ArrayList<>();
    for (StoredTable stored : tables) {
      Catalog.Table target = newTables.remove(stored.id());
      if (target == null
          || stored.hasOutdatedGuard()
          || (stored.state() == GuardState.ATTACHING && target.attachedVersion() > version)
          || !TableDefinition.listColumnNames(target).equals(stored.columnNames())) {
        changes.add(
            new TableChange(
                stored.id(), stored.name(), stored, target, catalog.isDetached(stored.id())));
      }
    }
    newTables.forEach(
        (id, table) -> changes.add(new TableChange(id, table.schema().name(), null, table, false)));
    return changes;
  }

  /**
   * Throws if {@code catalog} never had one of the recorded tables. This protects them from a shard
   * whose fence is intact only because it had no leader when they were created.
   */
  void requireAncestorOf(Catalog catalog) throws SQLException {
    Map<Integer, String> namesById = new HashMap<>();
    catalog.tables().forEach((name, table) -> namesById.put(table.id(), name));
    catalog.collections().values().forEach(collection -> namesById.put(collection.id(), ""));
    for (StoredTable stored : tables) {
      if (stored.id() >= catalog.nextId()
          || !namesById.getOrDefault(stored.id(), stored.name()).equals(stored.name())) {
        throw new SQLException("a newer copy of this cluster created its table " + stored.name());
      }
    }
  }

  private static List<StoredTable> queryTables(SqlSession session, String foundingId)
      throws SQLException {
    return session.query(
        """
        SELECT table_id, name, column_names, guard_state, is_released, %s AND %s AND %s
        FROM twofold_internal.tables JOIN twofold_internal.clusters USING (founding_id),
          format('%%I.%%I', schema_name, name) used
        WHERE founding_id = ? ORDER BY table_id
        """
            .formatted(
                TableGuard.IS_OUTDATED,
                TableGuard.HAS_RECORDED_COLUMNS,
                TableGuard.HAS_RECORDED_GUARD),
        RecordedCatalog::readTable,
        foundingId);
  }

  private static StoredTable readTable(ResultSet row) throws SQLException {
    return new StoredTable(
        row.getInt(1),
        row.getString(2),
        List.of((String[]) row.getArray(3).getArray()),
        GuardState.valueOf(row.getString(4)),
        row.getBoolean(5),
        row.getBoolean(6));
  }
}
