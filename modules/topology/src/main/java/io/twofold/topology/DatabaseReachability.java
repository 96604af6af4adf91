package io.twofold.topology;

import io.twofold.model.ClusterStatus;
import io.twofold.replication.external.DatabaseMonitor;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notices that this node alone cannot use a database, so that it gives its leaderships away. Only a
 * leader calls a database, so the node learns of a repair by leading again after a while.
 */
final class DatabaseReachability {
  private static final int MIN_OUTAGE_MS = 3_000;
  private static final int RETRY_DELAY_MS = 20_000;

  private int outageMs;
  private long retryTimeMs = Long.MIN_VALUE;
  private volatile boolean isCutOff;

  /** Thread-safe. */
  boolean isCutOff() {
    return isCutOff;
  }

  /** {@code peers} gives the last heartbeats of the other reachable nodes. */
  void onHeartbeatInterval(
      long nowMs, List<DatabaseReports.Report> ownReports, Supplier<List<Heartbeat>> peers) {
    boolean failsAlone =
        ownReports.stream()
            .map(DatabaseReports.Report::state)
            .filter(state -> !state.isServing() && !isLoading(state))
            .map(ClusterStatus.DatabaseState::name)
            .distinct()
            .anyMatch(name -> failsAlone(name, ownReports, peers.get()));
    outageMs = failsAlone ? outageMs + Heartbeat.INTERVAL_MS : 0;
    if (outageMs >= MIN_OUTAGE_MS) {
      retryTimeMs = nowMs + RETRY_DELAY_MS;
    }
    isCutOff = nowMs < retryTimeMs;
  }

  /** A new leader would begin the load again. */
  private static boolean isLoading(ClusterStatus.DatabaseState state) {
    return DatabaseMonitor.LOADING_ROWS.equals(state.problem())
        || DatabaseMonitor.LOADING_DOCUMENTS.equals(state.problem());
  }

  private static boolean failsAlone(
      String name, List<DatabaseReports.Report> ownReports, List<Heartbeat> peers) {
    return peers.stream().noneMatch(Heartbeat::declinesLeadership)
        && collectServingFlags(name, ownReports.stream()).equals(Set.of(false))
        && collectServingFlags(name, peers.stream().flatMap(peer -> peer.databases().stream()))
            .equals(Set.of(true));
  }

  private static Set<Boolean> collectServingFlags(
      String name, Stream<DatabaseReports.Report> reports) {
    return reports
        .filter(report -> report.state().name().equals(name))
        .map(report -> report.state().isServing())
        .collect(Collectors.toSet());
  }
}
