package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.simulation.CrashMode;
import io.twofold.transaction.CommitAcknowledger;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest.Abort;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Confirm;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Inquire;
import io.twofold.transaction.ParticipantResponse.Refused;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replayed messages, stale reads and two participants for one shard (R6 to R8, R12, R13). */
final class IntentRecoveryTest extends ParticipantFixture {
  @Test
  void prepareLeavesTheBodyUnchangedAndAbortRemovesTheIntent() {
    runTransaction(put("a", "[1]"));
    Executed vote = prepare(append("a", "2"), put("b", "1"));
    assertThat(store.countIntents()).isEqualTo(2);
    assertThat(readBody("a")).isEqualTo("[1]");
    send(new Abort(vote.attempt()));
    assertThat(store.countIntents()).isZero();
    assertThat(runTransaction(get("a", ""), get("b", ""))).containsExactly("[1]", "");
  }

  @Test
  void successorRepeatsAVoteWithoutRewritingTheIntent() {
    Execute request = createRequest(Mode.PREPARE, append("a", "1"));
    Executed vote = call(request, Executed.class);
    startParticipant();
    assertThat(call(request, Executed.class).voteToken()).isEqualTo(vote.voteToken());
    assertThat(store.writeCount).isOne();
  }

  @Test
  void intentsOfOneEditAndOfSeveralHaveTheStoredFormat() {
    prepare(append("a", "1"), append("b", "2"), append("b", "3"), append("c", "4"), put("c", "5"));
    // Format 1, the attempt (0, 1, 0), base version (0, 0), the number of edits, the edits.
    assertThat(readIntent("a")).containsExactly(1, 0, 1, 0, 0, 0, 1, 3, 0, 1, '1');
    assertThat(readIntent("b")).containsExactly(1, 0, 1, 0, 0, 0, 2, 3, 0, 1, '2', 3, 0, 1, '3');
    assertThat(readIntent("c")).containsExactly(1, 0, 1, 0, 0, 0, 1, 0, 1, '5');
  }

  @Test
  void repeatedVoteDoesNotRestOnAStaleIntent() {
    Execute request = createRequest(Mode.PREPARE, append("a", "1"));
    call(request, Executed.class);
    store.freezeStaleReads();
    send(new Abort(request.attempt()));
    startParticipant();
    call(request, Refused.class);
  }

  @Test
  void successorCommitsByTheTokenAloneAndOnlyOnce() {
    Executed vote = prepare(append("a", "1"), append("b", "2"));
    startParticipant();
    commit(vote);
    commit(vote);
    participantNodeId = 1;
    commit(vote);
    assertThat(List.of(readBody("a"), readBody("b"))).containsExactly("[1]", "[2]");
  }

  @Test
  void commitIsNotAcknowledgedOnAStaleRead() {
    store.freezeStaleReads();
    Executed vote = prepare(append("a", "1"));
    startParticipant();
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[1]");
  }

