package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.HeapFootprint;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.simulation.store.SimulatedStore;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantResponse.Committed;
import io.twofold.transaction.ParticipantResponse.Refused;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds to large rows, whose prepares are a few bytes and whose commits log whole rows. */
class LargeCommitTest {
  private static final int NOTE_BYTES = 1_000_000;
  private static final int ADD_COUNT = 40;
  private static final TableSchema DEPOTS =
      new TableSchema(
          "depots",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("stock", ColumnType.INT64),
              Column.of("note", ColumnType.STRING)));

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS);

  @Test
  void commitsPastTheWriteBacklogWaitAndApplyOnceAfterAFailover() {
    List<Transaction> adds = prepareAdds();
    long initialBytes = shard.store.getWrittenBytes();
    shard.store.loseQuorum();

    sendCommits(adds);
    shard.world.runFor(100);

    assertThat(shard.store.getWrittenBytes() - initialBytes)
        .isLessThan(SimulatedStore.MAX_PENDING_BYTES + NOTE_BYTES);
    shard.failOver();
    sendCommits(adds);
    shard.world.runFor(100);
    assertThat(adds).allMatch(add -> !add.listResponses(Committed.class).isEmpty());
    assertThat(readStock()).isEqualTo(ADD_COUNT);
  }

  @Test
  void commitsThatAreResentWhileDeferredApplyOnce() {
    List<Transaction> adds = prepareAdds();

    sendCommits(adds);
    sendCommits(adds);
    shard.world.runFor(100);

    assertThat(shard.listPrepareRecords()).isEmpty();
    assertThat(readStock()).isEqualTo(ADD_COUNT);
  }

  @Test
  void addsWaitForEarlierCommitsButNotForUndecidedAdds() {
    shard.commit(putLargeDepot(0));
    List<Transaction> adds =
        Stream.generate(() -> shard.begin().prepare(addStock(0, 1))).limit(ADD_COUNT).toList();
    assertThat(adds.getLast().isWaiting()).isTrue();
    assertThat(
            shard
                .begin()
                .prepare(new Operation.RowDelete("depots", Map.of("id", Value.of(1))))
                .isWaiting())
        .isFalse();

    Transaction timedOut = adds.get(ADD_COUNT - 2);
    timedOut.abort();
    shard.world.runFor(1_000);

    assertThat(adds.getLast().isWaiting()).isFalse();
    assertThat(timedOut.isWaiting()).isTrue();
  }

  @Test
  void largePreparesWaitForTheReplicationOfEarlierOnes() {
    shard.store.loseQuorum();
    long initialBytes = shard.store.getWrittenBytes();

    IntStream.range(0, 20).forEach(id -> shard.begin().prepare(putLargeDepot(id)));

    assertThat(shard.store.getWrittenBytes() - initialBytes)
        .isBetween((long) NOTE_BYTES, 10L * NOTE_BYTES);
  }

  @Test
  void largeWritesWaitWhileAnotherShardFillsTheWindowAndSmallOnesDoNot() {
    Transaction voted = shard.begin().prepare(putLargeDepot(0));
    ByteWindow.Share otherShard = shard.budgets.largeWrites().openShare(Runnable::run, 1);
    assertThat(otherShard.tryReserve(shard.budgets.getCapacityBytes(MemoryPool.LARGE_WRITES)))
        .isTrue();
    long initialBytes = shard.store.getWrittenBytes();

    sendCommits(List.of(voted));
    shard.begin().prepare(putLargeDepot(1)).abort();
    Transaction waiting = shard.begin().prepare(putLargeDepot(2));
    shard.commit(
        new Operation.RowPut("depots", toColumns("id", 3), toColumns("stock", 0, "note", "")));

    assertThat(shard.store.getWrittenBytes() - initialBytes).isLessThan(NOTE_BYTES);
    otherShard.close();
    shard.world.runFor(100);
    assertThat(voted.listResponses(Committed.class)).isNotEmpty();
    waiting.commit();
    assertThat(shard.listPrepareRecords()).isEmpty();
  }

  @Test
  void recoveredPrepareCountsAgainstTheBudgetAndItsCommitWaitsForTheWindow() {
    Transaction voted = shard.begin().prepare(putLargeDepot(0));
    shard.failOver();
    ByteBudget inherited = shard.budgets.getBudget(MemoryPool.INHERITED);
    assertThat(inherited.getUsedBytes()).isGreaterThan(NOTE_BYTES);
    ByteWindow.Share otherShard = shard.budgets.largeWrites().openShare(Runnable::run, 1);
    assertThat(otherShard.tryReserve(shard.budgets.getCapacityBytes(MemoryPool.LARGE_WRITES)))
        .isTrue();

    sendCommits(List.of(voted));
    shard.world.runFor(100);
    assertThat(voted.listResponses(Committed.class)).isEmpty();

    otherShard.close();
    shard.world.runFor(100);
    assertThat(voted.listResponses(Committed.class)).isNotEmpty();
    assertThat(shard.budgets.participants().getUsedBytes()).isZero();
    assertThat(inherited.getUsedBytes()).isZero();
  }

  @Test
  void preparedRowCountsTheHeapThatItOccupies() {
    int noteBytes = 520 << 10;

    shard
        .begin()
        .prepare(
            new Operation.RowPut(
                "depots",
                toColumns("id", 0),
                toColumns("stock", 0, "note", "x".repeat(noteBytes))));

    assertThat(shard.budgets.participants().getUsedBytes())
        .isGreaterThanOrEqualTo(HeapFootprint.estimateBytes(noteBytes));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWithManyPreparedRowsWaitsWhileOtherShardsFillThePool(boolean isAdd) {
    IntStream.range(0, 10).forEach(id -> shard.commit(putLargeDepot(id)));
    Transaction voted =
        shard
            .begin()
            .prepare(createOperations(10, id -> isAdd ? addStock(id, 1) : putLargeDepot(id)));
    shard.world.runFor(100);
    List<ByteWindow.Share> otherShards = new ArrayList<>();
    shard.memoryOccupier =
        plan -> {
          otherShards.add(plan.getWindow(MemoryPool.INHERITED).openShare(Runnable::run));
          assertThat(otherShards.getFirst().tryReserve(Integer.MAX_VALUE)).isTrue();
        };

    shard.failOver();
    sendCommits(List.of(voted));
    shard.world.runFor(1_000);
    assertThat(voted.listResponses(Committed.class)).isEmpty();

    otherShards.getFirst().close();
    shard.world.runFor(50);
    ByteBudget inherited = shard.budgets.getBudget(MemoryPool.INHERITED);
    assertThat(inherited.getUsedBytes()).isBetween(10L * NOTE_BYTES, 11L << 20);
    sendCommits(List.of(voted));
    shard.world.runFor(100);
    assertThat(voted.listResponses(Committed.class)).isNotEmpty();
    assertThat(shard.listPrepareRecords()).isEmpty();
    assertThat(inherited.getUsedBytes()).isZero();
  }

  @Test
  void writeThatASmallHeapCannotReplicateIsRefusedAndNotRejected() {
    shard.heapBytes = MemoryPlan.MIN_HEAP_BYTES;
    shard.failOver();

    Transaction transaction = shard.begin().prepare(createOperations(10, id -> putLargeDepot(id)));
    shard.world.runFor(100);

    assertThat(transaction.listResponses(Refused.class))
        .singleElement()
        .matches(refused -> refused.error().message().contains("raise the node's heap"));
  }

  @Test
  void addsCountTheirRowsAsWritten() {
    IntStream.range(0, 34).forEach(id -> shard.commit(putLargeDepot(id)));

    Transaction transaction = shard.begin().prepare(createOperations(34, id -> addStock(id, 1)));
    shard.world.runFor(100);

    assertThat(transaction.getReply().rejection())
        .isNotNull()
        .extracting(TransactionError::code)
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void rowCountsOnceHoweverOftenItIsAddedToOrReplaced() {
    IntStream.range(0, 20).forEach(id -> shard.commit(putLargeDepot(id)));
    Operation.RowOperation[] adds = createOperations(20, id -> addStock(id, 1));

    Transaction transaction = shard.begin();
    for (var operations :
        List.of(adds, adds, createOperations(20, LargeCommitTest::putLargeDepot))) {
      transaction.execute(operations);
      shard.world.runFor(100);
      assertThat(transaction.getReply().rejection()).isNull();
    }
  }

  private long readStock() {
    Result result = shard.begin().execute(getDepot(0)).getResults().getFirst();
    return ((Result.Row) result).columns().get("stock").asLong();
  }

  private List<Transaction> prepareAdds() {
    shard.commit(putLargeDepot(0));
    List<Transaction> adds =
        Stream.generate(() -> shard.begin().prepare(addStock(0, 1))).limit(ADD_COUNT).toList();
    shard.world.runFor(1_000);
    return adds;
  }

  private void sendCommits(List<Transaction> transactions) {
    for (Transaction transaction : transactions) {
      shard.sendWithoutWaiting(
          Commit.create(transaction.id, transaction.getReply().voteToken(), 0, 0));
    }
  }

  private static Operation.RowOperation[] createOperations(
      int rowCount, IntFunction<Operation.RowOperation> factory) {
    return IntStream.range(0, rowCount).mapToObj(factory).toArray(Operation.RowOperation[]::new);
  }

  private static Operation.RowPut putLargeDepot(int id) {
    return new Operation.RowPut(
        "depots", toColumns("id", id), toColumns("stock", 0, "note", "x".repeat(NOTE_BYTES)));
  }
}
