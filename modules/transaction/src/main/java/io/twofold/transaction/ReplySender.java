package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.ParticipantResponse.Confirmed;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Refused;
import java.util.List;

/**
 * Encodes the reply to a branch's latest request from the branch, the first time and again (R6).
 */
final class ReplySender<A extends Branch> {
  private final EventLoop loop;
  private final ShardId shard;
  private final Participant<A> participant;
  private final ParticipantStamp stamp;
  private final Dependencies dependencies;
  private final VoteCollector votes;
  private final VoteCollector loggedVotes;
  private Executed executed = new Executed();
  private ByteWriter voteToken = new ByteWriter();

  ReplySender(EventLoop loop, ShardId shard, Participant<A> participant, ParticipantStamp stamp) {
    this.loop = loop;
    this.shard = shard;
    this.participant = participant;
    this.stamp = stamp;
    this.dependencies = stamp.getHostDependencies();
    this.votes = new VoteCollector(loop, shard, stamp, Runnable::run);
    this.loggedVotes = new VoteCollector(loop, shard, stamp, stamp::awaitDurability);
  }

  /** Sends the branch's reply, if it has one. */
  void sendReply(int nodeId, A branch) {
    switch (branch.getState()) {
      case EXECUTED, VOTED -> sendExecuted(nodeId, branch);
      case VOTE_LOGGED -> stamp.awaitDurability(() -> repeatLoggedVote(nodeId, branch));
      case CONFIRMED -> sendConfirmed(nodeId, branch, List.of());
      case FETCHED -> sendConfirmed(nodeId, branch, branch.getResults());
      case REFUSED ->
          sendRefusal(
              nodeId,
              branch,
              branch.requestNumber,
              requireNonNull(branch.getOrCreateContent().refusal),
              false);
      default -> {}
    }
  }

  private void repeatLoggedVote(int nodeId, A branch) {
    if (branch.getState() == Branch.State.VOTE_LOGGED) {
      branch.setState(Branch.State.VOTED);
      sendExecuted(nodeId, branch);
    }
  }

  /** Sends a member's vote once the host's log is durable, or returns false. */
  boolean tryCollectLoggedVote(A branch) {
    if (!branch.mayReplyInVotes) {
      return false;
    }
    branch.mayReplyInVotes = false;
    voteToken.truncate(0);
    participant.encodeVoteToken(branch, voteToken);
    return loggedVotes.tryAddReply(branch, new ByteSlice().wrap(voteToken));
  }

  void sendRefusal(
      int nodeId,
      AttemptRef attempt,
      int requestNumber,
      TransactionError error,
      boolean isCongested) {
    send(nodeId, new Refused(attempt.attempt(), shard, requestNumber, error, isCongested));
  }

  void answerProbe(int nodeId, ParticipantRequest.CreditProbe probe) {
    send(
        nodeId,
        new ParticipantResponse.Credit(
            probe.attempt(), shard, probe.sendSequence(), participant.isCongested()));
  }

  void sendWaiting(Branch branch) {
    send(
        branch.coordinatorNodeId,
        new ParticipantResponse.Waiting(branch.attempt(), shard, branch.requestNumber));
  }

  void sendConfirming(Branch branch) {
    send(
        branch.coordinatorNodeId,
        new ParticipantResponse.Confirming(
            branch.attempt(), shard, branch.requestNumber, branch.lockToken));
  }

  void sendPreempt(int nodeId, AttemptRef attempt, TransactionError error) {
    send(nodeId, new ParticipantResponse.Preempt(attempt.attempt(), shard, error));
  }

  private void sendConfirmed(int nodeId, A branch, List<byte[]> results) {
    send(
        nodeId,
        new Confirmed(
            branch.attempt(),
            shard,
            branch.requestNumber,
            results,
            dependencies.getTerm(shard.code()),
            dependencies.getIndex(shard.code())));
  }

  private void sendExecuted(int nodeId, A branch) {
    voteToken.truncate(0);
    if (branch.getState() == Branch.State.VOTED) {
      participant.encodeVoteToken(branch, voteToken);
    }
    boolean isCollected =
        branch.mayReplyInVotes && votes.tryAddReply(branch, executed.voteToken.wrap(voteToken));
    branch.mayReplyInVotes = false;
    if (isCollected) {
      return;
    }
    ReplyContent content = branch.content;
    executed.setAttempt(branch);
    executed.participantCode = shard.code();
    executed.requestNumber = branch.requestNumber;
    executed.lockToken = branch.lockToken;
    executed.voteToken.wrap(voteToken);
    executed.needsConfirmation = branch.needsConfirmation;
    executed.rejection = content == null ? null : content.rejection;
    executed.rejectedMembers = content == null ? null : content.rejectedMembers;
    executed.deferredBytes = content == null ? 0 : content.deferredBytes;
    executed.results = executed.deferredBytes > 0 ? List.of() : branch.getResults();
    executed.stamp = stamp.getValue();
    executed.logTerm = dependencies.getTerm(executed.participantCode);
    executed.logIndex = dependencies.getIndex(executed.participantCode);

    send(nodeId, executed);
    if (voteToken.size() + branch.getResultBytes() > ByteBudget.SMALL_BUFFER_BYTES) {
      executed = new Executed();
      voteToken = new ByteWriter();
    }
  }

  private void send(int nodeId, ParticipantResponse response) {
    loop.send(nodeId, Endpoint.COORDINATOR.getAddress(response.getCoordinator()), response);
  }
}
