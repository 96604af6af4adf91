package io.twofold.postgres;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.external.InheritedFence;
import io.twofold.replication.external.NodeLease;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.SequenceRequest;
import io.twofold.rowstore.external.ServerTimeline;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One PostgreSQL database. It connects on demand, so it can be created while the server is down.
 */
public final class PostgresDatabase implements RowDatabase {

  /** Frees the locks of a paused node's snapshots. A shorter pause does not end a backup. */
  private static final int SNAPSHOT_IDLE_TIMEOUT_MS = 20_000;

  /** Only its own session can vacuum a temporary table, whose age holds back the whole database. */
  private static final int MAX_DRY_RUN_SESSION_AGE_MS = 60_000;

  private final PostgresUrl url;

  private final String clusterId;
  private final SessionPool pool;
  private final SessionPool dryRunPool;
  private final RowCalls rows;
  private final DefaultMonitor defaults = new DefaultMonitor();
  private final ViewExclusion viewExclusion = new ViewExclusion();
  private volatile @Nullable NodeLease lease;

  interface SchemaCall<T> {
    T run(SqlSession session) throws SQLException, DatabaseException;
  }

  private interface AttachmentCall<T> {
    T run(TableAttachment attachment) throws SQLException;
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code url} is a valid {@code postgresql://}
   * URL.
   */
  public PostgresDatabase(String url, String clusterId) {
    this(url, clusterId, SNAPSHOT_IDLE_TIMEOUT_MS);
  }

  PostgresDatabase(String url, String clusterId, int snapshotIdleTimeoutMs) {
    this(url, clusterId, snapshotIdleTimeoutMs, MAX_DRY_RUN_SESSION_AGE_MS);
  }

  PostgresDatabase(
      String url, String clusterId, int snapshotIdleTimeoutMs, int maxDryRunSessionAgeMs) {

    this.url = new PostgresUrl(url);
    this.clusterId = clusterId;
    this.pool = new SessionPool(this.url);
    this.dryRunPool = new SessionPool(this.url, maxDryRunSessionAgeMs);
    this.rows = new RowCalls(pool, dryRunPool, snapshotIdleTimeoutMs);
  }

  /** Makes every later change of the database require a lease, which joins {@code leases}. */
  public PostgresDatabase registerLease(NodeLease.Registry leases) {
    lease = leases.addLease(getName(), new SqlNodeLeaseStore(this));
    return this;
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
  public @Nullable ServerTimeline findTimeline() {
    return url.getTimelines().findLatest();
  }

  @Override
  public void raiseMinTimeline(ServerTimeline timeline) {
    url.getTimelines().raiseMinimum(timeline);
  }

  @Override
  public Rows read(Caller caller, List<byte[]> keys) throws DatabaseException {
    return rows.read(caller, keys);
  }

  @Override
  public RowDryRun.Outcome tryWrite(Caller caller, RowDryRun dryRun) throws DatabaseException {
    return rows.tryWrite(caller, dryRun);
  }

  @Override
  public Draw fetchNextValues(
      String foundingId, SequenceRequest request, Map<String, Long> lastValues)
      throws DatabaseException {
    Draw draw;
    try {
      draw =
          runOnPooledSession(
              session -> {
                session.selectCluster(foundingId);
                String schemaName = RecordedCatalog.querySchemaName(session, foundingId);
                return new TableSequences(
                        session, SqlSession.qualifyName(schemaName, request.table()))
                    .fetchNextValues(request, lastValues);
              });
    } catch (DatabaseException e) {
      throw throwIfPermanent(e);
    }
    if (draw.values().size() < request.count()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "column %s of table %s has no sequence".formatted(request.column(), request.table()));
    }
    return draw;
  }

  @Override
  public Inspection inspectTables(Caller caller) throws DatabaseException {
    requireLease(caller.foundingId());
    return rows.inspectTables(caller);
  }

  @Override
  public void write(Caller caller, Batch batch) throws DatabaseException {
    requireLease(caller.foundingId());
    rows.write(caller, batch);
  }

  @Override
  public void inheritFence(Caller caller, InheritedFence inherited) throws DatabaseException {
    requireLease(caller.foundingId());
    rows.inheritFence(caller, inherited);
  }

  @Override
  public Snapshot openSnapshot(Caller caller, List<Catalog.Table> readTables)
      throws DatabaseException {
    return rows.beginSnapshot(caller, readTables, false);
  }

  @Override
  public Snapshot openView(Caller caller, List<Catalog.Table> readTables) throws DatabaseException {
    return rows.beginSnapshot(caller, readTables, true);
  }

  @Override
  public Runnable checkCatalog(String foundingId, Catalog current, Catalog next)
      throws DatabaseException {
    requireLease(foundingId);
    boolean holdsChangeLock =
        changeSchema(
            session -> {
              boolean isLocked =
                  ViewExclusion.dryRunChange(
                      session,
                      foundingId,
                      () ->
                          new ChangeDryRun(
                                  ClusterTables.open(session, clusterId, foundingId, current))
                              .checkCatalog(current, next));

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
    requireLease(caller.foundingId());
    return runOnPooledSession(
        session -> {
          session.selectCluster(caller.foundingId());
          InternalSchema.lockWithoutWaiting(session);
          fenceCheck.requireIntact(FencingToken.queryBatchNumber(session, caller));
          caller.requireMinCatalogVersion(
              RecordedCatalog.queryVersion(session, caller.foundingId()));
          Map<Integer, String> failures =
              new TableChanges(
                      ClusterTables.open(session, clusterId, caller.foundingId(), caller.catalog()))
                  .applyCatalog(caller.catalog());
          session.commit();
          return failures;
        });
  }

  @Override
  public void waitForStandbys() throws DatabaseException {
    runOnPooledSession(
        session -> {
          Standbys standbys = new Standbys(session);
          standbys.waitForCommits();
          standbys.waitForListedHosts(url);
          return session;
        });
  }

  @Override
  public long readCatalogVersion(String foundingId) throws DatabaseException {
    return runOnPooledSession(session -> RecordedCatalog.queryVersion(session, foundingId));
  }

  @Override
  public List<Integer> listRecordedTableIds(String foundingId) throws DatabaseException {
    return runOnPooledSession(
        session -> {
          session.selectCluster(foundingId);
          return RecordedCatalog.query(session, foundingId).tables().stream()
              .map(RecordedCatalog.StoredTable::id)
              .toList();
        });
  }

  @Override
  public List<String> listTableNames(String foundingId) throws DatabaseException {
    requireLease(foundingId);
    return changeSchema(
        session -> {
          List<String> names = beginAttachment(session, foundingId).listTableNames();
          session.rollBack();
          return names;
        });
  }

  @Override
  public FlushBarrier openFlushBarrier(String foundingId) throws DatabaseException {
    requireLease(foundingId);
    return runOnNewSession(session -> SqlFlushBarrier.open(session, foundingId), _ -> true);
  }

  @Override
  public AttachmentPlan planAttachment(String foundingId, List<String> names)
      throws DatabaseException {
    requireLease(foundingId);
    return changeSchema(
        session -> {
          AttachmentPlan plan =
              new AttachmentPlanner(
                      ClusterTables.open(session, clusterId, foundingId, Catalog.EMPTY), names)
                  .planGroups();
          session.rollBack();
          return plan;
        });
  }

  @Override
  public TableSchema attachTable(
      String foundingId, String name, Map<Integer, Long> minFences, int clusterVersion)
      throws DatabaseException {
    return runAttachment(
        foundingId, minFences, attachment -> attachment.attachTable(name, clusterVersion));
  }

  @Override
  public List<SchemaChange> alterAndAttachTables(
      String foundingId, List<String> names, Map<Integer, Long> minFences, int clusterVersion)
      throws DatabaseException {
    return runAttachment(
        foundingId,
        minFences,
        attachment -> attachment.alterAndAttachTables(names, clusterVersion));
  }

  @Override
  public void cancelAttachment(String foundingId, String name) throws DatabaseException {
    requireLease(foundingId);
    changeSchema(
        session ->
            ViewExclusion.retryWhileLockIsHeld(
                session,
                () -> {
                  beginAttachment(session, foundingId).cancelAttachment(name);
                  session.commit();
                  return name;
                }));
  }

  @Override
  public boolean isTableChanged(String foundingId, Catalog.Table table) throws DatabaseException {
    requireLease(foundingId);
    return changeSchema(
        session -> {
          boolean isChanged = beginAttachment(session, foundingId).isTableChanged(table);
          session.rollBack();
          return isChanged;
        });
  }

  @Override
  public @Nullable String findOutdatingChange(String foundingId, Catalog.Table table)
      throws DatabaseException {
    requireLease(foundingId);
    return changeSchema(
            session -> {
              Optional<String> change =
                  beginAttachment(session, foundingId).findOutdatingChange(table);
              session.rollBack();
              return change;
            })
        .orElse(null);
  }

  @Override
  public void requireDryRunPrivilege(String name) throws DatabaseException {
    TableInspector.requireNone(
        name,
        runOnPooledSession(
            session -> session.queryStrings(TableInspector.MISSING_TEMPORARY_PRIVILEGE)));
  }

  @Override
  public Map<Integer, String> readDefinitionVersions(String foundingId) throws DatabaseException {
    return runOnPooledSession(
        session -> {
          session.selectCluster(foundingId);
          return TableMonitor.queryDefinitionVersions(session, foundingId);
        });
  }

  @Override
  public List<Column> readColumns(String foundingId, String name) throws DatabaseException {
    return runOnPooledSession(
        session -> {
          session.selectCluster(foundingId);
          String schemaName = RecordedCatalog.querySchemaName(session, foundingId);
          return new TableInspector(
                  session, foundingId, SqlSession.qualifyName(schemaName, name), name)
              .readColumns();
        });
  }

  @Override
  public Map<Integer, String> findChangedDefaults(Caller caller, List<Catalog.Table> tables)
      throws DatabaseException {
    return runOnPooledSession(session -> defaults.findChangedColumns(session, caller, tables));
  }

  @Override
  public long reattachTable(
      String foundingId, Catalog catalog, String name, Map<Integer, Long> minFences)
      throws DatabaseException {
    return runAttachment(
        foundingId, minFences, attachment -> attachment.reattachTable(catalog, name));
  }

  @Override
  public void cancelReattachment(String foundingId, String name, long callId)
      throws DatabaseException {
    requireLease(foundingId);
    changeSchema(
        session -> {
          beginAttachment(session, foundingId).cancelReattachment(name, callId);
          session.commit();
          return name;
        });
  }

  private TableAttachment beginAttachment(SqlSession session, String foundingId)
      throws SQLException {
    return new TableAttachment(ClusterTables.open(session, clusterId, foundingId, Catalog.EMPTY));
  }

  private <T> T runAttachment(
      String foundingId, Map<Integer, Long> minFences, AttachmentCall<T> call)
      throws DatabaseException {
    requireLease(foundingId);
    return changeSchema(
        session ->
            ViewExclusion.retryWhileLockIsHeld(
                session,
                () -> {
                  TableAttachment attachment = beginAttachment(session, foundingId);
                  FencingToken.requireMinFences(session, foundingId, minFences);
                  session.replaceTimeoutWithProbes();
                  T result = call.run(attachment);
                  session.commit();
                  return result;
                }));
  }

  /**
   * Removes every cluster whose id {@code clusterIdFilter} accepts, unless it has a {@link
   * PostgresLease}. Drops the tables that it has created, and hands the attached ones back. Fails
   * if the role cannot start a new cluster.
   *
   * @return what was done to each table
   */
  public List<String> dropClusters(Predicate<String> clusterIdFilter) throws DatabaseException {
    return changeSchema(
        session -> {
          session.queryDefaultSchema();
          GuardPublication.requireCreatePrivilege(session);
          List<String> actions = TableChanges.dropClusters(session, clusterIdFilter);
          session.commit();
          return actions;
        });
  }

  @Override
  public void close() {
    viewExclusion.closeSession();
    pool.closeIdleSessions();
    dryRunPool.closeIdleSessions();
  }

  private void requireLease(String foundingId) throws DatabaseException {
    NodeLease current = lease;
    try {
      if (current != null) {
        current.requireHeld(foundingId);
      }
    } catch (TwofoldException e) {
      throw new DatabaseException(e.getError().message(), e);
    }
  }

  long countPooledConnections() {
    return pool.countConnections();
  }

  <T> T runOnPooledSession(SchemaCall<T> call) throws DatabaseException {
    try {
      SqlSession session = pool.acquire();
      try {
        T result = call.run(session);
        pool.release(session);
        return result;
      } catch (SQLException | DatabaseException | RuntimeException e) {
        pool.rollBackAndRelease(session);
        throw e;
      }
    } catch (SQLException e) {
      throw SqlFailures.convertFailure(e);
    } catch (TwofoldException e) {
      throw new DatabaseException(e.getError().message(), e);
    }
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
      throw throwIfPermanent(e);
    }
  }

  /** Throws INVALID if a repetition would fail too, and otherwise returns {@code failure}. */
  private DatabaseException throwIfPermanent(DatabaseException failure) {
    if (failure.getCause() instanceof SQLException cause && SqlFailures.isPermanent(cause)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, getName() + " refuses the change: " + failure.getMessage());
    }
    return failure;
  }

  /** Closes the session unless {@code ownsSession} accepts the result of {@code call}. */
  private <T> T runOnNewSession(SchemaCall<T> call, Predicate<T> ownsSession)
      throws DatabaseException {
    try {
      SqlSession session = pool.openDedicatedSession();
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

      throw SqlFailures.convertFailure(e);
    }
  }
}
