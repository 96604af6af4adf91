package io.twofold.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.external.DatabaseMonitor;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DatabaseReachabilityTest {
  @Test
  void nodeThatLoadsRestoredDataKeepsItsLeaderships() {
    assertThat(isCutOffWith("connection refused")).isTrue();
    assertThat(isCutOffWith(DatabaseMonitor.LOADING_ROWS)).isFalse();
    assertThat(isCutOffWith(DatabaseMonitor.LOADING_DOCUMENTS)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "any peer that declines leadership prevents the handover",
      withExceptions = AssertionError.class)
  void nodeHandsOverWhileANodeOfAnotherRoleDeclinesLeadership() {
    Heartbeat rowNode = createHeartbeat(false, createReports(1, null));
    Heartbeat documentNode = createHeartbeat(true, List.of());

    assertThat(isCutOffWith("connection refused", List.of(rowNode, documentNode))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the handover needs a peer that reports the same database",
      withExceptions = AssertionError.class)
  void nodeHandsOverIfItLeadsAllShardsOfItsDatabase() {
    Heartbeat follower = createHeartbeat(false, List.of());

    assertThat(isCutOffWith("connection refused", List.of(follower))).isTrue();
  }

  /** Reports {@code problem} for 10 s while a peer's shard serves from the same database. */
  private static boolean isCutOffWith(String problem) {
    return isCutOffWith(problem, List.of(createHeartbeat(false, createReports(1, null))));
  }

  private static boolean isCutOffWith(String problem, List<Heartbeat> peers) {
    DatabaseReachability reachability = new DatabaseReachability();
    for (int nowMs = 0; nowMs < 10_000; nowMs += Heartbeat.INTERVAL_MS) {
      reachability.onHeartbeatInterval(nowMs, createReports(0, problem), () -> peers);
    }
    return reachability.isCutOff();
  }

  private static Heartbeat createHeartbeat(
      boolean declinesLeadership, List<DatabaseReports.Report> reports) {
    return new Heartbeat(
        1, 0, 0, declinesLeadership, false, false, 0, List.of(), List.of(), List.of(), reports);
  }

  private static List<DatabaseReports.Report> createReports(
      int shardIndex, @Nullable String problem) {
    return List.of(
        new DatabaseReports.Report(
            new ShardId(Role.ROW, shardIndex),
            new ClusterStatus.DatabaseState("database", problem, problem == null, 0, 0)));
  }
}
