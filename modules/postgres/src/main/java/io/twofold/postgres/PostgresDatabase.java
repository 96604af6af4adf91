package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One PostgreSQL database. It connects on demand, so it can be created while the server is down.
 */
public final class PostgresDatabase implements RowDatabase {
  /**
   * The classes of SQLSTATE with which the server rejects a definition however often it is sent.
   */
  private static final Set<String> PERMANENT_ERROR_CLASSES =
      Set.of("0A", "22", "23", "2B", "3F", "42", "54");

  private static final String DISK_FULL_STATE = "53100";

  /** The states with which it also rejects a flush until an administrator acts. */
  private static final Set<String> REJECTION_STATES =
      Set.of("25006", DISK_FULL_STATE, "55000", "P0001");

  /** Frees the locks of a paused node's snapshots. A shorter pause does not end a backup. */
  private static final int SNAPSHOT_IDLE_TIMEOUT_MS = 20_000;

  private final PostgresUrl url;
  private final int snapshotIdleTimeoutMs;
  private final String clusterId;
  private final SessionPool pool;
  private final TableMonitor monitor = new TableMonitor();
  private final ViewExclusion viewExclusion = new ViewExclusion();

  /** The tables as this node last found them. Every call verifies that they are still current. */
  private volatile @Nullable KnownTables knownTables;

  private record KnownTables(long catalogVersion, Map<Integer, SqlTable> byId) {}

  private interface Call<T> {
    T run(SqlSession session, KnownTables tables) throws SQLException, DatabaseException;
  }

  private interface SchemaCall<T> {
    T run(SqlSession session) throws SQLException, DatabaseException;
  }

