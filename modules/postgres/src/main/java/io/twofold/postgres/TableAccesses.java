package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that a user's code reads or writes in a dry run, which takes no lock in Twofold
 * on them (R170). The evidence outlasts an exception handler, however that is reached.
 *
 * @param initialCounts the accesses by table before that code has run
 */
record TableAccesses(SqlSession session, List<Map.Entry<String, Long>> initialCounts) {
  /**
   * A dropped relation shows in the counts of the system catalogs, unless the dry run dropped it
   * first.
   */
  private static final String LOCKED_TABLES =
      """
      SELECT relation::regclass::text FROM pg_locks JOIN pg_class ON oid = relation
      WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384 AND relpersistence <> 't'
      ORDER BY relation LIMIT 1
      """;

  /**
   * Unlike locks, these counts include a subtransaction that an exception has ended. Every
   * statement reads system catalogs, so only their writes count.
   */
  private static final String COUNTS =
      """
      SELECT oid::regclass::text, access_count FROM pg_class, LATERAL (
        SELECT CASE WHEN oid >= 16384 THEN pg_stat_get_xact_numscans(oid) ELSE 0 END + CASE relkind WHEN 'r'
          THEN pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)
          ELSE 0 END) counts(access_count)
      WHERE relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace AND access_count > 0
      UNION ALL SELECT '', 0 WHERE NOT current_setting('track_counts')::bool
      """;

  /** Begins the observation, within the dry run's transaction. */
  static TableAccesses beginObservation(SqlSession session) throws SQLException {
    return new TableAccesses(session, queryCounts(session));
  }

  /** Returns a relation outside the session that has been used since, or null. */
  @Nullable String findUsedTable() throws SQLException {
    List<String> lockedTables = session.queryStrings(LOCKED_TABLES);
    return lockedTables.isEmpty()
        ? queryCounts(session).stream()
            .filter(count -> !initialCounts.contains(count))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null)
        : lockedTables.getFirst();
  }

  private static List<Map.Entry<String, Long>> queryCounts(SqlSession session) throws SQLException {
    List<Map.Entry<String, Long>> counts =
        session.query(COUNTS, row -> Map.entry(row.getString(1), row.getLong(2)));
    if (counts.contains(Map.entry("", 0L))) {
      throw new SQLException("triggers and computed defaults need track_counts = on");
    }
    return counts;
  }
}
