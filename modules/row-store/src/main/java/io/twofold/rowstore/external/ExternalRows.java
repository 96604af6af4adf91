package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.InheritedMemory;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.ExternalStore;
import io.twofold.replication.external.FenceAccess;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.rowstore.RowStore;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A node's row databases. Shard {@code i} uses server {@code i} modulo their count. Thread-safe.
 */
public final class ExternalRows implements ExternalStore {
  private static final int CATALOG_POLL_INTERVAL_MS = 20;
  private static final int CATALOG_WAIT_TIMEOUT_MS = 3_000;

  private final ClusterContext context;
  private final RowStore rowStore;
  private final Supplier<String> foundingId;
  private final DatabaseMonitor monitor;
  private final List<DatabaseWorkers> servers;
  private final DirtyMemory dirtyMemory;
  private final Executor schemaWorker;

  /** Separate, because an attachment's scan has no time limit. */
  private final Executor attachmentWorker;

  private final EventLoop timerLoop;
  private final SequenceClient sequences;

  private interface SchemaCall {
    void run(RowDatabase database) throws DatabaseException;
  }

  private interface AttachmentCall<T> {
    T run(RowDatabase database, Map<Integer, Long> minFences) throws DatabaseException;
  }

  /** {@code foundingId} tells this cluster's tables and fences from those of any other. */
  public ExternalRows(
      NodeRuntime runtime,
      ClusterContext context,
      List<RowDatabase> databases,
      Supplier<String> foundingId,
      DatabaseMonitor monitor) {
    this.context = context;
    this.rowStore = new RowStore(context);
    this.foundingId = foundingId;
    this.monitor = monitor;
    this.servers =
        databases.stream()
            .map(database -> DatabaseWorkers.create(runtime, context.budgets(), database))
            .toList();
    this.dirtyMemory = new DirtyMemory(context);
    this.schemaWorker = runtime.createWorker("row-database-schema", 1);
    this.attachmentWorker = runtime.createWorker("row-database-attachment", 1);
    this.timerLoop = runtime.loops().getFirst();
    this.sequences = new SequenceClient(timerLoop, context);
  }

  /**
   * Returns the service of a row shard whose replica runs on {@code loop}. It starts {@code views}
   * with a store that includes the external rows.
   */
  public LeaderService createService(EventLoop loop, LeaderService views) {
    return store -> {
      OldestWriteTime oldestWrite = new OldestWriteTime(store, DirtySet.OLDEST_WRITE_KEY);
      oldestWrite.recover(
          () ->
              store.get(
                  FlushState.KEY,
                  stored ->
                      startWithCatalog(
                          store, loop, views, FlushState.decode(stored), oldestWrite)));
    };
  }

  @Override
  public CompletableFuture<?> checkCatalog(Catalog current, Catalog next) {
    return prepareChange(current, next, CompletableFuture.allOf());
  }