  private interface AttachmentCall<T> {
    T run(ClusterTables cluster) throws SQLException;
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code url} is a valid {@code postgresql://}
   * URL.
   */
  public PostgresDatabase(String url, String clusterId) {
    this(url, clusterId, SNAPSHOT_IDLE_TIMEOUT_MS);
  }

  PostgresDatabase(String url, String clusterId, int snapshotIdleTimeoutMs) {
    this.snapshotIdleTimeoutMs = snapshotIdleTimeoutMs;
    this.url = new PostgresUrl(url);
    this.clusterId = clusterId;
    this.pool = new SessionPool(this.url);
  }

  @Override
  public String getName() {
    return url.getName();
  }

  @Override
  public @Nullable String findValidationError(Value value) {
    return findValueValidationError(value);
  }

  /** As {@link #findValidationError}, for a caller without a database URL. */
  public static @Nullable String findValueValidationError(Value value) {
    return SqlType.findValidationError(value);
  }

  @Override
  public Rows read(Caller caller, List<byte[]> keys) throws DatabaseException {
    return callWithSession(
        caller,
        tables -> groupByTable(tables, keys, key -> key).keySet(),
        (session, tables) -> {
          List<Entry> rows = new ArrayList<>();
          List<byte[]> unreadKeys = new ArrayList<>();
          List<FencingToken> fences = new ArrayList<>();
          for (Map.Entry<SqlTable, List<byte[]>> group :
              groupByTable(tables, keys, key -> key).entrySet()) {
            SqlTable.Result result = group.getKey().readRows(session, caller, group.getValue());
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

  @Override
  public Inspection inspectTables(Caller caller) throws DatabaseException {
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
          boolean hasCurrentFormat =
              InternalSchema.hasCurrentFormat(session, caller.foundingId())
                  && new GuardPublication(session, caller.foundingId())
                      .findMissingTables()
                      .isEmpty();
          requireOwnTables(FencingToken.query(session, caller, List.of()), caller);
          boolean hasFlushBarrier = SqlFlushBarrier.isAnyOpen(session, caller.foundingId());
          pool.release(session);
          return new Inspection(
              recorded.version(), pendingTableIds, problems, hasCurrentFormat, hasFlushBarrier);
        });
  }

  @Override
  public Snapshot openSnapshot(Caller caller, List<Catalog.Table> readTables)
      throws DatabaseException {
    return beginSnapshot(caller, readTables, false);
  }

  @Override
  public Snapshot openView(Caller caller, List<Catalog.Table> readTables) throws DatabaseException {
    return beginSnapshot(caller, readTables, true);
  }

  private Snapshot beginSnapshot(Caller caller, List<Catalog.Table> readTables, boolean isView)
      throws DatabaseException {
    Function<KnownTables, Collection<SqlTable>> selectTables =
        tables ->
            readTables.stream()
                .map(table -> requireNonNull(tables.byId().get(table.id())))
                .toList();
    return callWithSession(
        caller,
        selectTables,
        (session, tables) -> {
          Collection<SqlTable> lockedTables = selectTables.apply(tables);
          SnapshotLocks locks =
              SnapshotLocks.beginSnapshot(session, lockedTables, snapshotIdleTimeoutMs);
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

  @Override
  public void write(Caller caller, Batch batch) throws DatabaseException {
    callWithSession(
        caller,
        tables -> groupByTable(tables, batch.rows(), Entry::key).keySet(),
        (session, tables) -> {
          session.begin();
          FencingToken.advance(session, caller, batch);
          if (caller.minCatalogVersion() > 0) {
            caller.requireMinCatalogVersion(
                RecordedCatalog.queryVersion(session, caller.foundingId()));
          }
          Map<SqlTable, List<Entry>> groups = groupByTable(tables, batch.rows(), Entry::key);
          for (Map.Entry<SqlTable, List<Entry>> group : groups.entrySet()) {
            group.getKey().writeRows(session, group.getValue());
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

  @Override
  public Runnable checkCatalog(String foundingId, Catalog current, Catalog next)
      throws DatabaseException {
    boolean holdsChangeLock =
        changeSchema(
            session -> {
              boolean isLocked =
                  ViewExclusion.dryRunChange(
                      session,
                      foundingId,
                      () ->
                          ClusterTables.open(session, clusterId, foundingId)
                              .checkCatalog(current, next));
              new DryRunDrops(session, foundingId).recordDrops(current, next);
              if (isLocked) {
                viewExclusion.beginChange(session);
              }
              return isLocked;
            },
            isLocked -> isLocked);
    return holdsChangeLock ? viewExclusion::endChange : () -> {};
  }

  @Override
  public Map<Integer, String> applyCatalog(Caller caller, FenceCheck fenceCheck)
      throws DatabaseException {
    return runOnPooledSession(
        session -> {
          session.selectCluster(caller.foundingId());
          InternalSchema.lockWithoutWaiting(session);
          fenceCheck.requireIntact(FencingToken.queryBatchNumber(session, caller));
          caller.requireMinCatalogVersion(
              RecordedCatalog.queryVersion(session, caller.foundingId()));
          Map<Integer, String> failures =
              ClusterTables.open(session, clusterId, caller.foundingId())
                  .applyCatalog(caller.catalog());
          session.commit();
          return failures;
        });
  }

  @Override
  public long readCatalogVersion(String foundingId) throws DatabaseException {
    return runOnPooledSession(session -> RecordedCatalog.queryVersion(session, foundingId));
  }

  @Override
  public FlushBarrier openFlushBarrier(String foundingId) throws DatabaseException {
    return runOnNewSession(session -> SqlFlushBarrier.open(session, foundingId), _ -> true);
  }

  @Override
  public TableSchema attachTable(String foundingId, String name, Map<Integer, Long> minFences)
      throws DatabaseException {
    return runAttachment(foundingId, minFences, cluster -> cluster.attachTable(name));
  }

  @Override
  public void cancelAttachment(String foundingId, String name) throws DatabaseException {
    changeSchema(
        session -> {
          ClusterTables.open(session, clusterId, foundingId).cancelAttachment(name);
          session.commit();
          return name;
        });
  }

  @Override
  public boolean isTableChanged(String foundingId, Catalog.Table table) throws DatabaseException {
    return changeSchema(
        session -> {
          boolean isChanged =
              ClusterTables.open(session, clusterId, foundingId).isTableChanged(table);
          session.rollBack();
          return isChanged;
        });
  }

  @Override
  public long reattachTable(
      String foundingId, Catalog catalog, String name, Map<Integer, Long> minFences)
      throws DatabaseException {
    return runAttachment(foundingId, minFences, cluster -> cluster.reattachTable(catalog, name));
  }

  @Override
  public void cancelReattachment(String foundingId, String name, long callId)
      throws DatabaseException {
    changeSchema(
        session -> {
          ClusterTables.open(session, clusterId, foundingId).cancelReattachment(name, callId);
          session.commit();
          return name;
        });
  }

  private <T> T runAttachment(
      String foundingId, Map<Integer, Long> minFences, AttachmentCall<T> call)
      throws DatabaseException {
    return changeSchema(
        session ->
            ViewExclusion.retryWhileLockIsHeld(
                session,
                () -> {
                  ClusterTables cluster = ClusterTables.open(session, clusterId, foundingId);
                  FencingToken.requireMinFences(session, foundingId, minFences);
                  session.replaceTimeoutWithProbes(url);
                  T result = call.run(cluster);
                  session.commit();
                  return result;
                }));
  }

  /**
   * Drops the tables of every cluster whose id {@code clusterIdFilter} accepts, unless it has a
   * {@link PostgresLease}.
   */
  public void dropClusters(Predicate<String> clusterIdFilter) throws DatabaseException {
    changeSchema(
        session -> {
          ClusterTables.dropClusters(session, clusterIdFilter);
          session.commit();
          return clusterIdFilter;
        });
  }

  @Override
  public void close() {
    viewExclusion.closeSession();
    pool.closeIdleSessions();
  }

  private <T> T runOnPooledSession(SchemaCall<T> call) throws DatabaseException {
    try {
      SqlSession session = pool.acquire();
      try {
        T result = call.run(session);
        pool.release(session);
        return result;
      } catch (SQLException | DatabaseException | TwofoldException e) {
        pool.rollBackAndRelease(session);
        throw e;
      }
    } catch (SQLException e) {
      throw convertFailure(e);
    } catch (TwofoldException e) {
      throw new DatabaseException(e.getError().message(), e);
    }
  }

  /**
   * Runs a call that uses the tables of {@code selectTables}, and owns the session if it succeeds.
   */
  private <T> T callWithSession(
      Caller caller, Function<KnownTables, Collection<SqlTable>> selectTables, Call<T> call)
      throws DatabaseException {
    try {
      SqlSession session = pool.acquire();
      KnownTables tables = null;
      try {
        session.selectCluster(caller.foundingId());
        tables = loadTables(session, caller);
        return call.run(session, tables);
      } catch (SQLException e) {
        throw diagnoseFailure(
            session, caller, tables == null ? List.of() : selectTables.apply(tables), e);
      } catch (DatabaseException | TwofoldException e) {
        pool.rollBackAndRelease(session);
        throw e;
      }
    } catch (SQLException e) {
      // A restart of the server has broken all sessions.
      pool.closeIdleSessions();
      throw convertFailure(e);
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
      if (!isPermanent(failure) && !DISK_FULL_STATE.equals(failure.getSQLState())) {
        throw failure;
      }
      session.rollBack();
      fence = FencingToken.query(session, caller, usedTables);
    } catch (SQLException e) {
      session.close();
      if (isPermanent(e)) {
        knownTables = null;
      }
      throw e;
    }
    pool.release(session);
    // A missing table or column is no fault if a schema change has overtaken the caller, or is
    // pending.
    requireCallerCatalog(fence, caller);
    return convertFailure(failure);
  }

  private KnownTables loadTables(SqlSession session, Caller caller)
      throws SQLException, DatabaseException {
    long version = caller.catalog().version();
    KnownTables known = knownTables;
    if (known != null && known.catalogVersion() == version) {
      return known;
    }
    String schemaName = queryRecords(session, caller).schemaName();
    Map<Integer, SqlTable> byId = new HashMap<>();
    caller
        .catalog()
        .tables()
        .values()
        .forEach(
            table ->
                byId.put(
                    table.id(),
                    new SqlTable(
                        SqlSession.qualifyName(schemaName, table.schema().name()), table)));
    KnownTables loaded = new KnownTables(version, byId);
    knownTables = loaded;
    monitor.forgetDroppedTables(caller.catalog());
    return loaded;
  }

  /** Reports a mismatch until {@link #applyCatalog} has registered or migrated the cluster. */
  private RecordedCatalog queryRecords(SqlSession session, Caller caller)
      throws SQLException, DatabaseException {
    if (!InternalSchema.hasGuardVersions(session, caller.foundingId())) {
      knownTables = null;
      InternalSchema.requireNoOtherSchema(session, caller.foundingId());
      throw DatabaseException.ofCatalogMismatch(
          -1, caller.catalog().version(), FencingToken.queryBatchNumber(session, caller));
    }
    return RecordedCatalog.query(session, caller.foundingId());
  }

  /** Throws unless the tables that {@code fence} was read with follow the caller's catalog. */
  private static void requireCallerCatalog(FencingToken fence, Caller caller)
      throws DatabaseException {
    long version = caller.catalog().version();
    if (fence.catalogVersion() < 0 || fence.catalogVersion() > version) {
      throw DatabaseException.ofCatalogMismatch(
          fence.catalogVersion(), version, fence.batchNumber());
    }
    if (fence.pendingTable() != null) {
      throw DatabaseException.ofPendingChange(fence.pendingTable(), fence.batchNumber());
    }
  }

  /** Returns {@code fence}, or throws if its tables are not those of the caller. */
  private static FencingToken requireOwnTables(FencingToken fence, Caller caller)
      throws DatabaseException {
    requireCallerCatalog(fence, caller);
    if (fence.changedTable() != null) {
      throw DatabaseException.ofChangedTable(
          TableMonitor.describeForeignChange(fence.changedTable()));
    }
    return fence;
  }

  private <T> T changeSchema(SchemaCall<T> call) throws DatabaseException {
    return changeSchema(call, _ -> false);
  }

  /** Like {@link #runOnNewSession}, but a rejected definition is INVALID. */
  private <T> T changeSchema(SchemaCall<T> call, Predicate<T> ownsSession)
      throws DatabaseException {
    try {
      return runOnNewSession(call, ownsSession);
    } catch (DatabaseException e) {
      if (e.getCause() instanceof SQLException cause && isPermanent(cause)) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED, getName() + " refuses the change: " + e.getMessage());
      }
      throw e;
    }
  }

  /** Closes the session unless {@code ownsSession} accepts the result of {@code call}. */
  private <T> T runOnNewSession(SchemaCall<T> call, Predicate<T> ownsSession)
      throws DatabaseException {
    try {
      SqlSession session = SqlSession.open(url);
      boolean isOwnedByCall = false;
      try {
        T result = call.run(session);
        isOwnedByCall = ownsSession.test(result);
        return result;
      } finally {
        if (!isOwnedByCall) {
          session.close();
        }
      }
    } catch (SQLException e) {
      knownTables = null;
      throw convertFailure(e);
    }
  }

  static DatabaseException convertFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return isPermanent(failure) || REJECTION_STATES.contains(String.valueOf(failure.getSQLState()))
        ? DatabaseException.ofRejection(message, failure)
        : new DatabaseException(message, failure);
  }

  private static boolean isPermanent(SQLException failure) {
    String state = failure.getSQLState();
    return state != null && PERMANENT_ERROR_CLASSES.stream().anyMatch(state::startsWith);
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
