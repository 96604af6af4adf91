package io.twofold.bench.maintenance;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.ClusterOperator;
import io.twofold.bench.fleet.ExpiryCutoff;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.fleet.Plates;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.workload.Workload;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Check-ins beside the archive, expiry, the feed and an index, through planned events and losses,
 * and then a restore and a redelivery.
 */
public final class MaintenanceWorkload implements Workload {
  public static final String NAME = "maintenance";

  private static final Duration EXPIRY_PERIOD = Duration.ofMinutes(1);
  private static final int EXPIRY_SAMPLE_INTERVAL_SECONDS = 10;
  private static final int STEADY_INTERVAL_COUNT = 7;
  private static final int LOSS_SECONDS = 10;
  private static final double LOOKUP_RATE = 0.02;

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    var _ = getOperator(run);
    createPlates(run).loadWithIndex(run.getTarget().cluster());
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    ExpiryCutoff cutoff = run.getLedger().expectExpiry(run.getFleet(), EXPIRY_PERIOD);
    String trips = run.getFleet().getSchema().trips();
    run.getTarget()
        .cluster()
        .changeSchema(SchemaChange.SetExpiry.ofCollection(trips, EXPIRY_PERIOD))
        .join();
    FeedCounter feed = new FeedCounter(run.getTarget().transactions(), run.getLedger());
    EventJournal journal = new EventJournal(run.getTarget().transactions());
    EventTimeline timeline =
        new EventTimeline(
            run.getProgress(),
            Math.ceilDiv(run.getOptions().durationSeconds(), STEADY_INTERVAL_COUNT));

    Measurement measurement =
        run.measureLoadDuring(
            run.createPhase(rate, createTraffic(run, journal)),
            (second, _) -> {
              timeline.setCurrentSecond(second);
              if (second % EXPIRY_SAMPLE_INTERVAL_SECONDS == 0) {
                var _ = CompletableFuture.runAsync(cutoff::takeSample);
              }
            },
            () -> runEvents(run, timeline));

