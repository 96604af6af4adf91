package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.model.TransactionIds;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions that take from one busy row's stock by expression, and count in another row. */
class RowGroupTest extends ScriptedCluster {
  private static final int COUNT = 40;
  private static final String GROUPED = "twofold.coordinator.grouped.transactions";

  /** R102. */
  @Test
  void burstSharesOneAttemptAndEachMemberReadsItsOwnResult() {
    startWithStock(COUNT);

    List<CompletableFuture<Reply>> replies =
        submitBurst(_ -> List.of(createTake(first), first.read()));

    List<Long> expected = LongStream.range(0, COUNT).boxed().toList().reversed();
    assertThat(replies).map(this::waitForStock).isEqualTo(expected);
    assertThat(world.getCounter(GROUPED)).isEqualTo(COUNT - 1);
    restartNodes(Role.COORDINATOR);
    assertThat(submitBurst(_ -> List.of(createTake(first), first.read())))
        .map(this::waitForStock)
        .isEqualTo(expected);
  }

  @Test
  void checkAndAddOfOneRowShareAnAttempt() {
    startWithStock(10);
    Operation check =
        new Operation.RowCheck(
            StoreKind.TABLE, getKey(first), null, Map.of(), Map.of("count", Value.of(4)), Map.of());

    assertThat(waitForAll(submitBurst(_ -> List.of(check, first.add(-1)))))
        .filteredOn(Reply::isCommitted)
        .hasSize(7);
    assertThat(readCounts(first)).containsExactly(3L);
    assertThat(world.getCounter(GROUPED)).isGreaterThanOrEqualTo(COUNT - 1);
  }

  @ParameterizedTest
  @CsvSource({
    "math.round(count * 1.19),,119",
    "count * 1.195,TYPE_MISMATCH,100",
    "count * 1e19,BOUND_VIOLATED,100"
  })
  void integerColumnTakesOnlyAWholeDecimal(
      String expression, ErrorCode expectedCode, long expectedCount) {
    startWithStock(100);

    Reply reply =
        waitFor(
            submit(
                ID,
                new Operation.RowExpressionUpdate(
                    StoreKind.TABLE,
                    getKey(first),
                    Map.of(),
                    Map.of("count", expression),
                    Map.of(),
                    null)));

    assertThat(reply.isCommitted() ? null : reply.error().code()).isEqualTo(expectedCode);
    assertThat(readCounts(first)).containsExactly(expectedCount);
  }

  @Test
  void plainAddsJoinNoGroup() {
    startWithStock(COUNT);

    assertThat(waitForAll(submitBurst(_ -> List.of(first.add(-1))))).allMatch(Reply::isCommitted);
    assertThat(world.getCounter(GROUPED)).isZero();
  }

  @Test
  void membersPastTheStockAbortTogether() {
    startWithStock(5);

    List<Reply> replies =
        waitForAll(submitBurst(_ -> List.of(second.increment(), createTake(first))));

    assertThat(replies.subList(0, 5)).allMatch(Reply::isCommitted);
    assertThat(replies.subList(5, COUNT))
        .extracting(
            Reply::status, reply -> reply.error().code(), reply -> reply.error().operationIndex())
        .containsOnly(tuple(Status.ABORTED, ErrorCode.CHECK_FAILED, 1));
    assertThat(readCounts(first, second)).containsExactly(0L, 5L);
    assertThat(world.getCounter(GROUPED)).isEqualTo(39 + 4 + 35);
  }

