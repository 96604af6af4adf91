package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.transaction.ExecuteBatch;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Transactions that start together share messages, and nothing else (R200 to R204). */
final class CohortTest extends ScriptedCluster {
  private static final String COMMITS = "twofold.coordinator.cohort.commits";
  private static final String PROMOTIONS = "twofold.coordinator.cohort.promotions";
  private static final int COUNT = 20;

  /** Far below every timeout, resend and election. */
  private static final int HEALTHY_COMMIT_MS = 20;

  enum Fault {
    SLOW,
    PAUSED,
    UNREACHABLE
  }

  @Test
  void membersShareOneMessageForEachParticipantAndKeepTheirOutcomes() {
    startCluster(StoreKind.ROWS);
    Interceptor requests = network.hold(matchRequests(Execute.class, first.shard()));
    long commitCount = world.getCounter(COMMITS);

    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(requests);
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(requests.messages()).hasSize(1);
    assertThat(createInquiries(requests.messages().getFirst())).hasSize(COUNT);
    requests.release();
    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(world.getCounter(COMMITS) - commitCount).isEqualTo(COUNT);
    restartNodes(Role.COORDINATOR);
    assertThat(submitCohort(_ -> second.increment())).allMatch(copy -> waitFor(copy).duplicate());
    assertThat(readCounts(first, second)).containsOnly((long) COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void noMemberWaitsForAShardThatItDoesNotTouch(Fault fault) {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Runnable repair = beginFault(fault, document);
    long commitCount = world.getCounter(COMMITS);

    List<CompletableFuture<Reply>> replies =
        submitCohort(index -> (index == 1 ? document : second).increment());
    CompletableFuture<Reply> delayed = replies.remove(1);
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().isCommitted());
    assertThat(world.getCounter(COMMITS) - commitCount).isEqualTo(COUNT - 1);
    assertThat(delayed).isNotDone();
    // The shared lock shows that the second phase has not waited either.
    CompletableFuture<Reply> read = submit(createId(), second.read());
    world.runFor(HEALTHY_COMMIT_MS);
    assertThat(read).isDone();
    repair.run();
    assertThat(waitFor(delayed).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first, second, document)).containsExactly((long) COUNT, COUNT - 1L, 1L);
  }

  @Test
  void waveOfALargeCohortStaysOpenOnlyBriefly() {
    startCluster(StoreKind.ROWS);
    // The deletion of an earlier commit record would propose the wave.
    world.runFor(100);
    Interceptor requests = network.hold(matchRequests(Execute.class, second.shard()));
    Interceptor votes = network.hold(matchResponses(Executed.class, first.shard()));
    List<CompletableFuture<Reply>> replies =
        submitCohort(index -> (index < COUNT / 2 ? first : second).increment());
    waitUntilCaptured(requests, votes);

    votes.release();
    world.runFor(2);
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    world.runFor(4);

    assertThat(replies.subList(0, COUNT / 2)).allMatch(CompletableFuture::isDone);
    assertThat(replies.subList(COUNT / 2, COUNT)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void waitersForCreditBecomeMembersAndKeepTheirIds() {
    startCluster(StoreKind.ROWS, "admission_window=8");
    Interceptor requests = network.hold(matchRequests(Execute.class, second.shard()));
    long commitCount = world.getCounter(COMMITS);
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(requests);
    assertThat(createInquiries(requests.messages().getFirst())).hasSizeLessThan(COUNT / 2);
    CompletableFuture<Reply> copy = submitMember(COUNT - 1, LONG_TIMEOUT_MS, second.increment());
    world.runFor(HEALTHY_COMMIT_MS);

    requests.release();

    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(waitFor(copy).duplicate()).isTrue();
    assertThat(world.getCounter(COMMITS) - commitCount).isEqualTo(COUNT - 1);
    assertThat(readCounts(first, second)).containsOnly((long) COUNT);
  }

  @Test
  void rejectionAndLockWaitOfMembersCostTheOthersNothing() {
    startCluster(StoreKind.ROWS);
    Tally locked = createTally(second.shard());
    Tally absent = findAbsentTally(second.shard());
    String holder = beginWith(createId(), locked.readForUpdate());

    List<CompletableFuture<Reply>> replies =
        submitCohort(index -> (index == 0 ? locked : index == 1 ? absent : second).increment());
    CompletableFuture<Reply> waiter = replies.removeFirst();
    CompletableFuture<Reply> rejected = replies.removeFirst();
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().isCommitted());
    assertThat(waitFor(rejected).status()).isEqualTo(Status.ABORTED);
    assertThat(world.getCounter("twofold.coordinator.retries")).isZero();
    assertThat(waiter).isNotDone();
    call(new Request.Rollback(holder));
    assertThat(waitFor(waiter).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first, second, locked)).containsExactly(COUNT - 1L, COUNT - 2L, 1L);
  }

