package io.twofold.simulator;

import io.twofold.checker.workload.DryRunWorkload;
import io.twofold.model.ClusterStatus;
import io.twofold.model.SchemaChange;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Runs a {@link DryRunWorkload} on a cluster with one row database. */
public record DryRunTrial(SimulatedCluster cluster, DryRunWorkload workload) {
  /** Starts a trial in half of the seeds that can attach a table. */
  static Optional<DryRunTrial> startAtRandom(SimulatedCluster cluster, SimulatedClient client) {
    RandomGenerator random = cluster.world().random();
    if (cluster.listRowDatabases().size() != 1 || random.nextBoolean()) {
      return Optional.empty();
    }
    attachTable(cluster);
    return Optional.of(
        new DryRunTrial(cluster, new DryRunWorkload(client, client, random.nextLong())));
  }

  public static void attachTable(SimulatedCluster cluster) {
    cluster.waitUntil(
        "a row shard has checked its database",
        10_000,
        () ->
            cluster.hosts().getFirst().node().cluster().getStatus().join().listDatabases().stream()
                .allMatch(ClusterStatus.DatabaseState::isServing));
    cluster.changeSchema(new SchemaChange.AttachTable(DryRunWorkload.TABLE));
  }

  void checkRows(Timeline timeline) {
    DryRunWorkload.Report report = cluster.waitFor("the intervals are read", workload.finish());
    timeline.counts().put("dry_run.commits", (long) report.commitCount());
    timeline.counts().put("dry_run.rejections", (long) report.rejectionCount());
    if (!report.violations().isEmpty()) {
      throw new AssertionError(report.violations().getFirst());
    }
  }
}
