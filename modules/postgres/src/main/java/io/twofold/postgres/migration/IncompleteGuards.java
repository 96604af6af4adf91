package io.twofold.postgres.migration;

import io.twofold.postgres.GuardPublication;
import io.twofold.postgres.SqlSession;
import io.twofold.postgres.TableGuard;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The guards of earlier releases that lack the row triggers, the publication or the details. Their
 * tables stay in use while a lock or a missing privilege delays the addition of those.
 */
public record IncompleteGuards(SqlSession session, String foundingId) {
  /** Locks no table. The CASE skips the guard's lookups for a complete one. */
  private static final String TABLES =
      """
      SELECT table_id, name
      FROM twofold_internal.tables JOIN twofold_internal.clusters USING (founding_id),
        format('%%I.%%I', schema_name, name) used
      WHERE founding_id = ? AND CASE WHEN publication_entry ISNULL OR %s THEN
        (publication_entry NOTNULL OR has_database_privilege(current_database(), 'CREATE'))
        AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = relation), 'USAGE') AND %s AND %s END
      """
          .formatted(
              TableGuard.LACKS_DETAILS,
              TableGuard.HAS_RECORDED_COLUMNS,
              TableGuard.HAS_RECORDED_GUARD);

  /**
   * Adds the row triggers to a recorded guard version. Keeps the other parts, so that a concurrent
   * change of the guard or of its function is still detected.
   */
  private static final String RECORD_ROW_TRIGGER_VERSIONS =
      "UPDATE twofold_internal.tables SET guard_version = regexp_replace(guard_version, '(:[0-9]+)*/', %s || '/') WHERE founding_id = ? AND table_id = ?"
          .formatted(TableGuard.ROW_TRIGGER_VERSIONS);

  /** Returns, by id, the names of the unchanged tables whose guard the role can complete. */
  public Map<Integer, String> findTables() throws SQLException {
    Map<Integer, String> namesById = new TreeMap<>();
    session
        .query(TABLES, row -> Map.entry(row.getInt(1), row.getString(2)), foundingId)
        .forEach(table -> namesById.put(table.getKey(), table.getValue()));
    return namesById;
  }

  public void completeGuard(int tableId, String qualifiedName) throws SQLException {
    session.execute("LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE".formatted(qualifiedName));
    List<Boolean> entryFlags =
        session.query(
            "SELECT publication_entry NOTNULL FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ? AND "
                + TableGuard.HAS_RECORDED_GUARD,
            row -> row.getBoolean(1),
            foundingId,
            tableId);
    if (entryFlags.isEmpty()) {
      return;
    }
    if (!entryFlags.getFirst()) {
      TableGuard.installRowTriggers(session, qualifiedName, foundingId);
      session.update(RECORD_ROW_TRIGGER_VERSIONS, foundingId, tableId);
      new GuardPublication(session, foundingId).recordEntry(tableId);
    }
    TableGuard.installPartitionTriggers(session, qualifiedName, foundingId);
    TableGuard.recordDetails(session, qualifiedName);
  }
}
