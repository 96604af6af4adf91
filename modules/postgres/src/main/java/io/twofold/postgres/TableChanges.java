package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.postgres.RecordedCatalog.TableChange;
import io.twofold.postgres.migration.IncompleteGuards;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The DDL that creates, alters, drops and detaches tables to follow a catalog. */
final class TableChanges {
  private final ClusterTables tables;
  private final SqlSession session;
  private final String foundingId;

  TableChanges(ClusterTables tables) {
    this.tables = tables;
    this.session = tables.session();
    this.foundingId = tables.foundingId();
  }

  /** Begins a transaction, and implements {@link PostgresDatabase#dropClusters}. */
  static List<String> dropClusters(SqlSession session, Predicate<String> clusterIdFilter)
      throws SQLException {
    InternalSchema.beginTransaction(session);
    List<String> actions = new ArrayList<>();
    for (Map.Entry<String, String> ids :
        session.query(
            "SELECT cluster_id, founding_id FROM twofold_internal.clusters",
            row -> Map.entry(row.getString(1), row.getString(2)))) {
      if (clusterIdFilter.test(ids.getKey()) && !PostgresLease.isHeld(session, ids.getKey())) {
        actions.addAll(
            new TableChanges(ClusterTables.openRegistered(session, ids.getValue(), Catalog.EMPTY))
                .dropCluster());
      }
    }
    return actions;
  }

  /**
   * Implements {@link io.twofold.rowstore.external.RowDatabase#applyCatalog}, after its fence
   * check.
   */
  Map<Integer, String> applyCatalog(Catalog catalog) throws SQLException {
    RecordedCatalog recorded = tables.queryRecords();
    Map<Integer, String> failures = new TreeMap<>();
    if (catalog.version() < recorded.version()) {
      return failures;
    }
    recorded.requireAncestorOf(catalog);
    tables.recordVersion(recorded, catalog);
    for (TableChange change : tables.queryRecords().listChanges(catalog)) {
      tryChange(
          change.tableId(), change.name(), () -> applyCommittedChange(catalog, change), failures);
    }
    // The tables are in use, and their flushes queue behind a lock request.
    session.execute("SET LOCAL lock_timeout = '100ms'");
    IncompleteGuards guards = new IncompleteGuards(session, foundingId);
    guards
        .findTables()
        .forEach(
            (tableId, name) -> {
              if (!failures.containsKey(tableId)) {
                tryChange(
                    tableId,
                    name,
                    () -> guards.completeGuard(tableId, tables.qualifyName(name)),
                    failures);
              }
            });
    return failures;
  }

  void applyChange(TableChange change) throws SQLException {
    StoredTable stored = change.stored();
    Catalog.Table target = change.target();
    if (target == null) {
      removeTable(Objects.requireNonNull(stored), change.isDetachment());
    } else if (stored == null) {
      createOrAdoptTable(target);
      recordTable(target);
      tables.installGuard(target.id(), change.name(), GuardState.GUARDED);
    } else if (stored.hasOutdatedGuard()
        && stored.columnNames().equals(TableDefinition.listColumnNames(target))) {
      replaceOutdatedGuard(stored);
    } else {
      alterTable(stored, target);
    }
  }

  /**
   * Returns whether a drop deletes the table. The guard of an unrecorded attachment proves no
   * ownership.
   */
  boolean isDeletable(StoredTable table) throws SQLException {
    return !table.isReleased()
        && table.state() != GuardState.ATTACHING
        && !tables.isNameOfOtherTable(table)
        && foundingId.equals(TableGuard.findOwner(session, tables.qualifyName(table.name())));
  }

  /** Returns the present name of a table, which may have been renamed or restored, or null. */
  @Nullable String findRelation(StoredTable table) throws SQLException {
    List<String> names =
        session.queryStrings(
            "SELECT relation::text FROM twofold_internal.tables JOIN pg_class ON oid = relation WHERE founding_id = ? AND table_id = ?",
            foundingId,
            table.id());
    if (!names.isEmpty()) {
      return names.getFirst();
    }
    return tables.hasRelation(table.name()) && !tables.isNameOfOtherTable(table)
        ? tables.qualifyName(table.name())
        : null;
  }

  private List<String> dropCluster() throws SQLException {
    List<String> actions = new ArrayList<>();
    for (StoredTable table : tables.queryRecords().tables()) {
      String relation = findRelation(table);
      boolean isDropped = isDeletable(table) && isCreatedByCluster(table);
      if (relation != null) {
        actions.add((isDropped ? "dropped table " : "handed back table ") + table.name());
        if (!isDropped) {
          requireOriginalNames(relation, table.name());
          new TableSequences(session, relation).advancePastStoredValues();
        }
      }
      removeTable(table, !isDropped);
      tables.getAlterations().revertReleased(tables, table.name());
    }
    new GuardPublication(session, foundingId).dropPublication();
    session.update("DELETE FROM twofold_internal.fences WHERE founding_id = ?", foundingId);
    session.update("DELETE FROM twofold_internal.clusters WHERE founding_id = ?", foundingId);
    return actions;
  }