  /** R103: members 1 and 2 take the last stock in the group's attempt, but then abort. */
  @Test
  void rejectionThatRestsOnAnAbortedMemberIsNotFinal() {
    startWithStock(3);
    Operation accepted = findAbsentTally(second.shard()).delete();
    Operation rejected = createTake(findAbsentTally(second.shard()));

    List<Reply> replies =
        waitForAll(
            submitBurst(
                index ->
                    List.of(createTake(first), index == 1 || index == 2 ? rejected : accepted)));

    assertThat(IntStream.range(0, COUNT).filter(index -> replies.get(index).isCommitted()))
        .containsExactly(0, 3, 4);
    assertThat(replies.get(1).error().code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  /** R103 and R12. */
  @Test
  void noMemberAbortsBeforeItsRejectionIsConfirmed() {
    startWithStock(1);
    Interceptor confirmations =
        network.hold(Messages.matchRequests(ParticipantRequest.Confirm.class, first.shard()));

    List<CompletableFuture<Reply>> replies =
        submitBurst(_ -> List.of(createTake(first), second.increment()));
    waitUntilCaptured(confirmations);
    world.runFor(200);

    assertThat(replies).filteredOn(CompletableFuture::isDone).hasSize(1);
    confirmations.release();
    assertThat(waitForAll(replies))
        .filteredOn(reply -> reply.status() == Status.ABORTED)
        .hasSize(COUNT - 1);
  }

  /** R104. */
  @Test
  void groupContinuesWithoutTheMemberThatNeedsALockedRow() {
    startWithStock(COUNT);
    beginWith(ID, second.readForUpdate());

    List<Reply> replies =
        waitForAll(
            submitBurst(
                index ->
                    index == 7
                        ? List.of(createTake(first), second.increment())
                        : List.of(createTake(first))));

    assertThat(replies).filteredOn(Reply::isCommitted).hasSize(COUNT - 1);
    assertThat(replies.get(7).error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(world.getCounter(GROUPED)).isEqualTo(39 + 38);
  }

  @Test
  void floodOnALockedRowIsRefusedPastItsBudgetAndDelaysNoOtherRow() {
    startCluster(StoreKind.ROWS, "max_running_transactions=1000");
    String handle = beginWith(ID, first.add(3_000), first.readForUpdate());
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < 3_000; index++) {
      replies.add(submit(createId(), createTake(first)));
      world.runFor(index % 30 == 0 ? 1 : 0);
    }
    world.runFor(100);

    assertThat(replies)
        .filteredOn(CompletableFuture::isDone)
        .hasSize(3_000 - 401)
        .allMatch(reply -> reply.join().error().code() == ErrorCode.OVERLOADED);
    assertThat(call(createOneShot(createId(), 20, second.increment())).isCommitted()).isTrue();
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(waitForAll(replies)).filteredOn(Reply::isCommitted).hasSize(401);
  }

  /**
   * Each transaction also writes one of 200 documents, on which the shards' groups can deadlock.
   */
  @ParameterizedTest
  @CsvSource({"1,false,100", "36,true,100", "36,false,1000"})
  void busyRowServesFiveThousandASecond(int shardCount, boolean isSalted, int maxLatencyMs) {
    coordinatorShardCount = shardCount;
    startWithStock(1_000_000);
    createTallyInOtherStore();
    SplittableRandom random = new SplittableRandom(41);
    List<CompletableFuture<Long>> latenciesMs = new ArrayList<>();

    for (int index = 0; index < 10_000; index++) {
      String id = isSalted ? TransactionIds.saltId(createId(), "depot") : createId();
      Operation append =
          new Operation.DocumentAppend(
              StoreKind.COLLECTION, "trip-" + random.nextInt(200), "", "1", true);
      long startMs = world.nowMs();
      latenciesMs.add(
          submit(createOneShot(id, 5_000, append, createTake(first)))
              .thenApply(reply -> reply.isCommitted() ? world.nowMs() - startMs : Long.MAX_VALUE));
      world.runFor(index % 5 == 0 ? 1 : 0);
    }

    assertThat(latenciesMs.stream().mapToLong(this::waitFor).max().orElseThrow())
        .isLessThan(maxLatencyMs);
    assertThat(readCounts(first)).containsExactly(990_000L);
  }

  private void startWithStock(long stock) {
    startCluster(StoreKind.ROWS);
    commit(first.add(stock));
  }

  private static Map<String, Value> getKey(Tally tally) {
    return Map.of("key", Value.of(tally.key()));
  }

  private static Operation createTake(Tally tally) {
    return new Operation.RowExpressionUpdate(
        StoreKind.TABLE,
        getKey(tally),
        Map.of(),
        Map.of("count", "count - 1"),
        Map.of(),
        "count > 0");
  }

  private List<CompletableFuture<Reply>> submitBurst(IntFunction<List<Operation>> operations) {
    TransactionService gateway = getLeader(COORDINATOR).node().transactions();
    return IntStream.range(0, COUNT)
        .mapToObj(
            index ->
                gateway.submit(
                    new Request.OneShot("take-" + index, operations.apply(index), 5_000)))
        .toList();
  }

  private long waitForStock(CompletableFuture<Reply> reply) {
    return Tally.parseCount(waitFor(reply).results().getLast());
  }

  private List<Reply> waitForAll(List<CompletableFuture<Reply>> replies) {
    return replies.stream().map(this::waitFor).toList();
  }
}
