package io.twofold.postgres.migration;

import io.twofold.model.Catalog;
import io.twofold.postgres.InternalSchema;
import io.twofold.postgres.SqlSession;
import io.twofold.postgres.TableGuard;
import java.sql.SQLException;
import java.util.stream.Stream;

/**
 * Converts one cluster's rows in {@code twofold_internal} to the current format. Locks no table.
 */
public record RecordMigration(SqlSession session, String foundingId) {
  private static final String FORMAT_2_GUARD_VERSION =
      """
      (SELECT g.xmin || '/' || p.xmin FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = relation AND tgname = 'twofold_guard')
      """;

  /** Format 3 stored named sets of table ids in the table of fences. */
  private static final String IS_IN_ID_SET =
      "table_id IN (SELECT shard FROM twofold_internal.fences f WHERE f.founding_id = t.founding_id || '/%s')";

  /** The recorded tables that {@code catalog} has dropped are the pending drops. */
  public void migrateRecords(Catalog catalog, String publicationName) throws SQLException {
    updateTables(
        "column_signature = %s, guard_version = %s"
            .formatted(TableGuard.COLUMN_SIGNATURE, TableGuard.VERSION),
        "format_version = 1");
    migrateCreationXid();
    updateTables("guard_state = 'CHANGED'", "guard_version ISNULL OR guard_version = 'changed'");
    updateTables(
        "guard_state = 'ATTACHING', guard_version = replace(guard_version, 'pending ', '')",
        "starts_with(guard_version, 'pending ')");
    updateTables("publication_entry = " + TableGuard.PUBLICATION_ENTRY, "true", publicationName);
    markReleasedTables(catalog);
    session.update(
        "UPDATE twofold_internal.clusters SET format_version = ? WHERE founding_id = ?",
        InternalSchema.FORMAT_VERSION,
        foundingId);
  }

  /**
   * Format 2 stored only the first transaction id of {@link InternalSchema#CREATION_XID}, and in
   * each guard version that of the function's row. Converts the values that are still current.
   */
  private void migrateCreationXid() throws SQLException {
    updateTables(
        "guard_version = replace(guard_version, %s, %s)"
            .formatted(FORMAT_2_GUARD_VERSION, TableGuard.VERSION),
        "strpos(creation_xid, ':') = 0 AND replace(guard_version, 'pending ', '') = %s AND %s NOTNULL"
            .formatted(FORMAT_2_GUARD_VERSION, TableGuard.VERSION));
    session.update(
        """
        UPDATE twofold_internal.clusters SET creation_xid = %1$s
        WHERE founding_id = ? AND (starts_with(%1$s, creation_xid || '/') OR starts_with(%1$s, creation_xid || ':'))
        """
            .formatted(InternalSchema.CREATION_XID),
        foundingId);
  }

  /**
   * Earlier releases never deleted a table whose guard trigger had been dropped, even after another
   * attachment. Format 3 also kept one whose drop had no dry run in this database, which may be a
   * standby that lacks the release.
   */
  private void markReleasedTables(Catalog catalog) throws SQLException {
    updateTables(
        "is_released = true",
        """
        NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = 'twofold_guard') OR %s
          OR (format_version = 3 AND table_id < ? AND table_id <> ALL (?) AND NOT %s)
        """
            .formatted(
                IS_IN_ID_SET.formatted("released_tables"),
                IS_IN_ID_SET.formatted("rehearsed_drops")),
        catalog.nextId(),
        catalog.tables().values().stream().mapToInt(Catalog.Table::id).toArray());
    session.update(
        "DELETE FROM twofold_internal.fences WHERE founding_id IN (?, ?)",
        foundingId + "/released_tables",
        foundingId + "/rehearsed_drops");
  }

  private void updateTables(String assignments, String condition, Object... parameters)
      throws SQLException {
    session.update(
        "UPDATE twofold_internal.tables t SET %s FROM twofold_internal.clusters c WHERE (%s) AND c.founding_id = t.founding_id AND t.founding_id = ?"
            .formatted(assignments, condition),
        Stream.concat(Stream.of(parameters), Stream.of(foundingId)).toArray());
  }
}
