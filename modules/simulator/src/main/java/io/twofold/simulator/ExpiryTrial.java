package io.twofold.simulator;

import io.twofold.checker.workload.ExpiryWorkload;
import io.twofold.checker.workload.ExpiryWorkload.ClockFault;
import io.twofold.model.StoreName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs an {@link ExpiryWorkload} on each store, and tells it about the nodes' clocks. */
final class ExpiryTrial {
  private static final long CLOCK_POLL_INTERVAL_MS = 10;

  /** A heartbeat may report a wrong clock for this long after it was corrected. */
  private static final long MAX_HEARTBEAT_AGE_MS = 4_000;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Timeline timeline;
  private final List<ExpiryWorkload> workloads = new ArrayList<>();
  private final Map<Integer, Long> lastWrongTimesByNodeId = new TreeMap<>();
  private ClockFault worstClockFault = ClockFault.NONE;

  private ExpiryTrial(SimulatedCluster cluster, SimulatedClient client, Timeline timeline) {
    this.cluster = cluster;
    this.client = client;
    this.timeline = timeline;
  }

  /** Starts a trial in a third of the seeds. */
  static Optional<ExpiryTrial> startAtRandom(
      SimulatedCluster cluster, SimulatedClient client, Timeline timeline) {
    RandomGenerator random = cluster.world().random();
    if (random.nextInt(3) != 0) {
      return Optional.empty();
    }
    ExpiryWorkload.SCHEMA.forEach(cluster::changeSchema);
    ExpiryTrial trial = new ExpiryTrial(cluster, client, timeline);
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
                  () -> trial.worstClockFault)
              .start());
    }
    trial.pollClocks();
    return Optional.of(trial);
  }

  void stopWorkloads() {
    workloads.forEach(ExpiryWorkload::stop);
  }

  void checkDeletions() {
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

  private void pollClocks() {
    long timeMs = client.wallClockMs();
    cluster.hosts().stream()
        .filter(host -> host.machine().getWallClockOffsetMs() != 0)
        .forEach(host -> lastWrongTimesByNodeId.put(host.id(), timeMs));
    lastWrongTimesByNodeId.values().removeIf(wrongMs -> wrongMs < timeMs - MAX_HEARTBEAT_AGE_MS);
    if (!lastWrongTimesByNodeId.isEmpty() && worstClockFault != ClockFault.MAJORITY) {
      // A leader may hear only a quorum of its own shard.
      int minReplicaCount = cluster.listReplicaSets().stream().mapToInt(List::size).min().orElse(1);
      worstClockFault =
          2 * lastWrongTimesByNodeId.size() >= minReplicaCount
              ? ClockFault.MAJORITY
              : ClockFault.MINORITY;
    }
    client.schedule(CLOCK_POLL_INTERVAL_MS, this::pollClocks);
  }
}
