package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.raft.log.LogDamagedException;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes whose write-ahead logs are damaged (R41). */
class LogRepairTest extends ScriptedCluster {

  private static final int DAMAGE_POSITION = 10;

  private final List<Throwable> haltCauses = new ArrayList<>();

  LogRepairTest() {
    nodeRoles = Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
  }

  @Test
  void nodeRepairsItsLogWhicheverDiskOperationACrashInterrupts() throws IOException {
    startCluster(StoreKind.ROWS);
    int roundCount = 16;

    for (int round = 0; round < roundCount; round++) {
      commit(first.increment(), second.increment());
      Host host = cluster.hosts().get(round % 3);
      damageLog(host);
      host.machine().crashAtDiskOperation(round, CrashMode.POWER_LOSS);
      host.machine().start();
      world.runFor(100);
      host.machine().start();
      world.runFor(100);
      assertThat(hasRepairFiles(host)).isTrue();
      cluster.waitUntil("the damaged log is deleted", 10_000, () -> !hasRepairFiles(host));
      cluster.waitUntilSettled();
    }

    assertThat(readCounts(first, second)).containsOnly((long) roundCount);
  }

  @Test
  void leaderThatCannotReadAnEntryRecoversWithoutARestart() throws IOException {
    startCluster(StoreKind.ROWS, "log_cache_size=2KiB");
    Host leader = getLeader(first.shard());
    Host follower = cluster.hosts().get(leader.id() == 2 ? 1 : 2);
    follower.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    for (int i = 0; i < 5; i++) {
      commit(first.increment(), second.increment());
    }
    world.runFor(1_000);

    // The step is shorter than any record.
    SimulatedDisk disk = leader.machine().disk();
    for (String path : listSegments(leader)) {
      for (int position = 0; position < disk.open(path).size(); position += 5) {
        disk.flipBit(path, position);
      }
    }
    follower.machine().start();
    world.runFor(1_000);
    cluster.waitUntilSettled();

    assertThat(world.getCounter("twofold.log.repairs")).isPositive();
    assertThat(readCounts(first, second)).containsOnly(5L);
  }

  @Test
  void majorityOfDamagedLogsStopsItsShardsAndKeepsTheFiles() throws IOException {
    nodeRoles = new ArrayList<>(Collections.nCopies(3, List.of(Role.COORDINATOR, Role.DOCUMENT)));
    nodeRoles.addAll(Collections.nCopies(3, List.of(Role.ROW)));
    startCluster(StoreKind.ROWS);
    List<Host> damagedHosts = cluster.hosts().subList(3, 5);

    for (Host host : damagedHosts) {
      damageLog(host);
      host.machine().start();
    }
    world.runFor(10_000);

    assertThat(damagedHosts).allMatch(LogRepairTest::hasRepairFiles);
    assertThat(waitFor(getGateway().node().cluster().getStatus()).shards())
        .filteredOn(shard -> shard.shard().role() == Role.ROW)
        .allMatch(
            shard -> shard.leader() == null && shard.warnings().toString().contains("is lost"));
  }

  @Test
  void damageDuringARepairStopsTheNode() throws IOException {
    startCluster(StoreKind.ROWS);
    Host host = cluster.hosts().getLast();
    damageLog(host);
    host.machine().start();
    world.runFor(900);

    assertThatDamageStops(host);
  }

  @Test
  void damageToTheOnlyCopyStopsTheNodeAndRenamesNothing() throws IOException {
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Host host = getLeader(first.shard());

    assertThatDamageStops(host);

    assertThat(hasRepairFiles(host)).isFalse();
  }

  private void assertThatDamageStops(Host host) throws IOException {
    world.setHaltHandler((_, cause) -> haltCauses.add(cause));
    damageLog(host);
    host.machine().start();
    world.runFor(100);
    assertThat(haltCauses)
        .singleElement()
        .extracting(Throwable::getCause)
        .isInstanceOf(LogDamagedException.class);
  }

  private static void damageLog(Host host) throws IOException {
    host.machine().crash(CrashMode.PROCESS_KILL);
    host.machine().disk().flipBit(listSegments(host).getFirst(), DAMAGE_POSITION);
  }

  private static List<String> listSegments(Host host) {
    return host.machine().disk().list("log").stream()
        .filter(name -> name.endsWith(".wal"))
        .map(name -> "log/" + name)
        .toList();
  }

  private static boolean hasRepairFiles(Host host) {
    return host.machine().disk().list("log").stream()
        .anyMatch(name -> name.endsWith(".damaged") || name.startsWith("repair-"));
  }
}
