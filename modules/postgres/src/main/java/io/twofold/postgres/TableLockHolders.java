package io.twofold.postgres;

import io.twofold.postgres.RecordedCatalog.StoredTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Awaits the transactions that use a table without requesting its lock. The table's reads would
 * queue behind such a request, and with them the reads of other tables in the same batch.
 */
final class TableLockHolders {
  private static final int MAX_POLL_COUNT = 30;
  private static final double POLL_INTERVAL_SECONDS = 0.05;

  /** Omits the lock of autovacuum, which ends only for a queued request. */
  private static final String QUERY =
      """
      SELECT virtualtransaction
      FROM pg_locks l JOIN twofold_internal.tables t ON t.relation = l.relation
        JOIN pg_database d ON d.oid = l.database
      WHERE founding_id = ? AND table_id = ? AND datname = current_database() AND granted
        AND mode NOT IN ('ShareUpdateExclusiveLock', 'SIReadLock')
        AND pid IS DISTINCT FROM pg_backend_pid()
      """;

  private TableLockHolders() {}

  /** Returns once the present holders have ended, or throws after about 1.5 s. */
  static void awaitRelease(SqlSession session, String foundingId, StoredTable table)
      throws SQLException {
    List<String> holders = new ArrayList<>(session.queryStrings(QUERY, foundingId, table.id()));
    for (int pollCount = 0; !holders.isEmpty(); pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new SQLException(
            "lock timeout: another transaction uses table " + table.name(), "55P03");
      }
      session.queryStrings("SELECT pg_sleep(?)", POLL_INTERVAL_SECONDS);
      holders.retainAll(session.queryStrings(QUERY, foundingId, table.id()));
    }
  }
}
