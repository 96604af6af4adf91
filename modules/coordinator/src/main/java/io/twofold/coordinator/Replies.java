package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.READ;
import static io.twofold.coordinator.Enlistments.WITHHOLDING;
import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.MemberRejections;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the participants of an attempt have answered, and which of their reads are unconfirmed. */
final class Replies {
  private static final TransactionError RESULT_OVERLOAD =
      new TransactionError(
          ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node");

  /** The highest feed stamp that a participant has reported. */
  long participantStamp;

  private final Enlistments participants;
  private final ByteBudget.Account resultMemory;
  private boolean isStepConfirmed;

  /** Those of the latest step, if it has any. */
  private @Nullable StepResults results;

  private @Nullable TransactionError rejection;

  /** What all participants have rejected in a write group. */
  private @Nullable MemberRejections rejectedMembers;

  /** Maps each of the {@code Executed.uncomparedShards} to the participant that has named it. */
  private @Nullable Map<ShardId, ShardId> reportersByUncomparedShard;

  Replies(Enlistments participants, ByteBudget.Account resultMemory) {
    this.participants = participants;
    this.resultMemory = resultMemory;
  }

  void startStep() {
    isStepConfirmed = false;
  }

  /** Takes the answer of the participant at {@code index} to a request in {@code mode}. */
  void addExecuted(int index, ParticipantResponse.Executed executed, Mode mode, boolean isGroup) {
    participants.setLockToken(index, executed.lockToken());
    participantStamp = Math.max(participantStamp, executed.stamp());
    if (!executed.uncomparedShards().isEmpty()) {
      addUncomparedShards(executed);
    }
    if (executed.voteTokenView().length() > 0) {
      participants.addVote(index, executed.voteTokenView());
    }
    if (executed.deferredBytes() > 0 || CommandResults.countBytes(executed.results()) > 0) {
      if (results == null) {
        results = new StepResults(resultMemory, participants.count());
      }
      results.add(index, executed.results(), executed.deferredBytes());
      participants.setFlag(index, WITHHOLDING, executed.deferredBytes() > 0);
    }
    TransactionError error = executed.rejection();
    // R12: a rejection reveals state, and what one step has confirmed, each later step confirms
    // again.
    boolean hasRevealedState =
        participants.hasFlag(index, READ) || mode == Mode.CONFIRM || error != null;
    // R13: a prepare makes reads durable, except for those that the participant reports.
    boolean areReadsDurable = mode == Mode.PREPARE && error == null;
    participants.setFlag(
        index, READ, executed.needsConfirmation() || (hasRevealedState && !areReadsDurable));
    isStepConfirmed = mode == Mode.CONFIRM && !executed.needsConfirmation();
    if (error != null
        && (rejection == null || error.operationIndex() < rejection.operationIndex())) {
      rejection = error;
    }
    if (error != null && isGroup) {
      addRejectedMembers(error, executed.rejectedMembers());
    }
  }

  void addConfirmed(int index, ParticipantResponse.Confirmed confirmed) {
    if (participants.hasFlag(index, WITHHOLDING)) {
      participants.setFlag(index, WITHHOLDING, false);
      requireNonNull(results).addFetched(index, confirmed.results());
    }
  }

  /** Returns that of the earliest operation, or null. */
  @Nullable TransactionError getRejection() {
    return rejection;
  }

  boolean isRejected() {
    return rejection != null;
  }

  /** Returns null unless a participant has rejected a member of a group. */
  @Nullable MemberRejections getRejectedMembers() {
    return rejectedMembers;
  }

  /** Returns whether each rejection in a group may rest on another member's write. */
  boolean hasOnlyDependentRejections() {
    return rejectedMembers != null && !rejectedMembers.hasIndependentError();
  }

  /** Returns whether a read is not confirmed since the last lock was granted (R12, R13). */
  boolean hasUnconfirmedRead() {
    return !isStepConfirmed && participants.hasFlagOnAny(READ);
  }

  boolean hasWithheldResults() {
    return results != null && participants.hasFlagOnAny(WITHHOLDING);
  }

  /** Two participants that have not been compared could show half of a lost transaction. */
  @Nullable TransactionError findUncomparedRefusal() {
    if (reportersByUncomparedShard != null) {
      for (int index = 0; index < participants.count(); index++) {
        ShardId shard = ShardId.fromCode(participants.getShardCode(index));
        ShardId reporter = reportersByUncomparedShard.get(shard);
        if (reporter != null) {
          return new TransactionError(
              ErrorCode.UNAVAILABLE,
              "shard %s has restarted, and awaits the nodes of %s to confirm that it has lost nothing"
                  .formatted(reporter, shard));
        }
      }
    }
    return null;
  }

  /**
   * Rejects results past their limit, or reserves their memory. Returns the refusal if that fails.
   */
  @Nullable TransactionError admitResults() {
    if (results != null && rejection == null) {
      if (results.exceedsLimit()) {
        rejection =
            new TransactionError(
                ErrorCode.TOO_LARGE, "results exceed " + Limits.MAX_RESULT_BYTES + " bytes");
      } else if (!results.reserveDeferred()) {
        return RESULT_OVERLOAD;
      }
    }
    return null;
  }

  long getReservedResultBytes() {
    return results == null ? 0 : results.getReservedBytes();
  }

  /** See {@link StepResults#collect}. */
  void collectResults(Work work) {
    if (results != null) {
      results.collect(work, participants);
    }
  }

  List<ShardResult> getCollectedResults() {
    return results == null ? List.of() : results.getCollected();
  }

  /** Splits results, which must not be empty, among the {@code works} of a group. */
  List<List<ShardResult>> splitResults(List<Work> works) {
    return requireNonNull(results).splitByMember(works, participants);
  }

  /** Passes the results and their memory to the caller. */
  @Nullable StepResults takeResults() {
    StepResults taken = results;
    results = null;
    return taken;
  }

  /** Returns the memory of the latest step's results to the node's budget. */
  void releaseResults() {
    if (results != null) {
      results.release();
      results = null;
    }
  }

  private void addUncomparedShards(ParticipantResponse.Executed executed) {
    if (reportersByUncomparedShard == null) {
      reportersByUncomparedShard = new TreeMap<>();
    }
    for (ShardId shard : executed.uncomparedShards()) {
      reportersByUncomparedShard.put(shard, executed.participant());
    }
  }

  private void addRejectedMembers(TransactionError error, @Nullable MemberRejections members) {
    if (rejectedMembers == null) {
      rejectedMembers = new MemberRejections();
    }
    rejectedMembers.addRejection(error, false);
    if (members != null) {
      rejectedMembers.addAll(members);
    }
  }
}
