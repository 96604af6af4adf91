package io.twofold.topology.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 0 leads a shard that nodes 1 and 2 replicate. Its probes hang unless a test ends them. */
final class DatabaseReachabilityTest {
  private static final String REFUSED = "connection refused";
  private static final Heartbeat SERVING = createHeartbeat(false, createReports(1, null), true);
  private static final Heartbeat FOLLOWER = createHeartbeat(false, List.of(), true);
  private static final Heartbeat DECLINING = createHeartbeat(true, List.of(), true);

  private final CompletableFuture<Boolean> probe = new CompletableFuture<>();

  @Test
  void nodeThatLoadsRestoredDataKeepsItsLeaderships() {
    assertThat(isCutOffWith(REFUSED, SERVING)).isTrue();
    assertThat(isCutOffWith(Delay.RESTORE, SERVING)).isFalse();
    assertThat(isCutOffWith(Delay.LEADER_START, SERVING)).isFalse();
    assertThat(isCutOffWith(DatabaseMonitor.STARTING, SERVING))
        .as("an error with the text of a delay")
        .isTrue();
  }

  @Test
  void nodeHandsOverWhileAnotherNodeDeclinesLeadership() {
    assertThat(isCutOffWith(REFUSED, SERVING, DECLINING)).isTrue();
    assertThat(isCutOffWith(REFUSED, SERVING, FOLLOWER, DECLINING)).isTrue();
  }

  @Test
  void nodeHandsOverWhileAnotherLeaderFailsToo() {
    Heartbeat failing = createHeartbeat(false, createReports(2, REFUSED), false);

    assertThat(isCutOffWith(REFUSED, failing, FOLLOWER)).isTrue();
  }

  @Test
  void reportOfAShardThatTheShardMapLacksIsIgnored() {
    Heartbeat child = createHeartbeat(false, createReports(8, REFUSED), true);

    assertThat(isCutOffWith(REFUSED, SERVING, child)).isTrue();
  }

  @Test
  void nodeHandsOverIfItLeadsAllShardsOfItsDatabase() {
    assertThat(isCutOffWith(REFUSED, FOLLOWER)).isTrue();
  }

  @Test
  void nodeKeepsItsLeadershipsUnlessAReplicaReachesTheDatabaseAndCanLead() {
    Heartbeat disconnected = createHeartbeat(false, List.of(), false);

    assertThat(isCutOffWith(REFUSED, disconnected, DECLINING, FOLLOWER)).isFalse();
  }

  @Test
  void slowCallCausesAHandoverOnlyIfTheProbeHangsToo() {
    assertThat(isCutOffWith(Delay.SLOW_CALL, SERVING)).isTrue();
    probe.complete(true);
    assertThat(isCutOffWith(Delay.SLOW_CALL, SERVING)).isFalse();
  }

  @Test
  void problemOfAReachableDatabaseCausesAHandoverOnlyIfOtherLeadersServe() {
    probe.complete(true);

    assertThat(isCutOffWith("it has lost acknowledged writes", FOLLOWER)).isFalse();
    assertThat(isCutOffWith("it has lost acknowledged writes", SERVING)).isTrue();
  }

  /** Reports {@code problem} for 10 s. {@code heartbeats} are those of the nodes from 1 on. */
  private boolean isCutOffWith(String problem, Heartbeat... heartbeats) {
    return isCutOffWith(createReports(0, problem), heartbeats);
  }

  private boolean isCutOffWith(Delay delay, Heartbeat... heartbeats) {
    ClusterStatus.DatabaseState state =
        new ClusterStatus.DatabaseState("database", "any text", false, 0, 0, delay);
    return isCutOffWith(
        List.of(new DatabaseReports.Report(new ShardId(Role.ROW, 0), state)), heartbeats);
  }

  private boolean isCutOffWith(List<DatabaseReports.Report> reports, Heartbeat... heartbeats) {
    PeerDirectory peers = new PeerDirectory();
    for (int index = 0; index < heartbeats.length; index++) {
      peers.onHeartbeat(index + 1, heartbeats[index]);
    }
    DatabaseReachability reachability =
        new DatabaseReachability(
            0,
            Settings.DEFAULTS.with("row_store_servers", "1"),
            peers,
            _ -> List.of(0, 1, 2),
            () -> ShardMap.createFounding(new ShardCounts(1, 8, 8)),
            new DatabaseProbes(_ -> probe));
    for (int nowMs = 0; nowMs < 10_000; nowMs += Heartbeat.INTERVAL_MS) {
      reachability.onHeartbeatInterval(nowMs, reports);
    }
    return reachability.isCutOff();
  }

  private static Heartbeat createHeartbeat(
      boolean declinesLeadership, List<DatabaseReports.Report> reports, boolean reachesDatabase) {
    List<ShardId> reachable = reachesDatabase ? List.of(new ShardId(Role.ROW, 0)) : List.of();
    return new Heartbeat(
        1,
        0,
        0,
        declinesLeadership ? LeaderEligibility.INELIGIBLE : LeaderEligibility.ELIGIBLE,
        false,
        false,
        0,
        List.of(),
        List.of(),
        List.of(),
        reports,
        reachable,
        List.of());
  }

  private static List<DatabaseReports.Report> createReports(
      int shardIndex, @Nullable String problem) {
    return List.of(
        new DatabaseReports.Report(
            new ShardId(Role.ROW, shardIndex),
            new ClusterStatus.DatabaseState("database", problem, problem == null, 0, 0)));
  }
}
