package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The trigger that names the cluster that owns a table, and rejects everyone else's writes. */
final class TableGuard {
  static final String FUNCTION =
      """
      CREATE FUNCTION twofold_internal.reject_other_writers() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF current_setting('twofold.founding_id', true) IS DISTINCT FROM TG_ARGV[0] THEN
          RAISE 'table % is managed by Twofold and cannot be written directly', TG_TABLE_NAME;
        END IF;
        RETURN NULL;
      END $$
      """;

  private TableGuard() {}

  /** Waits for the table's open writes, and keeps later ones out once the transaction commits. */
  static void install(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    session.execute(
        """
        CREATE TRIGGER twofold_guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s
          EXECUTE FUNCTION twofold_internal.reject_other_writers(%2$s);
        ALTER TABLE %1$s ENABLE ALWAYS TRIGGER twofold_guard
        """
            .formatted(qualifiedName, SqlSession.quoteText(foundingId)));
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
