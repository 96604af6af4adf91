package io.twofold.simulator;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.ClusterArchive;
import io.twofold.archive.PolledJob;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.restore.PointReader;
import io.twofold.archive.restore.PointRestorer;
import io.twofold.archive.restore.ShardRestorer;
import io.twofold.checker.restore.Redelivery;
import io.twofold.checker.restore.TransferData;
import io.twofold.checker.restore.TransferWorkload;
import io.twofold.document.cold.SegmentReader;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.ArchiveService;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.node.Node;
import io.twofold.objectstore.StoreUrl;
import io.twofold.raft.log.LogSettings;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.memory.SlabPool;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.ClusterIdentityFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Archives a cluster under a {@link TransferWorkload}, and checks restores of its points. */
final class ArchiveTrial {
  static final String URL = "/archive";

  private static final int MAX_THINK_TIME_MS = 300;
  private static final int MAX_STORE_FAULT_MS = 1_500;
  private static final int POINT_TIMEOUT_MS = 30_000;
  private static final int MEMTABLE_BYTES = 96 << 10;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final SimulatedObjectStore store;
  private final Timeline timeline;
  private final Choices choices;
  private final TransferWorkload workload;
  private boolean isHealed;

  /** Starts the workload and the archive. */
  ArchiveTrial(SimulatedCluster cluster, Timeline timeline, String retention) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.store = cluster.getObjectStore();
    this.timeline = timeline;
    this.choices = new Choices(world.random());
    SimulatedClient client = new SimulatedClient(cluster, timeline);
    workload = new TransferWorkload(client, client, world.random().nextLong(), MAX_THINK_TIME_MS);
    TransferWorkload.SCHEMA.forEach(cluster::changeSchema);
    callArchive(archive -> archive.startArchive(URL, retention, null));
    var _ = workload.start();
  }

  /** Starts a trial with faults of the store in half of the seeds that can have an archive. */
  static Optional<ArchiveTrial> startAtRandom(SimulatedCluster cluster, Timeline timeline) {
    Choices choices = new Choices(cluster.world().random());
    if (ClusterArchive.hasExternalDatabases(cluster.config().settings())
        || choices.random().nextBoolean()) {
      return Optional.empty();
    }
    timeline.count("archive.started");
    ArchiveTrial trial =
        new ArchiveTrial(cluster, timeline, choices.pick(List.of("2s", "14d", "14d")));
    trial.scheduleStoreFault();
    return Optional.of(trial);
  }

  TransferWorkload getWorkload() {
    return workload;
  }

  /** Heals the store, and lets the clients finish. */
  void endFaults() {
    isHealed = true;
    store.setCondition(SimulatedObjectStore.Condition.HEALTHY);
    var _ = workload.finish();
  }

  /** Demands a point with every transfer, a sound archive, and two correct restores. */
  void checkArchive() {
    cluster.waitFor("every transfer has committed", workload.finish());
    // The cut of the first may precede the last commit.
    awaitNextPoint();
    RestorePoint latest = awaitNextPoint();
    requireNoViolations(workload.findOmissions(checkRestore(latest), workload.advanceTime()));
    long firstNumber = readArchive(archive -> archive.findFirstPointNumber().orElseThrow());
    long number = choices.random().nextLong(firstNumber, latest.number() + 1);
    checkRestore(readArchive(archive -> archive.readPoint(number)));
    requireNoViolations(
        Stream.generate(() -> callArchive(archive -> archive.pollVerification("trial", true)))
            .limit(POINT_TIMEOUT_MS / PolledJob.POLL_TIMEOUT_MS)
            .filter(ArchiveVerification::complete)
            .findFirst()
            .orElseThrow()
            .problems());
  }

  RestorePoint awaitNextPoint() {
    long number = findLastPointNumber();
    cluster.waitUntil(
        "the archive has a new point", POINT_TIMEOUT_MS, () -> findLastPointNumber() > number);
    return readArchive(archive -> archive.readPoint(findLastPointNumber()));
  }

  /** Restores a point to a random layout, checks it with a redelivery, and returns what it held. */
  TransferData checkRestore(RestorePoint point) {
    timeline.log("RESTORE %s", point);
    timeline.count("archive.restores");
    SimulatedCluster restored = startRestoredCluster(point, drawConfig(point));
    SimulatedClient client = new SimulatedClient(restored, new Timeline(restored.world(), null));
    readArchive(archive -> checkExport(archive, point, restored, client));
    CompletableFuture<Redelivery.Report> report = Redelivery.checkCluster(workload, client, client);
    restored.world().runUntil("the redelivery has ended", 10L * POINT_TIMEOUT_MS, report::isDone);
    requireNoViolations(report.join().violations());
    restored.waitUntil(
        "no attempt stays prepared",
        POINT_TIMEOUT_MS,
        () -> restored.sumGauge("twofold.prepared.attempts") == 0);
    return report.join().restored();
  }

  private RestorePoint checkExport(
      Archive archive, RestorePoint point, SimulatedCluster restored, SimulatedClient client)
      throws IOException {
    ShardRestorer restorer =
        new ShardRestorer(
            archive,
            new SlabPool(Runnable::run),
            MemoryPlan.createSimulated(Settings.DEFAULTS),
            MEMTABLE_BYTES,
            _ -> {});
    new ExportCheck(
            new PointReader(restorer, point, new MemoryStorageEngine()),
            new SegmentReader(store),
            restored,
            client)
        .checkStores(
            TransferWorkload.SCHEMA.stream()
                .map(change -> change.findStore().orElseThrow())
                .toList());
    return point;
  }

  /** Repeats a call through random gateways until it succeeds. */
  <T> T callArchive(Function<ArchiveService, CompletableFuture<T>> call) {
    long deadlineMs = world.nowMs() + POINT_TIMEOUT_MS;
    while (true) {
      CompletableFuture<T> result =
          call.apply(choices.pick(cluster.listGateways()).node().cluster().getArchive());
      world.runUntil("a call of the archive ends", POINT_TIMEOUT_MS, result::isDone);
      if (!result.isCompletedExceptionally() || world.nowMs() > deadlineMs) {
        return result.join();
      }
      world.runFor(100);
    }
  }

  interface ArchiveReader<T> {
    T readFrom(Archive archive) throws IOException;
  }

  <T> T readArchive(ArchiveReader<T> reader) {
    try {
      return reader.readFrom(Archive.open(store, StoreUrl.parse(URL)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long findLastPointNumber() {
    return readArchive(archive -> archive.findLastPointNumber().orElse(0));
  }

  private void scheduleStoreFault() {
    world.schedule(
        world.random().nextInt(MAX_STORE_FAULT_MS),
        () -> {
          if (!isHealed) {
            SimulatedObjectStore.Condition condition =
                world.random().nextBoolean()
                    ? SimulatedObjectStore.Condition.HEALTHY
                    : choices.pick(List.of(SimulatedObjectStore.Condition.values()));
            timeline.log("the object store is %s", condition);
            store.setCondition(condition);
            scheduleStoreFault();
          }
        });
  }

  private ClusterConfig drawConfig(RestorePoint point) {
    boolean hasColdTier =
        readArchive(archive -> archive.readCatalog(point)).tiering().url() != null;
    List<String> placements = hasColdTier ? List.of("store") : List.of("store", "coordinator");
    int replicaCount = choices.pick(1, 1, 3, 3, 5);
    Settings settings =
        Settings.DEFAULTS
            .with(LogSettings.RETENTION_SIZE.key(), "256KiB")
            .with(LogSettings.DISK_RESERVE.key(), "16KiB")
            .with(DocumentSettings.PLACEMENT.key(), choices.pick(placements));
    return SimulatedCluster.createConfig(
        Collections.nCopies(
            replicaCount + choices.pick(0, 0, 1),
            List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
        point.foundingCounts(),
        replicaCount,
        settings);
  }

  private SimulatedCluster startRestoredCluster(RestorePoint point, ClusterConfig config) {
    SimulatedCluster restored =
        new SimulatedCluster(new SimulatedWorld(world.random().nextLong()), config, 1);
    restored.getObjectStore().getObjects().putAll(store.getObjects());
    SlabPool pool = new SlabPool(Runnable::run);
    for (Host host : restored.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.eraseDisk();
      readArchive(
          archive ->
              restoreHost(
                  new PointRestorer(
                      new ShardRestorer(
                          archive,
                          pool,
                          MemoryPlan.createSimulated(config.settings()),
                          MEMTABLE_BYTES,
                          _ -> {}),
                      point,
                      config),
                  host));
    }
    restored.hosts().forEach(host -> host.machine().start());
    restored.waitUntilHealthy();
    return restored;
  }

  /** Runs each task twice: first on a flaky store, which interrupts some, and then to its end. */
  private Host restoreHost(PointRestorer restorer, Host host) throws IOException {
    for (BlockingTask<ShardId> task : restorer.listTasks(host.id(), host.engine())) {
      store.setCondition(SimulatedObjectStore.Condition.FLAKY);
      try {
        task.run();
      } catch (IOException _) {
        timeline.count("archive.interrupted_restores");
      }
      store.setCondition(SimulatedObjectStore.Condition.HEALTHY);
      task.run();
    }
    new ClusterIdentityFile(
            host.machine().disk(), restorer.config(), Node.SHARED_SETTINGS, host.id())
        .recordRestore(restorer.getSource().format());
    return host;
  }

  private static void requireNoViolations(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new AssertionError("the archive is wrong: " + violations.stream().limit(5).toList());
    }
  }
}
