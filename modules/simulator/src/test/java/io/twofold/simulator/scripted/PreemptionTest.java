package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.runtime.ByteBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreemptionTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void writerPreemptsAReaderWhoseNextStepThenFails(StoreKind kind) {
    startCluster(kind);
    String handle = beginPreemptible(first.read());
    world.runFor(2_000);
    assertThat(call(createStep(handle, 2, second.read())).status()).isEqualTo(Status.ACTIVE);

    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).isCommitted()).isTrue();

    assertThat(call(createStep(handle, 3, second.read())).error().code())
        .isEqualTo(ErrorCode.LOCK_LOST);
  }

  @Test
  void readersThatFillAQueueLeaveRoomForAWriter() {
    startCluster(StoreKind.ROWS, "lock_queue_limit=8");
    String holder = beginWith(createId(), first.readForUpdate());
    for (int index = 0; index < 8; index++) {
      String handle = call(new Request.Begin(null, Limits.MAX_TIMEOUT_MS, null, true)).handle();
      var _ = submit(createStep(handle, 1, first.read()));
    }
    world.runFor(50);

    CompletableFuture<Reply> write = submit(ID, first.increment());
    world.runFor(50);
    call(new Request.Rollback(holder));

    assertThat(waitFor(write).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void writerPreemptsATableScan() {
    startCluster(StoreKind.ROWS);
    beginPreemptible(
        new Operation.RowScan(Tally.SCHEMA.name(), Map.of(), Map.of(), Map.of(), 0, null));

    assertThat(
            call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment(), second.increment()))
                .isCommitted())
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void writerPreemptsAOneShotReadThatWaitsAndThenRunsAgain(StoreKind kind) {
    startCluster(kind);
    Tally sameShard = createTally(second.shard());
    String holder = beginWith(createId(), second.increment());
    Request read =
        new Request.OneShot(
            null, List.of(first.read(), sameShard.read(), second.read()), LONG_TIMEOUT_MS);
    CompletableFuture<Reply> readReply = new CompletableFuture<>();
    ClientCall readCall =
        new ClientCall(RequestWire.encode(read)) {
          @Override
          protected void onReply(Reply reply) {
            readReply.complete(reply);
          }
        };
    readCall.markPreemptible();
    getGateway().node().transactions().start(readCall);
    world.runFor(50);

    assertThat(call(createOneShot(ID, 500, first.increment(), sameShard.increment())).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(call(createCommit(holder)).isCommitted()).isTrue();
    assertThat(waitFor(readReply).results()).map(Tally::parseCount).containsExactly(1L, 1L, 1L);
  }

  @Test
  void rollbackAbortsAOneShotReadAndTheCopiesThatItsGatewayResent() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), second.increment());
    Request read = new Request.OneShot(null, List.of(first.read(), second.read()), LONG_TIMEOUT_MS);
    CompletableFuture<Reply> readReply = findFollowerGateway().node().transactions().submit(read);
    world.runFor(2_500);
    String attempt =
        waitFor(getGateway().node().cluster().inspect()).transactions().stream()
            .filter(transaction -> transaction.id() == null)
            .findFirst()
            .orElseThrow()
            .attempt();

    assertThat(call(new Request.Rollback(attempt + ".")).status()).isEqualTo(Status.ABORTED);
    assertThat(waitFor(readReply).error().code()).isEqualTo(ErrorCode.ROLLED_BACK);
    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void readersLeaveMemoryForWriters(StoreKind kind) {
    startCluster(kind, "buffer_budget=96MiB");
    ByteBudget budget = getLeader(first.shard()).node().budgets().participants();
    budget.forceReserve(budget.getLimitBytes(ByteBudget.Priority.MEDIUM));
    String handle = call(new Request.Begin(null, Limits.MAX_TIMEOUT_MS, null, true)).handle();

    Reply read = call(createStep(handle, 1, first.read()));

    assertThat(read.status()).isEqualTo(Status.RETRY);
    assertThat(read.error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleReaderReleasesItsMemoryAfterAShortage(boolean isOnCoordinator) {
    startCluster(StoreKind.ROWS);
    ByteBudget budget =
        getLeader(isOnCoordinator ? COORDINATOR : first.shard()).node().budgets().participants();
    String handle = beginPreemptible(first.read());
    world.runFor(1_000);
    assertThat(call(createStep(handle, 2, first.read())).status()).isEqualTo(Status.ACTIVE);
    assertThat(budget.getUsedBytes()).isPositive();

    assertThat(budget.tryReserve(Long.MAX_VALUE / 2, ByteBudget.Priority.LOW)).isFalse();
    world.runFor(1_000);

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(call(createStep(handle, 3, first.read())).error().code())
        .isEqualTo(ErrorCode.LOCK_LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerThatIsNeverIdleReleasesItsMemoryAfterAShortage(boolean isOnCoordinator) {
    startCluster(StoreKind.ROWS);
    ByteBudget budget =
        getLeader(isOnCoordinator ? COORDINATOR : first.shard()).node().budgets().participants();
    String handle = beginPreemptible(first.read());

    CompletableFuture<Reply> running = submit(createStep(handle, 2, first.read()));
    assertThat(budget.tryReserve(Long.MAX_VALUE / 2, ByteBudget.Priority.LOW)).isFalse();
    Reply reply = waitFor(running);
    for (int step = 3; step < 200 && reply.status() == Status.ACTIVE; step++) {
      reply = call(createStep(handle, step, first.read()));
    }

    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.LOCK_LOST);
    world.runFor(50);
    assertThat(budget.getUsedBytes()).isZero();
  }

  private String beginPreemptible(Operation read) {
    String handle = call(new Request.Begin(null, Limits.MAX_TIMEOUT_MS, null, true)).handle();
    assertThat(call(createStep(handle, 1, read)).status()).isEqualTo(Status.ACTIVE);
    return handle;
  }
}
