package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.postgres.RecordedCatalog.TableChange;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One cluster's tables, within a transaction that excludes every other schema change of Twofold in
 * the database. The schema {@code twofold_internal} records which catalog they follow.
 */
final class ClusterTables {
  /** Records the guard and the columns that a table has now. */
  private static final String RECORD_VERSIONS =
      "UPDATE twofold_internal.tables SET column_signature = %s, guard_version = %s WHERE founding_id = ? AND table_id = ?"
          .formatted(TableGuard.COLUMN_SIGNATURE, TableGuard.VERSION);

  /**
   * Adds the row triggers to a recorded guard version. Keeps the other parts, so that a concurrent
   * change of the guard or of its function is still detected.
   */
  private static final String RECORD_ROW_TRIGGER_VERSIONS =
      "UPDATE twofold_internal.tables SET guard_version = regexp_replace(guard_version, '(:[0-9]+)*/', %s || '/') WHERE founding_id = ? AND table_id = ?"
          .formatted(TableGuard.ROW_TRIGGER_VERSIONS);

  private final SqlSession session;
  private final String foundingId;
  private final String schemaName;

  /**
   * The listed tables that an attachment has found without their guard. A drop keeps them however
   * that attachment ended, since its caller may not know the outcome.
   */
  private final TableIdSet releasedTables;

  private ClusterTables(SqlSession session, String foundingId) throws SQLException {
    this.session = session;
    this.foundingId = foundingId;
    this.schemaName = RecordedCatalog.query(session, foundingId).schemaName();
    this.releasedTables = new TableIdSet(session, foundingId, "released_tables");
  }

  /**
   * Begins the transaction, and registers the cluster in the session's default schema if it is new.
   */
  static ClusterTables open(SqlSession session, String clusterId, String foundingId)
      throws SQLException {
    session.selectCluster(foundingId);
    InternalSchema.beginTransaction(session);
    session.update(
        "INSERT INTO twofold_internal.clusters VALUES (?, ?, current_schema(), 0) ON CONFLICT DO NOTHING",
        foundingId,
        clusterId);
    ClusterTables cluster = new ClusterTables(session, foundingId);
    InternalSchema.migrateCreationXid(session, foundingId);
    if (!InternalSchema.hasGuardVersions(session, foundingId)) {
      InternalSchema.requireNoOtherSchema(session, foundingId);
      cluster.recordGuardVersions();
    }
    return cluster;
  }

  /**
   * Begins the transaction, and drops all that clusters with such an id and no lease have stored.
   */
  static void dropClusters(SqlSession session, Predicate<String> clusterIdFilter)
      throws SQLException {
    InternalSchema.beginTransaction(session);
    for (Map.Entry<String, String> ids :
        session.query(
            "SELECT cluster_id, founding_id FROM twofold_internal.clusters",
            row -> Map.entry(row.getString(1), row.getString(2)))) {
      if (!clusterIdFilter.test(ids.getKey()) || PostgresLease.isHeld(session, ids.getKey())) {
        continue;
      }
      ClusterTables cluster = new ClusterTables(session, ids.getValue());
      for (StoredTable table : cluster.queryRecords().tables()) {
        new DryRunDrops(session, cluster.foundingId).consumeRecord(table.id());
        cluster.dropTable(table, true);
      }
      new GuardPublication(session, cluster.foundingId).dropPublication();
      session.update(
          "DELETE FROM twofold_internal.fences WHERE founding_id = ?", cluster.foundingId);
      session.update(
          "DELETE FROM twofold_internal.clusters WHERE founding_id = ?", cluster.foundingId);
    }
  }

