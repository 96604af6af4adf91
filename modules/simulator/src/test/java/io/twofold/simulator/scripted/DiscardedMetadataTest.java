package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.topology.TopologySettings;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A vouch for the empty node 0, after node 1 missed changes that the silent node 2 knows. */
final class DiscardedMetadataTest extends ScriptedCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final int METADATA_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 3;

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
  void discardedDropDeletesNoCommitThatPrecedesTheReturnOfASilentShard() {
    startClusterWithoutLaggingNode();
    assertDiscardedDropDeletesNoCommit(this::eraseAndVouch);
  }

  @Test
  @ExpectedToFail(
      value = "transactions do not wait after a vouch that declares a disk intact",
      withExceptions = MultipleFailuresError.class)
  void dropThatAnOldImageLacksDeletesNoCommitThatPrecedesTheReturnOfASilentShard() {
    startClusterWithoutLaggingNode();
    Host.Image image = getHost(0).takeImage();
    assertDiscardedDropDeletesNoCommit(() -> restoreAndVouch(image));
  }

  @Test
  void vouchForAnIntactDiskResumesTransactionsWhileAShardIsSilent() {
    startCluster(StoreKind.ROWS);
    world.runFor(500);
    List.of(0, 1, 2, 6, 7, 8)
        .forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    getHost(0).machine().start();
    getHost(1).machine().start();
    world.runFor(5_000);
    changeCluster(new ClusterChange.VouchForDisk("node-0"));
    changeCluster(new ClusterChange.VouchForDisk("node-1"));
    world.runFor(5_000);

    commit(first.increment());
  }

  private void assertDiscardedDropDeletesNoCommit(Runnable vouch) {
    List<Host> rowHosts = cluster.hosts().subList(3, 6);
    List<Host> documentHosts = cluster.hosts().subList(6, 9);
    rowHosts.forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    cluster.changeSchema(new SchemaChange.DropTable(Tally.SCHEMA.name()));
    world.runFor(1_000);
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    documentHosts.forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    vouch.run();
    rowHosts.forEach(host -> host.machine().start());
    world.runFor(10_000);
    Reply write = call(createOneShot(ID, 2_000, first.increment()));

    documentHosts.forEach(host -> host.machine().start());
    world.runFor(10_000);

    Reply read = call(createOneShot(createId(), 2_000, first.read()));
    assertSoftly(softly -> softly.assertThat(!write.isCommitted() || read.isCommitted()).isTrue());
    commit(new Operation.DocumentInsert(StoreKind.COLLECTION, "key", "1"));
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

  @Test
  void minCatalogVersionOfADiscardedChangeRefusesNoLaterWrite() {
    assertDiscardedFenceRefusesNoWrite();
  }

  @Test
  @ExpectedToFail(
      value = "an epoch skips no catalog version in a cluster with an external database",
      withExceptions = MultipleFailuresError.class)
  void minCatalogVersionOfADiscardedChangeRefusesNoLaterWriteToAnExternalDatabase() {
    assertDiscardedFenceRefusesNoWrite(TopologySettings.ROW_STORE_SERVERS.key() + "=1");
  }

  private void assertDiscardedFenceRefusesNoWrite(String... overrides) {
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS, overrides);
    cluster.waitUntilSettled();
    Cancellable metadataLoss =
        network.drop(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .or(envelope -> envelope.address() == METADATA_COPY_ADDRESS)
                .or(envelope -> envelope.address() == METADATA_RESPONSE_ADDRESS)
                .and(envelope -> envelope.receiverNodeId() == 1));
    world.runFor(2_000);
    cluster.changeSchema(new SchemaChange.CreateCollection("lost"));
    world.runFor(200);
    List.of(0, 1, 2).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    metadataLoss.cancel();
    eraseAndVouch();
    world.runFor(5_000);

    Reply write = call(createOneShot(ID, 2_000, first.increment()));
    assertSoftly(softly -> softly.assertThat(write.status()).isEqualTo(Status.COMMITTED));
  }

  @Test
  void silentNodeIsReplacedAfterAVouch() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    cluster.changeSchema(new SchemaChange.CreateCollection("lost"));
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    eraseAndVouch();
    world.runFor(5_000);

    ClusterChange.NewNode node = cluster.startJoiningHost(ROLES).config().toNewNode();
    changeCluster(new ClusterChange.AddNodes(List.of(node)));
    changeCluster(new ClusterChange.RemoveNodes(List.of("node-2")));
    world.runFor(20_000);

    assertThat(cluster.listReplicaSets()).allMatch(hosts -> hosts.contains(getHost(3)));
    commit(first.increment());
  }

  @Test
  @ExpectedToFail(
      value = "a node believes any peer's report of its removal, whatever that peer's epoch",
      withExceptions = MultipleFailuresError.class)
  void discardedRemovalStopsNoMember() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    ClusterChange.NewNode node = cluster.startJoiningHost(ROLES).config().toNewNode();
    changeCluster(new ClusterChange.AddNodes(List.of(node)));
    cluster.hosts().forEach(host -> host.setClusterConfig(cluster.config()));
    changeCluster(new ClusterChange.RemoveNodes(List.of("node-1")));
    cluster.waitUntil(
        "node-1 is removed",
        60_000,
        () -> getHost(3).node().cluster().getStatus().join().nodes().size() == 3);
    world.runFor(2_000);
    List.of(2, 3).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    eraseAndVouch();
    world.runFor(5_000);
    commit(first.increment());

    // The node presents its removed nodes before it can receive the newer metadata.
    network.isolate(3);
    getHost(3).machine().start();
    world.runFor(1_000);
    network.heal();
    world.runFor(5_000);

    Reply write = call(createOneShot(ID, 2_000, first.increment()));
    assertSoftly(softly -> softly.assertThat(write.status()).isEqualTo(Status.COMMITTED));
  }

  /** Moves all shards to nodes 0, 3 and 4, and discards that. Returns the stopped nodes 3 and 4. */
  private List<ClusterChange.NewNode> discardAddition() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    List<ClusterChange.NewNode> nodes =
        Stream.generate(() -> cluster.startJoiningHost(ROLES).config().toNewNode())
            .limit(2)
            .toList();
    changeCluster(new ClusterChange.AddNodes(nodes));
    changeCluster(new ClusterChange.DrainNodes(List.of("node-1", "node-2")));
    world.runFor(30_000);
    assertThat(cluster.listReplicaSets()).noneMatch(hosts -> hosts.contains(getHost(2)));
    List.of(2, 3, 4).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    eraseAndVouch();
    world.runFor(5_000);
    commit(first.increment());
    return nodes;
  }

  @Test
  @ExpectedToFail(
      value = "the nodes of the discarded addition form a quorum until they reach a member",
      withExceptions = MultipleFailuresError.class)
  void isolatedNodesOfADiscardedAdditionLoseNoCommit() {
    discardAddition();
    network.partition(List.of(0, 1, 2), List.of(3, 4));
    List.of(3, 4).forEach(nodeId -> getHost(nodeId).machine().start());
    world.runFor(5_000);
    Reply write = callGateway(getHost(3), createOneShot(ID, 2_000, first.increment()));

    network.heal();
    world.runFor(5_000);

    List<Long> counts = readCounts(first);
    assertSoftly(
        softly -> softly.assertThat(counts).containsExactly(write.isCommitted() ? 2L : 1L));
  }

  @Test
  void nodesOfADiscardedAdditionLoseNoCommitAndCanBeAddedAgain() {
    List<ClusterChange.NewNode> nodes = discardAddition();

    List.of(3, 4).forEach(nodeId -> getHost(nodeId).machine().start());
    long commitCount = 1;
    for (int i = 0; i < 30; i++) {
      world.runFor(200);
      Reply reply = callGateway(getHost(3), createOneShot(createId(), 500, first.increment()));
      commitCount += reply.isCommitted() ? 1 : 0;
    }
    assertThat(readCounts(first)).containsExactly(commitCount);

    changeCluster(new ClusterChange.AddNodes(nodes));
    changeCluster(new ClusterChange.RemoveNodes(List.of("node-2")));
    world.runFor(30_000);
    assertThat(cluster.listReplicaSets()).noneMatch(hosts -> hosts.contains(getHost(2)));
    assertThat(readCounts(first)).containsExactly(commitCount);
  }

  /** No node that runs during the second vouch knows the epoch of the first. */
  @Test
  void collectionCreatedAfterASecondVouchSurvivesTheEpochOfTheFirst() {
    nodeRoles = Collections.nCopies(3, ROLES);
    startClusterWithoutLaggingNode();
    getHost(0).machine().crash(CrashMode.POWER_LOSS);
    Host.Image image = getHost(0).takeImage();
    getHost(0).eraseDisk();
    getHost(0).machine().start();
    world.runFor(5_000);
    waitFor(getHost(2).node().cluster().changeCluster(new ClusterChange.VouchForDisk("node-0")));
    world.runFor(5_000);
    cluster.changeSchema(new SchemaChange.CreateCollection("lost"));
    world.runFor(1_000);
    getHost(2).machine().crash(CrashMode.PROCESS_KILL);
    restoreAndVouch(image);
    world.runFor(5_000);
    cluster.changeSchema(new SchemaChange.CreateCollection("invoices"));
    commit(first.increment(), new Operation.DocumentInsert("invoices", "key", "1"));

    getHost(2).machine().start();
    world.runFor(5_000);

    assertThat(readCounts(first)).containsExactly(1L);
    assertThat(readDocument("invoices")).isInstanceOf(Result.Document.class);
  }

  private void changeCluster(ClusterChange change) {
    waitFor(getGateway().node().cluster().changeCluster(change));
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
    startAndVouch();
  }

  private void restoreAndVouch(Host.Image image) {
    getHost(0).machine().crash(CrashMode.POWER_LOSS);
    getHost(0).restoreImage(image);
    startAndVouch();
  }

  private void startAndVouch() {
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
