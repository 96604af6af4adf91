package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.Collection;

/**
 * Keeps a snapshot from reading a table that was redefined or rewritten after it began, which
 * PostgreSQL does not hide. A snapshot of a few tables locks them. One of many would fill the
 * server's lock table, so it locks and checks a table for each read.
 */
record SnapshotLocks(SqlSession session, boolean holdsTableLocks) {
  private static final int MAX_LOCKED_TABLE_COUNT = 16;

  /** The system catalogs show the snapshot's state, and the functions the current one. */
  private static final String IS_UNCHANGED =
      """
      SELECT FROM twofold_internal.tables JOIN pg_class c ON c.oid = relation
      WHERE founding_id = ? AND table_id = ? AND relation = to_regclass(?)
        AND relfilenode = coalesce(pg_relation_filenode(relation), 0)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attnum > 0
          AND attname <> (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3])
      """;

  /**
   * Begins the snapshot's transaction, which the server ends after {@code idleTimeoutMs} without a
   * statement.
   */
  static SnapshotLocks beginSnapshot(
      SqlSession session, Collection<SqlTable> tables, int idleTimeoutMs) throws SQLException {
    boolean locksTables = tables.size() <= MAX_LOCKED_TABLE_COUNT;
    session.begin();
    session.execute(
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL idle_in_transaction_session_timeout = %s; "
                .formatted(idleTimeoutMs)
            + (locksTables
                ? tables.stream().map(SnapshotLocks::formatTableLock).collect(joining("; "))
                : ""));
    return new SnapshotLocks(session, locksTables);
  }

  void readTable(String foundingId, SqlTable table, SqlSession.Task read) throws SQLException {
    if (holdsTableLocks) {
      read.run();
      return;
    }
    session.runAndReleaseLocks(
        () -> {
          session.execute(formatTableLock(table));
          if (!session.hasResult(
              IS_UNCHANGED, foundingId, table.getTable().id(), table.getQualifiedName())) {
            throw new SQLException(
                "table %s was altered or rewritten after the snapshot began"
                    .formatted(table.getQualifiedName()));
          }
          read.run();
        });
  }

  private static String formatTableLock(SqlTable table) {
    return "LOCK %s IN ACCESS SHARE MODE".formatted(table.getQualifiedName());
  }
}