  /**
   * Implements {@link io.twofold.rowstore.external.RowDatabase#applyCatalog}, after its fence
   * check.
   */
  Map<Integer, String> applyCatalog(Catalog catalog) throws SQLException {
    RecordedCatalog recorded = queryRecords();
    Map<Integer, String> failures = new TreeMap<>();
    if (catalog.version() < recorded.version()) {
      return failures;
    }
    recorded.requireAncestorOf(catalog);
    recordVersion(recorded, catalog);
    boolean hasCurrentFormat = InternalSchema.hasCurrentFormat(session, foundingId);
    for (TableChange change : queryRecords().listChanges(catalog)) {
      if (!hasCurrentFormat && change.target() == null) {
        // Earlier formats recorded no dry run, and the drop may stay pending after the migration.
        new DryRunDrops(session, foundingId).addRecord(change.tableId());
      }
      tryChange(change.tableId(), change.name(), () -> applyCommittedChange(change), failures);
    }
    // The tables are in use, and their flushes queue behind a lock request.
    session.execute("SET LOCAL lock_timeout = '100ms'");
    if (!hasCurrentFormat) {
      addRowTriggers().forEach(failures::putIfAbsent);
    }
    GuardPublication publication = new GuardPublication(session, foundingId);
    publication
        .findMissingTables()
        .forEach(
            (tableId, name) -> {
              if (!failures.containsKey(tableId)) {
                tryChange(tableId, name, () -> publication.addTable(qualifyName(name)), failures);
              }
            });
    return failures;
  }

  /** Runs {@code change} in a savepoint, and adds its error to {@code failures} if it throws. */
  private void tryChange(
      int tableId, String name, SqlSession.Task change, Map<Integer, String> failures) {
    try {
      session.runInSavepoint(change);
    } catch (SQLException | TwofoldException e) {
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      failures.put(tableId, "a change of table %s is pending: %s".formatted(name, cause));
    }
  }