  @Test
  void resendAndResolveReachTheirMembersAlone() {
    startCluster(StoreKind.ROWS);
    Interceptor votes = network.hold(matchResponses(Executed.class, second.shard()));
    long promotionCount = world.getCounter(PROMOTIONS);
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(votes);

    CompletableFuture<Reply> copy = submitMember(0, LONG_TIMEOUT_MS, second.increment());
    assertThat(call(new Request.Resolve("member-1")).status()).isEqualTo(Status.ABORTED);
    votes.release();

    assertThat(waitFor(replies.remove(1)).status()).isEqualTo(Status.ABORTED);
    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(waitFor(copy).duplicate()).isTrue();
    assertThat(world.getCounter(PROMOTIONS) - promotionCount).isEqualTo(2);
    assertThat(readCounts(first, second)).containsOnly(COUNT - 1L);
  }

  @Test
  void repeatedVotesDecideNoMemberEarly() {
    startCluster(StoreKind.ROWS);
    Interceptor firstVotes = network.hold(matchResponses(Executed.class, first.shard()));
    Interceptor secondRequests = network.hold(matchRequests(Execute.class, second.shard()));
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(firstVotes, secondRequests);

    deliverTo(getLeader(COORDINATOR), firstVotes);
    firstVotes.release();
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(replies).noneMatch(CompletableFuture::isDone);
    secondRequests.release();
    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(readCounts(first, second)).containsOnly((long) COUNT);
  }

  @Test
  void membersOfALostBatchAreResentOrTimeOutByTheirOwnDeadlines() {
    startCluster(StoreKind.ROWS);
    Interceptor requests = network.hold(matchRequests(Execute.class, second.shard()));
    long startMs = world.nowMs();
    CompletableFuture<Reply> expiring = submitMember(COUNT, 50, second.increment());
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(requests);
    requests.cancel();

    assertThat(waitFor(expiring).status()).isEqualTo(Status.RETRY);
    assertThat(world.nowMs() - startMs).isLessThanOrEqualTo(50 + Execute.GRACE_MS + 50);
    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(readCounts(first, second)).containsOnly((long) COUNT);
  }

  @Test
  void inquiryAboutADecidedMemberGetsNoPresumedAbort() {
    startCluster(StoreKind.ROWS);
    Interceptor requests = network.hold(matchRequests(Execute.class, first.shard()));
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(requests);
    Host leader = getLeader(COORDINATOR);
    Interceptor replication = holdReplication();
    requests.release();

    // Before the votes, and between the decision and its durability.
    for (int round = 0; round < 2; round++) {
      for (ParticipantResponse inquiry : createInquiries(requests.messages().getFirst())) {
        network.deliver(
            new Envelope(
                getLeader(first.shard()).id(),
                leader.id(),
                Endpoint.COORDINATOR.getAddress(COORDINATOR),
                inquiry.toBytes()));
      }
      world.runFor(HEALTHY_COMMIT_MS);
    }
    replication.release();

    assertAllHaveStatus(replies, Status.COMMITTED);
    assertThat(readCounts(first, second)).containsOnly((long) COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void successorDeliversEveryCommitOfAWave(StoreKind kind) {
    startCluster(kind);
    List<Tally> tallies =
        IntStream.range(0, COUNT).mapToObj(_ -> createTally(second.shard())).toList();
    Tally row = kind == StoreKind.ROWS ? first : createTallyInOtherStore();
    Interceptor commits = network.hold(matchRequests(Commit.class, second.shard()));
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, COUNT)
            .mapToObj(
                index ->
                    submitToLeader(
                        createOneShot(
                            "member-" + index,
                            LONG_TIMEOUT_MS,
                            tallies.get(index).increment(),
                            row.increment())))
            .toList();
    assertAllHaveStatus(replies, Status.COMMITTED);

    restartNodes(Role.COORDINATOR);
    commits.cancel();

    assertThat(world.getCounter("twofold.coordinator.inherited.commits")).isEqualTo(COUNT);
    assertThat(readCounts(tallies.toArray(Tally[]::new))).containsOnly(1L);
    assertThat(readCounts(row)).containsExactly((long) COUNT);
  }

  @Test
  void memberWhoseLastVoteArrivesDuringACutIsDecidedAfterIt() {
    startCluster(StoreKind.ROWS);
    Interceptor votes = network.hold(matchResponses(Executed.class, second.shard()));
    List<CompletableFuture<Reply>> replies = submitCohort(_ -> second.increment());
    waitUntilCaptured(votes);
    Interceptor view =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.OPEN, second.shard()));
    CompletableFuture<Reply> snapshot = submit(new Request.OpenSnapshot(0));
    waitUntilCaptured(view);

