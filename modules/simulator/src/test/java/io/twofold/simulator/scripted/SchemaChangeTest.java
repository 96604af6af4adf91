package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt is bound to the tables and collections that it has touched (R24). */
final class SchemaChangeTest extends ScriptedCluster {
  private static final SchemaChange MAX_OF_ONE =
      new SchemaChange.SetBounds(StoreKind.TABLE, "count", null, Value.of(1));
  private static final SchemaChange DISJOINT_BOUNDS =
      new SchemaChange.SetBounds(StoreKind.TABLE, "level", Value.of(10), Value.of(20));

  @ParameterizedTest
  @EnumSource
  void stepAfterItsStoreWasRecreatedEndsTheAttempt(StoreKind kind) {
    startCluster(kind);
    String handle = beginWith(ID, first.increment());
    recreateStore();

    assertThat(call(createStep(handle, 2, second.insert())).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first, second)).containsExactly(-1L, -1L);
  }

  @ParameterizedTest
  @EnumSource
  void commitAfterItsStoreWasRecreatedWritesNeitherStore(StoreKind kind) {
    startCluster(kind);
    Tally other = createTallyInOtherStore();
    String handle = beginWith(ID, first.increment(), other.increment());
    recreateStore();

    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(other)).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void preparedOneShotRunsAgainOnTheRecreatedStore(StoreKind kind) {
    startCluster(kind);
    Tally absent = findAbsentTally(first.shard());
    Interceptor votes =
        network.hold(matchResponses(ParticipantResponse.Executed.class, first.shard()));
    CompletableFuture<Reply> reply = submit(ID, absent.insert());
    waitUntilCaptured(votes);
    recreateStore();
    votes.release();

    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(readCounts(absent)).containsExactly(0L);
  }

  @Test
  void attemptSurvivesAnAddedColumnAndChangesToOtherStores() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of("added", ColumnType.BOOL).withNullable()));
    ClusterService follower = findFollowerGateway().node().cluster();
    waitFor(follower.changeSchema(new SchemaChange.DropCollection(StoreKind.COLLECTION)));

    assertThat(call(createCommit(handle, second.increment())).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void checkOfNewBoundsTakesNoLockAndWaitsForNone() {
    startCluster(StoreKind.ROWS);
    String idleHandle = beginWith(ID, first.add(5));
    Interceptor lockRequests =
        network.record(matchRequests(ParticipantRequest.Execute.class, second.shard()));

    waitFor(getGateway().node().cluster().changeSchema(MAX_OF_ONE));

    assertThat(lockRequests.messages()).isEmpty();
    assertThat(call(createCommit(idleHandle)).status()).isEqualTo(Status.RETRY);
  }

  @Test
  void attemptThatUsedTheOldBoundsCannotCommit() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.read());
    waitFor(getGateway().node().cluster().changeSchema(MAX_OF_ONE));

    assertThat(call(createCommit(handle, first.add(5))).status()).isEqualTo(Status.RETRY);
    assertThat(waitFor(submit(ID, first.add(5))).status()).isEqualTo(Status.ABORTED);
  }

  @Test
  void writeBetweenTheCheckAndTheChangeOfBoundsRestoresTheOldOnes() {
    startCluster(StoreKind.ROWS);
    Interceptor replication =
        network.hold(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .and(envelope -> envelope.payload().length > 200));
    CompletableFuture<Catalog> change = getGateway().node().cluster().changeSchema(MAX_OF_ONE);
    waitUntilCaptured(replication);
    commit(first.add(5));
    replication.release();

    assertThatThrownBy(() -> waitFor(change)).hasMessageContaining("is 5, outside the new bounds");
    commit(first.add(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void widerBoundAppliesOnlyOnceTheNarrowerOneIsChecked(int count) {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createBounds(0, 100));
    commit(first.add(50));
    commit(second.add(50));
    Interceptor replication =
        network.hold(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .and(envelope -> envelope.payload().length > 200));
    CompletableFuture<Catalog> change =
        getGateway().node().cluster().changeSchema(createBounds(10, 200));
    waitUntilCaptured(replication);
    commit(first.add(count - 50));
    Interceptor secondScan =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
    replication.release();
    waitUntilCaptured(secondScan);

    CompletableFuture<Reply> duringCheck = submit(ID, second.add(100));
    world.runFor(20);
    secondScan.release();

    assertThat(waitFor(duringCheck).status()).isEqualTo(Status.ABORTED);
    world.runUntil("the change ends", 5_000, change::isDone);
    assertThat(change.isCompletedExceptionally()).isEqualTo(count < 10);
    assertThat(waitFor(submit("after", second.add(100))).isCommitted()).isEqualTo(count >= 10);
  }

  @Test
  void renameDuringTheSecondScanDoesNotMakeRecordedBoundsInvalid() {
    startCluster(StoreKind.ROWS);
    Interceptor replication =
        network.hold(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .and(envelope -> envelope.payload().length > 200));
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    CompletableFuture<Catalog> change = service.changeSchema(MAX_OF_ONE, token);
    waitUntilCaptured(replication);
    Interceptor secondScan =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
    replication.release();
    waitUntilCaptured(secondScan);
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    secondScan.release();

    Catalog.Table table = waitFor(change).getTable(StoreKind.TABLE);
    assertThat(table.schema().getColumn("total").max()).isEqualTo(Value.of(1));
    assertThat(table.checkedColumns()).isEmpty();
    assertThatThrownBy(() -> waitFor(service.changeSchema(MAX_OF_ONE, token)))
        .cause()
        .isInstanceOfSatisfying(
            TwofoldException.class, e -> assertThat(e.getStatus()).isEqualTo(Status.UNKNOWN));
  }

  @Test
  void disjointBoundsApplyOnceNoRowViolatesThem() {
    startCluster(StoreKind.ROWS);
    addLevelColumn();
    commit(setLevel(first, Value.of(5)));
    assertThatThrownBy(() -> waitFor(getGateway().node().cluster().changeSchema(DISJOINT_BOUNDS)))
        .hasMessageContaining("is 5, outside the new bounds");
    commit(setLevel(first, Value.NULL));

    waitFor(getGateway().node().cluster().changeSchema(DISJOINT_BOUNDS));

    commit(setLevel(first, Value.of(15)));
    assertThat(waitFor(submit(ID, setLevel(first, Value.of(5)))).status())
        .isEqualTo(Status.ABORTED);
  }

  @Test
  void failedChangeToDisjointBoundsLeavesNoRowOutsideTheOldOnes() {
    startCluster(StoreKind.ROWS);
    addLevelColumn();
    Interceptor replication =
        network.hold(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .and(envelope -> envelope.payload().length > 200));
    CompletableFuture<Catalog> change = getGateway().node().cluster().changeSchema(DISJOINT_BOUNDS);
    waitUntilCaptured(replication);
    commit(setLevel(first, Value.of(5)), setLevel(second, Value.of(5)));
    Interceptor secondScan =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
    replication.release();
    waitUntilCaptured(secondScan);

    List<CompletableFuture<Reply>> writes =
        Stream.of(
                setLevel(second, Value.of(15)),
                setLevel(second, Value.of(4)),
                new Operation.RowAdd(StoreKind.TABLE, toKey(second), Map.of("level", Value.of(10))))
            .map(write -> submit(createId(), write))
            .toList();
    world.runFor(20);
    secondScan.release();

    assertThat(writes).allMatch(write -> waitFor(write).status() == Status.ABORTED);
    assertThatThrownBy(() -> waitFor(change)).hasMessageContaining("is 5, outside the new bounds");
    commit(setLevel(second, Value.of(4)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void checkOfNewBoundsOutlivesTheNodeThatBeganIt(int count) {
    startCluster(StoreKind.ROWS);
    Interceptor replication =
        network.hold(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .and(envelope -> envelope.payload().length > 200));
    var _ = getGateway().node().cluster().changeSchema(MAX_OF_ONE);
    waitUntilCaptured(replication);
    commit(first.add(count));
    Interceptor secondScan =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
    replication.release();
    waitUntilCaptured(secondScan);
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    restartNodes(Role.COORDINATOR);
    secondScan.release();
    world.runFor(15_000);

    Catalog.Table table =
        waitFor(getGateway().node().cluster().getCatalog()).getTable(StoreKind.TABLE);
    assertThat(table.schema().getColumn("total").max()).isEqualTo(count > 1 ? null : Value.of(1));
    assertThat(table.checkedColumns()).isEmpty();
  }

  @Test
  void addThatADroppedColumnOvertookIsInvalid() {
    startCluster(StoreKind.ROWS);
    Interceptor reads =
        network.hold(matchRequests(ParticipantRequest.Execute.class, first.shard()));
    CompletableFuture<Reply> add = submit(ID, first.increment());
    waitUntilCaptured(reads);
    cluster.changeSchema(new SchemaChange.DropColumn(StoreKind.TABLE, "count"));
    reads.release();

    assertThat(waitFor(add).error().code()).isEqualTo(ErrorCode.UNKNOWN_COLUMN);
  }

  private static SchemaChange createBounds(long min, long max) {
    return new SchemaChange.SetBounds(StoreKind.TABLE, "count", Value.of(min), Value.of(max));
  }

  private void addLevelColumn() {
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE,
            Column.of("level", ColumnType.INT64).withNullable().withMax(Value.of(5))));
  }

  private static Operation setLevel(Tally tally, Value level) {
    return new Operation.RowUpdate(StoreKind.TABLE, toKey(tally), Map.of("level", level));
  }

  private static Map<String, Value> toKey(Tally tally) {
    return Map.of("key", Value.of(tally.key()));
  }

  private void recreateStore() {
    cluster.changeSchema(store.getDrop());
    cluster.changeSchema(store.getCreation());
  }
}
