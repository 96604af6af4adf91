package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An id has one outcome, however often and wherever it is sent (R14 to R17). */
final class OutcomeTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void singleShardWriteWhoseReplyIsLostAppliesOnce(StoreKind kind) {
    startCluster(kind);
    submitAndLoseReply(first.increment());
    Reply reply = waitFor(submit(ID, first.increment()));
    assertThat(reply.isCommitted() && reply.duplicate()).as("%s", reply).isTrue();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource
  void resendAfterTheReadShardRestartedRepeatsTheResults(StoreKind kind) {
    startCluster(kind);
    submitAndLoseReply(first.read(), second.increment());
    restartNodes(kind.role);
    commit(first.increment());
    Reply reply = waitFor(submit(ID, first.read(), second.increment()));
    assertThat(reply.isCommitted() && reply.duplicate()).as("%s", reply).isTrue();
    assertThat(Tally.parseCount(reply.results().getFirst())).isZero();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  /** A leader reads no outcome for an id that {@code SeenIds} takes for new. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void idWithATimeAppliesOnceUnderThisLeaderAndTheNext(int clientClockLeadMs) {
    String id = startClusterAndCreateTimedId(clientClockLeadMs);
    Interceptor votes =
        network.hold(matchResponses(ParticipantResponse.Executed.class, first.shard()));
    CompletableFuture<Reply> original = submit(id, first.increment());
    world.runFor(200);
    CompletableFuture<Reply> concurrentCopy = submit(id, first.increment());
    world.runFor(20);
    votes.release();
    assertThat(waitFor(original).isCommitted()).isTrue();
    assertThat(waitFor(concurrentCopy).duplicate()).isTrue();
    assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();

    restartNodes(Role.COORDINATOR);
    world.runFor(2_000);

    assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void idWithATimeThatWasResolvedWhileUnseenNeverRuns() {
    String id = startClusterAndCreateTimedId(0);
    assertThat(call(new Request.Resolve(id)).status()).isEqualTo(Status.ABORTED);

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.ABORTED);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void interactiveTransactionWithATimeInItsIdIsSupersededAndCommitsOnce() {
    String id = startClusterAndCreateTimedId(0);
    String supersededHandle = beginWith(id, first.increment());
    String handle = beginWith(id, second.increment());

    assertThat(call(createCommit(supersededHandle)).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(call(new Request.GetOutcome(id)).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(0L, 1L);
  }

  @Test
  void idWithATimeAppliesOnceAfterALaterIdHasReplacedItsSet() {
    String id = startClusterAndCreateTimedId(0);
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
    long laterTimeMs = Long.parseLong(id.substring(ID.length() + 1)) + (1 << 16);
    assertThat(waitFor(submit(ID + "@" + laterTimeMs, second.increment())).isCommitted()).isTrue();

    assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  /** Returns once the leader can prove that the id is new. */
  private String startClusterAndCreateTimedId(int clientClockLeadMs) {
    startCluster(StoreKind.ROWS);
    world.runFor(2_000);
    long nowMs = getLeader(COORDINATOR).machine().runtime().loops().getFirst().wallClockMs();
    return ID + "@" + (nowMs + clientClockLeadMs);
  }

  @Test
  void resendOfACommittedIdIsNotInvalidAfterItsCollectionIsDropped() {
    startCluster(StoreKind.DOCUMENTS);
    Operation[] operations = {first.increment(), createTallyInOtherStore().increment()};
    assertThat(waitFor(submit(ID, operations)).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.DropCollection(StoreKind.COLLECTION));

    Reply resend = waitFor(submit(ID, operations));
    assertThat(resend.status()).isEqualTo(Status.COMMITTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(waitFor(submit(ID, first.increment())).outcome()).isEqualTo(Status.COMMITTED);
    assertThat(waitFor(submit(createId(), operations)).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void resendOfAnAbortedIdReportsTheOutcomeAfterItsTableIsRedefined() {
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.add(-1))).status()).isEqualTo(Status.ABORTED);
    dropStore();
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                StoreKind.TABLE, List.of("key"), List.of("count"), Tally.SCHEMA.columns())));

    Reply resend = waitFor(submit(ID, first.add(-1)));

    assertThat(resend.status()).isEqualTo(Status.ABORTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(waitFor(submit(ID, first.add(-2))).outcome()).isEqualTo(Status.ABORTED);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void resentCommitReturnsItsOutcomeAfterItsStoreIsDropped(StoreKind kind) {
    startCluster(kind);
    String handle = beginWith(ID, second.increment());
    String openHandle = beginWith(createId(), createTallyInOtherStore().read());
    Request commit = createCommit(handle, first.increment());
    assertThat(call(commit).isCommitted()).isTrue();
    dropStore();

    assertThat(call(commit).status()).isEqualTo(Status.COMMITTED);
    assertThat(call(createStep(handle, 3, first.read())).status()).isEqualTo(Status.INVALID);
    assertThat(call(createCommit(openHandle, first.read())).status()).isEqualTo(Status.INVALID);
    assertThat(call(createCommit(openHandle)).isCommitted()).isTrue();
  }

  @Test
  void resendThatNoLongerFitsTheSchemasWaitsForTheCommitInProgress() {
    startCluster(StoreKind.ROWS);
    Request commit = createCommit(beginWith(ID), first.increment());
    Interceptor votes =
        network.hold(matchResponses(ParticipantResponse.Executed.class, first.shard()));
    CompletableFuture<Reply> original = submit(commit);
    waitUntilCaptured(votes);
    dropStore();

    CompletableFuture<Reply> resend = submit(commit);
    world.runFor(50);
    assertThat(resend).isNotDone();
    votes.release();

    assertThat(waitFor(original).status()).isEqualTo(Status.RETRY);
    assertThat(waitFor(resend).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void resentStepThatNoLongerFitsTheSchemasEndsItsAttempt() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Operation[] operations = {first.increment(), document.increment()};
    String handle = beginWith(ID, operations);
    dropStore();

    assertThat(call(createStep(handle, 1, operations)).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(document)).containsExactly(0L);
  }

  private void dropStore() {
    cluster.changeSchema(store.getDrop());
  }

  @Test
  void resendShowsTheColumnsOfItsCommit() {
    startCluster(StoreKind.ROWS);
    addColumn("before");
    Operation[] operations = {first.read(), Tally.scanTable(), second.increment()};
    List<Result> results = waitFor(submit(ID, operations)).results();
    addColumn("after");

    assertThat(((Result.Row) results.getFirst()).columns()).containsKey("before");
    assertThat(waitFor(submit(ID, operations)).results()).isEqualTo(results);
  }

  @Test
  void resendThroughANodeWithAStaleCatalogShowsTheColumnsOfItsCommit() {
    startCluster(StoreKind.ROWS);
    Host staleGateway =
        cluster.listGateways().stream()
            .filter(host -> !host.equals(getGateway()) && !host.equals(getLeader(ShardId.METADATA)))
            .findFirst()
            .orElseThrow();
    int metadataCopyAddress = Endpoint.FIRST_NODE_ADDRESS + 2;
    Interceptor copies =
        network.hold(
            matchReceiver(staleGateway).and(envelope -> envelope.address() == metadataCopyAddress));
    addColumn("added");
    waitUntilCaptured(copies);
    Request request = createOneShot(ID, 0, first.read(), second.increment());
    List<Result> results = call(request).results();

    assertThat(waitFor(staleGateway.node().transactions().submit(request)).results())
        .isEqualTo(results);
  }

  @Test
  void stepRepeatedAfterItsCommitReportsTheCommit() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();

    Reply repeated = call(createStep(handle, 1, first.increment()));

    assertThat(repeated.isCommitted() && repeated.duplicate()).as("%s", repeated).isTrue();
    Reply different = call(createStep(handle, 1, second.increment()));
    assertThat(different.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(different.outcome()).isEqualTo(Status.COMMITTED);
    assertThat(call(createStep(handle, 2, first.increment())).status()).isEqualTo(Status.INVALID);
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void lookupSaysWhetherAnAttemptRunsAndWhenItCommitted() {
    startCluster(StoreKind.ROWS);
    Request lookup = new Request.GetOutcome(ID);
    beginWith(ID, first.increment());
    assertThat(call(lookup).running()).isTrue();

    restartNodes(Role.COORDINATOR);
    assertThat(call(lookup).status()).isEqualTo(Status.UNDECIDED);
    assertThat(call(lookup).running()).isFalse();

    EventLoop clock = getLeader(COORDINATOR).machine().runtime().loops().getFirst();
    long startMs = clock.wallClockMs();
    waitFor(submit(ID, first.increment()));
    long endMs = clock.wallClockMs();
    restartNodes(Role.COORDINATOR);
    assertThat(call(lookup).commitTime().toEpochMilli()).isBetween(startMs, endMs);
    assertThat(call(new Request.Resolve(ID)).commitTime()).isEqualTo(call(lookup).commitTime());
    assertThat(getGateway().machine().runtime().meters().find("twofold.replies").counters())
        .isEmpty();
  }

  private void addColumn(String name) {
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of(name, ColumnType.BOOL).withNullable()));
  }

  @Test
  void readOnlyTransactionLogsNothingAndNeverContradictsItsId() {
    startCluster(StoreKind.ROWS, "outcome_retention=1s");
    world.runFor(1_500);
    assertThat(waitFor(submit(ID, first.read())).isCommitted()).isTrue();
    assertThat(call(new Request.GetOutcome(ID)).status()).isEqualTo(Status.UNDECIDED);
    assertThat(waitFor(submit(ID, first.add(-1))).status()).isEqualTo(Status.ABORTED);
    call(new Request.Resolve("resolved"));

    Reply conflict = waitFor(submit(ID, first.read()));

    assertThat(conflict.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(conflict.outcome()).isEqualTo(Status.ABORTED);
    assertThat(waitFor(submit("resolved", first.read())).error().code())
        .isEqualTo(ErrorCode.RESOLVED);
    assertThat(waitFor(submit("old@1000000000000", first.read())).status())
        .isEqualTo(Status.EXPIRED);
  }

  @Test
  void writeInABatchCommitsOnlyWithResultsThatAResendRepeats() {
    startCluster(StoreKind.DOCUMENTS);
    String json = '"' + "x".repeat(Limits.MAX_STORED_RESULT_BYTES) + '"';
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", json));
    Operation read = new Operation.DocumentGet(StoreKind.COLLECTION, "large", "", false);
    Request request = createOneShot(ID, 0, read, first.increment());

    Reply refusal = waitFor(findFollowerGateway().node().transactions().submit(request, true));

    assertThat(refusal.status()).isEqualTo(Status.INVALID);
    assertThat(refusal.error().code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(call(request).results()).first().isEqualTo(new Result.Document(json));
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void gatewayThatLosesTheCoordinatorRepliesUnknown() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    CompletableFuture<Reply> reply = submitUntilDecided(gateway, first.increment());
    network.isolate(gateway.id());
    assertThat(waitFor(reply).status()).isEqualTo(Status.UNKNOWN);
  }

  /** Commits a transaction, and cuts the coordinators' power before the client learns of it. */
  private void submitAndLoseReply(Operation... operations) {
    CompletableFuture<Reply> reply = submitUntilDecided(findFollowerGateway(), operations);
    restartNodes(Role.COORDINATOR);
    assertThat(reply).isNotDone();
  }

  private CompletableFuture<Reply> submitUntilDecided(Host gateway, Operation... operations) {
    Interceptor commits =
        network.record(
            matchRequests(ParticipantRequest.Commit.class, first.shard())
                .or(matchRequests(ParticipantRequest.Commit.class, second.shard())));
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(createOneShot(ID, LONG_TIMEOUT_MS, operations));
    waitUntilCaptured(commits);
    return reply;
  }

  @ParameterizedTest
  @EnumSource
  void concurrentDuplicatesJoinAndADifferentRequestConflicts(StoreKind kind) {
    startCluster(kind);
    Request request = createOneShot(ID, LONG_TIMEOUT_MS, first.increment());
    List<CompletableFuture<Reply>> replies =
        cluster.listGateways().stream()
            .map(host -> host.node().transactions().submit(request))
            .toList();
    assertThat(replies).allMatch(reply -> waitFor(reply).isCommitted());
    assertThat(replies).filteredOn(reply -> !reply.join().duplicate()).hasSize(1);

    Reply conflict = waitFor(submit(ID, second.increment()));
    assertThat(conflict.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(conflict.outcome()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void idThatWasResolvedWhileUnseenNeverRuns() {
    startCluster(StoreKind.ROWS);
    assertThat(call(new Request.Resolve(ID)).status()).isEqualTo(Status.ABORTED);
    restartNodes(Role.COORDINATOR);
    assertThat(waitFor(submit(ID, first.increment())).error().code()).isEqualTo(ErrorCode.RESOLVED);
  }

  @Test
  void noRequestHearsOfAnOutcomeBeforeItIsLogged() {
    startCluster(StoreKind.ROWS);
    beginWith("running");
    Interceptor replication = holdReplication();
    CompletableFuture<Reply> rejected = submit(ID, first.add(-1));
    CompletableFuture<Reply> committed = submit("committed", second.increment());
    world.runFor(30);
    List<CompletableFuture<Reply>> replies =
        List.of(
            rejected,
            committed,
            submit(ID, first.add(-1)),
            submit("committed", second.increment()),
            submit(new Request.Resolve("running")),
            submit(new Request.Resolve("unseen")));
    world.runFor(100);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    replication.release();
    assertThat(waitFor(rejected).error().code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    commit(first.increment());
    assertThat(waitFor(submit(ID, first.add(-1))).status()).isEqualTo(Status.ABORTED);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedStepAppliesOnceAndAGapIsInvalid(StoreKind kind) {
    startCluster(kind);
    String handle = beginWith(ID, first.increment());
    assertThat(call(createStep(handle, 1, first.increment())).status()).isEqualTo(Status.ACTIVE);
    assertThat(call(createStep(handle, 3, first.increment())).status()).isEqualTo(Status.INVALID);
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void beginDoesNotSupersedeAnAttemptThatIsCommitting() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    Interceptor prepares =
        network.hold(matchRequests(ParticipantRequest.Execute.class, first.shard()));
    CompletableFuture<Reply> commit = submit(createCommit(handle));
    waitUntilCaptured(prepares);
    CompletableFuture<Reply> begin = submit(new Request.Begin(ID, 0, null));
    world.runFor(20);
    prepares.release();
    assertThat(List.of(commit, begin)).allMatch(reply -> waitFor(reply).isCommitted());
  }

  @Test
  void abandonFreesTheLocksAndLeavesTheIdOpen() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    assertThat(call(new Request.Abandon(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first)).containsExactly(0L);
    assertThat(call(createCommit(handle)).error().code()).isEqualTo(ErrorCode.ROLLED_BACK);

    String nextHandle = beginWith(ID, first.increment());
    assertThat(call(new Request.Abandon(handle)).status()).isEqualTo(Status.RETRY);
    CompletableFuture<Reply> commit = submit(createCommit(nextHandle));
    assertThat(waitFor(commit).status()).isEqualTo(Status.COMMITTED);
    assertThat(call(new Request.Abandon(nextHandle)).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void expiredLeaseFreesTheLocksAndLogsNothing() {
    startCluster(StoreKind.ROWS);
    String handle = call(new Request.Begin(ID, 300, null)).handle();
    call(createStep(handle, 1, first.increment()));
    assertThat(readCounts(first)).containsExactly(0L);
    assertThat(call(createCommit(handle)).error().code()).isEqualTo(ErrorCode.LEASE_EXPIRED);
    assertThat(call(new Request.GetOutcome(ID)).status()).isEqualTo(Status.UNDECIDED);
  }

  @Test
  void resendOmitsResultsThatWereTooLargeToStore() {
    startCluster(StoreKind.ROWS);
    String json = "\"" + "x".repeat(Limits.MAX_STORED_RESULT_BYTES) + "\"";
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", json));
    Operation read = new Operation.DocumentGet(StoreKind.COLLECTION, "large", "", false);
    Operation write = new Operation.DocumentPut(StoreKind.COLLECTION, "small", "1");
    assertThat(waitFor(submit(ID, read, write)).results()).hasSize(2);

    Reply resent = waitFor(submit(ID, read, write));
    assertThat(resent.status()).isEqualTo(Status.COMMITTED);
    assertThat(resent.duplicate()).isTrue();
    assertThat(resent.resultsOmitted()).isTrue();
  }

  @Test
  void onlySendIsNoDuplicateAfterTheGatewayResentIt() {
    startCluster(StoreKind.ROWS);
    Host gateway = findFollowerGateway();
    Interceptor replies =
        network.hold(
            matchReceiver(gateway)
                .and(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS + 1));
    Request request = createOneShot(ID, LONG_TIMEOUT_MS, first.increment());
    CompletableFuture<Reply> reply = gateway.node().transactions().submit(request);
    waitUntilCaptured(replies);
    replies.cancel();
    pauseLeader(COORDINATOR);

    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(reply.join().duplicate()).as("duplicate").isFalse();
    assertThat(waitFor(gateway.node().transactions().submit(request)).duplicate()).isTrue();
  }
}
