package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that count in a row and append to one busy document. */
class WriteGroupTest extends ScriptedCluster {
  private static final int COUNT = 10;

  @ParameterizedTest
  @ValueSource(strings = {"store", "coordinator"})
  void burstSharesOneAttemptAndEachIdGetsItsOutcome(String placement) {
    startCluster(StoreKind.ROWS, "document_participant_placement=" + placement);

    assertThat(waitForAll(submitBurst(_ -> first))).containsOnly(Status.COMMITTED);

    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isEqualTo(COUNT - 1);
    restartNodes(Role.COORDINATOR);
    assertThat(submitBurst(_ -> first)).allMatch(resend -> waitFor(resend).duplicate());
    assertAllAppliedExcept(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, COUNT - 1})
  void rejectedMemberAbortsAlone(int rejectedIndex) {
    startCluster(StoreKind.ROWS);
    Tally absent = findAbsentTally(first.shard());

    List<Status> statuses =
        waitForAll(submitBurst(index -> index == rejectedIndex ? absent : first));

    assertThat(statuses).containsOnlyOnce(Status.ABORTED);
    assertThat(call(new Request.GetOutcome("id-" + rejectedIndex)).error().operationIndex())
        .isOne();
    assertAllAppliedExcept(rejectedIndex);
  }

  @Test
  void membersBetweenRejectedOnesStillShareOneAttempt() {
    startCluster(StoreKind.ROWS);
    Tally absent = findAbsentTally(first.shard());

    List<Status> statuses = waitForAll(submitBurst(index -> index % 3 == 2 ? absent : first));

    assertThat(statuses).filteredOn(Status.ABORTED::equals).hasSize(3);
    assertThat(readAppendedIndexes()).containsExactly("0", "1", "3", "4", "6", "7", "9");
    assertThat(readCounts(first)).containsExactly(7L);
    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isEqualTo(9 + 6);
  }

  @Test
  void frequentRejectionsByOtherDocumentsTimeNoMemberOut() {
    startCluster(StoreKind.DOCUMENTS);
    checkFrequentRejections(findAbsentTally(first.shard()).increment());
  }

  @Test
  void frequentRejectionsInASlowQueueTimeNoMemberOut() {
    startCluster(StoreKind.ROWS);
    checkFrequentRejections(findAbsentTally(first.shard()).increment());
  }

  @Test
  void frequentBoundViolationsInASlowQueueTimeNoMemberOut() {
    startCluster(StoreKind.ROWS);
    checkFrequentRejections(first.add(-1_000));
  }

  @Test
  void frequentRejectionsUnderAnExclusiveRowLockTimeNoMemberOut() {
    startCluster(StoreKind.ROWS);
    checkFrequentRejections(second.insert());
  }

  @Test
  void frequentRejectionsByTheBusyDocumentTimeNoMemberOut() {
    startCluster(StoreKind.ROWS);
    checkFrequentRejections(
        new Operation.DocumentAppend(StoreKind.COLLECTION, "busy", "/0", "1", false));
  }

  private void checkFrequentRejections(Operation rejectedOperation) {
    List<CompletableFuture<Reply>> rejectedWrites = new ArrayList<>();
    ArrayDeque<String> holders = new ArrayDeque<>();
    List<CompletableFuture<Reply>> validWrites = new ArrayList<>();

    // Four interactive transactions are always queued, and each holds the document for 100 ms.
    for (int elapsedMs = 0; elapsedMs < 7_000; elapsedMs += 100) {
      holders.add(call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle());
      var _ = submit(createStep(holders.getLast(), 1, createAppend("busy", -1)));
      if (holders.size() > 4) {
        var _ = submit(new Request.Rollback(holders.remove()));
      }
      for (int index = 0; index < 3 && elapsedMs < 2_000; index++) {
        Operation append = createAppend("busy", index);
        validWrites.add(submit(createOneShot(createId(), 5_000, append, first.increment())));
        rejectedWrites.add(submit(createOneShot(createId(), 5_000, append, rejectedOperation)));
      }
      world.runFor(100);
    }

    assertThat(validWrites).allMatch(write -> write.isDone() && write.join().isCommitted());
    assertThat(waitForAll(rejectedWrites)).containsOnly(Status.ABORTED);
    assertThat(readCounts(first)).containsExactly((long) validWrites.size());
  }

