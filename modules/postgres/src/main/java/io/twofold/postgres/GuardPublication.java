package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/**
 * A publication of one cluster's tables that publishes nothing. PostgreSQL refuses to make its
 * tables unlogged, after which a crash would empty them.
 */
public record GuardPublication(SqlSession session, String foundingId) {
  /** Skips an unlogged table, which {@link TableInspector} reports. */
  void addTable(String qualifiedName) throws SQLException {
    if (!session.hasResult("SELECT FROM pg_publication WHERE pubname = ?", getName())) {
      requireCreatePrivilege(session);
      session.execute("CREATE PUBLICATION %s WITH (publish = '')".formatted(getName()));
    }
    if (!hasTable(qualifiedName)
        && session.hasResult(
            "SELECT FROM pg_class WHERE oid = ?::regclass AND relpersistence = 'p'",
            qualifiedName)) {
      session.execute("ALTER PUBLICATION %s ADD TABLE ONLY %s".formatted(getName(), qualifiedName));
    }
  }

  /** Throws INVALID unless the role may create a publication. */
  static void requireCreatePrivilege(SqlSession session) throws SQLException {
    List<String> grants =
        session.queryStrings(
            "SELECT format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user) WHERE NOT has_database_privilege(current_database(), 'CREATE')");
    if (!grants.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the PostgreSQL role cannot create the publication that guards Twofold's tables; run "
              + grants.getFirst());
    }
  }

  /**
   * Records the table's entry, whose OID differs once the table has been outside the publication.
   */
  public void recordEntry(int tableId) throws SQLException {
    session.update(
        "UPDATE twofold_internal.tables SET publication_entry = %s WHERE founding_id = ? AND table_id = ?"
            .formatted(TableGuard.PUBLICATION_ENTRY),
        getName(),
        foundingId,
        tableId);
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

  String getName() {
    return "twofold_guard_"
        + UUID.nameUUIDFromBytes(foundingId.getBytes(UTF_8)).toString().replace("-", "");
  }
}
