package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A resent or delayed administrative request never undoes a later one (R24). */
final class DelayedChangeTest extends ScriptedCluster {
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final SchemaChange.SetBounds SET_MAX_COUNT =
      new SchemaChange.SetBounds(StoreKind.TABLE, "count", null, Value.of(1));

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void dropThatWaitedInAPausedNodeSparesTheRecreatedStore(StoreKind kind) {
    startCluster(kind);
    ChangeToken token = waitFor(getLeader(ShardId.METADATA).node().cluster().issueChangeToken());
    Host paused = pauseLeader(ShardId.METADATA);
    recreateStoreWithData();
    paused.machine().resume();
    // The node learns of both changes before it reads the request from its socket.
    world.runFor(300);

    assertRefused(paused.node().cluster().changeSchema(store.getDrop(), token), Status.INVALID);
    assertThat(readCounts(first)).containsExactly(0L);

    waitFor(paused.node().cluster().changeSchema(store.getDrop()));
  }

  @Test
  void reusedTokenTellsApartNamesWithEqualHashCodes() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    waitFor(service.changeSchema(new SchemaChange.CreateCollection("Aa"), token));

    Catalog catalog = waitFor(service.changeSchema(new SchemaChange.CreateCollection("BB"), token));

    assertThat(catalog.collections()).containsKeys("Aa", "BB");
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void dropThatCouldNotReachTheMetadataSparesTheRecreatedStore(StoreKind kind) {
    startCluster(kind);
    Host isolated = findGatewayWithoutLeadership();
    Interceptor requests =
        network.hold(matchEndpoint(Endpoint.METADATA, ShardId.METADATA).and(matchSender(isolated)));
    CompletableFuture<Catalog> drop = isolated.node().cluster().changeSchema(store.getDrop());
    waitUntilCaptured(requests);
    recreateStoreWithData();
    requests.release();

    assertRefused(drop, Status.RETRY);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void dropWithATokenAppliesOnceAndNeverLate(StoreKind kind) {
    startCluster(kind);
    ClusterService service = getGateway().node().cluster();
    ChangeToken abandoned = waitFor(service.issueChangeToken());
    ChangeToken resent = waitFor(service.issueChangeToken());
    waitFor(service.changeSchema(store.getDrop(), resent));
    assertRefused(service.changeSchema(store.getCreation(), abandoned), Status.INVALID);
    assertRefused(service.changeSchema(store.getCreation(), resent), Status.INVALID);
    cluster.changeSchema(store.getCreation());
    commit(first.insert());
    restartNodes(Role.COORDINATOR);
    service = getGateway().node().cluster();

    waitFor(service.changeSchema(store.getDrop(), resent));
    assertRefused(service.changeSchema(store.getDrop(), abandoned), Status.INVALID);
    waitFor(service.changeSchema(store.getOther().getDrop(), abandoned));
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void delayedDrainLeavesANodeThatWasReturnedToService() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    NodeConfig node = cluster.startJoiningHost(List.of(Role.ROW)).config();
    ClusterChange add = new ClusterChange.AddNodes(List.of(node.toNewNode()));
    ClusterChange drain = new ClusterChange.DrainNodes(List.of(node.name()));
    waitFor(service.changeCluster(add));
    ChangeToken abandoned = waitFor(service.issueChangeToken());
    ChangeToken resent = waitFor(service.issueChangeToken());
    waitFor(service.changeCluster(drain, resent));
    waitFor(service.changeCluster(add));

    assertRefused(service.changeCluster(drain, abandoned), Status.INVALID);
    assertThat(waitFor(service.changeCluster(drain, resent)).nodes())
        .allMatch(status -> status.state() == NodeState.ACTIVE);
  }

  @Test
  void delayedRecoveryDoesNotActOnALaterFailure() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    Host host = pauseLeader(first.shard());

    assertRefused(
        service.changeCluster(new ClusterChange.Recover(List.of(host.toString()), true), token),
        Status.INVALID);
  }

  @Test
  void changeOlderThanTheLogIsNotApplied() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    recreateStoreWithData();
    for (int index = 0; index < 300; index++) {
      cluster.changeSchema(new SchemaChange.CreateCollection("other" + index));
    }

