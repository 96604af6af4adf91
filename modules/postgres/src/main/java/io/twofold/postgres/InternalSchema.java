package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;

/**
 * The schema {@code twofold_internal}, which the clusters of one role share. See {@link
 * InternalSchemaName}.
 */
public final class InternalSchema {
  /** Version 3 added the row triggers and {@link GuardPublication}, and version 4 three columns. */
  public static final int FORMAT_VERSION = 4;

  /**
   * The transaction that created the schema in this server's system catalogs. A restore of the
   * whole database, or {@code pg_upgrade}, changes it together with each guard's version. New
   * servers assign equal transaction ids, so a table's OID and the server's identifier follow. The
   * last is omitted unless {@link #loadSystemIdentifier} could read it.
   */
  static final String ORIGINAL_XID =
      """
      (SELECT concat_ws(':', a.xmin, attrelid, nullif(current_setting('twofold.system_identifier', true), ''))
        FROM pg_attribute a JOIN pg_type y ON typrelid = attrelid
        WHERE y.oid = pg_typeof(NULL::twofold_internal.tables) AND attnum = 1)
      """;

  /**
   * {@link #ORIGINAL_XID}, preceded by the transaction that last changed the owner, if any. That
   * changes only the function's part of each guard's version.
   */
  public static final String CREATION_XID =
      "(SELECT concat_ws('/', nullif(xmin::text, split_part(%1$s, ':', 1)), %1$s) FROM pg_type WHERE oid = pg_typeof(NULL::twofold_internal.tables))"
          .formatted(ORIGINAL_XID);

  /** Whether the column {@code creation_xid} matches {@link #CREATION_XID}. */
  static final String HAS_CREATION_XID = formatXidMatch("creation_xid", CREATION_XID);

  /**
   * Whether the column {@code creation_xid} was recorded in these system catalogs, under any owner.
   * Format version 2 stored one transaction id: of the creation, or of a later change of owner.
   */
  static final String HAS_ORIGINAL_XID =
      """
      CASE WHEN creation_xid ~ '^[0-9]+$'
        THEN creation_xid::int8 BETWEEN split_part(%s, ':', 1)::int8 AND substring(%s, '^[0-9]+')::int8
        ELSE %s END
      """
          .formatted(
              ORIGINAL_XID,
              CREATION_XID,
              formatXidMatch("split_part(creation_xid, '/', -1)", ORIGINAL_XID));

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

  /**
   * {@code guard_state} is a {@link GuardState}. {@code is_released} marks a table whose owner took
   * it back under format 3 or earlier, and which is therefore never deleted.
   */
  private static final String VERSION_4 =
      """
      ALTER TABLE twofold_internal.tables ADD guard_state text NOT NULL DEFAULT 'GUARDED',
        ADD publication_entry oid, ADD is_released bool NOT NULL DEFAULT false
      """;

  private static final String LOCK_KEY = "x'74776f666f6c64'::int8";

  /** A waiting schema change blocks later readers of its table, so it gives up soon. */
  private static final String SETTINGS =
      "SET LOCAL lock_timeout = '1500ms'; SET LOCAL synchronous_commit = on";

  private InternalSchema() {}

  /** Stores the server's identifier in a session setting, if the role may read it. */
  static void loadSystemIdentifier(SqlSession session) throws SQLException {
    // A statement needs the privilege even for a call that it never evaluates.
    if (session.hasResult(
        "SELECT WHERE has_function_privilege('pg_control_system()', 'EXECUTE')")) {
      session.applySetting(
          "twofold.system_identifier",
          session.queryStrings("SELECT system_identifier FROM pg_control_system()").getFirst());
    }
  }

  /**
   * Returns a condition that compares the server's identifier only if both expressions have one, so
   * that a grant or a revocation is not treated as a restore.
   */
  private static String formatXidMatch(String stored, String current) {
    return """
        (SELECT strpos(%1$s, ':') > 0
            AND (starts_with(%1$s || ':', current_xid || ':') OR starts_with(current_xid, %1$s || ':'))
          FROM unnest(ARRAY[%2$s]) current_xid)
        """
        .formatted(stored, current);
  }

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

    if (!isCreated(session)) {
      session.execute(VERSION_1);
    }
    if (!hasColumn(session, "clusters", "format_version")) {
      session.execute(VERSION_2);
      session.execute(TableGuard.FUNCTION);
    }
    if (!hasColumn(session, "tables", "guard_state")) {
      requireOwnership(session);
      session.execute(VERSION_4);
    }
  }

  static boolean isCreated(SqlSession session) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_namespace WHERE nspname = ?", session.selectInternalSchema());
  }

  /**
   * Throws if a cluster's guards belong to the schema of another role, which then has its records.
   */
  static void requireNoOtherSchema(SqlSession session, String foundingId) throws SQLException {
    List<String> problems =
        session.queryStrings(
            """
            SELECT format('schema %I records this cluster, but role %I does not use it; connect as role %I',
              nspname, current_user, pg_get_userbyid(nspowner))
            FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_namespace n ON n.oid = pronamespace
            WHERE tgname = 'twofold_guard' AND tgargs = ? AND nspname <> ? LIMIT 1
            """,
            TableGuard.encodeArguments(foundingId), session.selectInternalSchema());
    if (!problems.isEmpty()) {
      throw new SQLException(problems.getFirst());
    }
  }

  /** Returns whether a cluster needs no migration. The schema must have version 2 or later. */
  static boolean hasCurrentFormat(SqlSession session, String foundingId) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.clusters WHERE founding_id = ? AND format_version >= ?",
        foundingId,
        FORMAT_VERSION);
  }

  /**
   * Returns whether a cluster's records have the current format, and describe these system
   * catalogs.
   */
  static boolean hasCurrentRecords(SqlSession session, String foundingId) throws SQLException {
    return hasColumn(session, "tables", "guard_state")
        && session.hasResult(
            "SELECT FROM twofold_internal.clusters WHERE founding_id = ? AND format_version >= ? AND "
                + HAS_CREATION_XID,
            foundingId,
            FORMAT_VERSION);
  }

  static boolean hasColumn(SqlSession session, String table, String column) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname = ?",
        session.selectInternalSchema() + "." + table,
        column);
  }

  private static void requireOwnership(SqlSession session) throws SQLException {
    String tableName = session.selectInternalSchema() + ".tables";
    if (!session.hasResult(
        "SELECT FROM pg_class WHERE oid = ?::regclass AND pg_has_role(relowner, 'USAGE')",
        tableName)) {
      throw new SQLException(
          "this release needs columns that only the owner of %s can add: %s"
              .formatted(
                  tableName,
                  VERSION_4
                      .replace("twofold_internal.tables", tableName)
                      .strip()
                      .replaceAll("\\s+", " ")));
    }
  }
}
