package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Requests that arrive while a node's catalog is, or may be, outdated. */
final class CatalogPropagationTest extends ScriptedCluster {
  /** Where a node receives a peer's newer metadata. */
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;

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

  @Test
  @ExpectedToFail(
      value = "a leader whose catalog is older than a step's refuses the transaction",
      withExceptions = MultipleFailuresError.class)
  void openTransactionSurvivesAnAdditionThatReachesItsLeaderLate() {
    coordinatorShardCount = 3;
    startCluster(StoreKind.DOCUMENTS);
    cluster.waitUntilSettled();
    ShardId shard = new ShardId(Role.COORDINATOR, 1);
    Host leader = getLeader(shard);
    assertThat(leader).isNotIn(getGateway(), getLeader(ShardId.METADATA));
    String handle = beginWith(createIdOn(shard), first.read());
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

    CompletableFuture<Reply> step = submit(createStep(handle, 2, second.read()));
    world.runFor(20);
    copies.release();
    waitFor(addition);

    Reply reply = waitFor(step);
    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
  }
}
