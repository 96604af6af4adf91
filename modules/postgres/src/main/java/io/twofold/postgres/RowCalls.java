package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.migration.IncompleteGuards;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.InheritedFence;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase.Batch;
import io.twofold.rowstore.external.RowDatabase.Caller;
import io.twofold.rowstore.external.RowDatabase.Inspection;
import io.twofold.rowstore.external.RowDatabase.Rows;
import io.twofold.rowstore.external.RowDatabase.Snapshot;
import io.twofold.rowstore.external.RowDatabase.TableProblem;
import io.twofold.rowstore.format.RowKeys;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The calls of {@link PostgresDatabase} that read and write rows. Thread-safe. */
final class RowCalls {
  /** A managed table may have another name for a while, and an attached one has no record yet. */
  private static final String PARTITIONED_NAMES =
      """
      WITH recorded AS (SELECT name, relation FROM twofold_internal.tables WHERE founding_id = ?)
      SELECT name FROM recorded JOIN pg_partitioned_table ON partrelid = relation
      UNION SELECT relname FROM pg_partitioned_table JOIN pg_class c ON c.oid = partrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE nspname = ? AND relname NOT IN (SELECT name FROM recorded)
      """;

  private final SessionPool pool;

  /** Its sessions have another search path, and copies that depend on the objects of users. */
  private final SessionPool dryRunPool;

  private final int snapshotIdleTimeoutMs;
  private final TableMonitor monitor = new TableMonitor();

  /** The tables as this node last found them. Every call verifies that they are still current. */
  private volatile @Nullable KnownTables knownTables;

  private volatile @Nullable CastProblems castProblems;

  private record CastProblems(long catalogVersion, Map<Integer, String> byTableId) {}

  private record KnownTables(
      long catalogVersion,
      String schemaName,
      Set<String> partitionedNames,
      Map<Integer, SqlTable> byId) {
    KnownTables withTables(Collection<Catalog.Table> tables) {
      if (tables.isEmpty()) {
        return this;
      }
      Map<Integer, SqlTable> extended = new HashMap<>(byId);
      for (Catalog.Table table : tables) {
        String name = table.schema().name();
        extended.put(
            table.id(),
            new SqlTable(
                SqlSession.qualifyName(schemaName, name), table, partitionedNames.contains(name)));
      }
      return new KnownTables(catalogVersion, schemaName, partitionedNames, extended);
    }
  }

  private interface Call<T> {
    T run(SqlSession session, KnownTables tables) throws SQLException, DatabaseException;
  }

  RowCalls(SessionPool pool, SessionPool dryRunPool, int snapshotIdleTimeoutMs) {
    this.dryRunPool = dryRunPool;
    this.pool = pool;
    this.snapshotIdleTimeoutMs = snapshotIdleTimeoutMs;
  }

  Rows read(Caller caller, List<byte[]> keys) throws DatabaseException {
    return callWithSession(
        caller,
        tables -> groupByTable(tables, keys, key -> key).keySet(),
        (session, tables) -> {
          List<Entry> rows = new ArrayList<>();
          List<byte[]> unreadKeys = new ArrayList<>();
          List<FencingToken> fences = new ArrayList<>();
          for (Map.Entry<SqlTable, List<byte[]>> group :
              groupByTable(tables, keys, key -> key).entrySet()) {
            if (rows.stream().mapToLong(row -> row.value().length).sum()
                >= SqlTable.MAX_RESULT_BYTES) {
              unreadKeys.addAll(group.getValue());
              continue;
            }
            SqlTable.Result result = readRows(session, caller, group.getKey(), group.getValue());
            rows.addAll(result.rows());
            unreadKeys.addAll(result.unreadKeys());
            fences.add(result.fence());
          }
          if (fences.isEmpty()) {
            fences.add(FencingToken.query(session, caller, List.of()));
          }
          long lowestFence = Long.MAX_VALUE;
          for (FencingToken fence : fences) {
            lowestFence = Math.min(lowestFence, requireOwnTables(fence, caller).batchNumber());
          }
          pool.release(session);
          return new Rows(lowestFence, rows, unreadKeys);
        });
  }

