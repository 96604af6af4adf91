package io.twofold.postgres;

import java.sql.SQLException;

/**
 * A named set of a cluster's table ids. It is stored in {@code twofold_internal.fences}, under a
 * key that is no founding id, because a role with only grants on the schema can neither add a table
 * for the other roles nor use one that they add.
 */
record TableIdSet(SqlSession session, String foundingId, String name) {
  void addTable(int tableId) throws SQLException {
    session.update(
        "INSERT INTO twofold_internal.fences VALUES (?, ?, 0) ON CONFLICT DO NOTHING",
        getKey(),
        tableId);
  }

  boolean containsTable(int tableId) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.fences WHERE founding_id = ? AND shard = ?",
        getKey(),
        tableId);
  }

  /** Returns whether the set contained {@code tableId}. */
  boolean removeTable(int tableId) throws SQLException {
    return session.update(
            "DELETE FROM twofold_internal.fences WHERE founding_id = ? AND shard = ?",
            getKey(),
            tableId)
        > 0;
  }

  private String getKey() {
    return foundingId + "/" + name;
  }
}
