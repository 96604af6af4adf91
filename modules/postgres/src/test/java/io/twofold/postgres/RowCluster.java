package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupWriter;
import io.twofold.backup.NodeRestorer;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.Node;
import io.twofold.replication.Endpoint;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.ClusterIdentityFile;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Three simulated nodes with three row shards. Their workers may call real servers. */
final class RowCluster implements AutoCloseable {
  final SimulatedWorld world;
  final SimulatedCluster cluster;
  private final List<RowDatabase> databases;
  private int transactionCount;

  /** Runs once, between a schema change's dry run and the commit of its catalog. */
  Runnable afterNextDryRun = () -> {};

  /** Gets the name of each method of a {@link RowDatabase} before it runs. */
  Consumer<String> beforeCall = _ -> {};

  /** Gets the name of each method of a {@link RowDatabase} that has returned. */
  Consumer<String> afterCall = _ -> {};

  /**
   * Whether each call that reads rows fails as it does during a schema change, so that it is
   * retried.
   */
  boolean areReadsDeferred;

  int deferredReadCount;

  /** Replaces the result of a named method of a {@link RowDatabase}. */
  BiFunction<String, Object, Object> resultMapper = (_, result) -> result;

  private RowCluster(long seed, int serverCount, List<String> urls, Settings settings) {
    world = new SimulatedWorld(seed);
    databases = urls.stream().map(this::openDatabase).toList();
    ClusterConfig config =
        SimulatedCluster.createConfig(
            Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
            new ShardCounts(1, 3, 1),
            3,
            settings
                .with("log_retention_size", "4MiB")
                .with("disk_reserve", "16KiB")
                .with("row_store_servers", String.valueOf(serverCount)));
    cluster =
        urls.isEmpty()
            ? new SimulatedCluster(world, config, 1)
            : new SimulatedCluster(world, config, 1, new ExternalDatabases(databases, null));
  }

