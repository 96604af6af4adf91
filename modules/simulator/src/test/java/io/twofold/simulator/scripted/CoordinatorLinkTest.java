package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterService;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.simulator.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One link between two coordinator nodes is cut, and the third node reaches both. */
final class CoordinatorLinkTest extends ScriptedCluster {
  private static final ShardId OTHER_COORDINATOR = new ShardId(Role.COORDINATOR, 1);
  private static final ShardId THIRD_COORDINATOR = new ShardId(Role.COORDINATOR, 2);
  private static final int DETECTION_TIMEOUT_MS = 8_000;

  @Test
  @ExpectedToFail(
      value = "the deadlock detector's wounds are not relayed",
      withExceptions = MultipleFailuresError.class)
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
    assertSoftly(softly -> softly.assertThat(codes).containsExactly(ErrorCode.DEADLOCK));
  }

  @Test
  @ExpectedToFail(
      value = "a leader counts as reachable while its heartbeats arrive",
      withExceptions = MultipleFailuresError.class)
  void oneWayCutIsRelayed() {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(OTHER_COORDINATOR);
    network.blockOneWay(gateway.id(), getLeader(THIRD_COORDINATOR).id());
    world.runFor(DETECTION_TIMEOUT_MS);

    assertSucceeds(gateway, createOneShot(createIdOn(THIRD_COORDINATOR), 5_000, first.increment()));
  }

  @Test
  @ExpectedToFail(
      value = "only leaders of coordinator shards are asked to relay",
      withExceptions = MultipleFailuresError.class)
  void nodeThatLeadsNoShardRelays() {
    startWithCoordinatorShards(1);
    Host gateway = findFollowerGateway();
    cutLink(getLeader(COORDINATOR), gateway);

    assertSucceeds(gateway, createOneShot(ID, 5_000, first.increment()));
  }

  @Test
  @ExpectedToFail(
      value = "the requests that open a snapshot's views are not relayed",
      withExceptions = MultipleFailuresError.class)
  void snapshotOpensThroughTheThirdNode() {
    startWithCoordinatorShards(3);
    Host gateway = getLeader(THIRD_COORDINATOR);
    cutLink(getLeader(COORDINATOR), getLeader(OTHER_COORDINATOR));

    assertSucceeds(gateway, new Request.OpenSnapshot(0));
  }

  @Test
  @ExpectedToFail(
      value = "requests to the metadata shard are not relayed",
      withExceptions = MultipleFailuresError.class)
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

    assertSoftly(
        softly -> {
          softly.assertThat(listFailure).isNull();
          softly.assertThat(changeFailure).isNull();
        });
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

  private void assertSucceeds(Host gateway, Request request) {
    Reply reply = callGateway(gateway, request);
    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
  }
}
