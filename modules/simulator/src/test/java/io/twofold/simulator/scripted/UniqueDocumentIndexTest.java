package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.StoreKind.COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unique indexes on document paths (R186). */
final class UniqueDocumentIndexTest extends IndexedCollectionCluster {
  private static final int CLAIM_COUNT = 32;
  private static final SchemaChange UNIQUE =
      new SchemaChange.AddCollectionIndex(COLLECTION, INDEX, List.of(PATH), true);

  @ParameterizedTest
  @EnumSource
  void finalStateOfEachTransactionIsChecked(Deployment deployment) {
    startCluster(deployment);
    cluster.changeSchema(UNIQUE);
    commit(putTrip(key0, 1), putTrip(key1, 2));

    TransactionError error = expectDuplicate(first.read(), setDriver(key1, "1.0"));
    assertThat(error.operationIndex()).isEqualTo(1);
    assertThat(error.message()).contains("'" + key0 + "'", "'" + key1 + "'", INDEX);
    expectDuplicate(putTrip("a", 9), putTrip("b", 9));
    expectDuplicate(
        new Operation.DocumentExpressionSet(
            COLLECTION, key0, PATH, "document.driver.id + 1", false, Map.of(), null));

    commit(setDriver(key0, 2), setDriver(key1, 1));
    commit(putTrip("a", 2), deleteTrip(key0));
    commit(putTrip("b", "null"), putTrip("c", "null"), putTrip("d", "[]"), putTrip("e", "[]"));
    String swap = beginWith(createId(), setDriver("a", 1));
    assertThat(call(createCommit(swap, setDriver(key1, 2))).isCommitted()).isTrue();
    String duplicate = beginWith(createId(), putTrip("f", 1));
    assertThat(call(createCommit(duplicate)).error().code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
  }

  @ParameterizedTest
  @EnumSource
  void oneOfManyConcurrentClaimsCommits(Deployment deployment) {
    startCluster(deployment);
    cluster.changeSchema(UNIQUE);

    List<CompletableFuture<Reply>> claims =
        IntStream.range(0, CLAIM_COUNT)
            .mapToObj(id -> submit(createId(), putTrip("t" + id, 1)))
            .toList();

    assertThat(claims.stream().map(claim -> waitFor(claim).status()))
        .containsOnly(Status.COMMITTED, Status.ABORTED)
        .containsOnlyOnce(Status.COMMITTED);
    MeterRegistry meters = getLeader(COORDINATOR).machine().runtime().meters();
    assertThat(meters.counter("twofold.coordinator.retries").count()).isLessThan(2 * CLAIM_COUNT);
  }

  @Test
  void writeThatKeepsTheValueNeedsOnlyItsShard() {
    startCluster(Deployment.BUILT_IN);
    cluster.changeSchema(UNIQUE);
    commit(putTrip(key0, 1));
    Interceptor requests =
        network.hold(matchRequests(ParticipantRequest.Execute.class, second.shard()));

    commit(new Operation.DocumentAppend(COLLECTION, key0, "/readings", "1", false));
    commit(putTrip(key0, 1));
    commit(deleteTrip(key0));

    assertThat(requests.messages()).isEmpty();
  }

  /** The first duplicate is inside a page, and the second at the end of one. */
  @ParameterizedTest
  @ValueSource(ints = {5, 2_000})
  void duplicateUndoesTheAddition(int position) {
    startCluster(Deployment.BUILT_IN);
    commit(
        IntStream.range(0, 2_100).mapToObj(id -> putTrip("t" + id, id)).toArray(Operation[]::new));
    commit(setDriver("t" + position, position - 1));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(UNIQUE)))
        .hasStackTraceContaining("'t%d' and 't%d'".formatted(position - 1, position))
        .hasStackTraceContaining("has been dropped");

    commit(setDriver("t" + position, "null"), setDriver("t0", "null"));
    cluster.changeSchema(UNIQUE);
    expectDuplicate(putTrip("other", 1));
  }

  /** R164: the transaction asks for no probe, and the search for duplicates would not see it. */
  @Test
  void additionEndsATransactionThatWroteBeforeIt() {
    startCluster(Deployment.BUILT_IN);
    commit(putTrip(key0, 1));
    String writer = beginWith(ID, putTrip(key1, 1));

    cluster.changeSchema(UNIQUE);

    assertThat(call(createCommit(writer)).status()).isEqualTo(Status.RETRY);
    assertThat(listKeys(ALL, null)).containsExactly(key0);
  }

  private TransactionError expectDuplicate(Operation... operations) {
    return ConstrainedCluster.requireAbort(
        ErrorCode.ALREADY_EXISTS, waitFor(submit(createId(), operations)));
  }
}
