package io.twofold.postgres;

import io.twofold.model.Catalog;
import java.sql.SQLException;

/**
 * The tables whose drop was rehearsed in this history of the database. A promoted standby that
 * lacks a table's release also lacks this later record, so it keeps the table.
 */
record RehearsedDrops(SqlSession session, String foundingId) {
  /** Commits a record for each table of {@code current} that {@code next} lacks. */
  void recordDrops(Catalog current, Catalog next) throws SQLException {
    for (Catalog.Table table : current.tables().values()) {
      if (!next.tables().containsKey(table.schema().name())
          && InternalSchema.hasTable(session, "rehearsed_drops")) {
        session.begin();
        session.execute("SET LOCAL synchronous_commit = on");
        session.update(
            "INSERT INTO twofold_internal.rehearsed_drops VALUES (?, ?) ON CONFLICT DO NOTHING",
            foundingId,
            table.id());
        session.commit();
      }
    }
  }

  /**
   * Returns whether the table had a record, or may have been dropped by a release that wrote none.
   */
  boolean consumeRecord(int tableId) throws SQLException {
    return session.update(
                "DELETE FROM twofold_internal.rehearsed_drops WHERE founding_id = ? AND table_id = ?",
                foundingId,
                tableId)
            > 0
        || !InternalSchema.hasCurrentFormat(session, foundingId);
  }
}
