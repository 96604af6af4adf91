package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Inquire;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.deadlock.DeadlockMessage.Cycle;
import io.twofold.transaction.deadlock.PathMember;
import io.twofold.transaction.lock.Contender;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A prepared attempt ends as its coordinator's log says, and in no other way (R1 to R5). */
final class InDoubtTest extends ScriptedCluster {
  /** The coordinator's longest resend delay, 1,600 ms, and two of its ticks. */
  private static final long RESEND_TIMEOUT_MS = 1_650;

  @ParameterizedTest
  @EnumSource
  void commitRecordThatNoFollowerReceivedIsVoidAfterAPause(StoreKind kind) {
    startCluster(kind);
    checkPauseAfterVotes(matchSender(getLeader(COORDINATOR)), Status.ABORTED);
  }

  @ParameterizedTest
  @EnumSource
  void commitRecordThatTheFollowersReceivedWinsAfterAPause(StoreKind kind) {
    startCluster(kind);
    checkPauseAfterVotes(matchReceiver(getLeader(COORDINATOR)), Status.COMMITTED);
  }

  /** Pauses the coordinator for 20 s, while the Raft messages in one direction are held. */
  private void checkPauseAfterVotes(Predicate<Envelope> direction, Status expected) {
    Tally other = createTallyInOtherStore();
    Host leader = getLeader(COORDINATOR);
    Interceptor votes = network.hold(matchResponses(Executed.class, first.shard()));
    Request request = createOneShot(ID, LONG_TIMEOUT_MS, first.increment(), other.increment());
    CompletableFuture<Reply> reply = leader.node().transactions().submit(request);
    world.runFor(20);
    Interceptor replication =
        network.hold(matchEndpoint(Endpoint.RAFT, COORDINATOR).and(direction));
    votes.release();
    world.runFor(20);
    assertThat(countPreparedAttempts()).isEqualTo(2);
    assertThat(countPreparedAttempts(Role.COORDINATOR)).isOne();
    assertThat(reply).isNotDone();

    long pauseTimeMs = world.nowMs();
    pauseLeader(COORDINATOR);
    long count = expected == Status.COMMITTED ? 1 : 0;
    assertThat(readCounts(first, other)).containsExactly(count, count);
    assertThat(world.nowMs() - pauseTimeMs).isLessThan(CLEANUP_TIMEOUT_MS);
    assertThat(call(new Request.Resolve(ID)).status()).isEqualTo(expected);

    world.runFor(pauseTimeMs + 20_000 - world.nowMs());
    replication.release();
    leader.machine().resume();
    assertThat(waitFor(reply).status()).isIn(expected, Status.UNKNOWN);
    waitUntilNothingIsPrepared();
    for (Host gateway : cluster.listGateways()) {
      assertThat(waitFor(gateway.node().transactions().submit(request)).status())
          .isEqualTo(expected);
    }
    assertThat(readCounts(first, other)).containsExactly(count, count);
  }