    Map<String, Object> report = timeline.summarize(measurement);
    run.getLedger().resolveUnknown(run.getTarget().transactions());
    auditFeed(run, feed.finishCount(), journal);
    long destructionNanos = System.nanoTime();
    run.getProgress().println(">>> destruction and restore");
    getOperator(run).destroyAndRestore();
    report.put("restore_seconds", Figures.round((System.nanoTime() - destructionNanos) / 1e9));
    report.putAll(journal.redeliverEvents(run.getLedger(), destructionNanos));
    return report;
  }

  private static List<Traffic> createTraffic(BenchmarkRun run, EventJournal journal) {
    return List.of(
        new Traffic(
            1, new FleetTransactions(run.getFleet(), run.getLedger(), journal)::sendCheckIn),
        new Traffic(READ_RATE, run.getTransactions()::sendComparingRead),
        new Traffic(LOOKUP_RATE, createPlates(run)::sendLookup));
  }

  private static void runEvents(BenchmarkRun run, EventTimeline timeline) {
    ClusterOperator operator = getOperator(run);
    ClusterService cluster = run.getTarget().cluster();
    if (operator.hasPreviousRelease()) {
      runPlannedEvent(run, timeline, "rolling_upgrade", () -> upgradeCluster(run));
    } else {
      runPlannedEvent(
          run, timeline, "rolling_restart", () -> restartNodes(run, run.listNodeNames(), false));
    }
    runPlannedEvent(run, timeline, "more_nodes", operator::addNodes);
    runPlannedEvent(
        run,
        timeline,
        "split",
        () ->
            List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)
                .forEach(role -> splitFirstShard(cluster, role)));
    List<NodeStatus> nodes = cluster.getStatus().join().nodes();
    String documentNodeName = listNodeNames(nodes, Role.DOCUMENT).getFirst();
    runPlannedEvent(
        run,
        timeline,
        "replaced_disk",
        () -> {
          operator.getProcesses().stop(documentNodeName);
          operator.replaceDisk(documentNodeName);
        });

    // A check-in needs three row shards, so the loss of row nodes reaches the most.
    List<String> lostNames = listNodeNames(nodes, Role.ROW).subList(0, 2);
    runLoss(
        run,
        timeline,
        "two_nodes_lost",
        () -> lostNames.parallelStream().forEach(operator.getProcesses()::kill),
        () -> lostNames.forEach(operator.getProcesses()::start));
    List<String> zoneNames =
        nodes.stream()
            .filter(node -> node.zone().equals(nodes.getFirst().zone()))
            .map(NodeStatus::name)
            .toList();
    runLoss(
        run,
        timeline,
        "zone_cut_off",
        () -> operator.getProcesses().partition(zoneNames),
        operator.getProcesses()::healNetwork);
    timeline.runSteadyInterval();
  }

  /** Upgrades all nodes, rolls every third one back and forward again, and finalizes. */
  private static void upgradeCluster(BenchmarkRun run) {
    List<String> names = run.listNodeNames();
    List<String> rolledBackNames =
        IntStream.range(0, names.size())
            .filter(index -> index % 3 == 0)
            .mapToObj(names::get)
            .toList();
    restartNodes(run, names, false);
    restartNodes(run, rolledBackNames, true);
    restartNodes(run, rolledBackNames, false);
    run.getProgress().println(">>> finalize");
    run.getTarget().cluster().changeCluster(new ClusterChange.Finalize()).join();
  }

  private static void restartNodes(
      BenchmarkRun run, List<String> names, boolean usesPreviousRelease) {
    ClusterOperator operator = getOperator(run);
    for (String name : names) {
      run.getProgress().println((usesPreviousRelease ? ">>> roll back " : ">>> restart ") + name);
      operator.getProcesses().stop(name);
      operator.selectRelease(name, usesPreviousRelease);
      operator.getProcesses().start(name);
      operator.awaitSettled();
    }
  }

  private static boolean isSelected(BenchmarkRun run, String eventName) {
    return run.getOptions().featurePattern().matcher(eventName).find();
  }

  private static void runPlannedEvent(
      BenchmarkRun run, EventTimeline timeline, String name, Runnable action) {
    if (!isSelected(run, name)) {
      return;
    }
    timeline.runSteadyInterval();
    timeline.runEvent(name, true, 1, () -> runAndSettle(run, action));
  }

  private static void runLoss(
      BenchmarkRun run, EventTimeline timeline, String name, Runnable fault, Runnable repair) {
    if (!isSelected(run, name)) {
      return;
    }
    timeline.runSteadyInterval();
    timeline.runEvent(name, false, LOSS_SECONDS, fault);
    timeline.runEvent(name + "_repair", false, 1, () -> runAndSettle(run, repair));
  }

  private static void runAndSettle(BenchmarkRun run, Runnable action) {
    action.run();
    getOperator(run).awaitSettled();
  }

  private static void splitFirstShard(ClusterService cluster, Role role) {
    ClusterChange split = new ClusterChange.SplitShard(new ShardId(role, 0));
    cluster.changeCluster(split, cluster.issueChangeToken().join()).join();
  }

  private static void auditFeed(BenchmarkRun run, long feedCount, EventJournal journal) {
    long extraCount = feedCount - journal.getCommittedCount();
    if (extraCount < 0 || extraCount > journal.getUnknownCount()) {
      run.getLedger()
          .addViolation(
              "the feed has %d check-ins, but %d were answered COMMITTED and %d UNKNOWN"
                  .formatted(feedCount, journal.getCommittedCount(), journal.getUnknownCount()));
    }
  }

  private static List<String> listNodeNames(List<NodeStatus> nodes, Role role) {
    return nodes.stream()
        .filter(node -> node.roles().contains(role))
        .map(NodeStatus::name)
        .toList();
  }

  private static ClusterOperator getOperator(BenchmarkRun run) {
    ClusterOperator operator = run.getTarget().operator();
    if (operator == null) {
      throw new IllegalArgumentException(
          "maintenance destroys its cluster, so it needs a temporary one; omit --dir and --connect");
    }
    return operator;
  }

  private static Plates createPlates(BenchmarkRun run) {
    return new Plates(run.getFleet(), run.getLedger(), run.getTarget().transactions());
  }
}
