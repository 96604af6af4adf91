package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Map;

/**
 * Keeps a snapshot from reading a table that was redefined or rewritten after it began, which
 * PostgreSQL does not hide. A snapshot of a few tables locks them. One of many would fill the
 * server's lock table, so it locks and checks a table for each read.
 */
record SnapshotLocks(SqlSession session, boolean holdsTableLocks) {
  private static final int MAX_LOCKED_TABLE_COUNT = 16;
  private static final int VIEW_LOCK_TIMEOUT_MS = 200;

  /** The system catalogs show the snapshot's state, and the functions the current one. */
  private static final String IS_UNCHANGED =
      """
      SELECT FROM twofold_internal.tables JOIN pg_class c ON c.oid = relation
      WHERE founding_id = ? AND table_id = ? AND relation = to_regclass(?)
        AND relfilenode = coalesce(pg_relation_filenode(relation), 0)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attnum > 0
          AND attname <> (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3])
        AND ARRAY(SELECT concat(p.oid, ' ', p.relfilenode) FROM pg_inherits JOIN pg_class p ON p.oid = inhrelid
            WHERE inhparent = relation AND p.relispartition ORDER BY p.oid)
          = ARRAY(SELECT concat(relid::oid, ' ', coalesce(pg_relation_filenode(relid), 0)) FROM pg_partition_tree(relation)
            WHERE level = 1 ORDER BY relid::oid)
      """;

  /** The enums of the columns of the table in parameter 1. */
  private static final String ENUM_TYPES =
      """
      SELECT DISTINCT e.oid, e.oid::regtype::text FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
        JOIN pg_type e ON e.oid = ANY (ARRAY[y.oid, y.typelem, y.typbasetype]) AND e.typtype = 'e'
      WHERE attrelid = ?::regclass AND atttypid >= 16384
      """;

  /**
   * Begins the snapshot's transaction, which the server ends after {@code idleTimeoutMs} without a
   * statement. A view does not wait long for a locked table, since its shard's flushes pause until
   * it is open. It then locks for each read.
   */
  static SnapshotLocks beginSnapshot(
      SqlSession session, Collection<SqlTable> tables, int idleTimeoutMs, boolean isView)
      throws SQLException {
    String settings =
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL idle_in_transaction_session_timeout = %s; "
            .formatted(idleTimeoutMs);
    session.begin();
    if (tables.size() <= MAX_LOCKED_TABLE_COUNT) {
      String locks = tables.stream().map(SnapshotLocks::formatTableLock).collect(joining("; "));
      try {
        session.execute(
            isView
                ? "%s SET LOCAL lock_timeout = %d; %s; SET LOCAL lock_timeout = %d"
                    .formatted(
                        settings, VIEW_LOCK_TIMEOUT_MS, locks, SessionSettings.LOCK_TIMEOUT_MS)
                : settings + locks);
        return new SnapshotLocks(session, true);
      } catch (SQLException e) {
        if (!isView || !SqlFailures.isLockTimeout(e)) {
          throw e;
        }
        session.rollBack();
        session.begin();
      }
    }
    session.execute(settings);
    return new SnapshotLocks(session, false);
  }

  void readTable(String foundingId, SqlTable table, SqlSession.Task read) throws SQLException {
    if (holdsTableLocks) {
      read.run();
      requireUnchangedLabels(table);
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
          requireUnchangedLabels(table);
        });
  }

  /** No lock blocks the renaming of a label, and PostgreSQL prints the current one. */
  private void requireUnchangedLabels(SqlTable table) throws SQLException {
    if (table.getTable().schema().columns().stream()
        .noneMatch(column -> column.traits().isOpaque())) {
      return;
    }
    for (Map.Entry<Long, String> type :
        session.query(
            ENUM_TYPES,
            row -> Map.entry(row.getLong(1), row.getString(2)),
            table.getQualifiedName())) {
      // A value of an enum is the OID of its label, so both have the same hash.
      if (session.hasResult(
          """
          SELECT enumlabel::text, hashoid(oid) FROM pg_enum WHERE enumtypid = ?::int8::oid
          EXCEPT SELECT current::text, hashenum(current) FROM unnest(enum_range(NULL::%s)) current
          """
              .formatted(type.getValue()),
          type.getKey())) {
        throw new SQLException(
            "a label of type %s was renamed after the snapshot began".formatted(type.getValue()));
      }
    }
  }

  private static String formatTableLock(SqlTable table) {
    return "LOCK %s IN ACCESS SHARE MODE".formatted(table.getQualifiedName());
  }
}
