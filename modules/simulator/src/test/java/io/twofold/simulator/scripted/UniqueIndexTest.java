package io.twofold.simulator.scripted;

import static io.twofold.model.ErrorCode.ALREADY_EXISTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unique indexes across shards: their probes (R160 to R162) and their addition (R164). */
final class UniqueIndexTest extends ConstrainedCluster {
  private static final int CLAIM_COUNT = 32;

  /** R160 and R161. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finalStateOfEachTransactionIsChecked(int databaseCount) {
    createTables("row_store_servers=" + databaseCount);
    cluster.changeSchema(UNIQUE_PLATE);
    commit(putCar(id0, 1), putCar(id1, 2));

    TransactionError error = expectAbort(ALREADY_EXISTS, first.read(), putCar(id1, 1));
    assertThat(error.operationIndex()).isEqualTo(1);
    assertThat(error.message()).contains("(plate=1)", "by_plate", "row (id=" + id0 + ")");
    expectAbort(ALREADY_EXISTS, putCar(findUnusedId(SHARD_0), 1));
    expectAbort(ALREADY_EXISTS, putCar(1, 9), putCar(2, 9));
    expectAbort(ALREADY_EXISTS, addToRow(CARS, id0, "plate"));
    expectAbort(ALREADY_EXISTS, updatePlate(id1, "plate - 1"));

    commit(putCar(id0, 2), putCar(id1, 1));
    commit(putCar(id0, 1), putCar(id0, 3));
    commit(putCar(1, 3), deleteRow(CARS, id0));
    commit(putCar(1, 3));
    commit(updatePlate(1, "null"), updatePlate(id1, "null"));
    Reply reply = commit(putCar(id0, 7), new Operation.RowGet(CARS, createKey(id0), false));
    assertThat(((Result.Row) reply.results().getLast()).columns())
        .containsEntry("plate", Value.of(7));
  }

  @Test
  void interactiveTransactionIsCheckedAtItsCommit() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    commit(putCar(id0, 1), putCar(id1, 2));

    String swap = beginWith(createId(), putCar(id0, 2));
    assertThat(call(createStep(swap, 2, putCar(id1, 1))).status()).isEqualTo(Status.ACTIVE);
    assertThat(call(createCommit(swap)).isCommitted()).isTrue();

    String duplicate = beginWith(createId(), putCar(id0, 1));
    assertThat(requireAbort(ALREADY_EXISTS, call(createCommit(duplicate, first.read()))))
        .extracting(TransactionError::operationIndex)
        .isEqualTo(TransactionError.NO_OPERATION);
  }

  /** R162 and R167. */
  @Test
  void oneOfManyConcurrentClaimsCommits() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);

    List<CompletableFuture<Reply>> claims =
        LongStream.range(0, CLAIM_COUNT).mapToObj(id -> submit(createId(), putCar(id, 1))).toList();

    assertThat(claims.stream().map(claim -> waitFor(claim).status()))
        .containsOnly(Status.COMMITTED, Status.ABORTED)
        .containsOnlyOnce(Status.COMMITTED);
    MeterRegistry meters = getLeader(COORDINATOR).machine().runtime().meters();
    assertThat(meters.counter("twofold.coordinator.retries").count()).isLessThan(2 * CLAIM_COUNT);
  }

  /** R162: the entry of a decided claim is only in a prepare record. */
  @Test
  void probeWaitsForAnUndeliveredClaimThroughAFailover() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, SHARD_0));
    commit(putCar(id0, 1));
    pauseLeader(SHARD_0);

    CompletableFuture<Reply> claim = submit(ID, putCar(id1, 1));
    world.runFor(200);
    commits.release();

    requireAbort(ALREADY_EXISTS, waitFor(claim));
  }

  /** R160: the final state of a group of these writes would have no duplicate. */
  @Test
  void concurrentWritesOfOneRowAreCheckedSeparately() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    commit(putCar(id0, 1));

    List<CompletableFuture<Reply>> writes =
        LongStream.of(5, 6, 1, 7)
            .mapToObj(plate -> submit(createId(), putCar(id1, plate)))
            .toList();

    assertThat(writes.stream().map(write -> waitFor(write).status()))
        .containsExactly(Status.COMMITTED, Status.COMMITTED, Status.ABORTED, Status.COMMITTED);
  }

  @Test
  void writeThatKeepsTheValueNeedsOnlyItsShard() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    commit(putCar(id0, 1));
    Interceptor requests =
        network.hold(Messages.matchRequests(ParticipantRequest.Execute.class, SHARD_1));

    commit(addToRow(CARS, id0, "count"));
    commit(putCar(id0, 1));
    commit(deleteRow(CARS, id0));

    assertThat(requests.messages()).isEmpty();
  }

  /** R164. The two rows are on either side of a page's end. */
  @Test
  void duplicateUndoesTheAddition() {
    createTables();
    commit(LongStream.range(0, 4_100).mapToObj(id -> putCar(id, id)).toArray(Operation[]::new));
    commit(putCar(4_000, 3_999));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(UNIQUE_PLATE)))
        .hasStackTraceContaining("row (id=3999) and row (id=4000) both have (plate=3999)")
        .hasStackTraceContaining("has been dropped");
    assertThat(listIndexes()).isEmpty();

    commit(putCar(1, 2));
    commit(putCar(1, 1), putCar(4_000, 4_000));
    cluster.changeSchema(UNIQUE_PLATE);
    expectAbort(ALREADY_EXISTS, putCar(1, 2));
  }

  @Test
  void resendOfAnUndoneAdditionIgnoresAnotherIndexOfItsName() {
    createTables();
    commit(putCar(id0, 1), putCar(id1, 1));
    ChangeToken token = waitFor(getService().issueChangeToken());
    assertThatThrownBy(() -> waitFor(getService().changeSchema(UNIQUE_PLATE, token)))
        .hasStackTraceContaining("both have");
    cluster.changeSchema(new SchemaChange.AddIndex(CARS, UNIQUE_PLATE.name(), List.of("plate")));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(UNIQUE_PLATE, token)))
        .hasStackTraceContaining("a later change replaced it");
  }

  @Test
  void waitingAdditionIgnoresAnotherIndexOfItsName() {
    createTables();
    String writer = beginWith(ID, putCar(id0, 1), putCar(id1, 1));
    CompletableFuture<Catalog> addition = getService().changeSchema(UNIQUE_PLATE);
    world.runFor(500);
    cluster.changeSchema(new SchemaChange.DropIndex(CARS, UNIQUE_PLATE.name()));
    var _ =
        getService()
            .changeSchema(new SchemaChange.AddIndex(CARS, UNIQUE_PLATE.name(), List.of("plate")));
    world.runFor(50);
    call(createCommit(writer));

    assertThatThrownBy(() -> waitFor(addition))
        .hasStackTraceContaining("a later change replaced it");
  }

  /** R164: the transaction asks for no probe, and the check of the rows would not see it. */
  @Test
  void additionEndsATransactionThatWroteBeforeIt() {
    createTables();
    // The build waits for the first writer, but not for one that starts after it.
    String firstWriter = beginWith(createId(), putCar(id0, 1));
    CompletableFuture<Catalog> addition = getService().changeSchema(UNIQUE_PLATE);
    world.runFor(500);
    String writer = beginWith(ID, putCar(id1, 1));
    assertThat(call(createCommit(firstWriter)).isCommitted()).isTrue();
    waitFor(addition);

    Reply reply = call(createCommit(writer));

    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.LOCK_LOST);
  }

  @Test
  void metadataLeaderFinishesAnInterruptedAddition() {
    createTables();
    String writer = beginWith(ID, putCar(id0, 1), putCar(id1, 1));
    Host gateway = findFollowerGateway();
    var _ = gateway.node().cluster().changeSchema(UNIQUE_PLATE);
    world.runFor(500);
    gateway.machine().pause();
    world.runFor(1_000);
    assertThat(listIndexes()).singleElement().matches(TableIndexes.Index::isPending);

    assertThat(call(createCommit(writer)).isCommitted()).isTrue();
    world.runFor(12_000);

    assertThat(listIndexes()).isEmpty();
  }

  /** The check of the node that got the request holds one of the database's two snapshots. */
  @Test
  void metadataLeaderLeavesTheLastSnapshotToApplications() {
    createTables("row_store_servers=1");
    String writer = beginWith(ID, putCar(id0, 1));
    Host gateway = findFollowerGateway();
    var _ = gateway.node().cluster().changeSchema(UNIQUE_PLATE);
    world.runFor(500);
    gateway.machine().pause();
    Host leader = getLeader(ShardId.METADATA);
    world.runFor(3_000);
    assertThat(callGateway(leader, createCommit(writer)).isCommitted()).isTrue();
    String snapshot = callGateway(leader, new Request.OpenSnapshot(60_000)).handle();

    world.runFor(20_000);
    assertThat(listIndexes(leader)).singleElement().matches(TableIndexes.Index::isPending);

    callGateway(leader, new Request.CloseSnapshot(snapshot));
    world.runFor(25_000);
    assertThat(listIndexes(leader)).noneMatch(TableIndexes.Index::isPending).hasSize(1);
  }

  @Test
  void valuesStayUniqueThroughASplitAndARestore() throws IOException {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    commit(LongStream.range(0, 20).mapToObj(id -> putCar(id, id)).toArray(Operation[]::new));

    splitShard(SHARD_0);
    LongStream.range(0, 20).forEach(plate -> expectAbort(ALREADY_EXISTS, putCar(id1, plate)));

    takeBackup("cars");
    restoreWholeCluster();
    cluster.changeSchema(UNIQUE_PLATE);
    LongStream.range(0, 20).forEach(plate -> expectAbort(ALREADY_EXISTS, putCar(id0, plate)));
  }

  @Test
  void droppedIndexAllowsDuplicates() {
    createTables();
    cluster.changeSchema(UNIQUE_PLATE);
    String writer = beginWith(ID, putCar(id0, 1), putCar(id1, 1));

    cluster.changeSchema(new SchemaChange.DropIndex(CARS, UNIQUE_PLATE.name()));

    assertThat(call(createCommit(writer)).isCommitted()).isTrue();
  }

  private List<TableIndexes.Index> listIndexes() {
    return listIndexes(getGateway());
  }

  private List<TableIndexes.Index> listIndexes(Host host) {
    return waitFor(host.node().cluster().getCatalog()).getTable(CARS).indexes().definitions();
  }

  private static Operation updatePlate(long id, String expression) {
    return new Operation.RowExpressionUpdate(
        CARS, createKey(id), Map.of(), Map.of("plate", expression), Map.of(), null);
  }
}
