package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterService;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Inspection;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One link between two coordinator nodes is cut, and the third node reaches both. */
final class CoordinatorLinkTest extends ScriptedCluster {
  private static final ShardId OTHER_COORDINATOR = new ShardId(Role.COORDINATOR, 1);
  private static final ShardId THIRD_COORDINATOR = new ShardId(Role.COORDINATOR, 2);
  private static final int DETECTION_TIMEOUT_MS = 8_000;

  @Test
  void deadlockIsBrokenAcrossTheCut() {
    startWithCoordinatorShards(3);
    Tally document = createTallyInOtherStore();
    Host gateway = getLeader(OTHER_COORDINATOR);
    String rowHolder = beginWith(createIdOn(OTHER_COORDINATOR), first.readForUpdate());
    String documentHolder = beginWith(createIdOn(OTHER_COORDINATOR), document.readForUpdate());
    cutLink(getLeader(COORDINATOR), gateway);

    List<CompletableFuture<Reply>> replies =
        Stream.of(
                new Request.Commit(rowHolder, 0, List.of(document.readForUpdate()), 10_000),
                new Request.Commit(documentHolder, 0, List.of(first.readForUpdate()), 10_000))
            .map(request -> gateway.node().transactions().submit(request))
            .toList();

    List<ErrorCode> codes =
        replies.stream()
            .map(this::waitFor)
            .filter(reply -> !reply.isCommitted())
            .map(reply -> reply.error().code())
            .toList();
    assertThat(codes).containsExactly(ErrorCode.DEADLOCK);
  }

  @Test
  void oneWayCutIsRelayed() {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(OTHER_COORDINATOR);
    network.blockOneWay(gateway.id(), getLeader(THIRD_COORDINATOR).id());
    world.runFor(DETECTION_TIMEOUT_MS);

    assertSucceeds(gateway, createOneShot(createIdOn(THIRD_COORDINATOR), 5_000, first.increment()));
  }

  @Test
  void nodeThatLeadsNoShardRelays() {
    startWithCoordinatorShards(1);
    Host gateway = findFollowerGateway();
    cutLink(getLeader(COORDINATOR), gateway);

    assertSucceeds(gateway, createOneShot(ID, 5_000, first.increment()));
  }

  @Test
  void snapshotOpensThroughTheThirdNode() {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(THIRD_COORDINATOR);
    cutLink(getLeader(COORDINATOR), getLeader(OTHER_COORDINATOR));

    assertSucceeds(gateway, new Request.OpenSnapshot(0));
  }

  @Test
  void schemasAreListedAndChangedAcrossTheCut() {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(OTHER_COORDINATOR);
    cutLink(getLeader(ShardId.METADATA), gateway);

    ClusterService service = gateway.node().cluster();
    Throwable listFailure = waitFor(service.getCatalog().handle((_, failure) -> failure));
    Throwable changeFailure =
        waitFor(
            service
                .changeSchema(new SchemaChange.CreateCollection("added"))
                .handle((_, failure) -> failure));

    assertThat(listFailure).isNull();
    assertThat(changeFailure).isNull();
  }

  static Stream<Arguments> listCuts() {
    List<Arguments> cuts = new ArrayList<>();
    for (int senderId = 0; senderId < 3; senderId++) {
      for (boolean hasAllRoles : List.of(false, true)) {
        cuts.add(Arguments.of(senderId, (senderId + 1) % 3, true, hasAllRoles));
        cuts.add(Arguments.of(senderId, (senderId + 1) % 3, false, hasAllRoles));
        cuts.add(Arguments.of(senderId, (senderId + 2) % 3, false, hasAllRoles));
      }
    }
    return cuts.stream();
  }

  @ParameterizedTest
  @MethodSource("listCuts")
  void everyNodeServesEveryCall(
      int senderId, int receiverId, boolean isTwoWay, boolean hasAllRoles) {
    if (hasAllRoles) {
      nodeRoles = Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    }
    startWithCoordinatorShards(3);
    network.blockOneWay(senderId, receiverId);
    if (isTwoWay) {
      network.blockOneWay(receiverId, senderId);
    }
    world.runFor(DETECTION_TIMEOUT_MS);

    cluster.listGateways().forEach(this::assertServesEveryCall);
  }

  @Test
  void storeNodeRelaysBetweenTheOnlyTwoCoordinatorNodes() {
    replicationFactor = 1;
    nodeRoles =
        List.of(
            List.of(Role.COORDINATOR), List.of(Role.COORDINATOR), List.of(Role.ROW, Role.DOCUMENT));
    startWithCoordinatorShards(3);
    cutLink(cluster.hosts().get(0), cluster.hosts().get(1));

    cluster.listGateways().forEach(this::assertServesEveryCall);
  }

