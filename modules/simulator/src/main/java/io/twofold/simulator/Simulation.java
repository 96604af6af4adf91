package io.twofold.simulator;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.History;
import io.twofold.checker.HistoryChecker;
import io.twofold.checker.Violation;
import io.twofold.checker.workload.DetachmentWorkload;
import io.twofold.checker.workload.ImportObserver;
import io.twofold.checker.workload.Workload;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.coordinator.feed.FeedShards;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.ClusterService;
import io.twofold.model.Inspection;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.topology.TopologySettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed: starts a cluster, runs the checker's workload under faults, heals the cluster, and
 * demands final outcomes, a correct history, progress and no leftover lock or intent.
 */
public final class Simulation {
  /**
   * How a seed ended.
   *
   * @param traceHash covers every delivered message, so equal hashes mean an exact replay
   * @param counters how often each fault, reply and rare path occurred
   */
  public record Report(
      long seed, @Nullable Throwable failure, long traceHash, Map<String, Long> counters) {}

  private static final int FINAL_READ_TIMEOUT_SECONDS = 30;
  private static final int SMALL_PAGE_REPLAY_TIMEOUT_MS = 120_000;
  private static final int FINAL_OUTCOME_TIMEOUT_MS = 5_000;
  private static final long CLEANUP_TIMEOUT_MS = 5_000;
  private static final int MAX_INDEX_LIFETIME_MS = 1_500;
  private static final long STATUS_PROPAGATION_MS = 300;
  private static final String PROBE_COLLECTION = "progress_probe";

  private final SimulatedWorld world;
  private final Timeline timeline;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final UpgradeInjector upgrades;
  private final SimulatedClient client;
  private final ClockMonitor clocks;
  private final Workload workload;
  private final ChangingSchemaWriter schemaWriter;

  private Simulation(SimulatedWorld world, Timeline timeline, long seed) {
    this.world = world;
    this.timeline = timeline;
    this.scenario = Scenario.draw(world.random());
    timeline.log("%s", scenario);
    world.network().setLatencyUs(100, scenario.maxLatencyUs());
    world.network().setReportsRefusals(true);
    this.cluster = new SimulatedCluster(world, scenario.config(), scenario.loopCount());
    this.upgrades = new UpgradeInjector(cluster, timeline, seed);
    this.client = new SimulatedClient(cluster, timeline);
    this.clocks = new ClockMonitor(cluster, client);
    this.workload =
        new Workload(
            client,
            client,
            world.random().nextLong(),
            scenario.workload().withExpiringResults(this::mayResultsExpireAtAge));
    this.schemaWriter = new ChangingSchemaWriter(cluster, client, timeline);
    world.setHaltHandler(new Supervisor(cluster, timeline, upgrades::tryRepairHalt)::onHalt);
  }

