package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.postgres.migration.RecordMigration;
import java.sql.SQLException;

/**
 * One cluster's tables and their records in {@code twofold_internal}, within a transaction that
 * excludes every other schema change of Twofold in the database.
 */
record ClusterTables(SqlSession session, String foundingId, String schemaName) {
  /**
   * Begins the transaction. Registers a new cluster in the session's default schema, and migrates
   * the records of an earlier release, whose pending drops are the tables that {@code catalog} has
   * dropped.
   */
  static ClusterTables open(
      SqlSession session, String clusterId, String foundingId, Catalog catalog)
      throws SQLException {
    session.selectCluster(foundingId);
    InternalSchema.beginTransaction(session);
    session.update(
        "INSERT INTO twofold_internal.clusters VALUES (?, ?, ?, 0, ?) ON CONFLICT DO NOTHING",
        foundingId,
        clusterId,
        session.queryDefaultSchema(),
        InternalSchema.FORMAT_VERSION);
    ClusterTables tables = openRegistered(session, foundingId, catalog);
    if (!InternalSchema.hasCurrentRecords(session, foundingId)) {
      InternalSchema.requireNoOtherSchema(session, foundingId);
      tables.revalidateGuards();
    }
    return tables;
  }

  /** Is {@link #open} for a registered cluster, within the transaction. */
  static ClusterTables openRegistered(SqlSession session, String foundingId, Catalog catalog)
      throws SQLException {
    ClusterTables tables =
        new ClusterTables(
            session, foundingId, RecordedCatalog.query(session, foundingId).schemaName());
    if (!InternalSchema.hasCurrentFormat(session, foundingId)) {
      new RecordMigration(session, foundingId)
          .migrateRecords(catalog, new GuardPublication(session, foundingId).getName());
      tables.markChangedUnless(TableGuard.HAS_EXPECTED_FUNCTION + " OR " + TableGuard.IS_OUTDATED);
    }
    return tables;
  }

  /** Installs the guard, and records it with the columns that the table has now. */
  void installGuard(int tableId, String name, GuardState state) throws SQLException {
    TableGuard.install(session, qualifyName(name), foundingId);
    TableGuard.recordDetails(session, qualifyName(name));
    session.update(
        "UPDATE twofold_internal.tables SET relation = to_regclass(?), guard_state = ? WHERE founding_id = ? AND table_id = ?",
        qualifyName(name),
        state.name(),
        foundingId,
        tableId);
    session.update(
        "UPDATE twofold_internal.tables SET column_signature = %s, guard_version = %s WHERE founding_id = ? AND table_id = ?"
            .formatted(TableGuard.COLUMN_SIGNATURE, TableGuard.VERSION),
        foundingId,
        tableId);
    new GuardPublication(session, foundingId).recordEntry(tableId);
  }

  /** Also makes the reattached tables readable whose attachment {@code catalog} records. */
  void recordVersion(RecordedCatalog recorded, Catalog catalog) throws SQLException {
    for (Catalog.Table table : catalog.tables().values()) {
      if (table.attachedVersion() > recorded.version()) {
        session.update(
            "UPDATE twofold_internal.tables SET guard_state = 'GUARDED' WHERE founding_id = ? AND table_id = ? AND guard_state = 'ATTACHING'",
            foundingId,
            table.id());
      }
    }
    session.update(
        "UPDATE twofold_internal.clusters SET catalog_version = ? WHERE founding_id = ?",
        catalog.version(),
        foundingId);
  }

  RecordedCatalog requireNoNewerCatalog(Catalog catalog) throws SQLException {
    RecordedCatalog recorded = queryRecords();
    if (recorded.version() > catalog.version()) {
      throw new SQLException("another schema change is in progress");
    }
    recorded.requireAncestorOf(catalog);
    return recorded;
  }

  RecordedCatalog queryRecords() throws SQLException {
    return RecordedCatalog.query(session, foundingId);
  }