  /** The document serves fewer replicated commits in a second than members are rejected. */
  @Test
  void documentWithFrequentRejectionsRecoversFromAStall() {
    startCluster(StoreKind.ROWS);
    Tally absent = findAbsentTally(first.shard());
    String blocker = beginWith(ID, createAppend("busy", -1));
    world.nodes().forEach(node -> node.setMaxWorkerDelayMs(30));
    List<CompletableFuture<Reply>> validWrites = new ArrayList<>();

    for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs += 20) {
      if (elapsedMs == 1_000) {
        var _ = submit(new Request.Rollback(blocker));
      }
      Operation append = createAppend("busy", 0);
      var _ = submit(createOneShot(createId(), 5_000, append, absent.increment()));
      for (int index = 0; index < 4; index++) {
        validWrites.add(submit(createOneShot(createId(), 5_000, append, first.increment())));
      }
      world.runFor(20);
    }
    world.runFor(500);

    assertThat(validWrites.stream().filter(write -> !write.isDone()).count()).isZero();
    assertThat(waitForAll(validWrites)).containsOnly(Status.COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"1,20", "5,20", "1,2300", "5,2300"})
  void memberThatIsResolvedWhileItWaitsOrRunsWritesNothing(int resolvedIndex, int delayMs) {
    startCluster(StoreKind.ROWS);
    String blocker = beginWith(ID, first.read());
    List<CompletableFuture<Reply>> replies = submitBurst(_ -> first);
    world.runFor(delayMs);

    assertThat(call(new Request.Resolve("id-" + resolvedIndex)).status()).isEqualTo(Status.ABORTED);
    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnlyOnce(Status.ABORTED);
    assertAllAppliedExcept(resolvedIndex);
  }

  @Test
  void memberThatNeedsAnUnreachableShardFailsAlone() {
    startCluster(StoreKind.DOCUMENTS);
    Tally row = createTallyInOtherStore();
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().pause());
    world.runFor(5_000);

    assertThat(waitForAll(submitBurst(index -> index == 5 ? row : first)))
        .containsOnlyOnce(Status.RETRY);

    assertAllAppliedExcept(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void memberThatExpiresBeforeTheDecisionWritesNothing(int expiredIndex) {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    String timedId = "timed@" + getGateway().machine().loop().wallClockMs();
    String blocker = beginWith(ID, first.read());
    List<CompletableFuture<Reply>> replies =
        submitBurst(_ -> first, index -> index == expiredIndex ? timedId : "id-" + index);
    world.runFor(5_000);
    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isEqualTo(COUNT - 1);

    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnlyOnce(Status.EXPIRED);
    assertAllAppliedExcept(expiredIndex);
  }

  /**
   * The group's first outcome starts the expiry clock, which is ahead of what admitted its members.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75})
  void groupThatStartsTheExpiryClockCommitsOrExpiresEachMember(int delayMs) {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    world.runFor(delayMs);
    long nowMs = getLeader(COORDINATOR).machine().loop().wallClockMs();
    IntFunction<String> ids =
        index ->
            index == 0
                ? "untimed"
                : index + "@" + (index == 1 ? nowMs : nowMs - 1_950 - 25L * index);

    List<Status> statuses = waitForAll(submitBurst(_ -> first, ids));

    assertThat(statuses).isSubsetOf(Status.COMMITTED, Status.EXPIRED);
    assertThat(readCounts(first))
        .containsExactly(statuses.stream().filter(Status.COMMITTED::equals).count());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverKeepsAllOutcomesOfAGroupOrNone(boolean isDecided) {
    startCluster(StoreKind.ROWS);
    // Only the group, which follows the first transaction, uses this shard.
    Interceptor messages =
        network.hold(
            isDecided
                ? matchRequests(ParticipantRequest.Commit.class, second.shard())
                : matchResponses(ParticipantResponse.Executed.class, second.shard()));
    IntFunction<Tally> tallies = index -> index == 0 ? first : second;
    submitBurst(tallies);
    waitUntilCaptured(messages);
    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isEqualTo(COUNT - 1);

    getLeader(COORDINATOR).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);
    messages.release();

    List<Reply> resends = submitBurst(tallies).stream().map(this::waitFor).toList();
    assertThat(resends).allMatch(Reply::isCommitted);
    assertThat(resends.subList(1, COUNT)).allMatch(reply -> reply.duplicate() == isDecided);
    assertThat(readCounts(first, second)).containsExactly(1L, COUNT - 1L);
    assertThat(readAppendedIndexes()).hasSize(COUNT).doesNotHaveDuplicates();
  }

  @Test
  void writesThatArriveSlowlyBehindAQueuedOneShareOneAttempt() {
    startCluster(StoreKind.DOCUMENTS);
    String blocker = beginWith(ID, first.read());
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < COUNT; index++) {
      replies.add(submit(createId(), first.increment()));
      world.runFor(150);
    }

    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isEqualTo(COUNT - 1);
  }

  @Test
  void groupThatTimesOutOnItsDocumentContinuesWithoutTheExpiredMember() {
    startCluster(StoreKind.DOCUMENTS);
    String blocker = beginWith(ID, first.read());
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), first.increment())).limit(COUNT).toList();

    Reply expired = call(createOneShot(createId(), SHORT_TIMEOUT_MS, first.increment()));
    call(new Request.Rollback(blocker));

    assertThat(expired.error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly((long) COUNT);
    assertThat(world.getCounter("twofold.lock.waits")).isLessThan(COUNT / 2);
  }

  @Test
  void groupThatTimesOutOnItsDocumentContinuesWithoutAResolvedMember() {
    startCluster(StoreKind.ROWS);
    String blocker = beginWith(ID, createAppend("busy", -1));
    List<CompletableFuture<Reply>> replies = submitBurst(_ -> first);
    CompletableFuture<Reply> expired =
        submit(createOneShot(createId(), SHORT_TIMEOUT_MS, createAppend("busy", -1)));
    world.runFor(60);

    assertThat(call(new Request.Resolve("id-5")).status()).isEqualTo(Status.ABORTED);
    assertThat(waitFor(expired).status()).isEqualTo(Status.RETRY);
    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnlyOnce(Status.ABORTED);
    assertAllAppliedExcept(5);
  }

  @Test
  void groupThatIsADeadlockVictimRunsAgainAsOneAttempt() {
    startCluster(StoreKind.ROWS);
    String reader = beginWith(ID, second.read());
    List<CompletableFuture<Reply>> replies = submitBurst(index -> index == 0 ? first : second);
    world.runFor(50);

    call(createCommit(reader, new Operation.DocumentGet(StoreKind.COLLECTION, "busy", "", false)));

    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    assertThat(readCounts(first, second)).containsExactly(1L, COUNT - 1L);
    assertThat(world.getCounter("twofold.coordinator.grouped.transactions"))
        .isEqualTo(2 * (COUNT - 1));
  }

  @Test
  void memberThatNeedsASecondLockedDocumentFailsAlone() {
    startCluster(StoreKind.DOCUMENTS);
    Tally locked = createTally(second.shard());
    beginWith(ID, locked.read());
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (Tally other : List.of(second, second, second, locked)) {
      replies.add(submit(createOneShot(createId(), 1_000, first.increment(), other.increment())));
    }

    assertThat(waitForAll(replies))
        .containsExactly(Status.COMMITTED, Status.COMMITTED, Status.COMMITTED, Status.RETRY);
  }

  @Test
  void memberThatNeedsALockedRowFailsAloneAfterATimeoutOnTheDocument() {
    startCluster(StoreKind.ROWS);
    Operation append = createAppend("busy", 0);
    String blocker = beginWith(ID, append);
    beginWith(createId(), first.readForUpdate());
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createOneShot(createId(), 5_000, append)))
            .limit(COUNT)
            .toList();
    CompletableFuture<Reply> blocked =
        submit(createOneShot(createId(), 5_000, append, first.increment()));
    CompletableFuture<Reply> later = submit(createOneShot(createId(), 5_000, append));
    // Both shards refuse the group after 3 s, and the document's refusal arrives first.
    Interceptor rowRefusals =
        network.hold(matchResponses(ParticipantResponse.Refused.class, first.shard()));
    world.runFor(3_500);
    rowRefusals.release();

    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    world.runFor(100);
    assertThat(later).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(waitFor(blocked).error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
  }

  @Test
  void membersThatNeedTheSameLockedRowStayOneGroupAfterATimeout() {
    startCluster(StoreKind.ROWS);
    Operation append = createAppend("busy", 0);
    String blocker = beginWith(ID, first.readForUpdate());
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createOneShot(createId(), 10_000, append, first.increment())))
            .limit(COUNT)
            .toList();
    // The group starts after 2 s. Its waits for the row and the document both end 4 s later, and
    // the row's refusal must be first.
    for (int index = 0; index < documentShardCount; index++) {
      network.drop(
          matchResponses(ParticipantResponse.Refused.class, ShardId.of(Role.DOCUMENT, index)));
    }
    world.runFor(7_000);
    assertThat(world.getCounter("twofold.lock.waits")).isLessThan(COUNT / 2);

    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly((long) COUNT);
  }

  @Test
  void groupStaysTogetherIfItsLockTimeoutArrivesLate() {
    startCluster(StoreKind.DOCUMENTS);
    String blocker = beginWith(ID, first.read());
    Interceptor refusals =
        network.hold(matchResponses(ParticipantResponse.Refused.class, first.shard()));
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createOneShot(createId(), 10_000, first.increment())))
            .limit(COUNT)
            .toList();
    world.runFor(7_000);
    assertThat(world.getCounter("twofold.lock.waits")).isLessThan(COUNT / 2);
    refusals.release();

    call(new Request.Rollback(blocker));

    assertThat(waitForAll(replies)).containsOnly(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly((long) COUNT);
  }

  /** The two keys have the same {@link String#hashCode}. */
  @Test
  void queuedWriteHoldsNoWriteOfAnotherDocumentBack() {
    startCluster(StoreKind.DOCUMENTS);
    beginWith(ID, createAppend("Aa", 0));
    CompletableFuture<Reply> queued = submit(createId(), createAppend("Aa", 1));
    CompletableFuture<Reply> other = submit(createId(), createAppend("BB", 2));

    world.runFor(50);

    assertThat(queued).isNotDone();
    assertThat(other).isCompletedWithValueMatching(Reply::isCommitted);
  }

  @Test
  void writeThatAwaitsAnElectionHoldsNoOtherWriteBack() {
    startCluster(StoreKind.DOCUMENTS);
    Tally row = createTallyInOtherStore();
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().pause());
    cluster.waitUntil(
        "the row shard has no leader",
        5_000,
        () -> cluster.findLeader(getLeader(COORDINATOR), row.shard()).isEmpty());
    CompletableFuture<Reply> waiting = submit(createId(), first.increment(), row.increment());
    CompletableFuture<Reply> other = submit(createId(), first.increment());

    world.runFor(150);

    assertThat(waiting).isNotDone();
    assertThat(other).isCompletedWithValueMatching(Reply::isCommitted);
  }

  private static Operation createAppend(String key, int value) {
    return new Operation.DocumentAppend(
        StoreKind.COLLECTION, key, "", Integer.toString(value), true);
  }

  private List<CompletableFuture<Reply>> submitBurst(IntFunction<Tally> tallies) {
    return submitBurst(tallies, index -> "id-" + index);
  }

  private List<CompletableFuture<Reply>> submitBurst(
      IntFunction<Tally> tallies, IntFunction<String> ids) {
    TransactionService gateway = getLeader(COORDINATOR).node().transactions();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < COUNT; index++) {
      Operation append = createAppend("busy", index);
      replies.add(
          gateway.submit(
              createOneShot(
                  ids.apply(index), LONG_TIMEOUT_MS, append, tallies.apply(index).increment())));
    }
    return replies;
  }

  private List<Status> waitForAll(List<CompletableFuture<Reply>> replies) {
    return replies.stream().map(reply -> waitFor(reply).status()).toList();
  }

  private void assertAllAppliedExcept(int missingIndex) {
    List<String> expected =
        IntStream.range(0, COUNT)
            .filter(index -> index != missingIndex)
            .mapToObj(Integer::toString)
            .toList();
    assertThat(readAppendedIndexes()).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(readCounts(first)).containsExactly((long) expected.size());
  }

  private String[] readAppendedIndexes() {
    Result array =
        commit(new Operation.DocumentGet(StoreKind.COLLECTION, "busy", "", false))
            .results()
            .getFirst();
    return ((Result.Document) array).json().replaceAll("[\\[\\]]", "").split(",", -1);
  }
}