  private RowDatabase openDatabase(String url) {
    RowDatabase database = new PostgresDatabase(url, "test");
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (areReadsDeferred
              && List.of("read", "openSnapshot").contains(method.getName())
              && !((List<?>) arguments[1]).isEmpty()) {
            deferredReadCount++;
            throw DatabaseException.ofPendingChange(
                "t", database.read((RowDatabase.Caller) arguments[0], List.of()).fence());
          }
          try {
            beforeCall.accept(method.getName());
            Object result =
                resultMapper.apply(method.getName(), method.invoke(database, arguments));
            afterCall.accept(method.getName());
            if (method.getName().equals("checkCatalog")) {
              runAfterDryRun((Runnable) result);
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (RowDatabase)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {RowDatabase.class}, handler);
  }

  /** A dry run that throws holds no lock, since its caller gets no {@code endChange}. */
  private void runAfterDryRun(Runnable endChange) {
    try {
      afterNextDryRun.run();
    } catch (RuntimeException e) {
      endChange.run();
      throw e;
    }
    afterNextDryRun = () -> {};
  }

  /** Creates a cluster on PostgreSQL databases. It runs once its world does. */
  static RowCluster createOnPostgres(long seed, String... urls) {
    return new RowCluster(seed, urls.length, List.of(urls), Settings.DEFAULTS);
  }

  static RowCluster createWithSetting(String url, String name, String value) {
    return new RowCluster(1, 1, List.of(url), Settings.DEFAULTS.with(name, value));
  }

  /** Creates a cluster whose flushed rows expire within two seconds. */
  static RowCluster createWithoutReplay(String url) {
    return new RowCluster(
        1, 1, List.of(url), Settings.DEFAULTS.with("database_replay_window", "0s"));
  }

  /** Creates a cluster on simulated databases, or on the built-in store if there is none. */
  static RowCluster createSimulated(long seed, int serverCount) {
    return new RowCluster(seed, serverCount, List.of(), Settings.DEFAULTS);
  }

  ClusterService getService() {
    return cluster.hosts().getFirst().node().cluster();
  }

  Catalog changeSchema(SchemaChange change) {
    cluster.waitUntilHealthy();
    world.runFor(300);
    return waitForChange(change);
  }

  Catalog waitForChange(SchemaChange change) {
    return cluster.waitFor("the schema changes", getService().changeSchema(change));
  }

  /** Runs {@code change} to its end, with {@code action} after its call of {@code methodName}. */
  CompletableFuture<Catalog> changeSchemaWithPause(
      SchemaChange change, String methodName, Runnable action) {
    Host gateway = cluster.hosts().getLast();
    CompletableFuture<Interceptor> pause = new CompletableFuture<>();
    afterCall =
        name -> {
          if (name.equals(methodName) && !pause.isDone()) {
            pause.complete(
                world
                    .network()
                    .hold(
                        envelope ->
                            envelope.senderNodeId() == gateway.id()
                                && envelope.address()
                                    == Endpoint.METADATA.getAddress(ShardId.METADATA)));
          }
        };
    CompletableFuture<Catalog> reply =
        gateway
            .node()
            .cluster()
            .changeSchema(
                change, cluster.waitFor("a token is issued", getService().issueChangeToken()));
    Interceptor requests = cluster.waitFor("the change pauses", pause);
    action.run();
    assertThat(reply).isNotDone();
    requests.release();
    cluster.waitUntil("the change ends", 10_000, reply::isDone);
    return reply;
  }

  Reply execute(List<? extends Operation> operations) {
    String id = "transaction-" + world.nowUs() + "-" + transactionCount++;
    return submit(new Request.OneShot(id, List.copyOf(operations), 5_000));
  }

  Reply submit(Request request) {
    return cluster.waitFor("a reply arrives", submitAsync(request));
  }

  CompletableFuture<Reply> submitAsync(Request request) {
    return cluster.hosts().getFirst().node().transactions().submit(request);
  }

  /** Returns the result of the first operation. */
  Result commit(Operation... operations) {
    Reply reply = execute(List.of(operations));
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    return reply.results().getFirst();
  }

  /** Returns the rows of all pages. */
  List<Map<String, Value>> scan(
      String table,
      Map<String, Value> key,
      Map<String, Value> from,
      Map<String, Value> to,
      int limit,
      boolean isReversed) {
    List<Map<String, Value>> rows = new ArrayList<>();
    String cursor = null;
    do {
      Result.Rows page =
          (Result.Rows)
              commit(new Operation.RowScan(table, key, from, to, limit, cursor, isReversed));
      rows.addAll(page.rows());
      cursor = page.cursor();
    } while (cursor != null);
    return rows;
  }

  List<Map<String, Value>> scanTable(String table) {
    return scan(table, Map.of(), Map.of(), Map.of(), Limits.MAX_SCAN_ROWS, false);
  }

  List<ClusterStatus.DatabaseState> listDatabases() {
    return getService().getStatus().join().listDatabases();
  }

  void waitUntilFlushed() {
    world.runFor(300);
    cluster.waitUntil(
        "every row is flushed",
        10_000,
        () -> listDatabases().stream().allMatch(database -> database.unflushedCount() == 0));
  }

  /** Empties the caches. */
  void restartNodes() {
    restartNodes(() -> {});
    cluster.waitUntilHealthy();
  }

  void restartNodes(Runnable whileStopped) {
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    close();
    whileStopped.run();
    cluster.hosts().forEach(host -> host.machine().start());
  }

  Backup takeBackup(Path directory, Runnable beforeEachMessage) throws IOException {
    UnaryOperator<byte[]> transport =
        message -> {
          beforeEachMessage.run();
          return cluster.waitFor("the node answers", getService().exchangeBackupMessage(message));
        };
    BackupWriter.takeBackup(transport, directory, Runnable::run, (_, _) -> () -> {}, (_, _) -> {});
    return Backup.open(directory);
  }

  /** Seeds a cluster that has not run yet. */
  void restore(Backup backup) throws IOException {
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.eraseDisk();
      NodeRestorer.restoreNode(backup, cluster.config(), host.id(), host.engine());
      new ClusterIdentityFile(
              host.machine().disk(), cluster.config(), Node.SHARED_SETTINGS, host.id())
          .recordRestore(backup.getManifest().computeId());
    }
    cluster.hosts().forEach(host -> host.machine().start());
    cluster.waitUntilHealthy();
  }

  @Override
  public void close() {
    databases.forEach(RowDatabase::close);
  }
}
