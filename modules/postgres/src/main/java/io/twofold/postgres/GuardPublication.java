package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A publication of one cluster's tables that publishes nothing. PostgreSQL refuses to make its
 * tables unlogged, after which a crash would empty them.
 */
record GuardPublication(SqlSession session, String foundingId) {
  /** Locks no table. The CASE skips the guard's lookups for a table in the publication. */
  private static final String MISSING_TABLES =
      """
      SELECT table_id, name
      FROM twofold_internal.tables JOIN twofold_internal.clusters USING (founding_id)
        LEFT JOIN pg_publication p ON pubname = ?, format('%%I.%%I', schema_name, name) used
      WHERE founding_id = ?
        AND CASE WHEN (SELECT oid FROM pg_publication_rel WHERE prrelid = relation AND prpubid = p.oid) ISNULL THEN
          coalesce(pg_has_role(pubowner, 'USAGE'), has_database_privilege(current_database(), 'CREATE'))
          AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = relation), 'USAGE') AND %s AND %s END
      """
          .formatted(TableGuard.HAS_RECORDED_COLUMNS, TableGuard.HAS_RECORDED_GUARD);

  /** Returns, by id, the names of the unchanged tables that {@link #addTable} would add. */
  Map<Integer, String> findMissingTables() throws SQLException {
    Map<Integer, String> namesById = new TreeMap<>();
    session
        .query(
            MISSING_TABLES,
            row -> Map.entry(row.getInt(1), row.getString(2)),
            getName(),
            foundingId)
        .forEach(table -> namesById.put(table.getKey(), table.getValue()));
    return namesById;
  }

  /**
   * Skips an unlogged table, which {@link TableInspector} reports, and a role without the
   * privilege.
   */
  void addTable(String qualifiedName) throws SQLException {
    if (session.hasResult(
        "SELECT WHERE has_database_privilege(current_database(), 'CREATE') AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = ?)",
        getName())) {
      session.execute("CREATE PUBLICATION %s WITH (publish = '')".formatted(getName()));
    }
    if (isOwned()
        && !hasTable(qualifiedName)
        && session.hasResult(
            "SELECT FROM pg_class WHERE oid = ?::regclass AND relpersistence = 'p'",
            qualifiedName)) {
      session.execute("ALTER PUBLICATION %s ADD TABLE ONLY %s".formatted(getName(), qualifiedName));
    }
  }

  void removeTable(String qualifiedName) throws SQLException {
    if (isOwned() && hasTable(qualifiedName)) {
      session.execute(
          "ALTER PUBLICATION %s DROP TABLE ONLY %s".formatted(getName(), qualifiedName));
    }
  }

  void dropPublication() throws SQLException {
    if (isOwned()) {
      session.execute("DROP PUBLICATION " + getName());
    }
  }

  private boolean isOwned() throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_publication WHERE pubname = ? AND pg_has_role(pubowner, 'USAGE')",
        getName());
  }

  private boolean hasTable(String qualifiedName) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ? AND prrelid = to_regclass(?)",
        getName(),
        qualifiedName);
  }

  private String getName() {
    return "twofold_guard_"
        + UUID.nameUUIDFromBytes(foundingId.getBytes(UTF_8)).toString().replace("-", "");
  }
}