  /** Runs a seed. {@code listener} gets a line for each fault, request and reply. */
  public static Report run(long seed, @Nullable Consumer<String> listener) {
    SimulatedWorld world = new SimulatedWorld(seed);
    Timeline timeline = new Timeline(world, listener);
    world.setLimits(new SmallLimits(seed, timeline));
    Throwable failure = null;
    try {
      new Simulation(world, timeline, seed).runAndLogFinalState();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(timeline.counts());
    counters.putAll(world.getCounters());
    counters.put("simulated.ms", world.nowMs());
    counters.put("simulated.messages", world.network().getDeliveredCount());
    return new Report(seed, failure, world.network().getTraceHash(), counters);
  }

  /** Returns whether an id or its results may have expired at an age (R17, R85). */
  private boolean mayResultsExpireAtAge(long ageMs) {
    return ageMs + clocks.getWatermarkLeadMs(getRetentionMs()) >= getRetentionMs();
  }

  private long getRetentionMs() {
    return scenario.config().settings().get(CoordinatorSettings.OUTCOME_RETENTION);
  }

  private void runAndLogFinalState() {
    try {
      runPhases();
    } finally {
      cluster.hosts().forEach(host -> timeline.log("%s", new HostState(host)));
    }
  }

  private void runPhases() {
    cluster.waitUntilHealthy();
    clocks.start();
    Workload.SCHEMA.forEach(cluster::changeSchema);
    if (world.random().nextBoolean()) {
      timeline.count("feed.enabled");
      Reply reply = cluster.waitFor("the feed starts", client.submit(new Request.EnableFeed(null)));
      workload.followFeed(
          requireNonNull(reply.findFeedPage(), reply::toString).cursor(),
          () -> cluster.callGateway(ClusterService::getCatalog));
      schemaWriter.start();
    }

    Optional<ArchiveTrial> archive = ArchiveTrial.startAtRandom(cluster, timeline);
    LongConsumer roundRunner =
        world.random().nextInt(3) == 0 ? startImports()::runFor : world::runFor;
    Optional<DryRunTrial> dryRuns = DryRunTrial.startAtRandom(cluster, client);
    DetachmentWorkload detachments = startDetachments();
    Optional<ExpiryTrial> expiry = ExpiryTrial.startAtRandom(cluster, client, clocks, timeline);
    Optional<ColdTrial> cold = ColdTrial.startAtRandom(cluster, timeline);
    FaultInjector faults = new FaultInjector(cluster, scenario, timeline);
    workload.start();
    if (world.random().nextInt(3) == 0) {
      workload.startIndexChanges(
          change -> {
            var _ = cluster.callGateway(service -> service.changeSchema(change));
          },
          MAX_INDEX_LIFETIME_MS);
    }
    if (world.random().nextInt(3) == 0) {
      workload.startConstraints(
          change -> cluster.callGateway(service -> service.changeSchema(change)));
    }
    if (world.random().nextInt(3) == 0) {
      workload.startDocumentIndexes(
          change -> cluster.callGateway(service -> service.changeSchema(change)),
          MAX_INDEX_LIFETIME_MS);
    }
    upgrades.startAtRandom(scenario.durationMs());
    for (int round = 0; round < scenario.roundCount(); round++) {
      if (round > 0) {
        world.runFor(STATUS_PROPAGATION_MS);
        cluster.waitUntilSettled();
      }
      faults.start();
      upgrades.setInjectsFaults(true);
      roundRunner.accept(scenario.durationMs() / scenario.roundCount());
      timeline.log("HEAL");
      faults.heal();
      upgrades.setInjectsFaults(false);
    }

    schemaWriter.stop();
    cold.ifPresent(ColdTrial::endFaults);
    expiry.ifPresent(ExpiryTrial::stopWorkloads);
    dryRuns.ifPresent(trial -> trial.checkRows(timeline));
    CompletableFuture<DetachmentWorkload.Report> detachmentReport = detachments.finish();
    archive.ifPresent(ArchiveTrial::endFaults);
    checkHistory(finishWorkload());
    checkDetachments(cluster.waitFor("all is attached again and read", detachmentReport));
    cluster.waitUntilSettled();
    new FreshIdCheck(cluster, client, timeline)
        .checkWatermarks(clocks.getWatermarkLeadMs(getRetentionMs()) > 0);
    expiry.ifPresent(ExpiryTrial::checkDeletions);
    archive.ifPresent(ArchiveTrial::checkArchive);
    upgrades.awaitRequestedFinalization();
    cold.ifPresent(ColdTrial::checkRecall);
    checkProgress();
    cluster.waitUntil(
        "no transaction, lock or intent is left", CLEANUP_TIMEOUT_MS, this::isClusterIdle);
  }

  private ImportBackups startImports() {
    ImportObserver.SCHEMA.forEach(cluster::changeSchema);
    ImportObserver observer =
        workload.startImports(
            step -> cluster.callGateway(service -> service.runImportStep(step)),
            OutcomeImport.encodeSyntheticCommit());
    return new ImportBackups(cluster, observer, timeline);
  }

  private DetachmentWorkload startDetachments() {
    DetachmentWorkload detachments =
        new DetachmentWorkload(
            client,
            call ->
                cluster.callGateway(service -> call.apply(service).thenApply(Object.class::cast)),
            client,
            world.random().nextLong(),
            new Semaphore(1));
    Settings settings =
        world.random().nextBoolean() ? scenario.config().settings() : Settings.DEFAULTS;
    int rowServerCount = settings.get(TopologySettings.ROW_STORE_SERVERS);
    int documentServerCount = settings.get(TopologySettings.DOCUMENT_STORE_SERVERS);
    if (rowServerCount + documentServerCount > 0) {
      DetachmentWorkload.SCHEMA.forEach(cluster::changeSchema);
    }
    detachments.start(rowServerCount, documentServerCount);
    return detachments;
  }

  private void checkDetachments(DetachmentWorkload.Report report) {
    if (report.detachmentCount() > 0) {
      timeline.counts().put("detachment.cycles", (long) report.detachmentCount());
      timeline.counts().put("detachment.commits", (long) report.commitCount());
    }
    if (!report.violations().isEmpty()) {
      throw new AssertionError(report.violations().getFirst());
    }
  }

  private History finishWorkload() {
    CompletableFuture<History> history = workload.finish();
    BooleanSupplier hasFinalOutcomes =
        () -> workload.getOpenTransactionCount() == 0 || history.isDone();
    if (!world.tryRunUntil(FINAL_OUTCOME_TIMEOUT_MS, hasFinalOutcomes)) {
      world.runUntil(
          "every transaction has a final outcome", awaitDelayedLeases(), hasFinalOutcomes);
    }
    if (world.random().nextInt(4) == 0) {
      timeline.log("POWER LOSS on all nodes");
      timeline.count("fault.power_loss_before_final_reads");
      cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    }
    workload.startFinishTimeout(FINAL_READ_TIMEOUT_SECONDS);
    boolean hasSmallPages =
        timeline.counts().containsKey("limit." + FeedShards.MAX_PAGE_BYTES.name());
    world.runUntil(
        "the feed has been replayed",
        hasSmallPages ? SMALL_PAGE_REPLAY_TIMEOUT_MS : 1_000 * FINAL_READ_TIMEOUT_SECONDS,
        history::isDone);
    return history.join();
  }

  /**
   * Runs while R56 forbids the use of a database because of a failed call, and returns the time
   * that then remains for final outcomes: as much as after an ordinary lease timeout, or else 0.
   */
  private long awaitDelayedLeases() {
    if (!isLeaseDelayed()) {
      return 0;
    }
    long extensionMs = NodeLease.TIMEOUT_AFTER_FAILURE.minus(NodeLease.TIMEOUT).toMillis();
    long startMs = world.nowMs();
    timeline.count("lease.extended_timeout");
    var _ = world.tryRunUntil(extensionMs, () -> !isLeaseDelayed());
    return Math.min(
        FINAL_OUTCOME_TIMEOUT_MS - NodeLease.TIMEOUT.toMillis(),
        Math.max(0, startMs + extensionMs - world.nowMs()));
  }

  private boolean isLeaseDelayed() {
    return Stream.concat(
            cluster.listRowDatabases().stream().map(SimulatedRowDatabase::getLeaseStore),
            Stream.of(cluster.getDocumentDatabase().getLeaseStore()))
        .anyMatch(SimulatedLeaseStore::isExtendedTimeoutPending);
  }

  private void checkHistory(History history) {
    workload
        .getReplyCounts()
        .forEach((reply, count) -> timeline.counts().put("reply." + reply, count));
    timeline.counts().put("transactions", (long) history.transactions().size());
    timeline.counts().put("transactions.committed", history.countCommitted());
    if (world.getCounter("twofold.restart.epochs.revoked") > 0) {
      throw new AssertionError("faults within the bound have revoked a restart epoch");
    }
    List<Violation> violations = HistoryChecker.check(history);
    if (!violations.isEmpty()) {
      throw new AssertionError(
          violations.stream().limit(5).map(Violation::toString).collect(Collectors.joining("\n")));
    }
  }

  private boolean isClusterIdle() {
    List<Host> gateways = cluster.listGateways();
    if (gateways.isEmpty() || cluster.sumGauge("twofold.prepared.attempts") > 0) {
      return false;
    }
    CompletableFuture<Inspection> future = gateways.getFirst().node().cluster().inspect();
    if (!world.tryRunUntil(1_000, future::isDone)) {
      return false;
    }
    Inspection inspection = future.join();
    timeline.log("%s", inspection);
    return inspection.unansweredShards().isEmpty()
        && inspection.transactions().isEmpty()
        && inspection.inDoubt().isEmpty()
        && inspection.locks().isEmpty();
  }

  /** Demands a schema change, and a commit that writes to every document shard. */
  private void checkProgress() {
    cluster.changeSchema(new SchemaChange.CreateCollection(PROBE_COLLECTION));
    List<Operation> writes = new ArrayList<>();
    for (int key = 0; key < 12; key++) {
      writes.add(new Operation.DocumentPut(PROBE_COLLECTION, Integer.toString(key), "{}"));
    }
    Request probe = new Request.OneShot("progress-probe", writes, 500);
    cluster.waitUntil(
        "a new transaction commits",
        CLEANUP_TIMEOUT_MS,
        () -> {
          CompletableFuture<Reply> reply = client.submit(probe);
          return world.tryRunUntil(1_000, reply::isDone) && reply.join().isCommitted();
        });
  }
}
