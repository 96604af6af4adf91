package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that arrive while a node's catalog is, or may be, outdated. */
final class CatalogPropagationTest extends ScriptedCluster {
  /** Where a node receives a peer's newer metadata. */
  static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;

  @Test
  void concurrentInvalidOperationsShareCatalogFetches() {
    startCluster(StoreKind.ROWS);
    Operation invalid =
        new Operation.RowPut(
            StoreKind.TABLE, Map.of("key", Value.of(1)), Map.of("count", Value.of("text")));
    Interceptor fetches =
        network.record(Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA));

    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), invalid)).limit(200).toList();

    assertThat(replies).allMatch(reply -> waitFor(reply).status() == Status.INVALID);
    assertThat(fetches.messages()).hasSizeLessThan(replies.size() / 10);
  }

  /** After 250 ms the fence rises without the catalog. */
  @ParameterizedTest
  @CsvSource({"20, false", "400, false", "400, true"})
  void openTransactionSurvivesAnAdditionThatReachesItsLeaderLate(
      int delayMs, boolean isStepRunning) {
    coordinatorShardCount = 3;
    startCluster(StoreKind.DOCUMENTS);
    cluster.waitUntilSettled();
    ShardId shard = new ShardId(Role.COORDINATOR, 1);
    Host leader = getLeader(shard);
    assertThat(leader).isNotIn(getGateway(), getLeader(ShardId.METADATA));
    String handle = beginWith(createIdOn(shard), first.read());
    Interceptor reads =
        network.hold(Messages.matchRequests(ParticipantRequest.Execute.class, second.shard()));
    Request request = createStep(handle, 2, second.read());
    Optional<CompletableFuture<Reply>> runningStep =
        isStepRunning ? Optional.of(submit(request)) : Optional.empty();
    Interceptor copies =
        network.hold(
            Messages.matchReceiver(leader)
                .and(envelope -> envelope.address() == METADATA_COPY_ADDRESS));
    Column column = Column.of("note", ColumnType.STRING).withNullable();
    CompletableFuture<Catalog> addition =
        getGateway()
            .node()
            .cluster()
            .changeSchema(new SchemaChange.AddColumn(StoreKind.TABLE, column));
    waitUntilCaptured(copies);

    CompletableFuture<Reply> step = runningStep.orElseGet(() -> submit(request));
    world.runFor(delayMs);
    reads.release();
    world.runFor(20);
    copies.release();
    waitFor(addition);

    assertThat(waitFor(step).error()).isNull();
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
  }
}
