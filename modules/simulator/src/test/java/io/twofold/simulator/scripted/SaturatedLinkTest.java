package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A request that waits in the queue of a saturated link is neither sent again nor given up. */
final class SaturatedLinkTest extends ScriptedCluster {
  private static final Predicate<Envelope> FORWARDED_REQUESTS =
      envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS;

  @Test
  void forwardedRequestIsSentOnce() {
    startCluster(StoreKind.ROWS);
    assertSentOnce(FORWARDED_REQUESTS, createIncrement());
  }

  @Test
  void participantRequestIsSentOnce() {
    startCluster(StoreKind.ROWS);
    assertSentOnce(matchEndpoint(Endpoint.PARTICIPANT, first.shard()), createIncrement());
  }

  @Test
  void documentStoreCallIsSentOnce() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Interceptor queue = network.hold(matchEndpoint(Endpoint.DOCUMENT_STORE, first.shard()));
    network.setSaturated(true);
    CompletableFuture<Reply> reply = submit(createIncrement());
    world.runFor(10_000);

    assertThat(queue.messages()).extracting(Envelope::payload).isNotEmpty().doesNotHaveDuplicates();
    queue.release();
    assertThat(waitFor(reply).error()).isNull();
  }

  @Test
  void snapshotReadIsSentOnce() {
    startCluster(StoreKind.ROWS);
    String snapshot = call(new Request.OpenSnapshot(LONG_TIMEOUT_MS)).handle();
    assertSentOnce(
        matchEndpoint(Endpoint.BACKUP, first.shard()).and(matchSender(findFollowerGateway())),
        new Request.ReadSnapshot(snapshot, List.of(first.read()), LONG_TIMEOUT_MS));
  }

  @Test
  void feedReadOutlastsItsUsualTimeout() {
    startCluster(StoreKind.ROWS);
    Result.Feed start = (Result.Feed) call(new Request.EnableFeed(null)).results().getFirst();
    assertSentOnce(
        FORWARDED_REQUESTS.and(matchSender(findFollowerGateway())),
        new Request.ReadFeed(start.cursor(), 0, 0, 0));
  }

  @Test
  void feedReadOutlastsItsUsualTimeoutIfOnlyTheFarHopOfARelayIsSaturated() {
    startCluster(StoreKind.ROWS);
    Result.Feed start = (Result.Feed) call(new Request.EnableFeed(null)).results().getFirst();
    Host gateway = findFollowerGateway();
    Host leader = getLeader(COORDINATOR);
    network.partition(List.of(gateway.id()), List.of(leader.id()));
    world.runFor(8_000);
    network.setSaturatedLinks(
        (senderId, receiverId) -> senderId == leader.id() && receiverId != gateway.id());
    // A relayed message starts with the ids of its sender and receiver, and its address.
    Interceptor queue =
        network.hold(
            envelope ->
                envelope.address() == Endpoint.FIRST_RELAY_NODE_ADDRESS
                    && ByteBuffer.wrap(envelope.payload()).getInt(2 * Integer.BYTES)
                        == Endpoint.FIRST_GATEWAY_NODE_ADDRESS);
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(new Request.ReadFeed(start.cursor(), 0, 0, 0));
    world.runFor(10_000);

    assertThat(queue.messages()).filteredOn(matchSender(gateway)).hasSize(1);
    queue.release();
    assertThat(waitFor(reply).error()).isNull();
  }

  @Test
  void metadataCallIsSentOnce() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    Interceptor queue =
        network.hold(matchEndpoint(Endpoint.METADATA, ShardId.METADATA).and(matchSender(gateway)));
    CompletableFuture<Catalog> catalog = gateway.node().cluster().getCatalog();

    assertNoResendAndRelease(4_000, queue);

    assertThat(waitFor(catalog).tables()).hasSize(1);
  }

  private Request createIncrement() {
    return createOneShot(ID, LONG_TIMEOUT_MS, first.increment());
  }

  private void assertSentOnce(Predicate<Envelope> filter, Request request) {
    Interceptor queue = network.hold(filter);
    CompletableFuture<Reply> reply = findFollowerGateway().node().transactions().submit(request);

    assertNoResendAndRelease(10_000, queue);

    assertThat(waitFor(reply).error()).isNull();
  }

  private void assertNoResendAndRelease(long delayMs, Interceptor queue) {
    network.setSaturated(true);
    world.runFor(50);
    int initialCount = queue.messages().size();
    world.runFor(delayMs);
    assertThat(queue.messages()).isNotEmpty().hasSize(initialCount);
    queue.release();
  }
}
