package io.twofold.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupException;
import io.twofold.backup.BackupWriter;
import io.twofold.backup.NodeRestorer;
import io.twofold.checker.restore.Redelivery;
import io.twofold.checker.restore.Transfer;
import io.twofold.checker.restore.TransferData;
import io.twofold.checker.restore.TransferWorkload;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.node.Node;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.ShardRequest.Kind;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.identity.ClusterIdentityFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Backups under load and faults. Set {@code backup.first-seed} and {@code backup.seeds} for more.
 */
class BackupSimulationTest {
  private static final int MAX_TRY_COUNT = 3;

  /** The time for a new leader to read its storage and send one message. */
  private static final int LOAD_REPORT_DELAY_MS = 5;

  @TempDir Path directory;
  private SimulatedWorld world;
  private SimulatedCluster cluster;
  private TransferWorkload workload;
  private int backupCount;
  private Runnable renewIfDue = () -> {};

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("backup.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("backup.seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void backupUnderFaultsIsConsistentOrIncomplete(long seed) throws IOException {
    world = new SimulatedWorld(seed);
    Scenario scenario = Scenario.draw(world.random());
    world.network().setLatencyUs(100, scenario.maxLatencyUs());
    Timeline timeline = startCluster(scenario.config());
    world.setHaltHandler(new Supervisor(cluster, timeline)::onHalt);
    FaultInjector faults = new FaultInjector(cluster, scenario, timeline);

    faults.start();
    delayOpenRequests();
    for (long endMs = world.nowMs() + scenario.durationMs(); world.nowMs() < endMs; ) {
      world.runFor(world.random().nextInt(200));
      tryBackup(world.random().nextInt(8) == 0 ? world.random().nextInt(20) : Integer.MAX_VALUE);
    }
    faults.heal();
    finishWorkload();

    cluster.waitUntil("a backup succeeds", 90_000, () -> tryBackup(Integer.MAX_VALUE).isPresent());
  }

  @Test
  void holdOfACrashedDriverEndsByItself() {
    startCluster(createConfig(3, new ShardCounts(3, 2, 2)));
    int storeAddress = Endpoint.BACKUP.getAddress(new ShardId(Role.ROW, 0));
    Interceptor requests = world.network().record(envelope -> envelope.address() == storeAddress);
    Host driver =
        cluster.hosts().stream()
            .filter(
                host ->
                    !cluster.findLeader(host, new ShardId(Role.ROW, 0)).orElseThrow().equals(host))
            .findFirst()
            .orElseThrow();
    startCut(driver);
    world.runUntil(
        "the probe and then the open request arrive", 1000, () -> requests.messages().size() == 2);

    driver.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(150);

    assertThat(world.getCounter("twofold.backup.lapsed.holds")).isEqualTo(2);
    finishWorkload();
  }

  @Test
  void cutFailsIfAHoldLapsesBeforeTheStoresHaveOpenedTheirViews() {
    startCluster(createConfig(3, new ShardCounts(2, 1, 1)));
    Interceptor coordinatorOpen = holdRequests(Kind.OPEN, new ShardId(Role.COORDINATOR, 1));
    Interceptor storeOpen = holdRequests(Kind.OPEN, new ShardId(Role.ROW, 0));
    CompletableFuture<byte[]> cut = startCut(cluster.hosts().getFirst());

    for (Interceptor delayed : List.of(coordinatorOpen, storeOpen)) {
      world.runUntil("the request is sent", 1000, () -> !delayed.messages().isEmpty());
      world.runFor(100);
      delayed.release();
    }

    assertThatThrownBy(() -> cluster.waitFor("the cut ends", cut))
        .hasMessageContaining("shard coordinator-0: its view has ended");
  }

  /** For all that leader knows, a successor has committed during its hold. */
  @Test
  void cutFailsIfACoordinatorCannotConfirmItsLeadership() {
    startCluster(createConfig(3, new ShardCounts(1, 1, 1)));
    ShardId shard = new ShardId(Role.COORDINATOR, 0);
    Host leader = cluster.findLeader(cluster.hosts().getFirst(), shard).orElseThrow();
    Interceptor release = holdRequests(Kind.RELEASE, shard);
    CompletableFuture<byte[]> cut = startCut(leader);
    world.runUntil("the release is sent", 1000, () -> !release.messages().isEmpty());

    int raftAddress = Endpoint.RAFT.getAddress(shard);
    world
        .network()
        .drop(
            message ->
                message.address() == raftAddress
                    && (message.senderNodeId() == leader.id()
                        || message.receiverNodeId() == leader.id()));
    release.release();

    assertThatThrownBy(() -> cluster.waitFor("the cut ends", cut))
        .hasMessageContaining("shard coordinator-0: its replica did not answer");
  }

  @Test
  void backupSurvivesLeaderChangesDuringItsCopy() throws IOException {
    startCluster(createConfig(3, new ShardCounts(3, 3, 3)));
    world.runFor(500);
    Transfer.Moment start = workload.advanceTime();

    BackupWriter.takeBackup(
        message -> exchange(message, MAX_TRY_COUNT),
        directory,
        Runnable::run,
        this::scheduleRenewals,
        (copiedCount, _) -> {
          world.network().isolate(copiedCount % 3);
          world.runFor(1500);
          world.network().heal();
        });

    assertThat(checkBackup(Backup.open(directory), start)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6000,2", "25000,1", "130000,1"})
  void backupReadsEachSlowPageOnce(long readDurationMs, int shardCount) throws IOException {
    startCluster(
        createConfig(
            3,
            new ShardCounts(1, 1, shardCount),
            Settings.DEFAULTS.with(TopologySettings.DOCUMENT_STORE_SERVERS.key(), "1")));
    world.runFor(500);
    finishWorkload();
    world.runFor(2000);
    cluster.getDocumentDatabase().setSnapshotReadDurationMs(readDurationMs);
    Transfer.Moment start = workload.advanceTime();

    takeBackupThrough(cluster.hosts().getFirst(), 2 * readDurationMs);

    assertThat((workload.advanceTime().timeMs() - start.timeMs()) / readDurationMs)
        .isEqualTo(shardCount);
    assertThat(checkBackup(Backup.open(directory), start)).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a page has two tries of two minutes",
      withExceptions = MultipleFailuresError.class)
  void backupWaitsForAPageOfOverFourMinutes() {
    assertAll(
        () ->
            assertThatCode(() -> backupReadsEachSlowPageOnce(250_000, 1))
                .doesNotThrowAnyException());
  }

  @Test
  void replicaSendsEachSlowPageOnce() throws IOException {
    world = new SimulatedWorld(1);
    Settings settings = Settings.DEFAULTS.with(TopologySettings.DOCUMENT_STORE_SERVERS.key(), "1");
    cluster = new SimulatedCluster(world, createConfig(3, new ShardCounts(1, 1, 1), settings), 2);
    cluster.waitUntilHealthy();
    cluster.changeSchema(new SchemaChange.CreateCollection("trips"));
    Host gateway = cluster.hosts().getFirst();
    String json = "\"text of the only document\"";
    Operation put = new Operation.DocumentPut("trips", "a", json);
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(new Request.OneShot("put", List.of(put)));
    assertThat(cluster.waitFor("the put has a reply", reply).status()).isEqualTo(Status.COMMITTED);
    world.runFor(2000);
    cluster.getDocumentDatabase().setSnapshotReadDurationMs(25_000);
    Interceptor pages =
        world.network().record(message -> new String(message.payload(), ISO_8859_1).contains(json));

    takeBackupThrough(gateway, 50_000);

    assertThat(pages.messages().size()).as("responses with the page").isOne();
  }

  private void takeBackupThrough(Host gateway, long timeoutMs) throws IOException {
    BackupWriter.takeBackup(
        message -> {
          renewIfDue.run();
          CompletableFuture<byte[]> answer =
              gateway.node().cluster().exchangeBackupMessage(message);
          long deadlineMs = world.nowMs() + timeoutMs;
          while (!world.tryRunUntil(1_000, answer::isDone)) {
            assertThat(world.nowMs()).as("the node answers").isLessThan(deadlineMs);
            renewIfDue.run();
          }
          if (answer.isCompletedExceptionally()
              && answer.exceptionNow() instanceof TwofoldException failure) {
            throw failure;
          }
          return answer.join();
        },
        directory,
        Runnable::run,
        this::scheduleRenewals,
        (_, _) -> {});
  }

  @Test
  void clusterRestoredToAnotherShapeAppliesEachResentIdOnce() throws IOException {
    startCluster(createConfig(3, new ShardCounts(2, 3, 2)));
    world.runFor(1000);
    Backup backup = tryBackup(Integer.MAX_VALUE).orElseThrow();
    Set<Integer> included = checkBackup(backup, new Transfer.Moment(0, 0));
    world.runFor(300);
    assertThat(included).isNotEmpty().hasSizeLessThan(finishWorkload());

    startRestoredCluster(backup, createConfig(4, new ShardCounts(3, 2, 5)));
    cluster.waitUntilHealthy();
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.eraseDisk();
      host.machine().start();
      world.runFor(3000);
    }

    SimulatedClient client = new SimulatedClient(cluster, new Timeline(world, null));
    Redelivery.Report report =
        cluster.waitFor("the redelivery ends", Redelivery.checkCluster(workload, client, client));
    assertThat(report.violations()).isEmpty();
    assertThat(report.restored().getNumbers()).isEqualTo(included);
    assertThat(checkBackup(tryBackup(Integer.MAX_VALUE).orElseThrow(), workload.advanceTime()))
        .hasSize(finishWorkload());
  }

  @Test
  void restoredClusterIsUnhealthyUntilItsDocumentsAreInTheDatabase() throws IOException {
    ShardCounts shards = new ShardCounts(1, 1, 2);
    startCluster(createConfig(3, shards));
    world.runFor(1000);
    Backup backup = tryBackup(Integer.MAX_VALUE).orElseThrow();

    startRestoredCluster(
        backup,
        createConfig(
            3, shards, Settings.DEFAULTS.with(TopologySettings.DOCUMENT_STORE_SERVERS.key(), "1")));
    Host observer = cluster.hosts().getFirst();
    ShardId shard = new ShardId(Role.DOCUMENT, 0);
    world.runUntil(
        "the shard has a leader", 30_000, () -> cluster.findLeader(observer, shard).isPresent());

    // The heartbeat that announces a leader precedes its first read of the shard's storage.
    assertNotServing(observer, shard, "a new shard leader is starting");
    world.runFor(LOAD_REPORT_DELAY_MS);
    assertNotServing(observer, shard, "restored documents are being loaded");
    cluster.waitUntilHealthy();
  }

  private static void assertNotServing(Host observer, ShardId shard, String expectedProblem) {
    assertThat(observer.node().cluster().getStatus().join().shards())
        .filteredOn(status -> status.shard().equals(shard))
        .singleElement()
        .matches(status -> !status.isServing())
        .asString()
        .contains(expectedProblem);
  }

  private Interceptor holdRequests(Kind kind, ShardId shard) {
    return world
        .network()
        .hold(
            message -> {
              if (message.address() != Endpoint.BACKUP.getAddress(shard)) {
                return false;
              }
              ByteReader reader = message.openReader();
              reader.readVarint();
              reader.readLong();
              return reader.readEnum(Kind.values()) == kind;
            });
  }

  private static CompletableFuture<byte[]> startCut(Host driver) {
    return driver.node().cluster().exchangeBackupMessage(new DriverRequest.TakeCut().toBytes());
  }

  private Timeline startCluster(ClusterConfig config) {
    if (world == null) {
      world = new SimulatedWorld(1);
    }
    Timeline timeline = new Timeline(world, null);
    cluster = new SimulatedCluster(world, config, 2);
    cluster.waitUntilHealthy();
    TransferWorkload.SCHEMA.forEach(cluster::changeSchema);
    SimulatedClient client = new SimulatedClient(cluster, timeline);
    workload = new TransferWorkload(client, client, world.random().nextLong(), 40);
    cluster.waitFor("the accounts exist", workload.start());
    return timeline;
  }

  private int finishWorkload() {
    return cluster.waitFor("every transfer has committed", workload.finish());
  }

  /** Checks a backup that began at {@code start}, and returns the numbers of its transfers. */
  private Set<Integer> checkBackup(Backup backup, Transfer.Moment start) throws IOException {
    TransferData data = new TransferData();
    Map<String, Status> outcomes = new HashMap<>();
    backup.readRows(data::addRow);
    backup.readDocuments(data::addDocument);
    backup.readOutcomes((id, outcome) -> outcomes.put(id, OutcomeImport.decodeStatus(outcome)));
    assertThat(workload.findPrefixViolations(data)).isEmpty();
    assertThat(workload.findOmissions(data, start)).isEmpty();
    assertThat(workload.findOutcomeViolations(data, outcomes)).isEmpty();
    return data.getNumbers();
  }

  /** Delays each OPEN of the first coordinator shard by up to 100 ms. */
  private void delayOpenRequests() {
    Interceptor requests = holdRequests(Kind.OPEN, new ShardId(Role.COORDINATOR, 0));
    world.schedule(
        world.random().nextInt(1, 100),
        () -> {
          requests.release();
          delayOpenRequests();
        });
  }

  private void startRestoredCluster(Backup backup, ClusterConfig config) throws IOException {
    world = new SimulatedWorld(2);
    cluster = new SimulatedCluster(world, config, 1);
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.eraseDisk();
      NodeRestorer.restoreNode(backup, config, host.id(), host.engine());
      new ClusterIdentityFile(host.machine().disk(), config, Node.SHARED_SETTINGS, host.id())
          .recordRestore(backup.getManifest().computeId());
    }
    cluster.hosts().forEach(host -> host.machine().start());
  }

  /** Takes and checks a backup whose client vanishes after {@code messageLimit} messages. */
  private Optional<Backup> tryBackup(int messageLimit) {
    Path output = directory.resolve("backup-" + backupCount++);
    Transfer.Moment start = workload.advanceTime();
    AtomicInteger messageCount = new AtomicInteger();
    UnaryOperator<byte[]> transport =
        message ->
            exchange(message, messageCount.incrementAndGet() > messageLimit ? 0 : MAX_TRY_COUNT);
    try {
      BackupWriter.takeBackup(
          transport, output, Runnable::run, this::scheduleRenewals, (_, _) -> {});
      Backup backup = Backup.open(output);
      checkBackup(backup, start);
      return Optional.of(backup);
    } catch (TwofoldException | BackupException e) {
      assertThatThrownBy(() -> Backup.open(output)).hasMessageContaining("is incomplete");
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A renewal runs the world, so it takes place between two exchanges and not in a timer. */
  private Cancellable scheduleRenewals(long intervalMs, Runnable task) {
    AtomicLong dueMs = new AtomicLong(world.nowMs() + intervalMs);
    renewIfDue =
        () -> {
          if (world.nowMs() >= dueMs.get()) {
            dueMs.set(Long.MAX_VALUE);
            task.run();
            dueMs.set(world.nowMs() + intervalMs);
          }
        };
    return () -> renewIfDue = () -> {};
  }

  private byte[] exchange(byte[] message, int tryCount) {
    renewIfDue.run();
    for (int i = 0; i < tryCount && !cluster.listGateways().isEmpty(); i++) {
      List<Host> gateways = cluster.listGateways();
      Host gateway = gateways.get(world.random().nextInt(gateways.size()));
      CompletableFuture<byte[]> answer = gateway.node().cluster().exchangeBackupMessage(message);
      try {
        if (world.tryRunUntil(1000, answer::isDone)) {
          return answer.join();
        }
      } catch (CompletionException e) {
        assertThat(e).hasCauseInstanceOf(TwofoldException.class);
      }
    }
    throw TwofoldException.unavailable("no node answered");
  }

  private static ClusterConfig createConfig(int nodeCount, ShardCounts shards) {
    return createConfig(nodeCount, shards, Settings.DEFAULTS);
  }

  private static ClusterConfig createConfig(int nodeCount, ShardCounts shards, Settings settings) {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    return SimulatedCluster.createConfig(
        Collections.nCopies(nodeCount, roles),
        shards,
        3,
        settings.with("log_retention_size", "256KiB").with("disk_reserve", "16KiB"));
  }
}
