package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ClusterChange;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.DutyCycle;
import io.twofold.simulator.Host;
import io.twofold.simulator.NodeLayout;
import io.twofold.snapshot.cut.DriverRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones 0 and 1 are 2 ms apart, and zone 2 is 80 ms from both (Z1). */
class LeaderZonesTest extends ScriptedCluster {
  private static final int DISTANT_ZONE = 2;

  private int distantRoundTripMs = 80;

  LeaderZonesTest() {
    nodeLayout = NodeLayout.THREE_ZONES;
    network.setLinkDelaysMs((senderId, receiverId) -> getDelayMs(senderId % 3, receiverId % 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void leadersAreInTheFirstZoneThatWorks(int replicaCount) {
    replicationFactor = replicaCount;
    nodeRoles = Collections.nCopies(6, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    startWithLeaderZones("zone-1, zone-0");
    assertThat(listLeaderZones()).containsOnly(1);
    long startMs = world.nowMs();
    assertThat(waitFor(submit(ID, first.increment(), second.increment())).isCommitted()).isTrue();
    assertThat(world.nowMs() - startMs).isLessThan(20);

    listHosts(1).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(1_200);
    assertThat(listLeaderZones()).containsOnly(0);

    listHosts(1).forEach(host -> host.machine().start());
    world.runFor(5_000);
    assertThat(listLeaderZones()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 150, 250, 400})
  void nearZonesShareTheLeadersAndReplaceEachOther(int roundTripMs) {
    distantRoundTripMs = roundTripMs;
    startWithLeaderZones("zone-0 + zone-1");
    world.runFor(20_000);
    assertThat(listLeaderZones()).containsOnly(0, 1);

    listHosts(1).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    long startMs = world.nowMs();
    assertThat(waitFor(submit(ID, first.increment(), second.increment())).isCommitted()).isTrue();
    assertThat(world.nowMs() - startMs).isLessThan(600 + 8 * roundTripMs);

    double electionCount = world.getCounter("twofold.raft.elections");
    world.runFor(10_000);
    assertThat(listLeaderZones()).containsOnly(0);
    assertThat((double) world.getCounter("twofold.raft.elections")).isEqualTo(electionCount);
  }

  /** R156. A new document leader needs a round trip to the distant zone before it can serve. */
  @Test
  void requestsThatReachANewLeaderBeforeItServesAwaitNoResendTimeout() {
    startWithLeaderZones("zone-0 + zone-1");
    Tally document = createTallyInOtherStore();
    world.runFor(20_000);
    getLeader(document.shard()).machine().pause();
    long startMs = world.nowMs();

    assertThat(waitFor(submit(ID, document.increment())).isCommitted()).isTrue();

    assertThat(world.getCounter("twofold.coordinator.resends")).isOne();
    assertThat(world.nowMs() - startMs).isLessThan(900);
  }

  @Test
  void backlogDrainsWhileVotesAwaitTheDistantZone() {
    distantRoundTripMs = 200;
    startCluster(StoreKind.ROWS, "admission_window=16");
    changeLeaderZones("zone-0");
    commit(first.increment());
    listHosts(1).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(1_000);

    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), first.increment())).limit(1_000).toList();
    world.runFor(3_000);

    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().isCommitted());
  }

  @Test
  void saturatedLeaderShedsNothingToAnotherZone() {
    startWithLeaderZones("zone-0");

    listHosts(0).forEach(host -> host.setCpuPercent(100));
    world.runFor(5_000);

    assertThat(listLeaderZones()).containsOnly(0);
  }

  @Test
  void slowLeaderShedsNothingToAnotherZoneWhileARoundTripCostsMore() {
    startWithLeaderZones("zone-0");

    listHosts(0).forEach(host -> DutyCycle.start(world, host.machine(), 50, 100));
    world.runFor(5_000);

    assertThat(cluster.sumGauge("twofold.node.slow")).isPositive();
    assertThat(listLeaderZones()).containsOnly(0);
  }

  @Test
  void distantZoneIsNotImpairedAndCanLeadAndOpenASnapshot() {
    startWithLeaderZones("zone-2");
    assertThat(listLeaderZones()).containsOnly(DISTANT_ZONE);

    waitFor(
        getGateway().node().cluster().exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()));

    assertThat(world.getCounter("twofold.backup.lapsed.holds")).isZero();
  }

  @Test
  void noneSpreadsTheLeadersAgain() {
    startWithLeaderZones("zone-0");

    changeLeaderZones("none");

    assertThat(getLeader(first.shard())).isNotEqualTo(getLeader(second.shard()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone-3", "zone-0,zone-0", "zone-0;zone-1", "zone-0+", "zone-0+zone-0"})
  void unknownOrRepeatedZoneIsRefused(String value) {
    startCluster(StoreKind.ROWS);

    assertThatThrownBy(() -> changeLeaderZones(value))
        .hasMessageContaining("[zone-0, zone-1, zone-2]");
  }

  private int getDelayMs(int senderZone, int receiverZone) {
    if (senderZone == receiverZone) {
      return 0;
    }
    return senderZone == DISTANT_ZONE || receiverZone == DISTANT_ZONE ? distantRoundTripMs / 2 : 1;
  }

  private void startWithLeaderZones(String value) {
    startCluster(StoreKind.ROWS);
    changeLeaderZones(value);
  }

  private void changeLeaderZones(String value) {
    waitFor(
        getGateway()
            .node()
            .cluster()
            .changeCluster(new ClusterChange.SetSetting("leader_zones", value)));
    cluster.waitUntilSettled();
  }

  private List<Host> listHosts(int zone) {
    return cluster.hosts().stream().filter(host -> host.id() % 3 == zone).toList();
  }

  private List<Integer> listLeaderZones() {
    return cluster.config().createFoundingMap().listAllShards().stream()
        .map(shard -> getLeader(shard).id() % 3)
        .toList();
  }
}
