package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The trigger that names the cluster that owns a table, and rejects everyone else's writes. */
final class TableGuard {
  /** The setting names one transaction, so no role or pooled session can keep the guard open. */
  static final String FUNCTION =
      """
      CREATE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF current_setting('twofold.founding_id', true) IS DISTINCT FROM TG_ARGV[0] || '/' || pg_current_xact_id() THEN
          RAISE 'table % is managed by Twofold and cannot be written directly', TG_TABLE_NAME;
        END IF;
        RETURN NULL;
      END $$
      """;

  /** The names and types of the columns of {@code relation}, a column of the enclosing query. */
  static final String COLUMN_SIGNATURE =
      """
      (SELECT string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod), ',' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped)
      """;

  /**
   * The transactions that last wrote the guard of {@code relation} and its function, or null unless
   * it is enabled. So it differs even after the guard was disabled and enabled in one transaction.
   */
  static final String VERSION =
      """
      (SELECT g.xmin || '/' || (SELECT xmin FROM pg_proc WHERE oid = tgfoid) FROM pg_trigger g
        WHERE tgrelid = relation AND tgname = 'twofold_guard' AND tgenabled = 'A')
      """;

  /**
   * A condition on a row of {@code twofold_internal.tables} and the qualified name {@code used}. A
   * {@code regclass} is dumped by name, so this tells the restore of one table from that of the
   * whole database.
   */
  static final String HAS_RECORDED_COLUMNS =
      "(relation = to_regclass(used) AND column_signature = " + COLUMN_SIGNATURE + ")";

  static final String HAS_RECORDED_GUARD = "(guard_version = " + VERSION + ")";

  /**
   * Marks the guard version of a table whose changed rows were accepted. It matches no guard, so
   * the table stays unreadable until a catalog alters it, which ends all use of its cached rows.
   */
  static final String PENDING_PREFIX = "pending ";

  private TableGuard() {}

  /**
   * Waits for the table's open writes, and keeps later ones out once the transaction commits. The
   * trigger lists every column, so PostgreSQL refuses to drop one or to change its type.
   */
  static void install(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    List<String> columnNames =
        session.queryStrings(
            "SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped",
            qualifiedName);
    String columnList = columnNames.isEmpty() ? "" : "OF " + String.join(", ", columnNames);
    replaceTrigger(session, qualifiedName, foundingId, columnList);
  }

  /** Allows changes of columns until the next {@link #install}. */
  static void releaseColumns(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    replaceTrigger(session, qualifiedName, foundingId, "");
  }

  private static void replaceTrigger(
      SqlSession session, String qualifiedName, String foundingId, String columnList)
      throws SQLException {
    session.execute(
        """
        CREATE OR REPLACE TRIGGER twofold_guard BEFORE INSERT OR UPDATE %3$s OR DELETE OR TRUNCATE ON %1$s
          EXECUTE FUNCTION twofold_internal.reject_other_transactions(%2$s);
        ALTER TABLE %1$s ENABLE ALWAYS TRIGGER twofold_guard
        """
            .formatted(qualifiedName, SqlSession.quoteText(foundingId), columnList));
  }

  /** Returns the founding id of a table's owner, or null if it has none or does not exist. */
  static @Nullable String findOwner(SqlSession session, String qualifiedName) throws SQLException {
    List<byte[]> arguments =
        session.query(
            "SELECT tgargs FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname = 'twofold_guard'",
            row -> row.getBytes(1),
            qualifiedName);
    return arguments.isEmpty() ? null : new String(arguments.getFirst(), UTF_8).replace("\0", "");
  }
}
