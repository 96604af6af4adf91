package io.twofold.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.external.DatabaseMonitor;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class DatabaseReachabilityTest {
  @Test
  void nodeThatLoadsRestoredDataKeepsItsLeaderships() {
    assertThat(isCutOffWith("connection refused")).isTrue();
    assertThat(isCutOffWith(DatabaseMonitor.LOADING_ROWS)).isFalse();
    assertThat(isCutOffWith(DatabaseMonitor.LOADING_DOCUMENTS)).isFalse();
  }

  /** Reports {@code problem} for 10 s while a peer's shard serves from the same database. */
  private static boolean isCutOffWith(String problem) {
    Heartbeat peer =
        new Heartbeat(
            1,
            0,
            0,
            false,
            false,
            false,
            0,
            List.of(),
            List.of(),
            List.of(),
            createReports(1, null));
    DatabaseReachability reachability = new DatabaseReachability();
    for (int nowMs = 0; nowMs < 10_000; nowMs += Heartbeat.INTERVAL_MS) {
      reachability.onHeartbeatInterval(nowMs, createReports(0, problem), () -> List.of(peer));
    }
    return reachability.isCutOff();
  }

  private static List<DatabaseReports.Report> createReports(
      int shardIndex, @Nullable String problem) {
    return List.of(
        new DatabaseReports.Report(
            new ShardId(Role.ROW, shardIndex),
            new ClusterStatus.DatabaseState("database", problem, problem == null, 0, 0)));
  }
}
