package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.simulator.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A snapshot stays readable when replicas or leaderships move and no node stops. */
final class SnapshotRebalancingTest extends ScriptedCluster {
  @Test
  @ExpectedToFail(
      value = "a replica that has moved closes its open views",
      withExceptions = MultipleFailuresError.class)
  void snapshotSurvivesTheAdditionOfNodes() {
    startCluster(StoreKind.ROWS);
    Request read = openSnapshotAndCreateRead();

    addNodes(3, List.of(Role.ROW));
    world.runFor(3_000);

    assertSucceeds(read);
  }

  @Test
  @ExpectedToFail(
      value = "a view of an external document store runs on the event loop of one term",
      withExceptions = MultipleFailuresError.class)
  void snapshotOfExternalDocumentsSurvivesALeaderChange() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    Request read = openSnapshotAndCreateRead();
    Host leader = getLeader(first.shard());

    waitFor(leader.node().handOverLeadership());
    world.runFor(1_000);
    assertThat(getLeader(first.shard())).isNotEqualTo(leader);

    assertSucceeds(read);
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