    assertThatThrownBy(() -> waitFor(service.changeSchema(store.getDrop(), token)))
        .hasMessageContaining("too old");
    assertThat(readCounts(first)).containsExactly(0L);
  }

  private Host findGatewayWithoutLeadership() {
    List<Host> leaders = List.of(getGateway(), getLeader(ShardId.METADATA), getLeader(COORDINATOR));
    return cluster.listGateways().stream()
        .filter(host -> !leaders.contains(host))
        .findFirst()
        .orElseThrow();
  }

  private void recreateStoreWithData() {
    waitFor(getGateway().node().cluster().changeSchema(store.getDrop()));
    waitFor(getGateway().node().cluster().changeSchema(store.getCreation()));
    commit(first.insert());
  }

  private void assertRefused(CompletableFuture<?> answer, Status expected) {
    assertThatThrownBy(() -> waitFor(answer))
        .cause()
        .isInstanceOfSatisfying(
            TwofoldException.class,
            e -> {
              assertThat(e.getStatus()).isEqualTo(expected);
              assertThat(e.getError().code()).isEqualTo(ErrorCode.STALE_CHANGE);
            });
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void creationThatAltersNothingFencesAnEarlierDrop(StoreKind kind) {
    startCluster(kind);
    ClusterService service = getGateway().node().cluster();
    for (boolean hasToken : List.of(true, false)) {
      ChangeToken delayed = waitFor(service.issueChangeToken());
      ChangeToken later = hasToken ? waitFor(service.issueChangeToken()) : null;
      waitFor(service.changeSchema(store.getCreation(), later));

      assertRefused(service.changeSchema(store.getDrop(), delayed), Status.INVALID);
    }
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void columnOrClusterChangeThatAltersNothingFencesEarlierTokens() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    NodeConfig node = cluster.startJoiningHost(List.of(Role.ROW)).config();
    Column column = Column.of("note", ColumnType.BOOL).withNullable();
    Runnable applyChanges =
        () -> {
          waitFor(service.changeSchema(new SchemaChange.AddColumn(StoreKind.TABLE, column)));
          waitFor(service.changeCluster(new ClusterChange.AddNodes(List.of(node.toNewNode()))));
          waitFor(service.changeCluster(new ClusterChange.SetSetting("outcome_retention", "40d")));
        };
    applyChanges.run();
    ChangeToken delayed = waitFor(service.issueChangeToken());
    applyChanges.run();

    assertRefused(
        service.changeSchema(new SchemaChange.DropColumn(StoreKind.TABLE, "note"), delayed),
        Status.INVALID);
    for (ClusterChange change :
        List.of(
            new ClusterChange.RemoveNodes(List.of(node.name())),
            new ClusterChange.SetSetting("outcome_retention", "1d"))) {
      assertRefused(service.changeCluster(change, delayed), Status.INVALID);
    }
  }

  @Test
  void repeatedCreationsExpireNoToken() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    for (int index = 0; index < 300; index++) {
      waitFor(service.changeSchema(store.getCreation()));
    }

    assertThat(waitFor(service.changeSchema(store.getOther().getDrop(), token)).collections())
        .isEmpty();
  }

  @Test
  void concurrentRepeatedCreationsAllSucceed() {
    startCluster(StoreKind.ROWS);
    List<CompletableFuture<Catalog>> replies = new ArrayList<>();
    for (int index = 0; index < 1_500; index++) {
      Host gateway = cluster.listGateways().get(index % 3);
      replies.add(gateway.node().cluster().changeSchema(store.getCreation()));
    }

    assertThat(replies).allMatch(reply -> waitFor(reply).tables().containsKey(StoreKind.TABLE));
  }

  @Test
  void repeatedCreationsOfManyCollectionsExpireNoToken() {
    startCluster(StoreKind.ROWS);
    List<SchemaChange.CreateCollection> creations = createCollections(300);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    creations.forEach(creation -> waitFor(service.changeSchema(creation)));

    assertThat(waitFor(service.changeSchema(store.getDrop(), token)).tables()).isEmpty();
    SchemaChange drop = new SchemaChange.DropCollection(creations.getFirst().name());
    assertRefused(service.changeSchema(drop, token), Status.INVALID);
  }

  @Test
  void concurrentRepeatedCreationsOfManyCollectionsShareWrites() {
    startCluster(StoreKind.ROWS);
    List<SchemaChange.CreateCollection> creations = createCollections(60);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    List<CompletableFuture<Catalog>> replies = new ArrayList<>();
    for (SchemaChange creation : creations) {
      Host gateway = cluster.listGateways().get(replies.size() % 3);
      replies.add(gateway.node().cluster().changeSchema(creation));
    }
    replies.forEach(this::waitFor);

    assertThat(waitFor(service.issueChangeToken()).metadataVersion() - token.metadataVersion())
        .isLessThan(15);
    for (SchemaChange.CreateCollection creation : creations) {
      SchemaChange drop = new SchemaChange.DropCollection(creation.name());
      assertRefused(service.changeSchema(drop, token), Status.INVALID);
    }
  }

  private List<SchemaChange.CreateCollection> createCollections(int count) {
    List<SchemaChange.CreateCollection> creations =
        IntStream.range(0, count)
            .mapToObj(index -> new SchemaChange.CreateCollection("tenant" + index))
            .toList();
    creations.forEach(cluster::changeSchema);
    return creations;
  }

  @Test
  void repeatedAdditionFencesOnlyItsColumnAndTheDropOfItsTable() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    SchemaChange addition =
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of("count2", ColumnType.BOOL).withNullable());
    waitFor(service.changeSchema(addition));
    ChangeToken token = waitFor(service.issueChangeToken());
    waitFor(service.changeSchema(addition));

    for (SchemaChange change :
        List.of(
            store.getDrop(),
            new SchemaChange.DropColumn(StoreKind.TABLE, "count2"),
            new SchemaChange.RenameColumn(StoreKind.TABLE, "count2", "total"))) {
      assertRefused(service.changeSchema(change, token), Status.INVALID);
    }
    Catalog catalog = waitFor(service.changeSchema(SET_MAX_COUNT, token));
    assertThat(catalog.getTable(StoreKind.TABLE).schema().getColumn("count").max())
        .isEqualTo(SET_MAX_COUNT.max());
  }

  @Test
  void writeAfterOneToTheRecreatedStoreDoesNotGoToTheDroppedStore() {
    coordinatorShardCount = 3;
    startCluster(StoreKind.ROWS);
    Tally absent = findAbsentTally(second.shard());
    cluster.waitUntilSettled();
    ShardId laggingShard = new ShardId(Role.COORDINATOR, 1);
    Host lagging = getLeader(laggingShard);
    Host current = getLeader(ShardId.METADATA);
    Interceptor copies =
        network.hold(
            Messages.matchReceiver(lagging)
                .or(Messages.matchReceiver(getLeader(second.shard())))
                .and(envelope -> envelope.address() == METADATA_COPY_ADDRESS));
    var _ = current.node().cluster().changeSchema(store.getDrop());
    world.runFor(30);
    var _ = current.node().cluster().changeSchema(store.getCreation());
    Request put = createOneShot(createIdOn(COORDINATOR), LONG_TIMEOUT_MS, first.insert());
    cluster.waitUntil("the put commits", 2_000, () -> callGateway(current, put).isCommitted());

    Request later = createOneShot(createIdOn(laggingShard), LONG_TIMEOUT_MS, absent.insert());

    CompletableFuture<Reply> reply = lagging.node().transactions().submit(later);
    world.runFor(50);
    copies.release();

    assertThat(waitFor(reply).error()).isNull();
    world.runFor(500);
    assertThat(readCounts(first, absent)).containsExactly(0L, 0L);
  }

  @Test
  void delayedCopyOfARepeatedCreationFencesNoLaterToken() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken creationToken = waitFor(service.issueChangeToken());
    waitFor(service.changeSchema(store.getCreation(), creationToken));
    ChangeToken dropToken = waitFor(service.issueChangeToken());

    waitFor(service.changeSchema(store.getCreation(), creationToken));

    assertThat(waitFor(service.changeSchema(store.getDrop(), dropToken)).tables()).isEmpty();
  }

  @Test
  void repeatedTableCreationFencesChangesOfItsColumns() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    waitFor(service.changeSchema(store.getCreation()));

    assertRefused(service.changeSchema(SET_MAX_COUNT, token), Status.INVALID);
  }

  @Test
  void boundsWhoseScanWasDelayedDoNotUndoARepeatedCreation() {
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    Interceptor scan =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
    CompletableFuture<Catalog> abandoned =
        service.changeSchema(SET_MAX_COUNT, waitFor(service.issueChangeToken()));
    waitUntilCaptured(scan);

    waitFor(service.changeSchema(store.getCreation()));
    scan.release();

    assertRefused(abandoned, Status.INVALID);
    commit(first.add(5));
  }

  @Test
  void tokenOfANodeWithStaleMetadataFollowsEveryAcknowledgedChange() {
    startCluster(StoreKind.ROWS);
    Host lagging = findGatewayWithoutLeadership();
    network.drop(
        envelope ->
            envelope.receiverNodeId() == lagging.id()
                && envelope.address() == METADATA_COPY_ADDRESS);
    recreateStoreWithData();

    ClusterService service = lagging.node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());

    assertThat(waitFor(service.changeSchema(store.getDrop(), token)).tables()).isEmpty();
  }
}