  private SqlTable.Result readRows(
      SqlSession session, Caller caller, SqlTable table, List<byte[]> keys)
      throws SQLException, DatabaseException {
    try {
      return table.readRows(session, caller, keys);
    } catch (SQLException e) {
      if (!SqlFailures.isDataError(e)) {
        throw e;
      }
      requireCallerCatalog(FencingToken.query(session, caller, List.of(table)), caller);
      throw SqlFailures.convertReadFailure(e, table);
    }
  }

  RowDryRun.Outcome tryWrite(Caller caller, RowDryRun dryRun) throws DatabaseException {
    int tableId = RowKeys.decodeTableId(dryRun.key().bytes());
    KnownTables tables = checkTable(caller, tableId);
    SqlSession session = null;
    try {
      session = dryRunPool.acquire();
      session.selectCluster(caller.foundingId());
      TableCopy copy =
          new TableCopy(
              session,
              caller.foundingId(),
              tables.schemaName(),
              requireNonNull(tables.byId().get(tableId)));
      return new SqlDryRun(copy, dryRun).tryWrite();
    } catch (SQLException e) {
      throw SqlFailures.convertFailure(e);
    } finally {
      if (session != null) {
        dryRunPool.rollBackAndRelease(session);
      }
    }
  }

  /** Throws unless the database has the caller's definition of a table. */
  private KnownTables checkTable(Caller caller, int tableId) throws DatabaseException {
    return callWithSession(
        caller,
        _ -> List.of(),
        (session, tables) -> {
          SqlTable table = tables.byId().get(tableId);
          if (table == null) {
            throw new DatabaseException("the table was dropped", null);
          }
          requireOwnTables(FencingToken.query(session, caller, List.of(table)), caller);
          pool.release(session);
          return tables;
        });
  }

  Inspection inspectTables(Caller caller) throws DatabaseException {
    return callWithSession(
        caller,
        _ -> List.of(),
        (session, _) -> {
          RecordedCatalog recorded = queryRecords(session, caller);
          Set<Integer> pendingTableIds =
              recorded.listChanges(caller.catalog()).stream()
                  .map(RecordedCatalog.TableChange::tableId)
                  .collect(Collectors.toSet());
          List<Catalog.Table> readyTables =
              caller.catalog().tables().values().stream()
                  .filter(table -> !pendingTableIds.contains(table.id()))
                  .toList();
          Map<Integer, TableProblem> problems =
              monitor.findProblems(session, caller.foundingId(), readyTables);
          findCastProblems(session, caller, pendingTableIds.isEmpty())
              .forEach(
                  (id, message) ->
                      problems.merge(
                          id,
                          new TableProblem(message, true, true),
                          (found, cast) -> found.isWritable() ? cast : found));
          boolean hasCurrentFormat =
              new IncompleteGuards(session, caller.foundingId()).findTables().isEmpty();
          requireOwnTables(FencingToken.query(session, caller, List.of()), caller);
          boolean hasFlushBarrier = SqlFlushBarrier.isAnyOpen(session, caller.foundingId());
          pool.release(session);
          return new Inspection(
              recorded.version(), pendingTableIds, problems, hasCurrentFormat, hasFlushBarrier);
        });
  }

  /** A column's type changes only with an acceptance, and so with the catalog. */
  private Map<Integer, String> findCastProblems(
      SqlSession session, Caller caller, boolean isApplied) throws SQLException {
    long version = caller.catalog().version();
    CastProblems known = castProblems;
    if (known != null && known.catalogVersion() == version) {
      return known.byTableId();
    }
    Map<Integer, String> problems =
        new CastConstraints(session, caller.foundingId()).findProblems(caller.catalog());
    castProblems = isApplied ? new CastProblems(version, problems) : null;
    return problems;
  }