    votes.release();
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(replies).noneMatch(CompletableFuture::isDone);
    view.release();
    assertThat(waitFor(snapshot).error()).isNull();
    assertAllHaveStatus(replies, Status.COMMITTED);
  }

  @Test
  void memberThatExpiresBeforeItsLastVoteDoesNotCommit() {
    startCluster(StoreKind.ROWS, "outcome_retention=1s");
    world.runFor(3_000);
    Interceptor requests = network.hold(matchRequests(Execute.class, first.shard()));
    long nowMs = SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, COUNT)
            .mapToObj(index -> "member@" + (nowMs - 100L * index))
            .map(id -> submitToLeader(createOneShot(id, LONG_TIMEOUT_MS, first.increment())))
            .toList();
    world.runFor(450);
    List<CompletableFuture<Reply>> running =
        replies.stream().filter(reply -> !reply.isDone()).toList();

    requests.release();

    List<Status> statuses = running.stream().map(reply -> waitFor(reply).status()).toList();
    assertThat(statuses).containsOnly(Status.COMMITTED, Status.EXPIRED);
    assertThat(readCounts(first))
        .containsExactly(statuses.stream().filter(Status.COMMITTED::equals).count());
  }

  @Test
  void memberGetsItsOwnResults() {
    startCluster(StoreKind.ROWS);
    Tally other = createTally(first.shard());
    commit(other.add(7));

    List<CompletableFuture<Reply>> replies =
        submitCohort(index -> index == 1 ? other.read() : second.increment());

    assertThat(Tally.parseCount(waitFor(replies.get(1)).results().getLast())).isEqualTo(7);
    assertAllHaveStatus(replies, Status.COMMITTED);
  }

  @Test
  void memberWhoseVoteCoversAnUnconfirmedReadAwaitsItsConfirmation() {
    startCluster(StoreKind.DOCUMENTS);
    Tally checked = createTally(first.shard());
    Interceptor confirmations =
        network.hold(matchRequests(ParticipantRequest.Confirm.class, first.shard()));
    Operation check =
        new Operation.DocumentCheck(
            StoreKind.COLLECTION, Long.toString(checked.key()), "", null, "[]", null);

    CompletableFuture<Reply> reply = submitMember(0, LONG_TIMEOUT_MS, check);
    waitUntilCaptured(confirmations);

    assertThat(reply).isNotDone();
    confirmations.release();
    assertThat(waitFor(reply).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void singleRequestDoesNotOvertakeTheOpenBatch() {
    startCluster(StoreKind.DOCUMENTS);
    Interceptor requests = network.hold(matchRequests(Execute.class, first.shard()));
    Operation largePut =
        new Operation.DocumentPut(
            StoreKind.COLLECTION, Long.toString(first.key()), '"' + "x".repeat(5_000) + '"');

    var _ = submitMember(0, LONG_TIMEOUT_MS, second.increment());
    var _ = submitToLeader(createOneShot(ID, LONG_TIMEOUT_MS, largePut));
    world.runFor(HEALTHY_COMMIT_MS);

    assertThat(requests.messages())
        .extracting(envelope -> ParticipantRequest.decode(envelope.openReader()))
        .extracting(request -> request instanceof ExecuteBatch)
        .containsExactly(true, false);
  }

  /** Keeps the shard of {@code tally} from answering, and returns what ends that. */
  private Runnable beginFault(Fault fault, Tally tally) {
    Host leader = getLeader(tally.shard());
    return switch (fault) {
      case SLOW -> network.hold(matchEndpoint(Endpoint.RAFT, tally.shard()))::release;
      case PAUSED -> {
        leader.machine().pause();
        yield leader.machine()::resume;
      }
      case UNREACHABLE -> {
        network.isolate(leader.id());
        yield network::heal;
      }
    };
  }

  /** Submits transactions at one instant. Each increments {@link #first} and runs an operation. */
  private List<CompletableFuture<Reply>> submitCohort(IntFunction<Operation> operations) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < COUNT; index++) {
      replies.add(submitMember(index, LONG_TIMEOUT_MS, operations.apply(index)));
    }
    return replies;
  }

  private CompletableFuture<Reply> submitMember(int index, int timeoutMs, Operation operation) {
    return submitToLeader(
        createOneShot("member-" + index, timeoutMs, first.increment(), operation));
  }

  /** Returns an inquiry about each member of a batch for {@link #first}. */
  private List<ParticipantResponse> createInquiries(Envelope batch) {
    Execute member = (Execute) ParticipantRequest.decode(batch.openReader());
    List<ParticipantResponse> inquiries = new ArrayList<>();
    do {
      inquiries.add(new ParticipantResponse.Inquire(member.attempt(), first.shard(), List.of()));
    } while (member.advance());
    return inquiries;
  }

  private void assertAllHaveStatus(List<CompletableFuture<Reply>> replies, Status expected) {
    assertThat(replies).extracting(reply -> waitFor(reply).status()).containsOnly(expected);
  }
}