  @Test
  void commitRemovesAPrepareThatWasReplayedAfterIt() {
    Execute request = createRequest(Mode.PREPARE, append("a", "1"));
    Executed vote = call(request, Executed.class);
    commit(vote);
    assertThat(call(request, Executed.class).voteToken()).isNotEqualTo(vote.voteToken());
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[1]");
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void successorDoesNotCommitAPrepareThatWasReplayedAfterTheCommit() {
    Execute request = createRequest(Mode.PREPARE, append("a", "1"));
    Executed vote = call(request, Executed.class);
    commit(vote);
    call(request, Executed.class);
    startParticipant();
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[1]");
  }

  @Test
  void commitIsNotAcknowledgedOnAConflict() {
    Executed vote = prepare(append("a", "1"));
    store.failsNextWrite = true;
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[1]");
  }

  @Test
  void refusedRepetitionOfAPrepareKeepsTheFirstIntent() {
    Execute request = createRequest(Mode.PREPARE, append("a", "1"), append("b", "1"));
    Executed vote = call(request, Executed.class);
    startParticipant();
    Operation.DocumentOperation[] operations = {append("a", "1"), put("c", "1")};
    prepare(put("c", "2"));
    send(createRequest(vote.attempt(), 1, LockToken.NONE, Mode.PREPARE, operations));
    world.runFor(6_000);
    takeResponse(vote.attempt(), Refused.class);
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[1]");
  }

  @Test
  void readerWaitsForAnInheritedIntentAndSeesItsCommit() {
    Executed vote = prepare(append("a", "1"));
    startParticipant();
    Execute read = createRequest(Mode.CONFIRM, get("a", ""));
    send(read);
    takeResponse(vote.attempt(), Inquire.class);
    assertThat(responses).isEmpty();
    commit(vote);
    assertThat(takeResponse(read.attempt(), Executed.class).results().getFirst())
        .isEqualTo("[1]".getBytes(UTF_8));
  }

  @Test
  void readerOfAnUndecidedIntentIsRefusedAndTheIntentStays() {
    prepare(append("a", "1"));
    startParticipant();
    Execute read = createRequest(Mode.CONFIRM, get("a", ""));
    send(read);
    world.runFor(60_000);
    assertThat(takeResponse(read.attempt(), Refused.class).error().code())
        .isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(store.countIntents()).isOne();
  }

  @Test
  void presumedAbortOfAForgottenCommitTouchesNoLaterIntent() {
    Executed vote = prepare(append("a", "1"));
    startParticipant();
    Execute read = createRequest(Mode.CONFIRM, get("a", ""));
    send(read);
    participantNodeId = 1;
    commit(vote);
    Executed laterVote = prepare(append("a", "2"));
    participantNodeId = 2;
    send(new Abort(vote.attempt()));
    commit(laterVote);
    assertThat(takeResponse(read.attempt(), Executed.class).results().getFirst())
        .isEqualTo("[1,2]".getBytes(UTF_8));
  }

  @Test
  void sweepFindsAnIntentThatNoTransactionTouches() {
    Executed vote = prepare(append("a", "1"));
    world.getNode(1).crash(CrashMode.PROCESS_KILL);
    startParticipant();
    world.runFor(1_000);
    takeResponse(vote.attempt(), Inquire.class);
    send(new Abort(vote.attempt()));
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void staleReadIsNeitherConfirmedNorPrepared() {
    store.freezeStaleReads();
    runTransaction(put("a", "[1]"));
    call(createRequest(Mode.CONFIRM, get("a", "")), Refused.class);
    call(createRequest(Mode.PREPARE, append("a", "2")), Refused.class);
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void readBesideAPreparedWriteIsConfirmedByItsOwnVersion() {
    Executed vote = prepare(get("a", ""), put("b", "1"));
    assertThat(vote.needsConfirmation()).isTrue();
    call(
        new Confirm(vote.attempt(), 2, vote.lockToken(), false, false),
        ParticipantResponse.Confirmed.class);
    startParticipant();
    runTransaction(put("a", "1"));
    participantNodeId = 1;
    assertThat(
            call(new Confirm(vote.attempt(), 3, vote.lockToken(), false, false), Refused.class)
                .error()
                .code())
        .isEqualTo(ErrorCode.LOCK_LOST);
  }

  @Test
  void lostCompareAndSetRepliesChangeNoOutcome() {
    store.losesReplies = true;
    runTransaction(append("a", "1"));
    runTransaction(append("a", "2"));
    assertThat(readBody("a")).isEqualTo("[1,2]");
  }

  @Test
  void prepareDoesNotClaimAnIntentThatRestsOnAnotherVersion() {
    runTransaction(put("a", "[1]"));
    Execute request = createRequest(Mode.PREPARE, get("a", ""), append("a", "3"));
    Runnable releaseWrite = store.holdNextWrite();
    send(request);
    startParticipant();
    runTransaction(append("a", "2"));
    call(request, Executed.class);
    releaseWrite.run();
    world.runFor(5);
    takeResponse(request.attempt(), Refused.class);
  }

  @Test
  void abortDuringThePrepareRemovesTheIntentOnceItIsWritten() {
    Runnable releaseWrite = store.holdNextWrite();
    Execute request = createRequest(Mode.PREPARE, append("a", "1"));
    send(request);
    send(new Abort(request.attempt()));
    releaseWrite.run();
    assertThat(store.writeCount).isEqualTo(2);
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void waiterPreparesBeforeTheHoldersCommitIsDurable() {
    Executed vote = prepare(append("a", "1"));
    Execute waiter = createRequest(Mode.PREPARE, get("a", ""), append("a", "2"));
    send(waiter);
    store.dropsNextReply = true;
    send(Commit.create(vote.attempt(), vote.voteToken(), 0, 0));
    assertThat(takeResponse(waiter.attempt(), Executed.class).results().getFirst())
        .isEqualTo("[1]".getBytes(UTF_8));
    assertThat(responses).isEmpty();
  }

  @Test
  void commitIsAcknowledgedOnlyAfterItsWrite() {
    Executed vote = prepare(append("a", "1"));
    Runnable releaseWrite = store.holdNextWrite();
    send(Commit.create(vote.attempt(), vote.voteToken(), 0, 0));
    assertThat(responses).isEmpty();
    releaseWrite.run();
    world.runFor(5 + CommitAcknowledger.DELAY_MS);
    takeResponse(vote.attempt(), ParticipantResponse.Committed.class);
  }
}