  Snapshot beginSnapshot(Caller caller, List<Catalog.Table> readTables, boolean isView)
      throws DatabaseException {
    Function<KnownTables, Collection<SqlTable>> selectTables =
        tables ->
            readTables.stream()
                .map(table -> requireNonNull(tables.byId().get(table.id())))
                .toList();
    return callWithSession(
        caller,
        isView,
        selectTables,
        (session, tables) -> {
          Collection<SqlTable> lockedTables = selectTables.apply(tables);
          SnapshotLocks locks =
              SnapshotLocks.beginSnapshot(session, lockedTables, snapshotIdleTimeoutMs, isView);
          if (isView && !ViewExclusion.tryRegisterView(session, caller.foundingId())) {
            throw DatabaseException.ofRunningChange(FencingToken.queryBatchNumber(session, caller));
          }
          SqlSnapshot snapshot =
              new SqlSnapshot(
                  session,
                  locks,
                  pool,
                  caller,
                  tables.byId(),
                  requireOwnTables(FencingToken.query(session, caller, lockedTables), caller));
          if (isView) {
            snapshot.scheduleKeepalive(snapshotIdleTimeoutMs / 10);
          }
          return snapshot;
        });
  }

  void inheritFence(Caller caller, InheritedFence inherited) throws DatabaseException {
    callWithSession(
        caller,
        _ -> List.of(),
        (session, _) -> {
          FencingToken.inheritFence(session, caller, inherited);
          pool.release(session);
          return inherited;
        });
  }

  void write(Caller caller, Batch batch) throws DatabaseException {
    callWithSession(
        caller,
        tables ->
            groupByTable(tables.withTables(batch.detachedTables()), batch.rows(), Entry::key)
                .keySet(),
        (session, tables) -> {
          session.begin();
          FencingToken.advance(session, caller, batch);
          if (caller.minCatalogVersion() > 0) {
            caller.requireMinCatalogVersion(
                RecordedCatalog.queryVersion(session, caller.foundingId()));
          }
          KnownTables allTables =
              tables
                  .withTables(batch.detachedTables())
                  .withTables(new EvictedTables(session, caller).recoverTables(batch));
          Map<SqlTable, List<Entry>> groups = groupByTable(allTables, batch.rows(), Entry::key);
          for (Map.Entry<SqlTable, List<Entry>> group : groups.entrySet()) {
            writeRows(session, caller, batch, group.getKey(), group.getValue());
          }
          // Only now do the locks on the tables keep their definitions from changing.
          List<Catalog.Table> written = groups.keySet().stream().map(SqlTable::getTable).toList();
          requireCallerCatalog(FencingToken.query(session, caller, groups.keySet()), caller);
          for (TableProblem problem :
              monitor.findProblems(session, caller.foundingId(), written).values()) {
            if (!problem.isFlushable()) {
              throw new DatabaseException(problem.message(), null);
            }
          }
          session.commit();
          pool.release(session);
          return batch;
        });
  }

  /** Writes the {@code rows} of one table within the transaction of {@code batch}. */
  private void writeRows(
      SqlSession session, Caller caller, Batch batch, SqlTable table, List<Entry> rows)
      throws SQLException, DatabaseException {
    try {
      table.writeRows(session, rows);
    } catch (SQLException e) {
      if (!SqlFailures.isDataError(e)) {
        throw e;
      }
      session.rollBack();
      session.begin();
      FencingToken.advance(session, caller, batch);
      requireCallerCatalog(FencingToken.query(session, caller, List.of(table)), caller);
      throw new RejectedRowSearch(session, table).searchRows(rows);
    }
  }

  /**
   * Runs a call that uses the tables of {@code selectTables}, and owns the session if it succeeds.
   */
  private <T> T callWithSession(
      Caller caller, Function<KnownTables, Collection<SqlTable>> selectTables, Call<T> call)
      throws DatabaseException {
    return callWithSession(caller, false, selectTables, call);
  }

  private <T> T callWithSession(
      Caller caller,
      boolean isView,
      Function<KnownTables, Collection<SqlTable>> selectTables,
      Call<T> call)
      throws DatabaseException {
    try {
      SqlSession session = isView ? pool.acquireForView() : pool.acquire();
      KnownTables tables = null;
      try {
        session.selectCluster(caller.foundingId());
        tables = loadTables(session, caller);
        return call.run(session, tables);
      } catch (SQLException e) {
        throw diagnoseFailure(
            session, caller, tables == null ? List.of() : selectTables.apply(tables), e);
      } catch (DatabaseException | RuntimeException e) {
        pool.rollBackAndRelease(session);
        throw e;
      }
    } catch (SQLException e) {
      if (!SqlFailures.isConnectionLimit(e) && !SqlFailures.isLockTimeout(e)) {
        // A restart of the server has broken all sessions.
        pool.closeIdleSessions();
      }
      throw SqlFailures.convertFailure(e);
    } catch (TwofoldException e) {
      throw new DatabaseException(e.getError().message(), e);
    }
  }