  @Override
  public CompletableFuture<?> prepareChange(
      Catalog current, Catalog next, CompletableFuture<?> changeEnd) {
    return current.tables().equals(next.tables())
        ? CompletableFuture.completedFuture(next)
        : CompletableFuture.allOf(
            servers.stream()
                .map(server -> prepareServer(server, current, next, changeEnd))
                .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> prepareServer(
      DatabaseWorkers server, Catalog current, Catalog next, CompletableFuture<?> changeEnd) {
    RowDatabase database = server.database();
    return submit(
            database, () -> database.checkCatalog(foundingId.get(), current, next), schemaWorker)
        .thenAccept(
            endChange -> {
              // Another change can occupy schemaWorker while it waits for a lock.
              var _ = changeEnd.thenRunAsync(endChange, server.prober());
            });
  }

  /** Only waits for the shard leaders, since a coordinator cannot check a fence (R33). */
  @Override
  public CompletableFuture<?> applyCatalog(Catalog catalog) {
    return CompletableFuture.allOf(
        servers.stream()
            .filter(server -> !listShardIndexes(server).isEmpty())
            .map(server -> waitForCatalog(server, catalog.version()))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Boolean> isChanged(Catalog catalog, String name) {
    AtomicBoolean isChanged = new AtomicBoolean();
    return callServers(
            database -> {
              if (database.isTableChanged(foundingId.get(), catalog.getTable(name))) {
                isChanged.set(true);
              }
            })
        .thenApply(_ -> isChanged.get());
  }

  /**
   * See {@link RowDatabase#findOutdatingChange}. Completes with a change only once every shard has
   * inspected the table, and so refuses its writes.
   */
  public CompletableFuture<Optional<String>> findOutdatingChange(Catalog.Table table) {
    Set<String> changes = ConcurrentHashMap.newKeySet();
    return callServers(
            database ->
                Optional.ofNullable(database.findOutdatingChange(foundingId.get(), table))
                    .ifPresent(changes::add))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    servers.stream()
                        .filter(_ -> !changes.isEmpty())
                        .map(this::confirmFences)
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(_ -> changes.stream().sorted().findFirst());
  }

  /** If one server refuses the table as INVALID, the others reopen it to its owner. */
  @Override
  public CompletableFuture<?> reattach(Catalog catalog, String name) {
    Map<RowDatabase, Map<Integer, Long>> minFences = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            servers.stream()
                .map(
                    server ->
                        confirmFences(server)
                            .thenAccept(fences -> minFences.put(server.database(), fences)))
                .toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(() -> reattachOnServers(catalog, name, minFences), attachmentWorker);
  }

  private CompletableFuture<Map<Integer, Long>> confirmFences(DatabaseWorkers server) {
    return new FenceConfirmation(server, foundingId.get(), listShardIndexes(server), timerLoop)
        .confirmFences();
  }

  /** Is empty for a server beyond the number of founding shards. */
  private List<Integer> listShardIndexes(DatabaseWorkers server) {
    return context
        .getShardMap()
        .listShardIndexesOnServer(Role.ROW, servers.indexOf(server), servers.size());
  }

  /**
   * Overlapping requests share a guard, which only its last user cancels. A refused request has
   * used only the servers before the refusing one, and did so before a successful request passed
   * that one. So the second round of a successful request makes it the later user of each guard, or
   * installs the guard again.
   */
  private void reattachOnServers(
      Catalog catalog, String name, Map<RowDatabase, Map<Integer, Long>> minFences) {
    List<RowDatabase> databases = servers.stream().map(DatabaseWorkers::database).toList();
    Map<RowDatabase, Long> callIds = new LinkedHashMap<>();
    try {
      for (List<RowDatabase> round :
          List.of(databases, databases.subList(0, databases.size() - 1))) {
        for (RowDatabase database : round) {
          callIds.put(
              database,
              runCall(
                  database,
                  () ->
                      database.reattachTable(
                          foundingId.get(),
                          catalog,
                          name,
                          requireNonNull(minFences.get(database)))));
        }
      }
    } catch (TwofoldException e) {
      if (e.getStatus() == Status.INVALID) {
        callIds.forEach(
            (database, callId) ->
                runCall(
                    database,
                    () -> {
                      database.cancelReattachment(foundingId.get(), name, callId);
                      return database;
                    }));
      }
      throw e;
    }
  }

  @Override
  public CompletableFuture<SchemaChange> attach(String name) {
    return callAfterFenceCheck(
        name,
        (database, minFences) ->
            new SchemaChange.CreateTable(
                database.attachTable(
                    foundingId.get(), name, minFences, timerLoop.getClusterVersion())));
  }

  /** See {@link RowDatabase#alterAndAttachTables}. */
  public CompletableFuture<List<SchemaChange>> alterAndAttachTables(List<String> names) {
    return callAfterFenceCheck(
        names.getFirst(),
        (database, minFences) ->
            database.alterAndAttachTables(
                foundingId.get(), names, minFences, timerLoop.getClusterVersion()));
  }

  public CompletableFuture<AttachmentPlan> planAttachment(List<String> names) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(new AttachmentPlan(List.of()));
    }
    RowDatabase database = getOnlyServer("attach table " + names.getFirst()).database();
    return submit(database, () -> database.planAttachment(foundingId.get(), names));
  }

  /** See {@link RowDatabase#readColumns}. Only a cluster with one server attaches tables. */
  public CompletableFuture<List<Column>> readColumns(String name) {
    RowDatabase database = servers.getFirst().database();
    return submit(database, () -> database.readColumns(foundingId.get(), name));
  }

  /** See {@link RowDatabase#requireDryRunPrivilege}. */
  public CompletableFuture<?> requireDryRunPrivilege(String name) {
    return callServers(database -> database.requireDryRunPrivilege(name));
  }

  /** See {@link RowDatabase#readDefinitionVersions}. */
  public CompletableFuture<Map<Integer, String>> readDefinitionVersions() {
    RowDatabase database = servers.getFirst().database();
    return submit(database, () -> database.readDefinitionVersions(foundingId.get()));
  }

  public CompletableFuture<List<Long>> fetchNextValues(SequenceRequest request) {
    if (Feature.LOGGED_SEQUENCES.isEnabledAt(timerLoop.getClusterVersion())) {
      return sequences.fetchNextValues(request);
    }
    DatabaseWorkers server = servers.getFirst();
    RowDatabase database = server.database();
    return submit(
        database,
        () -> database.fetchNextValues(foundingId.get(), request, Map.of()).values(),
        server.dryRunners());
  }

  private <T> CompletableFuture<T> callAfterFenceCheck(String name, AttachmentCall<T> call) {
    return CompletableFuture.completedFuture("attach table " + name)
        .thenApply(this::getOnlyServer)
        .thenCompose(
            server ->
                waitForStandbys()
                    .thenCompose(_ -> confirmFences(server))
                    .thenCompose(
                        minFences ->
                            submit(
                                server.database(), () -> call.run(server.database(), minFences))));
  }

  private DatabaseWorkers getOnlyServer(String action) {
    if (servers.size() > 1) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot %s: this cluster spreads rows over %d servers by a hash of their keys; import the rows instead"
              .formatted(action, servers.size()));
    }
    return servers.getFirst();
  }

