package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.node.ExternalDatabases;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedDocumentDatabase;
import io.twofold.simulator.SimulatedRowDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Handovers in which only a follower's probe shows that the database works. */
final class DatabaseHandoverTest extends ScriptedCluster {
  @Test
  void nodeThatLeadsTheOnlyShardOfADatabaseHandsOver() {
    startCluster(StoreKind.ROWS, "row_store_servers=2");
    cluster.waitUntilSettled();
    SimulatedRowDatabase unreachable = new SimulatedRowDatabase(world);
    unreachable.failCalls(100);

    assertHandover(new ExternalDatabases(List.of(unreachable, unreachable), null), List.of(first));
  }

  @Test
  void twoLeadersWithoutTheirDatabaseHandOverToTheThirdNode() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    cluster.waitUntilSettled();
    SimulatedDocumentDatabase unreachable = new SimulatedDocumentDatabase(world);
    unreachable.failCalls(100);

    assertHandover(new ExternalDatabases(List.of(), _ -> unreachable), List.of(first, second));
  }

  @Test
  void outageOfADatabaseWithOneShardMovesNoLeadership() {
    startCluster(StoreKind.ROWS, "row_store_servers=2");
    cluster.waitUntilSettled();
    Host leader = getLeader(first.shard());

    cluster.listRowDatabases().getFirst().failCalls(100);

    for (int secondCount = 0; secondCount < 10; secondCount++) {
      world.runFor(1_000);
      assertThat(getLeader(first.shard())).isEqualTo(leader);
    }
  }

  /** Restarts the leaders of {@code tallies} with {@code databases}. */
  private void assertHandover(ExternalDatabases databases, List<Tally> tallies) {
    List<Host> leaders = listLeaders(tallies);
    for (Host host : leaders) {
      host.setDatabases(databases);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    world.runFor(500);
    cluster.waitUntil("the nodes lead again", 10_000, () -> listLeaders(tallies).equals(leaders));

    world.runFor(5_000);

    assertThat(listLeaders(tallies)).doesNotContainAnyElementsOf(leaders);
    tallies.forEach(tally -> commit(tally.increment()));
  }

  private List<Host> listLeaders(List<Tally> tallies) {
    return tallies.stream().map(tally -> getLeader(tally.shard())).toList();
  }
}
