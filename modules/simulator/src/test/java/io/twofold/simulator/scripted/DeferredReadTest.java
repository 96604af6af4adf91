package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Confirm;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rare read among many writes is confirmed by their log entries (R205). */
final class DeferredReadTest extends ScriptedCluster {
  private static final String DEFERRALS = "twofold.coordinator.deferred.reads";
  private static final int COHORT_SIZE = 100;
  private static final int SETTLE_MS = 20;

  private Tally row;
  private Tally document;

  /** Ends within a tick of the coordinator whose predecessor has started many writes. */
  @BeforeEach
  void startBusyCluster() {
    startCluster(StoreKind.ROWS, "max_tick_ms=1");
    row = createTally(first.shard());
    document = createTallyInOtherStore();
    commit(row.increment(), document.increment());
    for (int count = 0; count < 5; count++) {
      submitCohort();
      world.runFor(10);
    }
  }

  @Test
  void confirmIsSentWithTheNextCohort() {
    Interceptor confirms = network.record(matchRequests(Confirm.class, row.shard()));
    CompletableFuture<Reply> read = submitDeferredRead();
    assertThat(confirms.messages()).isEmpty();

    submitCohort();
    world.runFor(1);

    assertThat(confirms.messages())
        .extracting(envelope -> (Confirm) ParticipantRequest.decode(envelope.openReader()))
        .extracting(Confirm::accompaniesBatch)
        .containsExactly(true);
    assertThat(waitFor(read).results()).extracting(Tally::parseCount).containsExactly(1L, 1L);
  }

  @Test
  void readEndsWithoutAFurtherCohort() {
    CompletableFuture<Reply> read = submitDeferredRead();

    world.runFor(SETTLE_MS);

    assertThat(read).isCompletedWithValueMatching(Reply::isCommitted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-0", "row-0", "document-0"})
  void readAwaitsAQuorumOfEachOfItsShards(String shardName) {
    ShardId shard = ShardId.parse(shardName);
    CompletableFuture<Reply> read = submitDeferredRead();
    Interceptor replication =
        network.hold(matchEndpoint(Endpoint.RAFT, shard).and(matchSender(getLeader(shard))));

    submitCohort();
    world.runFor(SETTLE_MS);

    assertThat(read).isNotDone();
    replication.release();
    assertThat(waitFor(read).isCommitted()).isTrue();
  }

  @Test
  void readThatHasWaitedForALockIsNotDeferred() {
    CompletableFuture<Reply> writer =
        submitToLeader(createOneShot(ID, LONG_TIMEOUT_MS, row.increment()));

    Reply read = waitFor(submitRead());

    assertThat(waitFor(writer).isCommitted()).isTrue();
    assertThat(read.results()).extracting(Tally::parseCount).containsExactly(2L, 1L);
    assertThat(world.getCounter(DEFERRALS)).isZero();
  }

  private CompletableFuture<Reply> submitDeferredRead() {
    CompletableFuture<Reply> read = submitRead();
    world.runUntil("the read is deferred", SETTLE_MS, () -> world.getCounter(DEFERRALS) == 1);
    return read;
  }

  private CompletableFuture<Reply> submitRead() {
    return submitToLeader(
        new Request.OneShot(null, List.of(row.read(), document.read()), LONG_TIMEOUT_MS));
  }

  private void submitCohort() {
    for (int index = 0; index < COHORT_SIZE; index++) {
      var _ = submitToLeader(createOneShot(createId(), LONG_TIMEOUT_MS, first.increment()));
    }
  }
}