  @Override
  public CompletableFuture<?> cancelAttachment(String name) {
    return callServers(database -> database.cancelAttachment(foundingId.get(), name));
  }

  /** A shard stops on a standby that lacks an attachment or the start of a detachment (R50). */
  public CompletableFuture<?> waitForStandbys() {
    return callServers(RowDatabase::waitForStandbys);
  }

  /** A table cannot be taken over from several servers. */
  @Override
  public CompletableFuture<List<String>> listAttachableNames() {
    RowDatabase database = servers.getFirst().database();
    return servers.size() > 1
        ? CompletableFuture.completedFuture(List.of())
        : submit(database, () -> database.listTableNames(foundingId.get()));
  }

  /** Only checks that a shard leader has removed the guards. */
  @Override
  public CompletableFuture<?> finishDetachments(Catalog catalog) {
    return callServers(
        database -> {
          if (database.listRecordedTableIds(foundingId.get()).stream()
              .anyMatch(catalog::isDetached)) {
            throw new DatabaseException(
                "the removal of a detached table's guard is pending; 'status' names the cause",
                null);
          }
        });
  }

  @Override
  public CompletableFuture<?> probeDatabase(ShardId shard) {
    DatabaseWorkers server = getServer(shard);
    return submit(
        server.database(),
        () -> server.database().readCatalogVersion(foundingId.get()),
        server.prober());
  }

  private DatabaseWorkers getServer(ShardId shard) {
    return servers.get(context.getShardMap().getServerIndex(shard, servers.size()));
  }

  public FenceAccess getFences() {
    return new RowFences(this::readFence);
  }

  private CompletableFuture<Long> readFence(ShardId shard) {
    DatabaseWorkers server = getServer(shard);
    return submit(
        server.database(),
        () -> {
          try (RowDatabase.FlushBarrier barrier =
              server.database().openFlushBarrier(foundingId.get())) {
            return barrier.readFences().getOrDefault(shard.index(), 0L);
          }
        },
        server.prober());
  }