  @ParameterizedTest
  @EnumSource
  void idsResolveWithinThirtySecondsOfTheCoordinatorsRestartWithoutAnyStore(StoreKind kind) {
    startCluster(kind);
    Interceptor commits = network.hold(matchRequests(Commit.class, first.shard()));
    var _ = submit("decided", first.increment());
    waitUntilCaptured(commits);
    Interceptor votes = network.hold(matchResponses(Executed.class, second.shard()));
    var _ = submit("prepared", second.increment());
    waitUntilCaptured(votes);

    long restartTimeMs = world.nowMs();
    for (Host host : cluster.hosts()) {
      if (host.config().canHold(Role.COORDINATOR)) {
        host.machine().restart(CrashMode.POWER_LOSS);
      } else {
        host.machine().crash(CrashMode.POWER_LOSS);
      }
    }
    world.runFor(300);

    Map.of("decided", Status.COMMITTED, "prepared", Status.ABORTED, "unsent", Status.ABORTED)
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            expected ->
                cluster.waitUntil(
                    "the outcome is " + expected,
                    restartTimeMs + 30_000 - world.nowMs(),
                    () ->
                        call(new Request.Resolve(expected.getKey())).status()
                            == expected.getValue()));
    assertThat(world.nowMs() - restartTimeMs).isLessThan(30_000);
  }

  @ParameterizedTest
  @EnumSource
  void proposedCommitIsAbortedByNoTimeoutDeadlockInquiryOrClient(StoreKind kind) {
    startCluster(kind, "election_timeout=2s");
    Host leader = getLeader(COORDINATOR);
    String handle = beginWith(ID, first.increment());
    Interceptor votes = network.hold(matchResponses(Executed.class, first.shard()));
    CompletableFuture<Reply> reply =
        submit(new Request.Commit(handle, 0, List.of(), SHORT_TIMEOUT_MS));
    waitUntilCaptured(votes);
    Interceptor acknowledgements =
        network.hold(matchEndpoint(Endpoint.RAFT, COORDINATOR).and(matchReceiver(leader)));
    votes.release();
    world.runFor(20);

    AttemptId attempt =
        ParticipantResponse.decode(votes.messages().getFirst().openReader()).attempt();
    reportAsVictim(attempt);
    List<CompletableFuture<Reply>> replies =
        List.of(reply, submit(new Request.Rollback(handle)), submit(new Request.Resolve(ID)));
    world.runFor(700);
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    assertThat(countPreparedAttempts()).isOne();

    acknowledgements.release();
    assertThat(replies).allMatch(future -> waitFor(future).isCommitted());
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource
  void commitIsResentThroughEveryErrorExpiryAndFailover(StoreKind kind) {
    startCluster(kind, "outcome_retention=2s");
    String id = "timed@" + (SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs());
    Interceptor commits = network.hold(matchRequests(Commit.class, first.shard()));
    assertThat(waitFor(submit(id, first.increment(), second.increment())).isCommitted()).isTrue();
    waitUntilCaptured(commits);
    assertThat(readCounts(second)).containsExactly(1L);

    AttemptId attempt =
        ParticipantRequest.decode(commits.messages().getFirst().openReader()).attempt();
    for (ErrorCode code : ErrorCode.values()) {
      TransactionError error = new TransactionError(code, "injected");
      sendToCoordinator(new ParticipantResponse.Refused(attempt, first.shard(), 1, error, false));
    }
    world.runFor(30_000);
    assertThat(call(new Request.GetOutcome(id)).status()).isEqualTo(Status.EXPIRED);
    restartNodes(kind.role);
    restartNodes(Role.COORDINATOR);
    world.runFor(3_000);
    assertThat(countPreparedAttempts()).isOne();
    assertThat(countPreparedAttempts(Role.COORDINATOR)).isOne();

    // Without inquiries, only the coordinator's own retransmission can finish the commit.
    network.drop(matchResponses(Inquire.class, first.shard()));
    commits.cancel();
    waitUntilCaptured(
        RESEND_TIMEOUT_MS, network.record(matchRequests(Commit.class, first.shard())));
    waitUntilNothingIsPrepared();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
    assertThat(countPreparedAttempts(Role.COORDINATOR)).isZero();
  }

  @Test
  void everyNodeHasThePreparedAttemptGaugeEvenIfItLeadsNoShard() {
    startCluster(StoreKind.ROWS);
    assertThat(cluster.hosts())
        .allMatch(
            host ->
                host.machine().runtime().meters().find(PreparedAttemptGauge.NAME).gauge() != null);
  }

  @ParameterizedTest
  @EnumSource
  void presumedAbortOfAForgottenCommitUndoesNothing(StoreKind kind) {
    startCluster(kind);
    Cancellable loss = network.drop(matchRequests(Commit.class, first.shard()));
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    Interceptor inquiries = network.hold(matchResponses(Inquire.class, first.shard()));
    restartNodes(getHostShard(first.shard()).role());
    CompletableFuture<Reply> read = submit(null, first.read());
    waitUntilCaptured(inquiries);
    loss.cancel();
    waitUntilNothingIsPrepared();
    world.runFor(20);
    assertThat(countPreparedAttempts(Role.COORDINATOR)).isZero();

    inquiries.release();
    world.runFor(20);
    assertThat(world.getCounter("twofold.coordinator.presumed.aborts")).isPositive();
    Reply reply = waitFor(read);
    assertThat(reply.results()).allMatch(result -> Tally.parseCount(result) == 1);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void commitsOfOneEntryShareMessagesAndAwaitNoOtherParticipant() {
    startCluster(StoreKind.ROWS);
    int commitCount = 2 * Commit.MAX_COUNT + 1;
    Cancellable loss = network.drop(matchRequests(Commit.class, second.shard()));
    Interceptor commits = network.record(matchRequests(Commit.class, first.shard()));
    Stream.generate(() -> submit(createId(), first.add(1), second.add(1)))
        .limit(commitCount)
        .toList()
        .forEach(reply -> assertThat(waitFor(reply).isCommitted()).isTrue());

    assertThat(readCounts(first)).containsExactly((long) commitCount);
    assertThat(commits.messages()).hasSizeLessThan(commitCount / 4);
    restartNodes(Role.COORDINATOR);
    loss.cancel();
    assertThat(readCounts(first, second)).containsOnly((long) commitCount);
  }

  @Test
  void readerThatStallsOnAnIntentAndHearsAbortReadsTheCommittedValue() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Interceptor commits = network.hold(matchRequests(Commit.class, first.shard()));
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    restartNodes(Role.COORDINATOR);
    Interceptor intentReads =
        network.hold(matchEndpoint(Endpoint.DOCUMENT_STORE_RESPONSES, first.shard()));
    CompletableFuture<Reply> read = submit(null, first.read());
    waitUntilCaptured(intentReads);
    intentReads.cancel();
    commits.release();
    world.runFor(30);
    assertThat(read).isNotDone();

    assertThat(world.getCounter("twofold.coordinator.presumed.aborts")).isZero();
    Interceptor inquiries = network.record(matchResponses(Inquire.class, first.shard()));
    intentReads.replay();
    assertThat(Tally.parseCount(waitFor(read).results().getFirst())).isOne();
    // A participant may repeat its inquiry, and each copy is answered.
    assertThat(
            inquiries.messages().stream()
                .map(Envelope::openReader)
                .map(ParticipantResponse::decode)
                .distinct())
        .hasSize(1);
    assertThat(world.getCounter("twofold.coordinator.presumed.aborts"))
        .isPositive()
        .isEqualTo(inquiries.messages().size());
  }

  @ParameterizedTest
  @EnumSource
  void successorFreesUnpreparedLocksAndRefusesWorkOfTheOldTerm(StoreKind kind) {
    startCluster(kind);
    Interceptor requests = network.record(matchRequests(Execute.class, first.shard()));
    beginWith(ID, first.readForUpdate());
    requests.cancel();
    network.drop(matchResponses(Inquire.class, first.shard()));
    pauseLeader(COORDINATOR);

    deliverTo(getLeader(getHostShard(first.shard())), requests);
    Reply reply = call(createOneShot(createId(), 10, first.increment()));
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
    assertThat(world.getCounter("twofold.lock.waits")).isZero();
  }

  /** Reports a cycle for every request number that {@code attempt} can have reached. */
  private void reportAsVictim(AttemptId attempt) {
    int nodeId = getLeader(COORDINATOR).id();
    for (int requestNumber = 1; requestNumber <= 4; requestNumber++) {
      PathMember victim = new PathMember(new Contender(attempt, 0), nodeId, requestNumber, 0);
      network.deliver(
          new Envelope(
              getLeader(getHostShard(first.shard())).id(),
              nodeId,
              Endpoint.DEADLOCK_PROBES.getAddress(COORDINATOR),
              new Cycle(List.of(victim), true, "deadlock").toBytes()));
    }
  }

  private void sendToCoordinator(ParticipantResponse response) {
    network.deliver(
        new Envelope(
            getLeader(getHostShard(response.participant())).id(),
            getLeader(COORDINATOR).id(),
            Endpoint.COORDINATOR.getAddress(COORDINATOR),
            response.toBytes()));
  }
}
