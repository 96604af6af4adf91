package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest.Abort;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that are delayed, reordered or replayed change no outcome (R6, R7, R11). */
final class ReplayedMessageTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void prepareThatItsAbortOvertookIsClearedAndAppliesNothing(StoreKind kind) {
    startCluster(kind);
    Interceptor prepares = network.hold(matchRequests(Execute.class, first.shard()));
    CompletableFuture<Reply> reply = submit(ID, first.increment(), second.increment());
    waitUntilCaptured(prepares);
    assertThat(call(new Request.Resolve(ID)).status()).isEqualTo(Status.ABORTED);
    waitUntilNothingIsPrepared();

    prepares.release();
    world.runFor(20);
    assertThat(countPreparedAttempts()).isOne();

    waitUntilNothingIsPrepared();
    assertThat(waitFor(reply).status()).isEqualTo(Status.ABORTED);
    assertThat(readCounts(first, second)).containsExactly(0L, 0L);
  }

  @ParameterizedTest
  @EnumSource
  void abortedAttemptReplayedAfterACheckpointAndRestartCommitsNowhere(StoreKind kind) {
    startCluster(kind, "memtable_memory=32KiB");
    Interceptor requests = network.record(matchEndpoint(Endpoint.PARTICIPANT, first.shard()));
    Interceptor prepares = network.record(matchRequests(Execute.class, first.shard()));
    Interceptor votes = network.record(matchEndpoint(Endpoint.COORDINATOR, COORDINATOR));
    prepareAndAbort(ID);
    List.of(requests, prepares, votes).forEach(Interceptor::cancel);
    prepareAndAbort(createId());
    forceCheckpoint(first.shard());
    restartNodes(kind.role);

    Host participant = getLeader(getHostShard(first.shard()));
    for (Interceptor replayed : List.of(requests, prepares)) {
      deliverTo(participant, replayed);
      deliverTo(getLeader(COORDINATOR), votes);
      world.runFor(20);
    }
    assertThat(countPreparedAttempts()).isOne();

    waitUntilNothingIsPrepared();
    assertThat(call(new Request.GetOutcome(ID)).status()).isEqualTo(Status.ABORTED);
    assertThat(readCounts(first, second)).containsExactly(0L, 0L);
  }

  private void prepareAndAbort(String id) {
    Interceptor votes = network.hold(matchResponses(Executed.class, second.shard()));
    submit(id, first.increment(), second.increment());
    waitUntilCaptured(votes);
    world.runFor(10);
    assertThat(call(new Request.Resolve(id)).status()).isEqualTo(Status.ABORTED);
    votes.cancel();
    waitUntilNothingIsPrepared();
  }

  private void forceCheckpoint(ShardId shard) {
    Counter checkpoints =
        getLeader(shard).machine().runtime().meters().counter("twofold.storage.checkpoints");
    double initialCount = checkpoints.count();
    for (int i = 0; checkpoints.count() == initialCount; i++) {
      assertThat(i).as("transactions before a checkpoint").isLessThan(100);
      commit(
          Stream.generate(() -> findAbsentTally(shard).insert())
              .limit(50)
              .toArray(Operation[]::new));
    }
  }

  @ParameterizedTest
  @EnumSource
  void prepareAndCommitReplayedOnOneShardApplyOnceWhileTheOtherRollsForward(StoreKind kind) {
    startCluster(kind);
    Interceptor prepares = network.record(matchRequests(Execute.class, first.shard()));
    Interceptor commits = network.record(matchRequests(Commit.class, first.shard()));
    Cancellable loss = network.drop(matchRequests(Commit.class, second.shard()));
    assertThat(waitFor(submit(ID, first.increment(), second.increment())).isCommitted()).isTrue();
    world.runFor(20);
    List.of(prepares, commits).forEach(Interceptor::cancel);
    assertThat(countPreparedAttempts()).isOne();

    prepares.replay();
    world.runFor(20);
    assertThat(countPreparedAttempts()).isEqualTo(2);
    commits.replay();
    world.runFor(20);
    assertThat(readCounts(first)).containsExactly(1L);

    // This time the participant has to ask, and is answered with the original token.
    prepares.replay();
    world.runFor(20);
    assertThat(readCounts(first)).containsExactly(1L);

    loss.cancel();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void delayedAbortAndVoteOfAnEarlierAttemptDoNotAffectTheNext(StoreKind kind) {
    startCluster(kind);
    Operation[] operations = {first.increment(), second.increment()};
    Interceptor aborts = network.record(matchRequests(Abort.class, first.shard()));
    Interceptor earlierVotes = network.hold(matchResponses(Executed.class, second.shard()));
    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, operations)).status())
        .isEqualTo(Status.RETRY);
    waitUntilNothingIsPrepared();
    earlierVotes.cancel();

    Interceptor votes = network.hold(matchResponses(Executed.class, second.shard()));
    CompletableFuture<Reply> reply = submit(ID, operations);
    world.runFor(20);
    waitUntilCaptured(aborts, earlierVotes, votes);
    aborts.replay();
    earlierVotes.replay();
    world.runFor(20);
    assertThat(reply).isNotDone();
    assertThat(countPreparedAttempts()).isEqualTo(2);

    votes.release();
    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void delayedCommitAndRollbackOfASupersededHandleDoNotAffectTheNext(StoreKind kind) {
    startCluster(kind);
    String earlierHandle = beginWith(ID, first.increment());
    String handle = beginWith(ID, second.increment());

    assertThat(call(createCommit(earlierHandle)).status()).isEqualTo(Status.RETRY);
    assertThat(call(new Request.Rollback(earlierHandle)).status()).isEqualTo(Status.RETRY);

    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(call(createCommit(earlierHandle)).status()).isEqualTo(Status.RETRY);
    assertThat(call(new Request.Begin(ID, 0, null)).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(0L, 1L);
  }

  @Test
  void voteForAnEarlierTermDoesNotCountForTheSameSequenceNumber() {
    startCluster(StoreKind.ROWS);
    restartNodes(Role.COORDINATOR);
    Interceptor votes = network.record(matchResponses(Executed.class, first.shard()));
    commit(first.increment());
    restartNodes(Role.COORDINATOR);
    checkReplayedVoteIsIgnored(votes, createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
  }

  @Test
  void replyToAnEarlierStepDoesNotCountAsAVote() {
    startCluster(StoreKind.ROWS);
    Interceptor replies = network.record(matchResponses(Executed.class, first.shard()));
    String handle = beginWith(ID, first.increment());
    checkReplayedVoteIsIgnored(replies, createCommit(handle, first.increment()));
  }

  private void checkReplayedVoteIsIgnored(Interceptor votes, Request secondIncrement) {
    votes.cancel();
    Interceptor prepares = network.hold(matchRequests(Execute.class, first.shard()));
    CompletableFuture<Reply> reply = submit(secondIncrement);
    waitUntilCaptured(votes, prepares);
    deliverTo(getLeader(COORDINATOR), votes);
    world.runFor(20);
    assertThat(reply).isNotDone();

    prepares.release();
    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(readCounts(first)).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void replayedReadDoesNotPassForALostLock(StoreKind kind) {
    startCluster(kind);
    Interceptor reads = network.record(matchRequests(Execute.class, first.shard()));
    String handle = beginWith(ID, first.readForUpdate());
    reads.cancel();
    restartNodes(kind.role);
    commit(first.increment());

    deliverTo(getLeader(first.shard()), reads);
    world.runFor(20);

    assertThat(call(createCommit(handle, first.increment())).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource
  void writeAfterTheKeyWasDeletedAndRecreatedFails(StoreKind kind) {
    startCluster(kind);
    String handle = beginWith(ID, first.readForUpdate());
    restartNodes(getHostShard(first.shard()).role());
    commit(first.delete());
    commit(first.insert());

    assertThat(call(createCommit(handle, first.increment())).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedCompareAndSetFailsAfterTheDocumentHasReturnedToItsState(boolean exists) {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Tally tally = exists ? first : findAbsentTally(first.shard());
    String handle = beginWith(ID, tally.readForUpdate());
    Interceptor writes = network.hold(matchEndpoint(Endpoint.DOCUMENT_STORE, tally.shard()));
    submit(createCommit(handle, exists ? tally.increment() : tally.insert()));
    world.runFor(20);
    waitUntilCaptured(writes);
    writes.cancel();
    pauseLeader(COORDINATOR);
    commit(exists ? tally.delete() : tally.insert());
    commit(exists ? tally.insert() : tally.delete());

    writes.replay();
    world.runFor(20);

    assertThat(readCounts(tally)).containsExactly(exists ? 0L : -1L);
    assertThat(world.getCounter("twofold.document.inherited.intents")).isZero();
  }
}