  /**
   * Dry-runs a change, which the caller rolls back. It skips the pending changes of other tables,
   * and those of a table that it drops. Returns whether the change excludes views.
   */
  boolean checkCatalog(Catalog current, Catalog next) throws SQLException {
    recordVersion(requireNoNewerCatalog(current), current);
    Predicate<String> isAffected =
        name -> !Objects.equals(current.tables().get(name), next.tables().get(name));
    boolean excludesViews = applyChanges(current, isAffected.and(next.tables()::containsKey));
    Set<String> knownViolations = new HashSet<>();
    for (Catalog.Table table : current.tables().values()) {
      String name = table.schema().name();
      Catalog.Table changed = next.tables().get(name);
      if (changed == null) {
        requireNoPendingRows(table);
      } else if (!changed.equals(table)) {
        if (!isUnchanged(table.id(), name)) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, TableMonitor.describeForeignChange(name));
        }
        knownViolations.addAll(inspect(name).listFlushViolations(table.schema()));
      }
    }
    for (Catalog.Table table : next.tables().values()) {
      String name = table.schema().name();
      // Only an attachment, which also alters its new table, may adopt existing rows.
      if (!current.tables().containsKey(name)
          && table.alteredVersion() == 0
          && !isRecorded(name)
          && hasRelation(name)
          && isOwner(name)) {
        throw createExistsError(name);
      }
    }
    excludesViews |= applyChanges(next, isAffected);
    for (Catalog.Table table : next.tables().values()) {
      String name = table.schema().name();
      if (!table.equals(current.tables().get(name))) {
        List<String> violations = inspect(name).listFlushViolations(table.schema());
        if (!knownViolations.containsAll(violations)) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, TableInspector.describeFlushViolations(name, violations));
        }
      }
    }
    return excludesViews;
  }

  boolean isTableChanged(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    return !isOwner(name) || !isUnchanged(table.id(), name);
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#reattachTable}. */
  long reattachTable(Catalog catalog, String name) throws SQLException {
    RecordedCatalog recorded = requireNoNewerCatalog(catalog);
    Catalog.Table table = catalog.getTable(name);
    if (table.alteredVersion() > recorded.version()
        || recorded.listChanges(catalog).stream().anyMatch(change -> change.name().equals(name))) {
      throw createPendingError(name);
    }
    requireOrdinaryTable(name);
    if (isTableChanged(table) && !hasRecord(table.id(), name, TableGuard.HAS_PENDING_GUARD)) {
      installPendingGuard(table);
    }
    // The transaction that last wrote the table's record identifies the last user of its guard.
    return session
        .query(
            "UPDATE twofold_internal.tables SET name = name WHERE founding_id = ? AND table_id = ? RETURNING xmin::text::int8",
            row -> row.getLong(1),
            foundingId,
            table.id())
        .getFirst();
  }

  private void installPendingGuard(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    ViewExclusion.requireNoChange(session, foundingId);
    if (!isOwner(name)) {
      releasedTables.addTable(table.id());
    }
    // The guard's lock keeps writers out while the rows are checked.
    TableGuard.install(session, qualifyName(name), foundingId);
    inspect(name).requireConformance(table.schema());
    session.update(
        "UPDATE twofold_internal.tables SET relation = to_regclass(?) WHERE founding_id = ? AND table_id = ?",
        qualifyName(name),
        foundingId,
        table.id());
    session.update(RECORD_VERSIONS, foundingId, table.id());
    session.update(
        "UPDATE twofold_internal.tables SET guard_version = ? || guard_version WHERE founding_id = ? AND table_id = ?",
        TableGuard.PENDING_PREFIX,
        foundingId,
        table.id());
  }

  /** Guards an existing table, which the catalog that lists its schema then adopts. */
  TableSchema attachTable(String name) throws SQLException {
    // A pending drop would find the new guard, and so drop a table that was released.
    if (isRecorded(name)) {
      throw createPendingError(name);
    }
    TableInspector inspector = inspect(name);
    requireOrdinaryTable(name);
    if (isOwner(name) && TableGuard.hasCheckedRows(session, qualifyName(name))) {
      return inspector.readSchema();
    }
    ViewExclusion.requireNoChange(session, foundingId);
    TableGuard.install(session, qualifyName(name), foundingId);
    TableSchema schema = inspector.readSchema();
    inspector.requireRepresentableRows(schema);
    define(new Catalog.Table(0, schema)).prepareAttachedTable();
    TableGuard.recordRowCheck(session, qualifyName(name));
    return schema;
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#cancelAttachment}. */
  void cancelAttachment(String name) throws SQLException {
    if (!isRelationRecorded(name)) {
      TableGuard.dropTriggers(session, qualifyName(name), foundingId);
    }
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#cancelReattachment}. */
  void cancelReattachment(String name, long callId) throws SQLException {
    String isOwnGuard =
        "xmin::text::int8 = %s AND %s".formatted(callId, TableGuard.HAS_PENDING_GUARD);
    for (StoredTable table : queryRecords().tables()) {
      if (table.name().equals(name) && hasRecord(table.id(), name, isOwnGuard)) {
        if (releasedTables.containsTable(table.id())) {
          TableGuard.dropTriggers(session, qualifyName(name), foundingId);
        } else {
          session.execute(
              "ALTER TABLE %s DISABLE TRIGGER twofold_guard".formatted(qualifyName(name)));
        }
      }
    }
  }

  private RecordedCatalog requireNoNewerCatalog(Catalog catalog) throws SQLException {
    RecordedCatalog recorded = queryRecords();
    if (recorded.version() > catalog.version()) {
      throw new SQLException("another schema change is in progress");
    }
    recorded.requireAncestorOf(catalog);
    return recorded;
  }

  /** Also makes the reattached tables readable whose attachment {@code catalog} records. */
  private void recordVersion(RecordedCatalog recorded, Catalog catalog) throws SQLException {
    for (Catalog.Table table : catalog.tables().values()) {
      if (table.attachedVersion() > recorded.version()) {
        session.update(
            "UPDATE twofold_internal.tables SET guard_version = replace(guard_version, ?, '') WHERE founding_id = ? AND table_id = ?",
            TableGuard.PENDING_PREFIX,
            foundingId,
            table.id());
      }
    }
    session.update(
        "UPDATE twofold_internal.clusters SET catalog_version = ? WHERE founding_id = ?",
        catalog.version(),
        foundingId);
  }

  /** Returns whether one of the changes excludes views. */
  private boolean applyChanges(Catalog catalog, Predicate<String> nameFilter) throws SQLException {
    boolean excludesViews = false;
    for (TableChange change : queryRecords().listChanges(catalog)) {
      if (nameFilter.test(change.name())) {
        if (change.stored() != null) {
          ViewExclusion.requireNoViews(session, foundingId);
          excludesViews = true;
        }
        applyChange(change);
      }
    }
    return excludesViews;
  }

  private void applyCommittedChange(TableChange change) throws SQLException {
    if (change.target() == null) {
      ViewExclusion.terminateViews(session, foundingId, change.tableId());
      dropTable(
          Objects.requireNonNull(change.stored()),
          new DryRunDrops(session, foundingId).consumeRecord(change.tableId()));
    } else {
      applyChange(change);
    }
  }

  private void applyChange(TableChange change) throws SQLException {
    StoredTable stored = change.stored();
    Catalog.Table target = change.target();
    if (target == null) {
      dropTable(Objects.requireNonNull(stored), true);
    } else if (stored != null
        && stored.hasOutdatedGuard()
        && stored.columnNames().equals(TableDefinition.listColumnNames(target))) {
      replaceOutdatedGuard(stored);
    } else if (stored != null) {
      alterTable(stored, target);
    } else {
      createOrAdoptTable(target);
      recordTable(target);
      installGuard(target.id(), change.name());
    }
  }

  private boolean isRecorded(String name) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables WHERE founding_id = ? AND name = ?", foundingId, name);
  }

  private static SQLException createPendingError(String name) {
    return new SQLException("an earlier change of table %s is pending".formatted(name));
  }

  private void requireOrdinaryTable(String name) throws SQLException {
    if (!hasRelation(name)) {
      throw TwofoldException.invalid(
          ErrorCode.UNKNOWN_TABLE, "PostgreSQL has no table " + qualifyName(name));
    }
    inspect(name).requireOrdinaryTable();
  }

  /** A table without a guard outlives its drop, and must not lack committed rows then. */
  private void requireNoPendingRows(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    if (hasRelation(name)
        && (TableGuard.findOwner(session, qualifyName(name)) == null
            || releasedTables.containsTable(table.id())
            || queryRecords().tables().stream()
                .anyMatch(stored -> stored.id() == table.id() && stored.isReattached()))
        && new TableMonitor()
            .findProblems(session, foundingId, List.of(table)).values().stream()
                .anyMatch(problem -> !problem.isFlushable())) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          ("table %s was changed outside Twofold and may have unflushed commits, which 'table attach'"
                  + " writes to it; to discard them, first rename or drop the PostgreSQL table")
              .formatted(name));
    }
  }

  /** Returns whether a table has the relation, the columns and the guard that were recorded. */
  private boolean isUnchanged(int tableId, String name) throws SQLException {
    return hasRecord(
        tableId, name, TableGuard.HAS_RECORDED_COLUMNS + " AND " + TableGuard.HAS_RECORDED_GUARD);
  }

  private boolean hasRecord(int tableId, String name, String condition) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables, CAST(? AS text) used WHERE founding_id = ? AND table_id = ? AND "
            + condition,
        qualifyName(name),
        foundingId,
        tableId);
  }

  /** A table that someone else has changed stays recorded as such. */
  private void alterTable(StoredTable stored, Catalog.Table table) throws SQLException {
    String qualifiedName = qualifyName(stored.name());
    ViewExclusion.terminateViews(session, foundingId, stored.id());
    session.execute("LOCK ONLY " + qualifiedName);
    boolean isUnchanged = isUnchanged(stored.id(), stored.name());
    if (foundingId.equals(TableGuard.findOwner(session, qualifiedName))) {
      TableGuard.releaseColumns(session, qualifiedName, foundingId);
    }
    define(table).alterColumns(stored.columnNames());
    recordTable(table);
    if (isUnchanged) {
      installGuard(stored.id(), stored.name());
    }
  }

  /** Unlike {@link #alterTable}, this does not wait for readers. */
  private void replaceOutdatedGuard(StoredTable table) throws SQLException {
    session.execute(
        "LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE".formatted(qualifyName(table.name())));
    if (isUnchanged(table.id(), table.name())) {
      installGuard(table.id(), table.name());
    }
  }

  private void installGuard(int tableId, String name) throws SQLException {
    TableGuard.install(session, qualifyName(name), foundingId);
    session.update(RECORD_VERSIONS, foundingId, tableId);
  }

  /**
   * Migrates from format version 1, or follows a restore of the whole database or a change of its
   * owner. A table that was found changed stays so. Locks no table: an outdated guard becomes a
   * pending change.
   */
  private void recordGuardVersions() throws SQLException {
    session.update(
        """
        UPDATE twofold_internal.tables t SET guard_version = ? FROM twofold_internal.clusters c
        WHERE t.founding_id = ? AND c.founding_id = t.founding_id AND %s
          AND split_part(guard_version, '/', 1) <> split_part(%s, '/', 1)
        """
            .formatted(InternalSchema.HAS_ORIGINAL_XID, TableGuard.VERSION),
        TableGuard.CHANGED_VERSION,
        foundingId);
    session.update(
        """
        UPDATE twofold_internal.tables SET column_signature = coalesce(column_signature, %s),
          guard_version = CASE WHEN guard_version = ? OR starts_with(guard_version, ?) THEN guard_version
            WHEN %s THEN ? END
        WHERE founding_id = ?
        """
            .formatted(TableGuard.COLUMN_SIGNATURE, TableGuard.HAS_LOST_ROW_TRIGGER),
        TableGuard.CHANGED_VERSION,
        TableGuard.PENDING_PREFIX,
        TableGuard.CHANGED_VERSION,
        foundingId);
    String isGuarded =
        "guard_version ISNULL AND %s AND %s NOTNULL"
            .formatted(TableGuard.HAS_RECORDED_COLUMNS, TableGuard.VERSION);
    for (StoredTable table : queryRecords().tables()) {
      if (hasRecord(table.id(), table.name(), isGuarded)
          && foundingId.equals(TableGuard.findOwner(session, qualifyName(table.name())))) {
        session.update(RECORD_VERSIONS, foundingId, table.id());
      }
    }
    session.update(
        "UPDATE twofold_internal.clusters SET creation_xid = %s, format_version = greatest(format_version, 2) WHERE founding_id = ?"
            .formatted(InternalSchema.CREATION_XID),
        foundingId);
  }

  /**
   * Migrates from format version 2. Records the new format version once no table fails.
   *
   * @return by table id, why a table still lacks its row triggers
   */
  private Map<Integer, String> addRowTriggers() throws SQLException {
    Map<Integer, String> failures = new TreeMap<>();
    for (StoredTable table : queryRecords().tables()) {
      // Attaching a changed table again installs them, and only an owner can.
      if (isUnchanged(table.id(), table.name())
          && hasRecord(
              table.id(),
              table.name(),
              "pg_has_role((SELECT relowner FROM pg_class WHERE oid = relation), 'USAGE') AND NOT "
                  + TableGuard.HAS_ROW_TRIGGERS)) {
        tryChange(
            table.id(),
            table.name(),
            () -> {
              TableGuard.installRowTriggers(session, qualifyName(table.name()), foundingId);
              session.update(RECORD_ROW_TRIGGER_VERSIONS, foundingId, table.id());
            },
            failures);
      }
    }
    if (failures.isEmpty()) {
      session.update(
          "UPDATE twofold_internal.clusters SET format_version = ? WHERE founding_id = ?",
          InternalSchema.FORMAT_VERSION,
          foundingId);
    }
    return failures;
  }

  private TableInspector inspect(String name) {
    return new TableInspector(session, qualifyName(name), name);
  }

  private void createOrAdoptTable(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    if (isRecorded(name)) {
      // The rows of a table whose drop is pending must not be adopted.
      throw createPendingError(name);
    }
    if (!hasRelation(name)) {
      define(table).createTable();
    } else if (!isOwner(name) || !inspect(name).readSchema().equals(table.schema())) {
      throw createExistsError(name);
    }
  }

  private TwofoldException createExistsError(String name) {
    return TwofoldException.invalid(
        ErrorCode.ALREADY_EXISTS,
        "PostgreSQL already has a relation %s; 'table attach' takes over an existing table"
            .formatted(qualifyName(name)));
  }

  /** Returns whether this cluster guards a table, and throws if another does. */
  private boolean isOwner(String name) throws SQLException {
    String owner = TableGuard.findOwner(session, qualifyName(name));
    if (owner != null && !owner.equals(foundingId)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "table %s belongs to another Twofold cluster; if that is gone, restore its backup to another schema or database, since its tables may hold only part of a transaction"
              .formatted(qualifyName(name)));
    }
    return owner != null;
  }

  private void dropTable(StoredTable table, boolean mayDeleteRows) throws SQLException {
    if (!isNameOfOtherTable(table)) {
      // An administrator may have dropped it, and someone else have used its name since.
      // No attachment undoes a release, and the guard of an unrecorded one proves no ownership.
      if (mayDeleteRows
          && !table.isReattached()
          && !releasedTables.containsTable(table.id())
          && foundingId.equals(TableGuard.findOwner(session, qualifyName(table.name())))) {
        session.execute("DROP TABLE " + qualifyName(table.name()));
      } else {
        TableGuard.dropTriggers(session, qualifyName(table.name()), foundingId);
      }
    }
    releasedTables.removeTable(table.id());
    session.update(
        "DELETE FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ?",
        foundingId,
        table.id());
  }

  /** Returns whether another managed table was renamed to the name of {@code table}. */
  private boolean isNameOfOtherTable(StoredTable table) throws SQLException {
    return !hasRecord(table.id(), table.name(), "relation = to_regclass(used)")
        && isRelationRecorded(table.name());
  }

  private boolean isRelationRecorded(String name) throws SQLException {
    return session.hasResult(
        "SELECT FROM twofold_internal.tables WHERE founding_id = ? AND relation = to_regclass(?)",
        foundingId,
        qualifyName(name));
  }

  private void recordTable(Catalog.Table table) throws SQLException {
    session.update(
        """
        INSERT INTO twofold_internal.tables VALUES (?, ?, ?, ?, to_regclass(?))
        ON CONFLICT (founding_id, table_id) DO UPDATE SET column_names = excluded.column_names
        """,
        foundingId,
        table.id(),
        table.schema().name(),
        session.createArray("text", TableDefinition.listColumnNames(table).toArray(String[]::new)),
        qualifyName(table.schema().name()));
  }

  private RecordedCatalog queryRecords() throws SQLException {
    return RecordedCatalog.query(session, foundingId);
  }

  private boolean hasRelation(String name) throws SQLException {
    TableDefinition.requireShortName(name);
    return session
        .query("SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), qualifyName(name))
        .getFirst();
  }

  private TableDefinition define(Catalog.Table table) {
    return new TableDefinition(session, qualifyName(table.schema().name()), table);
  }

  private String qualifyName(String name) {
    return SqlSession.qualifyName(schemaName, name);
  }
}
