package io.twofold.simulator;

import io.twofold.checker.workload.ExpiryWorkload;
import io.twofold.model.StoreName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs an {@link ExpiryWorkload} on each store, and tells it about the nodes' clocks. */
final class ExpiryTrial {
  private final SimulatedCluster cluster;
  private final ClockMonitor clocks;
  private final Timeline timeline;
  private final List<ExpiryWorkload> workloads = new ArrayList<>();

  private ExpiryTrial(SimulatedCluster cluster, ClockMonitor clocks, Timeline timeline) {
    this.cluster = cluster;
    this.clocks = clocks;
    this.timeline = timeline;
  }

  /** Starts a trial in a third of the seeds. */
  static Optional<ExpiryTrial> startAtRandom(
      SimulatedCluster cluster, SimulatedClient client, ClockMonitor clocks, Timeline timeline) {
    RandomGenerator random = cluster.world().random();
    if (random.nextInt(3) != 0) {
      return Optional.empty();
    }
    ExpiryWorkload.SCHEMA.forEach(cluster::changeSchema);
    ExpiryTrial trial = new ExpiryTrial(cluster, clocks, timeline);
    for (StoreName store : ExpiryWorkload.STORES) {
      trial.workloads.add(
          new ExpiryWorkload(
                  store,
                  client,
                  call ->
                      cluster.callGateway(
                          service -> call.apply(service).thenApply(Object.class::cast)),
                  client,
                  random.nextLong(),
                  clocks)
              .start());
    }

    return Optional.of(trial);
  }

  void stopWorkloads() {
    workloads.forEach(ExpiryWorkload::stop);
  }

  void checkDeletions() {
    clocks.awaitRightClocks();
    for (CompletableFuture<ExpiryWorkload.Report> end :
        workloads.stream().map(ExpiryWorkload::finish).toList()) {
      ExpiryWorkload.Report report = cluster.waitFor("every expired record is deleted", end);
      timeline
          .counts()
          .merge("expiry.observed_deletions", (long) report.deletionCount(), Long::sum);
      if (!report.violations().isEmpty()) {
        throw new AssertionError(report.violations().getFirst());
      }
    }
  }
}
