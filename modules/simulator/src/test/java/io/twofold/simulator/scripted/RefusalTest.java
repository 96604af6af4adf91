package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway says RETRY only if it knows that the request has not applied (R14). */
final class RefusalTest extends ScriptedCluster {
  @Test
  void failedCatalogFetchAfterAnUnansweredSendIsUnknown() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    failCatalogFetches(gateway);
    network.blockOneWay(gateway.id(), getLeader(COORDINATOR).id());
    CompletableFuture<Reply> reply =
        submitTo(gateway, createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
    world.runFor(50);
    network.heal();

    assertThat(waitFor(reply).error().message()).contains("cannot read the current schemas");
    assertThat(reply.join().status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void failedCatalogFetchForTheResultsOfACommitIsUnknown() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    Request request = createOneShot(ID, LONG_TIMEOUT_MS, first.increment(), first.read());
    Interceptor forwarded =
        network.hold(
            matchSender(gateway)
                .and(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS));
    CompletableFuture<Reply> reply = submitTo(gateway, request);
    waitUntilCaptured(forwarded);
    Host leader = getLeader(COORDINATOR);
    Column added = Column.of("added", ColumnType.BOOL).withNullable();
    waitFor(
        leader.node().cluster().changeSchema(new SchemaChange.AddColumn(StoreKind.TABLE, added)));
    assertThat(waitFor(submitTo(leader, request)).isCommitted()).isTrue();
    dropMetadataRequests(gateway);
    forwarded.release();

    assertThat(waitFor(reply).error().message()).contains("cannot read the current schemas");
    assertThat(reply.join().status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void failedCatalogFetchAfterEverySendWasRefusedIsRetry() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    failCatalogFetches(gateway);

    Reply reply = waitFor(submitTo(gateway, createOneShot(ID, LONG_TIMEOUT_MS, first.increment())));

    assertThat(reply.error().message()).contains("cannot read the current schemas");
    assertThat(reply.status()).isEqualTo(Status.RETRY);
  }

  @Test
  void timeoutBoundsACatalogFetch() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    failCatalogFetches(gateway);

    CompletableFuture<Reply> reply = submitTo(gateway, createOneShot(ID, 100, first.increment()));
    world.runFor(1_200);

    assertThat(reply).isDone();
    assertThat(reply.join().error().message()).contains("cannot read the current schemas");
    assertThat(reply.join().status()).isEqualTo(Status.RETRY);
  }

  @Test
  void failedCatalogFetchDoesNotSayThatAnAttemptHasEnded() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.read());
    Host gateway = findFollowerGateway();
    failCatalogFetches(gateway);

    assertThat(waitFor(submitTo(gateway, createStep(handle, 2, first.increment()))).status())
        .isEqualTo(Status.UNKNOWN);
  }

  @Test
  void resentCommitThatFindsNoLeaderIsUnknown() {
    startCluster(StoreKind.ROWS);
    Request commit = createCommit(beginWith(ID, first.increment()));
    assertThat(call(commit).isCommitted()).isTrue();
    Host gateway = findFollowerGateway();
    network.isolate(gateway.id());
    world.runFor(10_000);

    assertThat(waitFor(submitTo(gateway, commit)).status()).isEqualTo(Status.UNKNOWN);
  }

  /** Makes every binding stale, and drops the metadata requests of {@code gateway}. */
  private void failCatalogFetches(Host gateway) {
    waitFor(((Gateway) gateway.node().transactions()).requireCatalogVersion(1_000_000));
    dropMetadataRequests(gateway);
  }

  private void dropMetadataRequests(Host gateway) {
    network.drop(matchEndpoint(Endpoint.METADATA, ShardId.METADATA).and(matchSender(gateway)));
  }

  private static CompletableFuture<Reply> submitTo(Host gateway, Request request) {
    return gateway.node().transactions().submit(request);
  }
}