  boolean isRecorded(String name) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables WHERE founding_id = ? AND name = ?", foundingId, name);
  }

  /** Returns whether a table is recorded, or guarded for an attachment that is not yet. */
  boolean isManaged(String name) throws SQLException {
    return isRecorded(name) || foundingId.equals(TableGuard.findOwner(session, qualifyName(name)));
  }

  boolean isRelationRecorded(String name) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables WHERE founding_id = ? AND relation = to_regclass(?)",
        foundingId,
        qualifyName(name));
  }

  /** Returns whether another managed table was renamed to the name of {@code table}. */
  boolean isNameOfOtherTable(StoredTable table) throws SQLException {
    return !hasRecord(table.id(), table.name(), "relation = to_regclass(used)")
        && isRelationRecorded(table.name());
  }

  /** Returns whether a table has the relation, the columns and the guard that were recorded. */
  boolean isUnchanged(int tableId, String name) throws SQLException {
    return hasRecord(
        tableId, name, TableGuard.HAS_RECORDED_COLUMNS + " AND " + TableGuard.HAS_RECORDED_GUARD);
  }

  boolean hasRecord(int tableId, String name, String condition) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables, CAST(? AS text) used WHERE founding_id = ? AND table_id = ? AND "
            + condition,
        qualifyName(name),
        foundingId,
        tableId);
  }

  boolean hasRelation(String name) throws SQLException {
    TableDefinition.requireShortName(name);
    return session
        .query("SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), qualifyName(name))
        .getFirst();
  }

  /** Returns whether this cluster guards a table, and throws if another does. */
  boolean isOwner(String name) throws SQLException {
    String owner = TableGuard.findOwner(session, qualifyName(name));
    if (owner != null && !owner.equals(foundingId)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "table %s belongs to another Twofold cluster; if that is gone, restore its backup to another schema or database, since its tables may hold only part of a transaction"
              .formatted(qualifyName(name)));
    }
    return owner != null;
  }

  /** Throws INVALID unless {@code name} is a table that no other cluster guards. */
  void requireAttachable(String name) throws SQLException {
    if (!hasRelation(name)) {
      throw TwofoldException.invalid(
          ErrorCode.UNKNOWN_TABLE, "PostgreSQL has no table " + qualifyName(name));
    }
    inspect(name).requireOrdinaryTable();
    isOwner(name);
  }

  TableInspector inspect(String name) {
    return new TableInspector(session, foundingId, qualifyName(name), name);
  }

  Alterations getAlterations() {
    return new Alterations(session, foundingId);
  }

  TableDefinition define(Catalog.Table table) {
    return new TableDefinition(session, qualifyName(table.schema().name()), table);
  }

  String qualifyName(String name) {
    return SqlSession.qualifyName(schemaName, name);
  }

  TwofoldException createExistsError(String name) {
    return TwofoldException.invalid(
        ErrorCode.ALREADY_EXISTS,
        "PostgreSQL already has a relation %s; 'table attach' takes over an existing table"
            .formatted(qualifyName(name)));
  }

  static SQLException createPendingError(String name) {
    return new SQLException("an earlier change of table %s is pending".formatted(name));
  }

  /**
   * Follows a move of the database or a change of its owner. A dump can be edited, so every moved
   * table counts as changed. A new owner alters only the function's part of each guard version.
   */
  private void revalidateGuards() throws SQLException {
    markChangedUnless(
        "(creation_xid ISNULL OR %s) AND (%s OR %s) AND split_part(guard_version, '/', 1) = split_part(%s, '/', 1)"
            .formatted(
                InternalSchema.HAS_ORIGINAL_XID,
                TableGuard.HAS_EXPECTED_FUNCTION,
                TableGuard.IS_OUTDATED,
                TableGuard.VERSION));
    session.update(
        "UPDATE twofold_internal.tables SET guard_version = %s WHERE founding_id = ? AND guard_state = 'GUARDED'"
            .formatted(TableGuard.VERSION),
        foundingId);
    session.update(
        "UPDATE twofold_internal.clusters SET creation_xid = %s WHERE founding_id = ?"
            .formatted(InternalSchema.CREATION_XID),
        foundingId);
  }

  private void markChangedUnless(String condition) throws SQLException {
    session.update(
        """
        UPDATE twofold_internal.tables t SET guard_state = 'CHANGED' FROM twofold_internal.clusters c
        WHERE t.founding_id = ? AND c.founding_id = t.founding_id AND (%s) IS NOT TRUE
        """
            .formatted(condition),
        foundingId);
  }
}
