package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterChange;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedRowDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot stays readable when replicas or leaderships move and no node stops. */
final class SnapshotRebalancingTest extends ScriptedCluster {
  private static final String DELETED_REPLICAS = "twofold.replicas.deleted";

  @Test
  void snapshotSurvivesTheAdditionOfNodes() {
    startCluster(StoreKind.ROWS);
    Request read = openSnapshotAndCreateRead();

    addNodes(3, List.of(Role.ROW));
    world.runFor(3_000);

    assertSucceeds(read);
  }

  @Test
  void snapshotOfExternalDocumentsSurvivesALeaderChange() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    Request read = openSnapshotAndCreateRead();
    Host leader = getLeader(first.shard());

    waitFor(leader.node().handOverLeadership());
    world.runFor(1_000);
    assertThat(getLeader(first.shard())).isNotEqualTo(leader);

    assertSucceeds(read);
  }

  @ParameterizedTest
  @CsvSource({
    "ROWS,row_store_servers=0,3",
    "ROWS,row_store_servers=0,1",
    "ROWS,row_store_servers=1,3",
    "DOCUMENTS,document_store_servers=0,3",
    "DOCUMENTS,document_store_servers=1,3"
  })
  void snapshotKeepsItsValuesWhileItsReplicaMovesAwayAndBack(
      StoreKind kind, String setting, int replicaCount) {
    replicationFactor = replicaCount;
    startCluster(kind, setting);
    addNodes(1, List.of(kind.role));
    Request read = openSnapshotAndCreateRead();
    Host leader = getLeader(first.shard());

    drainNode(leader);
    commit(first.increment(), second.increment());
    assertSucceeds(read);
    changeCluster(new ClusterChange.AddNodes(List.of(leader.config().toNewNode())));
    commit(first.increment(), second.increment());

    assertSucceeds(read);
    assertThat(readCounts(first, second)).containsExactly(2L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movedReplicaAndItsDatabaseSnapshotEndWithTheLastLease(boolean isClosed) {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    addNodes(1, List.of(Role.ROW));
    int leaseMs = isClosed ? LONG_TIMEOUT_MS : 8_000;
    String snapshot = call(new Request.OpenSnapshot(leaseMs)).handle();
    Host leader = getLeader(first.shard());
    drainNode(leader);
    SimulatedRowDatabase database = cluster.listRowDatabases().getFirst();
    assertThat(database.getOpenSnapshotCount()).isEqualTo(2);
    long deletedCount = world.getCounter(DELETED_REPLICAS);

    if (isClosed) {
      call(new Request.CloseSnapshot(snapshot));
    }
    world.runFor(isClosed ? 1_000 : 10_000);

    assertThat(database.getOpenSnapshotCount()).isZero();
    assertThat(world.getCounter(DELETED_REPLICAS)).isEqualTo(deletedCount + 1);
  }

  @Test
  void snapshotThatOpensWhileANewLeaderConnectsToItsDatabaseIsReadable() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    cluster.waitUntilSettled();
    Host leader = getLeader(first.shard());
    cluster.getDocumentDatabase().setFenceReadDurationMs(200);

    waitFor(leader.node().handOverLeadership());
    world.runFor(50);
    Reply opened = call(new Request.OpenSnapshot(0));

    assertThat(opened.error()).isNull();
    assertSucceeds(
        new Request.ReadSnapshot(opened.handle(), List.of(first.read(), second.read()), 0));
  }

  private void drainNode(Host host) {
    changeCluster(new ClusterChange.DrainNodes(List.of(host.config().name())));
  }

  private void changeCluster(ClusterChange change) {
    waitFor(getGateway().node().cluster().changeCluster(change));
    cluster.waitUntilSettled();
    world.runFor(1_000);
  }

  private Request openSnapshotAndCreateRead() {
    cluster.waitUntilSettled();
    String snapshot = call(new Request.OpenSnapshot(LONG_TIMEOUT_MS)).handle();
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read(), second.read()), 0);
    assertThat(call(read).error()).isNull();
    return read;
  }

  private void assertSucceeds(Request read) {
    Reply reply = call(read);
    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
    assertThat(reply.results()).map(Tally::parseCount).containsExactly(0L, 0L);
  }
}
