package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The catalog travels only to a node that lacks it, and not again while it is on its way. */
final class LargeCatalogTest extends ScriptedCluster {
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final int METADATA_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 3;
  private static final int CATALOG_BYTES = 20_000;
  private static final Predicate<Envelope> CATALOG_TRANSFERS =
      Messages.matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
          .negate()
          .and(envelope -> envelope.payload().length > CATALOG_BYTES);
  private static final Predicate<Envelope> PROPOSALS =
      CATALOG_TRANSFERS.and(Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA));

  @Test
  void repeatedCreationsTransferNoCatalog() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createWideTable());
    world.runFor(1_000);
    Interceptor transfers = network.record(CATALOG_TRANSFERS);
    Interceptor calls = network.record(Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA));

    List<CompletableFuture<Catalog>> replies =
        Stream.generate(
                () -> findFollowerGateway().node().cluster().changeSchema(store.getCreation()))
            .limit(200)
            .toList();
    replies.forEach(this::waitFor);
    world.runFor(500);

    assertThat(transfers.messages().size()).isZero();
    assertThat(calls.messages().size()).isLessThan(replies.size() / 2);
  }

  @Test
  void readAcceptsAResponseThatFollowsItsResend() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    Interceptor responses = network.hold(matchAddress(gateway, METADATA_RESPONSE_ADDRESS));
    CompletableFuture<Catalog> catalog = gateway.node().cluster().getCatalog();
    waitUntilCaptured(responses);
    Interceptor resends =
        network.hold(
            Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
                .and(Messages.matchSender(gateway)));

    world.runFor(3_000);
    responses.release();

    assertThat(waitFor(catalog).tables()).containsKey(StoreKind.TABLE);
    assertThat(resends.messages().size()).isBetween(1, 3);
  }

  @Test
  void readsRecoverUnderLoadFromAnOutageThatExceedsTheirTimeout() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    Predicate<Envelope> responses = matchAddress(gateway, METADATA_RESPONSE_ADDRESS);
    var outage = network.drop(responses);
    List<CompletableFuture<Catalog>> replies = sendReads(gateway, 800);
    outage.cancel();

    Interceptor delayedResponses = network.hold(responses);
    sendReads(gateway, 130);
    // Only responses that are at least 50 ms old arrive.
    network.hold(
        Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
            .and(Messages.matchSender(gateway)));
    sendReads(gateway, 5);
    delayedResponses.release();
    world.runFor(50);

    assertThat(replies.stream().filter(reply -> reply.state() == Future.State.SUCCESS).count())
        .isPositive();
  }

  @Test
  void concurrentCreationsSendEachCatalogOnce() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createWideTable());
    world.runFor(1_000);
    Interceptor proposals = network.record(PROPOSALS);

    List<CompletableFuture<Catalog>> replies = createCollections();
    replies.forEach(this::waitFor);

    assertThat(proposals.messages().size()).isBetween(1, replies.size() / 4);
  }

  @Test
  void concurrentCreationsSucceedDespiteSlowProposals() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createWideTable());
    world.runFor(1_000);

    List<CompletableFuture<Catalog>> replies = createCollections();
    for (int index = 0; index < 2 * replies.size(); index++) {
      Interceptor proposals = network.hold(PROPOSALS);
      world.runFor(300);
      proposals.release();
    }

    assertThat(replies).extracting(Future::state).containsOnly(Future.State.SUCCESS);
  }

  @Test
  void conflictingCreationsInOneBatchApplyOnlyOne() {
    startCluster(StoreKind.ROWS);
    createCollections();

    List<CompletableFuture<Catalog>> replies =
        Stream.of("a", "b")
            .map(
                key ->
                    new SchemaChange.CreateTable(
                        new TableSchema(
                            "t",
                            List.of(key),
                            List.of(),
                            List.of(Column.of(key, ColumnType.INT64)))))
            .map(findFollowerGateway().node().cluster()::changeSchema)
            .toList();
    world.runFor(2_000);

    assertThat(replies)
        .extracting(Future::state)
        .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
  }

  @Test
  void nodeThatLostACopyOfTheCatalogGetsAnother() {
    startCluster(StoreKind.ROWS);
    Host lagging = getLeader(first.shard());
    var outage = network.drop(matchAddress(lagging, METADATA_COPY_ADDRESS));
    waitFor(getGateway().node().cluster().changeSchema(createWideTable()));
    world.runFor(500);

    outage.cancel();

    assertThat(readCounts(first)).containsExactly(0L);
  }

  private List<CompletableFuture<Catalog>> createCollections() {
    return IntStream.range(0, 24)
        .mapToObj(index -> new SchemaChange.CreateCollection("collection" + index))
        .map(findFollowerGateway().node().cluster()::changeSchema)
        .toList();
  }

  /** Sends one read every 10 ms. */
  private List<CompletableFuture<Catalog>> sendReads(Host gateway, int readCount) {
    List<CompletableFuture<Catalog>> replies = new ArrayList<>();
    for (int index = 0; index < readCount; index++) {
      replies.add(gateway.node().cluster().getCatalog());
      world.runFor(10);
    }
    return replies;
  }

  private static Predicate<Envelope> matchAddress(Host receiver, int address) {
    return Messages.matchReceiver(receiver).and(envelope -> envelope.address() == address);
  }

  private static SchemaChange createWideTable() {
    List<Column> columns = new ArrayList<>(List.of(Column.of("key", ColumnType.INT64)));
    for (int index = 0; index < CATALOG_BYTES / 1_000; index++) {
      columns.add(
          Column.of("text" + index, ColumnType.STRING).withDefault(Value.of("d".repeat(1_000))));
    }
    return new SchemaChange.CreateTable(
        new TableSchema("wide", List.of("key"), List.of(), columns));
  }
}
