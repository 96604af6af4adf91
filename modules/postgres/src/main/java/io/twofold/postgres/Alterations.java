package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table {@code twofold_internal.alterations}. Each {@link Alteration} and its undo commit
 * together with their change to it (R174). The first alteration creates the table, so no cluster of
 * an earlier version has a record there.
 */
record Alterations(SqlSession session, String foundingId) {
  private static final Logger logger = LoggerFactory.getLogger(Alterations.class);

  private static final String CREATE_TABLE =
      """
      CREATE TABLE twofold_internal.alterations (
        founding_id text, table_name text, subject text, other_table text NOT NULL, sql text NOT NULL,
        undo_sql text NOT NULL, fallback_sql text NOT NULL, index_name text NOT NULL,
        ordinal int8 GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (founding_id, table_name, subject))
      """;

  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /** The owner of a detached table may have dropped the table or the object. */
  private static final Set<String> MISSING_OBJECT_STATES = Set.of("42P01", "42704");

  void applyAlteration(Alteration alteration) throws SQLException {
    if (!hasTable()) {
      session.execute(CREATE_TABLE);
    }
    session.execute(alteration.sql());
    session.update(
        "INSERT INTO twofold_internal.alterations VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        foundingId,
        alteration.table(),
        alteration.subject(),
        alteration.otherTable(),
        alteration.sql(),
        alteration.undoSql(),
        alteration.fallbackSql(),
        alteration.indexName());
  }

  /** Returns the alterations that concern a table, the latest first. */
  List<Alteration> listAlterations(String tableName) throws SQLException {
    return hasTable()
        ? session.query(
            """
            SELECT table_name, other_table, subject, sql, undo_sql, fallback_sql, index_name FROM twofold_internal.alterations
            WHERE founding_id = ? AND ? IN (table_name, other_table) ORDER BY ordinal DESC
            """,
            row ->
                new Alteration(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getString(5),
                    row.getString(6),
                    row.getString(7)),
            foundingId,
            tableName)
        : List.of();
  }

  /** Reverts the alterations of a table, except those that also concern a table of the cluster. */
  void revertReleased(ClusterTables tables, String tableName) throws SQLException {
    for (Alteration alteration : listAlterations(tableName)) {
      if (!tables.isManaged(alteration.table()) && !tables.isManaged(alteration.otherTable())) {
        revertAlteration(alteration);
      }
    }
  }

  /** Validating a constraint reads its whole table. */
  void revertAlteration(Alteration alteration) throws SQLException {
    session.replaceTimeoutWithProbes();
    try {
      session.runInSavepoint(() -> session.execute(alteration.undoSql()));
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (state.equals(FOREIGN_KEY_VIOLATION) && !alteration.fallbackSql().isEmpty()) {
        logger.warn(
            "Restoring {} as NOT VALID, because another program has violated it: {}",
            alteration.subject(),
            e.getMessage());
        session.execute(alteration.fallbackSql());
      } else if (!MISSING_OBJECT_STATES.contains(state)) {
        throw new SQLException(
            "cannot restore %s: %s".formatted(alteration.subject(), e.getMessage()), state, e);
      }
    }
    deleteRecord(alteration);
  }

  void deleteRecord(Alteration alteration) throws SQLException {
    session.update(
        "DELETE FROM twofold_internal.alterations WHERE founding_id = ? AND table_name = ? AND subject = ?",
        foundingId,
        alteration.table(),
        alteration.subject());
  }

  private boolean hasTable() throws SQLException {
    return session.hasResult(
        "SELECT WHERE to_regclass(?) NOTNULL", session.selectInternalSchema() + ".alterations");
  }
}
