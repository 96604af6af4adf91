package io.twofold.postgres;

import java.sql.SQLException;

/** The schema {@code twofold_internal}, which all clusters in a database share. */
final class InternalSchema {
  /** Version 3 has the columns of version 2, and row triggers on each table. */
  static final int FORMAT_VERSION = 3;

  /**
   * The transaction that created the schema in this server's system catalogs. A restore of the
   * whole database, or {@code pg_upgrade}, changes it together with each guard's version.
   */
  static final String ORIGINAL_XID =
      "(SELECT xmin::text FROM pg_attribute WHERE attrelid = 'twofold_internal.tables'::regclass AND attnum = 1)";

  /**
   * {@link #ORIGINAL_XID}, preceded by the transaction that last changed the owner, if any. That
   * changes only the function's part of each guard's version.
   */
  static final String CREATION_XID =
      "(SELECT concat_ws('/', nullif(xmin::text, %1$s), %1$s) FROM pg_type WHERE oid = 'twofold_internal.tables'::regtype)"
          .formatted(ORIGINAL_XID);

  private static final String VERSION_1 =
      """
      CREATE SCHEMA twofold_internal;
      CREATE TABLE twofold_internal.clusters (
        founding_id text PRIMARY KEY, cluster_id text NOT NULL, schema_name text NOT NULL,
        catalog_version int8 NOT NULL);
      CREATE TABLE twofold_internal.tables (
        founding_id text, table_id int4, name text NOT NULL, column_names text[] NOT NULL,
        relation regclass NOT NULL, PRIMARY KEY (founding_id, table_id));
      CREATE INDEX ON twofold_internal.tables (relation);
      CREATE TABLE twofold_internal.fences (
        founding_id text, shard int4, batch_number int8 NOT NULL, PRIMARY KEY (founding_id, shard))
        WITH (fillfactor = 10)
      """;

  /** Only adds columns with defaults, so a cluster of format version 1 can share the database. */
  private static final String VERSION_2 =
      """
      ALTER TABLE twofold_internal.clusters ADD format_version int4 NOT NULL DEFAULT 1,
        ADD creation_xid text;
      ALTER TABLE twofold_internal.tables ADD column_signature text, ADD guard_version text
      """;

  private static final String LOCK_KEY = "x'74776f666f6c64'::int8";

  /** A waiting schema change blocks later readers of its table, so it gives up soon. */
  private static final String SETTINGS =
      "SET LOCAL lock_timeout = '1500ms'; SET LOCAL synchronous_commit = on";

  private InternalSchema() {}

  /** Takes the lock of {@link #beginTransaction}, or throws instead of queueing for it. */
  static void lockWithoutWaiting(SqlSession session) throws SQLException {
    session.begin();
    if (!session.hasResult("SELECT WHERE pg_try_advisory_xact_lock(" + LOCK_KEY + ")")) {
      throw new SQLException("another schema change is in progress");
    }
  }

  /** Begins a transaction that excludes every other one begun here, with the schema up to date. */
  static void beginTransaction(SqlSession session) throws SQLException {
    session.begin();
    session.execute("SELECT pg_advisory_xact_lock(" + LOCK_KEY + "); " + SETTINGS);
    if (!session.hasResult("SELECT WHERE current_schema() IS NOT NULL")) {
      throw new SQLException(
          "no schema of the search path or of currentSchema exists for this role");
    }
    if (!isCreated(session)) {
      session.execute(VERSION_1);
    }
    if (!hasVersion2(session)) {
      session.execute(VERSION_2);
      session.execute(TableGuard.FUNCTION);
    }
  }

  static boolean isCreated(SqlSession session) throws SQLException {
    return session.hasResult("SELECT FROM pg_namespace WHERE nspname = 'twofold_internal'");
  }

  private static boolean hasVersion2(SqlSession session) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_attribute WHERE attrelid = to_regclass('twofold_internal.clusters') AND attname = 'format_version'");
  }

  /** Returns whether a cluster needs no migration. The schema must have version 2 or later. */
  static boolean hasCurrentFormat(SqlSession session, String foundingId) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.clusters WHERE founding_id = ? AND format_version >= ?",
        foundingId,
        FORMAT_VERSION);
  }

  /**
   * Format version 2 stored only the first part of {@link #CREATION_XID}. Completes that value if
   * it is still current, so that the cluster's guard versions stay valid.
   */
  static void migrateCreationXid(SqlSession session, String foundingId) throws SQLException {
    session.update(
        """
        UPDATE twofold_internal.clusters SET creation_xid = %1$s
        WHERE founding_id = ? AND starts_with(%1$s, creation_xid || '/')
        """
            .formatted(CREATION_XID),
        foundingId);
  }

  /** Returns whether a cluster's guard versions were recorded in these system catalogs. */
  static boolean hasGuardVersions(SqlSession session, String foundingId) throws SQLException {
    return hasVersion2(session)
        && session.hasResult(
            "SELECT FROM twofold_internal.clusters WHERE founding_id = ? AND creation_xid = "
                + CREATION_XID,
            foundingId);
  }
}
