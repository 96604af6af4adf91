package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every 2 s a transaction locks a key, and idles until its lease or timeout of 5 s expires. */
final class IdleHolderTest extends ScriptedCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successiveIdleHoldersDelayNoOneShotAndStarveNoWaiter(boolean areHoldersReaders) {
    startCluster(StoreKind.ROWS);
    Operation compatible = areHoldersReaders ? first.read() : first.increment();
    startIdleHolder(compatible);
    world.runFor(400);
    CompletableFuture<Reply> waiter =
        submit(createId(), areHoldersReaders ? first.increment() : first.read());

    List<CompletableFuture<Reply>> oneShots = new ArrayList<>();
    for (int elapsedMs = 500; elapsedMs <= 20_000; elapsedMs += 100) {
      if (elapsedMs % 2_000 == 0) {
        startIdleHolder(compatible);
      }
      oneShots.add(submit(createOneShot(createId(), SHORT_TIMEOUT_MS, compatible)));
      world.runFor(100);
    }

    assertThat(waiter).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(oneShots).map(reply -> waitFor(reply).status()).containsOnly(Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successiveIdleHoldersDelayNoInteractiveStepAndStarveNoWaiter(boolean areHoldersReaders) {
    startCluster(StoreKind.ROWS);
    Operation compatible = areHoldersReaders ? first.read() : first.increment();
    List<String> idleHandles = new ArrayList<>(List.of(startIdleHolder(compatible)));
    world.runFor(400);
    CompletableFuture<Reply> waiter =
        submit(createId(), areHoldersReaders ? first.increment() : first.read());

    long commitCount = 0;
    for (int elapsedMs = 500; elapsedMs < 14_000; elapsedMs += 100, commitCount++) {
      if (elapsedMs % 2_000 == 0) {
        idleHandles.add(startIdleHolder(compatible));
      }
      String handle = call(new Request.Begin(createId(), 5_000, null)).handle();
      Request step = new Request.Execute(handle, 1, List.of(compatible), SHORT_TIMEOUT_MS);
      assertThat(call(step).status()).isEqualTo(Status.ACTIVE);
      var _ = submit(createCommit(handle));
      world.runFor(100);
    }

    assertThat(waiter).isCompletedWithValueMatching(Reply::isCommitted);
    List<Reply> commits = idleHandles.stream().map(handle -> call(createCommit(handle))).toList();
    assertThat(commits.getFirst().error().code()).isEqualTo(ErrorCode.LEASE_EXPIRED);
    assertThat(commits)
        .anyMatch(reply -> !reply.isCommitted() && reply.error().code() == ErrorCode.LOCK_LOST);
    commitCount += commits.stream().filter(Reply::isCommitted).count();
    assertThat(readCounts(first)).containsExactly(areHoldersReaders ? 1 : commitCount);
  }

  @Test
  void interactiveAddersThatAreAllSlowKeepTheirLocksAndStarveNoReader() {
    startCluster(StoreKind.ROWS);
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    commits.add(submitSlowAdd());
    world.runFor(100);
    CompletableFuture<Reply> reader = submit(createId(), first.read());

    for (int elapsedMs = 0; elapsedMs < 6_000; elapsedMs += 250) {
      commits.add(submitSlowAdd());
      world.runFor(250);
    }

    assertThat(reader).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(commits).map(reply -> waitFor(reply).status()).containsOnly(Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successiveAddersThatAwaitADocumentDelayNoAddAndStarveNoReader(boolean areInteractive) {
    startCluster(StoreKind.ROWS);
    List<Tally> documents = Stream.generate(this::createTallyInOtherStore).limit(8).toList();
    String blocker = beginWith(ID, documents.stream().map(Tally::read).toArray(Operation[]::new));
    List<CompletableFuture<Reply>> checkIns = new ArrayList<>();
    List<CompletableFuture<Reply>> adds = new ArrayList<>();
    checkIns.add(submitCheckIn(documents.getFirst(), areInteractive));
    world.runFor(400);
    CompletableFuture<Reply> reader = submit(createId(), first.read());

    for (int elapsedMs = 500; elapsedMs < 16_000; elapsedMs += 100) {
      if (elapsedMs % 2_000 == 0) {
        checkIns.add(submitCheckIn(documents.get(elapsedMs / 2_000), areInteractive));
      }
      adds.add(submit(createOneShot(createId(), 500, first.increment())));
      world.runFor(100);
    }

    assertThat(adds).map(reply -> waitFor(reply).status()).containsOnly(Status.COMMITTED);
    assertThat(reader).isCompletedWithValueMatching(Reply::isCommitted);
    call(new Request.Rollback(blocker));
    List<Reply> failures =
        checkIns.stream().map(this::waitFor).filter(reply -> !reply.isCommitted()).toList();
    assertThat(failures.stream().anyMatch(reply -> reply.error().code() == ErrorCode.LOCK_LOST))
        .isEqualTo(areInteractive);
    assertThat(readCounts(first))
        .containsExactly((long) adds.size() + checkIns.size() - failures.size());
  }

  @Test
  void checkInThatDelaysAReaderKeepsItsPositionInTheQueueOfItsDocument() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    String holder = beginWith(createId(), document.read());
    String stalledHolder = beginWith(createId(), first.increment());
    var _ = submit(createId(), first.read());
    world.runFor(400);
    // Each stalled check-in triples the age at which adds may pass the next one.
    for (int index = 0; index < 4; index++) {
      Tally stalledDocument = createTallyInOtherStore();
      String nextHolder = beginWith(createId(), stalledDocument.read());
      var _ = submit(createId(), first.increment(), stalledDocument.increment());
      world.runFor(15_000);
      call(new Request.Rollback(stalledHolder));
      runWithAdds(300);
      stalledHolder = nextHolder;
    }
    // The check-in passes the waiting reader, and is the first waiter for its document.
    CompletableFuture<Reply> checkIn = submitCheckIn(document, false);
    world.runFor(100);
    String laterHandle = call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle();
    var _ = submit(createStep(laterHandle, 1, document.readForUpdate()));
    runWithAdds(2_500);
    call(new Request.Rollback(stalledHolder));
    runWithAdds(1_000);
    assertThat(checkIn).isNotDone();

    call(new Request.Rollback(holder));

    assertThat(waitFor(checkIn).status()).isEqualTo(Status.COMMITTED);
  }

  private void runWithAdds(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      var _ = submit(createId(), first.increment());
      world.runFor(100);
    }
  }

  private CompletableFuture<Reply> submitCheckIn(Tally document, boolean isInteractive) {
    List<Operation> operations = List.of(first.increment(), document.increment());
    if (!isInteractive) {
      return submit(new Request.OneShot(createId(), operations, 5_000));
    }
    String handle = call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle();
    return submit(new Request.Commit(handle, 0, operations, 5_000));
  }

  /** Adds in an interactive transaction that commits 2 s after the step's reply. */
  private CompletableFuture<Reply> submitSlowAdd() {
    String handle = call(new Request.Begin(createId(), 5_000, null)).handle();
    Executor delayedExecutor = task -> getGateway().machine().loop().schedule(2_000, task);
    return submit(createStep(handle, 1, first.increment()))
        .thenComposeAsync(_ -> submit(createCommit(handle)), delayedExecutor);
  }

  private String startIdleHolder(Operation operation) {
    String handle = call(new Request.Begin(createId(), 5_000, null)).handle();
    var _ = submit(createStep(handle, 1, operation));
    return handle;
  }
}
