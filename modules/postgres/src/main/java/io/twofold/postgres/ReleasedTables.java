package io.twofold.postgres;

import java.sql.SQLException;

/**
 * The listed tables that an attachment has found without their guard. A drop keeps them however
 * that attachment ended, since its caller may not know the outcome.
 */
record ReleasedTables(SqlSession session, String foundingId) {
  void addTable(int tableId) throws SQLException {
    session.update(
        "INSERT INTO twofold_internal.released_tables VALUES (?, ?) ON CONFLICT DO NOTHING",
        foundingId,
        tableId);
  }

  boolean containsTable(int tableId) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.released_tables WHERE founding_id = ? AND table_id = ?",
        foundingId,
        tableId);
  }

  void removeTable(int tableId) throws SQLException {
    session.update(
        "DELETE FROM twofold_internal.released_tables WHERE founding_id = ? AND table_id = ?",
        foundingId,
        tableId);
  }
}
