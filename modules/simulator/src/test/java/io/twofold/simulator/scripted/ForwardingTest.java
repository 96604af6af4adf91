package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteBudget;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that does not lead a request's shard forwards it, over a network that loses messages. */
final class ForwardingTest extends ScriptedCluster {
  private static final long REPLY_TIMEOUT_MS = 1_000;
  private static final String LARGE_JSON = '"' + "x".repeat(Limits.MAX_STORED_RESULT_BYTES) + '"';
  private static final Operation LARGE_READ =
      new Operation.DocumentGet(StoreKind.COLLECTION, "large", "", false);

  @Test
  void lostRequestIsResentLongBeforeItsTimeout() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();

    assertCommitsOnceDespiteLoss(gateway, gateway, getLeader(COORDINATOR));
  }

  @Test
  void lostReplyIsRepeatedAndTheWriteAppliesOnce() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();

    assertCommitsOnceDespiteLoss(gateway, getLeader(COORDINATOR), gateway);
  }

  /**
   * The reply releases the request's reservation, so nothing may keep its bytes until its timeout.
   */
  @Test
  void answeredRequestIsNotRetainedByItsLostSend() {
    startCluster(StoreKind.ROWS);
    network.blockOneWay(findFollowerGateway().id(), getLeader(COORDINATOR).id());
    CompletableFuture<Reply> reply = forward(createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
    world.runFor(50);
    network.heal();
    assertThat(waitFor(reply).isCommitted()).isTrue();
    WeakReference<?> reference = new WeakReference<>(reply);
    reply = null;
    world.runFor(1_000);

    System.gc();

    assertThat(reference.get()).isNull();
  }

  @Test
  void copyOfARefusedRequestCommitsNothing() {
    startCluster(StoreKind.ROWS);
    Host rowLeader = getLeader(first.shard());
    ByteBudget budget = rowLeader.node().budgets().participants();
    budget.forceReserve(budget.getLimitBytes(ByteBudget.Priority.HIGH));
    Interceptor forwarded =
        network.record(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS);
    Reply reply = waitFor(forward(createOneShot(ID, LONG_TIMEOUT_MS, first.increment())));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    budget.release(budget.getLimitBytes(ByteBudget.Priority.HIGH));

    forwarded.replay();
    world.runFor(1_000);

    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void commitThatWaitsPastAResendIsNoDuplicate() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), first.readForUpdate());
    CompletableFuture<Reply> reply = forward(createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
    world.runFor(2_000);

    call(new Request.Rollback(holder));

    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(reply.join().duplicate()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsOfAWaitingRequestShareItsReservation(boolean isInteractive) {
    startCluster(StoreKind.ROWS, "buffer_budget=96MiB");
    ByteBudget budget = getLeader(COORDINATOR).node().budgets().requests();
    String holder = beginWith(createId(), first.readForUpdate());
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON);
    CompletableFuture<Reply> reply =
        forward(createCommitRequest(ID, isInteractive, first.increment(), put));
    world.runFor(100);
    long otherBytes = budget.getCapacityBytes() * 3 / 4;
    assertThat(budget.tryReserve(otherBytes, ByteBudget.Priority.HIGH)).isTrue();

    world.runFor(4_000);
    budget.release(otherBytes);

    assertThat(reply).isNotDone();
    assertThat(budget.getUsedBytes())
        .isStrictlyBetween((long) LARGE_JSON.length(), 2L * LARGE_JSON.length());
    call(new Request.Rollback(holder));
    assertThat(waitFor(reply).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly(1L);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void stepResultsAreSentOnceAndRepeatedSoonIfThatReplyIsLost() {
    startCluster(StoreKind.ROWS);
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON));
    String holder = beginWith(createId(), first.readForUpdate());
    List<Operation> operations = List.of(LARGE_READ, first.readForUpdate());
    CompletableFuture<Reply> reply =
        forward(new Request.Execute(beginWith(ID), 2, operations, LONG_TIMEOUT_MS));
    world.runFor(4_000);
    Interceptor largeReplies = holdLargeReplies();

    call(new Request.Rollback(holder));
    world.runFor(200);
    largeReplies.cancel();

    assertThat(largeReplies.messages().size()).as("the lost reply and one repetition").isEqualTo(2);
    cluster.waitUntil("the reply arrives", REPLY_TIMEOUT_MS, reply::isDone);
    assertThat(reply.join().results().getFirst()).isEqualTo(new Result.Document(LARGE_JSON));
  }

  @Test
  void stepThatWaitsPastResendsIsAnsweredByItsFirstReply() {
    startCluster(StoreKind.ROWS);
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON));
    String holder = beginWith(createId(), first.readForUpdate());
    List<Operation> operations = List.of(LARGE_READ, first.readForUpdate());
    CompletableFuture<Reply> reply =
        forward(new Request.Execute(beginWith(ID), 2, operations, LONG_TIMEOUT_MS));
    world.runFor(100);
    Interceptor largeReplies = holdLargeReplies();
    call(new Request.Rollback(holder));
    waitUntilCaptured(largeReplies);
    network.hold(
        Messages.matchReceiver(getLeader(COORDINATOR))
            .and(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS));
    world.runFor(1_000);

    largeReplies.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.ACTIVE);
    assertThat(reply.join().results().getFirst()).isEqualTo(new Result.Document(LARGE_JSON));
  }

  @ParameterizedTest
  @CsvSource({"transaction, false", "transaction, true", ", false", ", true"})
  void largeResultsArriveAlthoughTheReplyToAResendArrivesFirst(String id, boolean isInteractive) {
    startCluster(StoreKind.ROWS);
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON));
    String holder = beginWith(createId(), first.readForUpdate());
    Operation[] operations = {LARGE_READ, id == null ? first.read() : first.increment()};
    CompletableFuture<Reply> reply = forward(createCommitRequest(id, isInteractive, operations));
    world.runFor(800);
    Interceptor largeReplies = holdLargeReplies();

    call(new Request.Rollback(holder));
    waitUntilCaptured(largeReplies);
    world.runFor(1_000);
    largeReplies.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.join().resultsOmitted()).isFalse();
    assertThat(reply.join().results().getFirst()).isEqualTo(new Result.Document(LARGE_JSON));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handoverKeepsTheLargeResultsOfLoggedCommits(boolean isSentToLeader) {
    startCluster(StoreKind.ROWS);
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON));
    Host leader = getLeader(COORDINATOR);
    TransactionService service =
        (isSentToLeader ? leader : findFollowerGateway()).node().transactions();
    Interceptor replication = holdReplication();
    CompletableFuture<Reply> logged =
        service.submit(createOneShot(ID, LONG_TIMEOUT_MS, LARGE_READ, first.increment()));
    world.runFor(15);

    leader.node().handOverLeadership();
    world.runFor(2);
    CompletableFuture<Reply> later =
        service.submit(createOneShot(createId(), LONG_TIMEOUT_MS, LARGE_READ, second.increment()));
    world.runFor(15);
    replication.release();

    for (Reply reply : List.of(waitFor(logged), waitFor(later))) {
      assertThat(reply.status()).isEqualTo(Status.COMMITTED);
      assertThat(reply.resultsOmitted()).isFalse();
      assertThat(reply.results().getFirst()).isEqualTo(new Result.Document(LARGE_JSON));
    }
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
    assertThat(getLeader(COORDINATOR)).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, LONG_TIMEOUT_MS})
  void commitWhoseLargeResultsAreLostIsReportedWithoutThem(int timeoutMs) {
    startCluster(StoreKind.ROWS);
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", LARGE_JSON));
    holdLargeReplies();

    CompletableFuture<Reply> reply =
        forward(createOneShot(ID, timeoutMs, LARGE_READ, first.increment()));
    cluster.waitUntil("the reply arrives", Math.min(timeoutMs + 1_100, 6_000), reply::isDone);

    assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.join().resultsOmitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitWhoseReplyIsLostBeforeARenameKeepsItsResults(boolean isInteractive) {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Request request = createCommitRequest(ID, isInteractive, second.read(), first.increment());
    network.blockOneWay(getLeader(COORDINATOR).id(), findFollowerGateway().id());
    CompletableFuture<Reply> reply = forward(request);
    world.runFor(50);
    network.heal();

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    assertThat(reply).isNotDone();
    assertThat(waitFor(reply).status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.join().results()).hasSize(2);
  }

  @Test
  void resendsOfASlowReadTakeNoLocks() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), first.increment());
    CompletableFuture<Reply> reply = forward(createOneShot(null, LONG_TIMEOUT_MS, first.read()));
    world.runFor(4_000);

    call(createCommit(holder));

    assertThat(waitFor(reply).results()).map(Tally::parseCount).containsExactly(1L);
    assertThat(world.getCounter("twofold.lock.waits")).isOne();
  }

  @Test
  void slowReadWhoseReplyIsLostRunsAgain() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), first.increment());
    CompletableFuture<Reply> reply = forward(createOneShot(null, LONG_TIMEOUT_MS, first.read()));
    world.runFor(1_000);
    Host leader = getLeader(COORDINATOR);

    network.blockOneWay(leader.id(), findFollowerGateway().id());
    callGateway(leader, createCommit(holder));
    world.runFor(50);
    assertThat(reply).isNotDone();
    network.heal();

    assertThat(waitFor(reply).results()).map(Tally::parseCount).containsExactly(1L);
  }

  @Test
  void lockTimeoutPastAResendIsReportedAsSuch() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), first.readForUpdate());
    String handle = beginWith(createId());

    List<CompletableFuture<Reply>> replies =
        List.of(
            forward(createOneShot(ID, 2_000, first.increment())),
            forward(createOneShot(null, 2_000, first.read())),
            forward(new Request.Execute(handle, 2, List.of(first.read()), 2_000)));

    assertThat(replies)
        .allSatisfy(
            reply -> {
              assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
              assertThat(reply.join().error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
            });
  }

  @Test
  void timeBeforeTheFirstSendCountsTowardTheTimeout() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), first.readForUpdate());
    Host gateway = findFollowerGateway();
    gateway.machine().pause();
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(createOneShot(ID, 200, first.increment()));
    world.runFor(150);
    gateway.machine().resume();
    world.runFor(150);

    assertThat(reply).isCompletedWithValueMatching(refusal -> refusal.status() == Status.RETRY);
  }

  @Test
  void timeInTransitCountsTowardTheTimeout() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    callGateway(gateway, createOneShot(createId(), SHORT_TIMEOUT_MS, first.read()));
    Interceptor forwards =
        network.hold(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS);
    CompletableFuture<Reply> reply =
        gateway
            .node()
            .transactions()
            .submit(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment()));

    world.runFor(2 * SHORT_TIMEOUT_MS);
    forwards.release();

    assertThat(waitFor(reply).error().message()).contains("the timeout passed in the queue");
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void refusalAfterAnUnansweredSendIsUnknown() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), first.readForUpdate());
    network.blockOneWay(findFollowerGateway().id(), getLeader(COORDINATOR).id());
    CompletableFuture<Reply> reply = forward(createOneShot(ID, 1_000, first.increment()));
    world.runFor(50);
    network.heal();

    assertThat(waitFor(reply).status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void nodeThatForwardsItsLimitRefusesNewTransactionsAndLetsOpenOnesEnd() {
    startCluster(StoreKind.ROWS, "max_running_transactions=3");
    String handle = beginWith(ID, second.increment());
    network.blockOneWay(findFollowerGateway().id(), getLeader(COORDINATOR).id());
    List<CompletableFuture<Reply>> admitted =
        Stream.generate(() -> forward(new Request.GetOutcome(createId()))).limit(3).toList();

    CompletableFuture<Reply> refused = forward(createOneShot(createId(), 0, first.increment()));
    CompletableFuture<Reply> commit = forward(createCommit(handle));

    assertThat(refused)
        .isCompletedWithValueMatching(reply -> reply.error().code() == ErrorCode.OVERLOADED);
    network.heal();
    assertThat(waitFor(commit).isCommitted()).isTrue();
    assertThat(admitted).allMatch(reply -> waitFor(reply).status() == Status.UNDECIDED);
    assertThat(waitFor(forward(createOneShot(createId(), 0, first.increment()))).isCommitted())
        .isTrue();
  }

  private Request createCommitRequest(String id, boolean isInteractive, Operation... operations) {
    return isInteractive
        ? createCommit(beginWith(id), operations)
        : createOneShot(id, LONG_TIMEOUT_MS, operations);
  }

  private Interceptor holdLargeReplies() {
    return network.hold(
        Messages.matchReceiver(findFollowerGateway())
            .and(envelope -> envelope.openReader().remaining() > Limits.MAX_STORED_RESULT_BYTES));
  }

  private CompletableFuture<Reply> forward(Request request) {
    return findFollowerGateway().node().transactions().submit(request);
  }

  /** Loses messages for too short a time to cause an election. */
  private void assertCommitsOnceDespiteLoss(Host gateway, Host sender, Host receiver) {
    network.blockOneWay(sender.id(), receiver.id());
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
    world.runFor(50);
    network.heal();
    assertThat(reply).isNotDone();

    cluster.waitUntil("the reply arrives", REPLY_TIMEOUT_MS, reply::isDone);

    assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly(1L);
  }
}