  @Test
  void documentParticipantOnACoordinatorNodeIsReachedAcrossTheCut() {
    coordinatorShardCount = 3;
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    cluster.waitUntilSettled();
    cutLink(getLeader(COORDINATOR), getLeader(OTHER_COORDINATOR));

    cluster.listGateways().forEach(this::assertServesEveryCall);
  }

  @ParameterizedTest
  @EnumSource
  void nodeThatRestartsDuringTheCutServesEveryCall(CrashMode mode) {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(OTHER_COORDINATOR);
    cutLink(getLeader(ShardId.METADATA), gateway);
    gateway.machine().restart(mode);
    world.runFor(DETECTION_TIMEOUT_MS);

    cluster.listGateways().forEach(this::assertServesEveryCall);
  }

  @Test
  void fragmentedRequestIsRelayed() {
    startWithCoordinatorShards(1);
    Tally document = createTallyInOtherStore();
    Host gateway = findFollowerGateway();
    cutLink(getLeader(COORDINATOR), gateway);
    String json = '"' + "x".repeat(2 << 20) + '"';
    Operation put =
        new Operation.DocumentPut(StoreKind.COLLECTION, Long.toString(document.key()), json);

    Reply reply = assertSucceeds(gateway, createOneShot(ID, 5_000, put, document.read()));

    assertThat(((Result.Document) reply.results().getLast()).json().equals(json)).isTrue();
  }

  @Test
  void nothingIsRelayedAfterARepairOrToADeadNode() {
    startWithCoordinatorShards(3);
    cutLink(getLeader(COORDINATOR), getLeader(OTHER_COORDINATOR));
    network.heal();
    world.runFor(1_000);

    Interceptor relayed =
        network.record(envelope -> envelope.address() == Endpoint.FIRST_RELAY_NODE_ADDRESS);
    pauseLeader(OTHER_COORDINATOR);
    world.runFor(DETECTION_TIMEOUT_MS);

    assertThat(relayed.messages()).isEmpty();
  }

  private void assertServesEveryCall(Host gateway) {
    ClusterService service = gateway.node().cluster();
    assertThat(waitFor(service.getStatus()).isHealthy()).isTrue();
    Inspection inspection = waitFor(service.inspect());
    assertThat(inspection.unansweredShards()).isEmpty();
    assertThat(inspection.traffic()).hasSameSizeAs(cluster.listGateways());
    waitFor(service.changeSchema(new SchemaChange.CreateCollection("added_" + gateway.id())));

    String cursor = callFeed(gateway, new Request.EnableFeed(null)).cursor();
    List<String> ids =
        Stream.of(COORDINATOR, OTHER_COORDINATOR, THIRD_COORDINATOR).map(this::createIdOn).toList();
    for (String id : ids) {
      assertSucceeds(gateway, createOneShot(id, 5_000, first.increment(), second.increment()));
      assertThat(callGateway(gateway, new Request.Resolve(id)).isCommitted()).isTrue();
    }
    assertThat(callFeed(gateway, new Request.ReadFeed(cursor, 0, 0, 0)).transactions())
        .extracting(FeedTransaction::id)
        .containsSubsequence(ids);

    String snapshot = assertSucceeds(gateway, new Request.OpenSnapshot(0)).handle();
    Reply read =
        assertSucceeds(
            gateway,
            new Request.ReadSnapshot(snapshot, List.of(first.read(), second.read()), 5_000));
    assertThat(read.results()).map(Tally::parseCount).isEqualTo(readCounts(first, second));
    assertSucceeds(gateway, new Request.CloseSnapshot(snapshot));
  }

  private Result.Feed callFeed(Host gateway, Request request) {
    return (Result.Feed) assertSucceeds(gateway, request).results().getFirst();
  }

  private void startWithCoordinatorShards(int shardCount) {
    coordinatorShardCount = shardCount;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
  }

  private void cutLink(Host host, Host peer) {
    assertThat(host).isNotEqualTo(peer);
    network.partition(List.of(host.id()), List.of(peer.id()));
    world.runFor(DETECTION_TIMEOUT_MS);
  }

  private Reply assertSucceeds(Host gateway, Request request) {
    Reply reply = callGateway(gateway, request);
    assertThat(reply.error()).isNull();
    return reply;
  }
}