  @Override
  public void close() {
    servers.forEach(server -> server.database().close());
  }

  /** Waits for a catalog that can decode the shard's rows. */
  private void startWithCatalog(
      ReplicatedStore store,
      EventLoop loop,
      LeaderService views,
      FlushState state,
      OldestWriteTime oldestWrite) {
    if (context.catalog().get().version() < state.catalogVersion()) {
      store
          .loop()
          .schedule(
              CATALOG_POLL_INTERVAL_MS,
              () -> startWithCatalog(store, loop, views, state, oldestWrite));
      return;
    }
    long windowMs = context.settings().get(ExternalRowSettings.REPLAY_WINDOW);
    store.get(
        RetainedBatches.STATE_KEY,
        stored ->
            startShard(
                store,
                loop,
                views,
                state,
                new RetainedBatches(store, windowMs, stored, state.clearedNumber()),
                oldestWrite));
  }

  private void startShard(
      ReplicatedStore store,
      EventLoop loop,
      LeaderService views,
      FlushState state,
      RetainedBatches retainedBatches,
      OldestWriteTime oldestWrite) {
    DatabaseWorkers server = getServer(store.shard());
    DatabaseLink link =
        new DatabaseLink(
            server, foundingId.get(), store.shard(), context.getShardMap(), context, loop);
    InheritedMemory inherited = new InheritedMemory(store, context.budgets());
    inherited.scanRecords(
        DirtySet.FIRST_KEY,
        DirtySet.END_KEY,
        records -> {
          ExternalRowStore rows =
              new ExternalRowStore(
                  store, link, monitor, state, retainedBatches, records, oldestWrite, dirtyMemory);
          records.forEach(row -> inherited.addBytes(row.value().length));
          inherited.holdUntilFlushed(rows::getDirtyBytes);
          rows.start(
              () -> {
                rowStore.start(rows, rows);
                views.start(rows);
              });
        });
  }

  private CompletableFuture<?> waitForCatalog(DatabaseWorkers server, long version) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    Runnable onTimeout =
        () ->
            result.completeExceptionally(
                TwofoldException.unavailable(
                    "%s has not reached catalog version %d"
                        .formatted(server.database().getName(), version)));
    timerLoop.execute(() -> timerLoop.schedule(CATALOG_WAIT_TIMEOUT_MS, onTimeout));
    pollCatalogVersion(server, version, result);
    return result;
  }

  private void pollCatalogVersion(
      DatabaseWorkers server, long version, CompletableFuture<Long> result) {
    Runnable retry = () -> pollCatalogVersion(server, version, result);
    server
        .scanners()
        .execute(
            () -> {
              if (result.isDone() || hasCatalogVersion(server.database(), version)) {
                result.complete(version);
              } else {
                timerLoop.execute(() -> timerLoop.schedule(CATALOG_POLL_INTERVAL_MS, retry));
              }
            });
  }

  private boolean hasCatalogVersion(RowDatabase database, long version) {
    try {
      return database.readCatalogVersion(foundingId.get()) >= version;
    } catch (DatabaseException _) {
      // The shard leaders report the failure.
      return false;
    }
  }

  private CompletableFuture<Void> callServers(SchemaCall call) {
    return CompletableFuture.allOf(
        servers.stream()
            .map(DatabaseWorkers::database)
            .map(
                database ->
                    submit(
                        database,
                        () -> {
                          call.run(database);
                          return database;
                        }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private <T> CompletableFuture<T> submit(RowDatabase database, DatabaseLink.Call<T> call) {
    return submit(database, call, attachmentWorker);
  }

  private static <T> CompletableFuture<T> submit(
      RowDatabase database, DatabaseLink.Call<T> call, Executor worker) {
    return CompletableFuture.supplyAsync(() -> runCall(database, call), worker);
  }

  private static <T> T runCall(RowDatabase database, DatabaseLink.Call<T> call) {
    try {
      return call.run();
    } catch (DatabaseException e) {
      throw TwofoldException.unavailable(
          "cannot use " + database.getName() + ": " + e.getMessage());
    }
  }
}
