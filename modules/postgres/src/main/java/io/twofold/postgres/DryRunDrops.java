package io.twofold.postgres;

import io.twofold.model.Catalog;
import java.sql.SQLException;

/**
 * The tables whose drop was rehearsed in this history of the database. A promoted standby that
 * lacks a table's release also lacks this later record, so it keeps the table.
 */
record DryRunDrops(SqlSession session, String foundingId) {
  /** Commits a record for each table of {@code current} that {@code next} lacks. */
  void recordDrops(Catalog current, Catalog next) throws SQLException {
    for (Catalog.Table table : current.tables().values()) {
      if (!next.tables().containsKey(table.schema().name()) && InternalSchema.isCreated(session)) {
        session.begin();
        session.execute("SET LOCAL synchronous_commit = on");
        addRecord(table.id());
        session.commit();
      }
    }
  }

  void addRecord(int tableId) throws SQLException {
    getTableIds().addTable(tableId);
  }

  /** Returns whether the table had a record. */
  boolean consumeRecord(int tableId) throws SQLException {
    return getTableIds().removeTable(tableId);
  }

  private TableIdSet getTableIds() {
    return new TableIdSet(session, foundingId, "rehearsed_drops");
  }
}
