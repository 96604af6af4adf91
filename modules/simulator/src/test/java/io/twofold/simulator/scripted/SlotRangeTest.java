package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.node.ShardMapChanges;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R60: a shard refuses requests that were routed by another slot range. */
final class SlotRangeTest extends ScriptedCluster {
  /** A gateway that leads neither the coordinator shard nor the metadata shard. */
  private Host gateway;

  @BeforeEach
  void startRowCluster() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    gateway =
        cluster.listGateways().stream()
            .filter(
                host ->
                    !host.equals(getLeader(COORDINATOR))
                        && !host.equals(getLeader(ShardId.METADATA)))
            .findFirst()
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayWithAStaleMapFetchesTheCatalogAndBindsAgain(boolean writes) {
    Operation operation = writes ? findAbsentTally(first.shard()).insert() : first.read();
    holdMetadataCopies(gateway);
    recordSplit(COORDINATOR);
    Interceptor fetches = holdFetches(gateway);

    CompletableFuture<Reply> reply =
        gateway
            .node()
            .transactions()
            .submit(createOneShot(findId(false), LONG_TIMEOUT_MS, operation));
    world.runFor(100);
    assertThat(reply).isNotDone();
    fetches.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void coordinatorDoesNotReportAMovedIdAsUndecided() {
    recordSplitUnknownToGateway(COORDINATOR);

    assertRefused(new Request.GetOutcome(findId(true)));
  }

  @Test
  void scanDoesNotOmitANewShard() {
    recordSplitUnknownToGateway(first.shard());

    assertRefused(
        createOneShot(
            null,
            1_000,
            new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 10, null)));
  }

  @Test
  void feedReadDoesNotOmitANewShard() {
    assertThat(call(new Request.EnableFeed(null)).error()).isNull();
    Request read = new Request.ReadFeed(Request.ReadFeed.LATEST_CURSOR, 10);
    assertThat(callGateway(gateway, read).error()).isNull();
    recordSplitUnknownToGateway(COORDINATOR);

    assertRefused(read);
  }

  @Test
  void minCatalogVersionDoesNotOmitANewShard() {
    recordSplitUnknownToGateway(COORDINATOR);

    CompletableFuture<Void> raise =
        ((Gateway) gateway.node().transactions()).requireCatalogVersion(1);
    world.runFor(100);

    assertThat(raise).isCompletedExceptionally();
  }

  @Test
  void cutDoesNotOmitANewShard() {
    Interceptor fetches = holdFetches(gateway);
    holdMetadataCopies(gateway);
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(new Request.OpenSnapshot(0));
    recordSplit(first.shard());
    fetches.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
  }

  private void assertRefused(Request request) {
    Reply reply = callGateway(gateway, request);
    assertThat(reply.error()).as("%s", reply).isNotNull();
    assertThat(reply.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private String findId(boolean isMovedBySplit) {
    ShardMap next = cluster.config().createFoundingMap().withSplit(COORDINATOR, 1);
    return Stream.generate(this::createId)
        .filter(id -> next.locateId(id).equals(COORDINATOR) != isMovedBySplit)
        .findFirst()
        .orElseThrow();
  }

  private void recordSplitUnknownToGateway(ShardId parent) {
    holdMetadataCopies(gateway);
    holdFetches(gateway);
    recordSplit(parent);
  }

  private void recordSplit(ShardId parent) {
    waitFor(
        ShardMapChanges.recordSplit(
            getLeader(ShardId.METADATA).node(), cluster.config().createFoundingMap(), parent));
    world.runFor(200);
  }

  private void holdMetadataCopies(Host host) {
    network.hold(
        Messages.matchReceiver(host)
            .and(envelope -> envelope.address() == CatalogPropagationTest.METADATA_COPY_ADDRESS));
  }

  private Interceptor holdFetches(Host host) {
    return network.hold(
        Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
            .and(Messages.matchSender(host)));
  }
}
