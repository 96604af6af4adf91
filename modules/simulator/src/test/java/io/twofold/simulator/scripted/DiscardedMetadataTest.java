package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A vouch for the empty node 0, after node 1 missed changes that the silent node 2 knows. */
final class DiscardedMetadataTest extends ScriptedCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;

  @Test
  void discardedDropDeletesNoLaterCommit() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    cluster.changeSchema(new SchemaChange.DropTable(Tally.SCHEMA.name()));
    world.runFor(1_000);
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    eraseAndVouch();
    cluster.waitUntilHealthy();
    commit(first.increment());
    world.runFor(200);

    getHost(2).machine().start();
    world.runFor(5_000);

    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "a discarded drop still applies until all shards have served",
      withExceptions = MultipleFailuresError.class)
  void discardedDropDeletesNoCommitThatPrecedesTheReturnOfASilentShard() {
    startClusterWithoutLaggingNode();
    List<Host> rowHosts = cluster.hosts().subList(3, 6);
    List<Host> documentHosts = cluster.hosts().subList(6, 9);
    rowHosts.forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    cluster.changeSchema(new SchemaChange.DropTable(Tally.SCHEMA.name()));
    world.runFor(1_000);
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    documentHosts.forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    eraseAndVouch();
    rowHosts.forEach(host -> host.machine().start());
    world.runFor(10_000);
    Reply write = call(createOneShot(ID, 2_000, first.increment()));

    documentHosts.forEach(host -> host.machine().start());
    world.runFor(10_000);

    Reply read = call(createOneShot(createId(), 2_000, first.read()));
    assertSoftly(softly -> softly.assertThat(!write.isCommitted() || read.isCommitted()).isTrue());
  }

  @Test
  void gatewayWithADiscardedCatalogWritesToNoCollectionWithAReusedId() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    cluster.changeSchema(new SchemaChange.CreateCollection("lost"));
    world.runFor(1_000);
    network.isolate(2);
    eraseAndVouch();
    world.runFor(5_000);
    cluster.changeSchema(new SchemaChange.CreateCollection("invoices"));

    network.hold(envelope -> envelope.address() == METADATA_COPY_ADDRESS);
    network.heal();
    world.runFor(2_000);
    Reply reply =
        callGateway(
            getHost(2), createOneShot(ID, 2_000, new Operation.DocumentInsert("lost", "key", "1")));

    assertThat(reply.isCommitted()).isFalse();
    assertThat(readDocument("invoices")).isNotInstanceOf(Result.Document.class);
  }

  @Test
  void changesWaitForSilentShardsWhoseNodesThenRestoreTheCatalog() {
    startClusterWithoutLaggingNode();
    cluster.changeSchema(new SchemaChange.CreateCollection("notes"));
    commit(new Operation.DocumentInsert("notes", "key", "1"));
    world.runFor(1_000);
    cluster.hosts().subList(2, 9).forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    eraseAndVouch();
    world.runFor(5_000);

    CompletableFuture<Catalog> creation =
        getHost(1).node().cluster().changeSchema(new SchemaChange.CreateCollection("invoices"));
    world.runFor(6_000);
    assertThat(creation).isCompletedExceptionally();
    assertThat(creation.exceptionNow()).hasMessageContaining("wait until all shards serve");

    cluster.hosts().subList(3, 9).forEach(host -> host.machine().start());
    world.runFor(5_000);
    cluster.changeSchema(new SchemaChange.CreateCollection("invoices"));
    assertThat(readDocument("notes")).isInstanceOf(Result.Document.class);
    assertThat(readDocument("invoices")).isNotInstanceOf(Result.Document.class);
  }

  private void startClusterWithoutLaggingNode() {
    startCluster(StoreKind.ROWS);
    world.runFor(500);
    getHost(1).machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
  }

  private void eraseAndVouch() {
    getHost(0).machine().crash(CrashMode.PROCESS_KILL);
    getHost(0).eraseDisk();
    getHost(0).machine().start();
    getHost(1).machine().start();
    world.runFor(5_000);
    waitFor(getHost(1).node().cluster().changeCluster(new ClusterChange.VouchForDisk("node-0")));
  }

  private Result readDocument(String collection) {
    return commit(new Operation.DocumentGet(collection, "key", "", false)).results().getFirst();
  }

  private Host getHost(int nodeId) {
    return cluster.hosts().get(nodeId);
  }
}