  /**
   * Each attachment leaves a comment on the guard. The table's own comment identifies one that the
   * cluster has created, and then detached and attached.
   */
  private boolean isCreatedByCluster(StoredTable table) throws SQLException {
    return session.hasResult(
        """
        SELECT FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname = 'twofold_guard'
          AND (obj_description(oid, 'pg_trigger') ISNULL OR obj_description(tgrelid, 'pg_class') = ?)
        """,
        tables.qualifyName(table.name()),
        formatCreationComment());
  }

  private String formatCreationComment() {
    return "Created by Twofold cluster " + foundingId;
  }

  /** Adds the steps that a dry run could not roll back. */
  private void applyCommittedChange(Catalog catalog, TableChange change) throws SQLException {
    if (change.isDetachment()) {
      Catalog.Detachment own = catalog.findDetachment(change.tableId()).orElseThrow();
      // Release 0.6.0 evicted all fences but the last 16, which belong to later flushes.
      for (Catalog.Detachment detachment :
          own.minFences().isEmpty() ? catalog.detachments() : List.of(own)) {
        requireFlushedRows(detachment.minFences());
      }
    }
    if (change.target() == null) {
      ViewExclusion.terminateViews(session, foundingId, change.tableId());
    }
    String relation =
        change.isDetachment() ? findRelation(Objects.requireNonNull(change.stored())) : null;
    if (relation != null) {
      requireOriginalNames(relation, change.name());
      new TableSequences(session, relation).advancePastStoredValues();
    }
    applyChange(change);
    if (change.target() == null) {
      tables.getAlterations().revertReleased(tables, change.name());
    }
  }

  /**
   * Throws INVALID if an altered table, now {@code relation}, or one of its adopted triggers was
   * renamed. An undo names them, and another object may have that name now.
   */
  void requireOriginalNames(String relation, String name) throws SQLException {
    if (tables.getAlterations().listAlterations(name).isEmpty()) {
      return;
    }
    List<String> problems =
        session.hasResult(
                "SELECT WHERE to_regclass(?) = to_regclass(?)", relation, tables.qualifyName(name))
            ? RowTrigger.queryAdopted(session, foundingId, relation, name).violations()
            : List.of("it has the name %s now; rename it back".formatted(relation));
    if (!problems.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot restore the constraints and triggers of table %s: %s"
              .formatted(name, problems.getFirst()));
    }
  }

  /** A standby that was promoted during a detachment keeps the guard until its replay has ended. */
  private void requireFlushedRows(List<Long> minFences) throws SQLException {
    Map<Integer, Long> ownMinFences = FencingToken.queryBatchNumbers(session, foundingId);
    ownMinFences.replaceAll((index, _) -> index < minFences.size() ? minFences.get(index) : 0L);
    FencingToken.requireMinFences(session, foundingId, ownMinFences);
  }

  private void removeTable(StoredTable table, boolean isDetachment) throws SQLException {
    String relation = findRelation(table);
    if (!isDetachment && isDeletable(table)) {
      session.execute("DROP TABLE " + tables.qualifyName(table.name()));
      for (Alteration alteration : tables.getAlterations().listAlterations(table.name())) {
        tables.getAlterations().deleteRecord(alteration);
      }
    } else if (relation != null) {
      TableGuard.dropTriggers(session, relation, foundingId);
    }
    session.update(
        "DELETE FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ?",
        foundingId,
        table.id());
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

  /** A table that someone else has changed stays recorded as such. */
  private void alterTable(StoredTable stored, Catalog.Table table) throws SQLException {
    String qualifiedName = tables.qualifyName(stored.name());
    ViewExclusion.terminateViews(session, foundingId, stored.id());
    session.execute("LOCK ONLY " + qualifiedName);
    boolean isUnchanged = tables.isUnchanged(stored.id(), stored.name());
    if (foundingId.equals(TableGuard.findOwner(session, qualifiedName))) {
      TableGuard.releaseColumns(session, qualifiedName, foundingId);
    }
    tables.define(table).alterColumns(stored.columnNames());
    recordTable(table);
    if (isUnchanged) {
      tables.installGuard(stored.id(), stored.name(), GuardState.GUARDED);
    }
  }

  /** Unlike {@link #alterTable}, this does not wait for readers. */
  private void replaceOutdatedGuard(StoredTable table) throws SQLException {
    session.execute(
        "LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE".formatted(tables.qualifyName(table.name())));
    if (tables.isUnchanged(table.id(), table.name())) {
      tables.installGuard(table.id(), table.name(), GuardState.GUARDED);
    }
  }

  private void createOrAdoptTable(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    if (tables.isRecorded(name)) {
      // The rows of a table whose drop is pending must not be adopted.
      throw ClusterTables.createPendingError(name);
    }
    if (!tables.hasRelation(name)) {
      tables.define(table).createTable();
      session.execute(
          "COMMENT ON TABLE %s IS %s"
              .formatted(tables.qualifyName(name), SqlSession.quoteText(formatCreationComment())));
    } else if (!tables.isOwner(name) || !tables.inspect(name).hasSchema(table.schema())) {
      throw tables.createExistsError(name);
    }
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
        tables.qualifyName(table.schema().name()));
  }
}