  /** Keeps the session for the retry, or closes it and throws if a new one might succeed. */
  private DatabaseException diagnoseFailure(
      SqlSession session, Caller caller, Collection<SqlTable> usedTables, SQLException failure)
      throws SQLException, DatabaseException {
    FencingToken fence;
    try {
      if (!SqlFailures.isPermanent(failure) && !SqlFailures.isDiskFull(failure)) {
        throw failure;
      }
      session.rollBack();
      fence = FencingToken.query(session, caller, usedTables);
    } catch (SQLException e) {
      session.close();
      if (SqlFailures.isPermanent(e)) {
        knownTables = null;
      }
      throw e;
    }
    pool.release(session);
    // A missing table or column is no fault if a schema change has overtaken the caller, or is
    // pending.
    requireCallerCatalog(fence, caller);
    return SqlFailures.convertFailure(failure);
  }

  private KnownTables loadTables(SqlSession session, Caller caller)
      throws SQLException, DatabaseException {
    long version = caller.catalog().version();
    KnownTables known = knownTables;
    if (known != null && known.catalogVersion() == version) {
      return known;
    }
    String schemaName = queryRecords(session, caller).schemaName();
    List<String> partitionedNames =
        session.queryStrings(PARTITIONED_NAMES, caller.foundingId(), schemaName);
    KnownTables loaded =
        new KnownTables(version, schemaName, Set.copyOf(partitionedNames), Map.of())
            .withTables(caller.catalog().tables().values());
    knownTables = loaded;
    monitor.forgetDroppedTables(caller.catalog());
    dryRunPool.closeIdleSessions();
    return loaded;
  }

  /**
   * Reports a mismatch until {@link PostgresDatabase#applyCatalog} has registered or migrated the
   * cluster.
   */
  private RecordedCatalog queryRecords(SqlSession session, Caller caller)
      throws SQLException, DatabaseException {
    if (!InternalSchema.hasCurrentRecords(session, caller.foundingId())) {
      knownTables = null;
      InternalSchema.requireNoOtherSchema(session, caller.foundingId());
      throw DatabaseException.ofCatalogMismatch(
          -1, caller.catalog().version(), FencingToken.queryBatchNumber(session, caller));
    }
    return RecordedCatalog.query(session, caller.foundingId());
  }

  /** Throws unless the tables that {@code fence} was read with follow the caller's catalog. */
  private void requireCallerCatalog(FencingToken fence, Caller caller) throws DatabaseException {
    long version = caller.catalog().version();
    if (fence.catalogVersion() < 0 || fence.catalogVersion() > version) {
      throw DatabaseException.ofCatalogMismatch(
          fence.catalogVersion(), version, fence.batchNumber());
    }
    if (fence.pendingTable() != null) {
      // Its kind may be another than when the tables were loaded.
      knownTables = null;
      throw DatabaseException.ofPendingChange(fence.pendingTable(), fence.batchNumber());
    }
  }

  /** Returns {@code fence}, or throws if its tables are not those of the caller. */
  private FencingToken requireOwnTables(FencingToken fence, Caller caller)
      throws DatabaseException {
    requireCallerCatalog(fence, caller);
    if (fence.changedTable() != null) {
      throw DatabaseException.ofChangedTable(
          TableMonitor.describeForeignChange(fence.changedTable()));
    }
    return fence;
  }

  /** Groups in the order of table ids, in which schema changes lock tables too. */
  private static <T> Map<SqlTable, List<T>> groupByTable(
      KnownTables tables, List<T> items, Function<T, byte[]> getKey) {
    Map<SqlTable, List<T>> groups = new LinkedHashMap<>();
    items.stream()
        .collect(
            Collectors.groupingBy(
                item -> RowKeys.decodeTableId(getKey.apply(item)),
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (tableId, group) -> {
              SqlTable table = tables.byId().get(tableId);
              if (table != null) {
                groups.put(table, group);
              }
            });
    return groups;
  }
}
