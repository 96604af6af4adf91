package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantResponse.Inquire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A leader that was replaced and does not know it reveals nothing (R3, R4, R8, R12, R15). */
final class StaleLeaderTest extends ScriptedCluster {
  private Host staleLeader;
  private Interceptor heartbeatReplies;

  /** Holds back the replies to a leader's heartbeats, pauses it and waits for its successor. */
  private void replaceLeader(ShardId shard) {
    Predicate<Envelope> isInbound =
        matchEndpoint(Endpoint.RAFT, shard).and(matchReceiver(getLeader(shard)));
    heartbeatReplies = network.hold(isInbound);
    world.runFor(120);
    heartbeatReplies.cancel();
    network.drop(isInbound);
    staleLeader = pauseLeader(shard);
  }

  /** Resumes the old leader, which gets the old replies and no news of its successor. */
  private void resumeStaleLeader() {
    staleLeader.machine().resume();
    world.runFor(2);
    heartbeatReplies.replay();
  }

  /** Sends the messages that match to the old leader, and not to its successor. */
  private Cancellable redirectToStaleLeader(Predicate<Envelope> filter) {
    return network.drop(
        filter.and(
            envelope -> {
              network.deliver(
                  new Envelope(
                      envelope.senderNodeId(),
                      staleLeader.id(),
                      envelope.address(),
                      envelope.payload()));
              return true;
            }));
  }

  private Predicate<Envelope> matchStoreRequests() {
    boolean isRemote = store == StoreKind.DOCUMENTS_AT_COORDINATOR;
    return matchEndpoint(isRemote ? Endpoint.DOCUMENT_STORE : Endpoint.PARTICIPANT, first.shard());
  }

  @ParameterizedTest
  @EnumSource
  void readAtAStaleLeaderIsFreshOrRefused(StoreKind kind) {
    startCluster(kind);
    replaceLeader(first.shard());
    commit(first.increment());
    Reply reply = callAtStaleLeader(first.read());
    assertThat(reply.status()).isIn(Status.COMMITTED, Status.RETRY);
    assertThat(reply.results()).allMatch(result -> Tally.parseCount(result) == 1);
  }

  @ParameterizedTest
  @EnumSource
  void rejectionAtAStaleLeaderAbortsNothing(StoreKind kind) {
    startCluster(kind);
    Tally tally = findAbsentTally(first.shard());
    replaceLeader(first.shard());
    commit(tally.insert());
    assertThat(callAtStaleLeader(tally.increment()).status()).isIn(Status.COMMITTED, Status.RETRY);
  }

  private Reply callAtStaleLeader(Operation operation) {
    Cancellable redirection = redirectToStaleLeader(matchStoreRequests());
    CompletableFuture<Reply> reply = submit(ID, operation);
    world.runFor(10);
    resumeStaleLeader();
    world.runFor(50);
    redirection.cancel();
    return waitFor(reply);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void staleLeaderThatNeverSawThePrepareDoesNotAcknowledgeTheCommit(StoreKind kind) {
    startCluster(kind);
    replaceLeader(first.shard());
    Cancellable redirection = redirectToStaleLeader(matchRequests(Commit.class, first.shard()));
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    world.runFor(10);
    resumeStaleLeader();
    world.runFor(600);
    redirection.cancel();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void staleCoordinatorDoesNotCallACommittedIdUndecided() {
    startCluster(StoreKind.ROWS);
    replaceLeader(COORDINATOR);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    CompletableFuture<Reply> outcome =
        staleLeader.node().transactions().submit(new Request.GetOutcome(ID));
    resumeStaleLeader();
    assertThat(waitFor(outcome).status()).isIn(Status.COMMITTED, Status.RETRY);
  }

  @Test
  void staleCoordinatorDoesNotCallACommittedIdAborted() {
    startCluster(StoreKind.ROWS);
    replaceLeader(COORDINATOR);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    CompletableFuture<Reply> outcome =
        staleLeader.node().transactions().submit(new Request.Resolve(ID));
    resumeStaleLeader();
    assertThat(waitFor(outcome).status()).isIn(Status.COMMITTED, Status.UNKNOWN);
  }

  @Test
  void staleCoordinatorDoesNotRefuseACommittedHandleOfALaterTerm() {
    startCluster(StoreKind.ROWS);
    replaceLeader(COORDINATOR);
    Request commit = createCommit(beginWith(ID, first.increment()));
    assertThat(call(commit).isCommitted()).isTrue();
    CompletableFuture<Reply> resend = staleLeader.node().transactions().submit(commit);
    resumeStaleLeader();
    assertThat(waitFor(resend).status()).isIn(Status.COMMITTED, Status.UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource
  void staleCoordinatorPresumesNoAbortOfALaterTerm(StoreKind kind) {
    startCluster(kind);
    replaceLeader(COORDINATOR);
    redirectToStaleLeader(matchResponses(Inquire.class, first.shard()));
    Cancellable loss =
        network.drop(
            matchRequests(Commit.class, first.shard()).and(matchSender(staleLeader).negate()));
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    world.runFor(400);
    resumeStaleLeader();
    world.runFor(50);
    loss.cancel();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void staleParticipantBesideAStaleCoordinatorConfirmsNoOldRead() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    String handle = beginWith(ID, first.read());
    replaceLeader(COORDINATOR);
    commit(first.increment(), second.increment());
    redirectToStaleLeader(matchRequests(Execute.class, second.shard()));
    CompletableFuture<Reply> step =
        staleLeader.node().transactions().submit(createStep(handle, 2, second.read()));
    resumeStaleLeader();
    assertThat(waitFor(step).status()).isIn(Status.RETRY, Status.UNKNOWN);
  }

  @Test
  void staleCoordinatorDoesNotBeginACommittedId() {
    startCluster(StoreKind.ROWS);
    replaceLeader(COORDINATOR);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();

    CompletableFuture<Reply> begin =
        staleLeader.node().transactions().submit(new Request.Begin(ID, 0, "other work"));
    resumeStaleLeader();

    assertThat(waitFor(begin).status()).isIn(Status.ID_CONFLICT, Status.RETRY);
  }

  /** A successor may have dropped the store, which the participants need not know. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void coordinatorReturnsNoUnloggedResultBeforeItsTermIsConfirmed(StoreKind kind) {
    startCluster(kind);
    List<Request> requests =
        List.of(
            new Request.OneShot(null, List.of(first.read())),
            createStep(beginWith(ID), 2, first.read()),
            createStep(beginWith(null), 2, first.read()),
            createCommit(beginWith(null), first.read()));
    Interceptor replication = holdReplication();

    List<CompletableFuture<Reply>> replies = requests.stream().map(this::submit).toList();
    world.runFor(100);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    replication.release();
    assertThat(replies)
        .allMatch(reply -> Tally.parseCount(waitFor(reply).results().getFirst()) == 0);
  }
}
