package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import io.twofold.runtime.Preloading;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Phase one: one execution of a transaction on its participants, in one or more steps.
 *
 * <p>A step goes to all of its participants in parallel. Once all have answered, every participant
 * that the attempt has read from confirms its locks (R12, R13), and only then does the step end.
 */
final class Attempt {
  /** Learns how a step or the attempt ended. */
  interface Listener {
    /** Returns whether the attempt loses its locks once it keeps a writer waiting. */
    default boolean isPreemptible() {
      return false;
    }

    /** A participant is asked to prepare. This is called once for each such participant. */
    void onPreparing();

    void onVoted(ShardId participant);

    /** Returns a number that changes whenever a cut stops holding decisions back. */
    int getEndedHoldCount();

    /** All operations ran and are confirmed. After the last step, all writes are prepared. */
    void onStepSucceeded(List<ShardResult> results);

    /** An operation's condition failed, and that is confirmed. */
    void onRejected(TransactionError error);

    /** The attempt cannot continue, for a cause that a retry may not meet. */
    void onRefused(TransactionError error);
  }

  private enum Phase {
    IDLE,
    /** The step takes no lock until each shard that it needs has a leader. */
    AWAITING_LEADERS,
    EXECUTING,
    CONFIRMING,
    /** A commit record is proposed or the locks are released, and no event changes that (R2). */
    ENDED
  }

  final AttemptId id;
  final long createdAtMs;
  private final long startTimeMs;
  private final EventLoop loop;
  private final ParticipantLinks links;
  private final ByteBudget.Account resultMemory;
  private final Listener listener;
  private final List<Enlistment> enlistments = new ArrayList<>(4);
  private final CommitRecord commitRecord;

  private Phase phase = Phase.IDLE;
  private Work work = Work.NONE;
  private boolean isLastStep;
  private long deadlineMs;
  private long catalogVersion;
  private long participantStamp;
  private int requestNumber;
  private int awaitedCount;
  private @Nullable ResendTimer resendTimer;
  private boolean isStepConfirmed;
  private int endedHoldCountAtConfirm;

  /** The last step's results, while its reads are confirmed again. */
  private @Nullable List<ShardResult> votedResults;

  /**
   * The size of the results that the step has received. If less is reserved, they were discarded.
   */
  private long resultBytes;

  private long reservedResultBytes;

  /** The size of the further results that participants hold until they are fetched. */
  private long withheldBytes;

  private @Nullable TransactionError rejection;

  Attempt(
      AttemptId id,
      long startTimeMs,
      EventLoop loop,
      ParticipantLinks links,
      ByteBudget.Account resultMemory,
      Listener listener) {
    this.id = id;
    this.commitRecord = new CommitRecord(id);
    this.createdAtMs = loop.nowMs();
    this.startTimeMs = startTimeMs;
    this.loop = loop;
    this.links = links;
    this.resultMemory = resultMemory;
    this.listener = listener;
  }

  /** Runs a step. The last step also prepares every participant that the attempt has written to. */
  void runStep(Work work, boolean isLastStep, long deadlineMs) {
    Invariants.check(phase == Phase.IDLE, "an attempt runs one step at a time");
    releaseResults();
    this.work = work;
    this.isLastStep = isLastStep;
    this.deadlineMs = deadlineMs;
    this.catalogVersion = Math.max(catalogVersion, work.catalogVersion());
    phase = Phase.AWAITING_LEADERS;
    executeIfLeadersAreKnown();
  }

  void onResponse(ParticipantResponse response) {
    switch (response) {
      case ParticipantResponse.Executed executed -> {
        Enlistment enlistment = markAnswered(executed.participant(), executed.requestNumber());
        if (enlistment != null) {
          onExecuted(enlistment, executed);
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Confirmed confirmed -> {
        Enlistment enlistment = markAnswered(confirmed.participant(), confirmed.requestNumber());
        if (enlistment != null) {
          if (enlistment.hasWithheldResults) {
            enlistment.results = confirmed.results();
          }
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Refused refused -> {
        if (markAnswered(refused.participant(), refused.requestNumber()) != null) {
          listener.onRefused(refused.error());
        }
      }
      case ParticipantResponse.Wound wound -> {
        if (phase != Phase.ENDED) {
          listener.onRefused(new TransactionError(ErrorCode.DEADLOCK, wound.message()));
        }
      }
      // The inquirer asks again until the attempt has ended.
      case ParticipantResponse.Inquire _, ParticipantResponse.Committed _ -> {}
    }
  }

  void onTick() {
    if (phase == Phase.AWAITING_LEADERS) {
      executeIfLeadersAreKnown();
    } else if (awaitedCount > 0) {
      checkRound();
    }
  }

  /** Reads what a vote or the commit uses, for {@link Preloading}. */
  int preload() {
    return commitRecord.preload()
        + (enlistments.isEmpty()
            ? 0
            : (int) (enlistments.getFirst().lockToken + enlistments.getLast().lockToken));
  }

  /** Returns the names of the shards that have not answered the running step. */
  List<String> listAwaitedShards() {
    return listAwaited().stream().map(ShardId::toString).toList();
  }

  /**
   * Confirms a voted attempt's reads again if a cut may have fallen since their Confirm was sent,
   * and returns whether it does. The step then succeeds a second time, with {@code results}.
   *
   * <p>The cut lacks this attempt. If a read's lock was lost meanwhile, the cut may hold the
   * transaction that overwrote it, which would have to follow this one.
   */
  boolean reconfirmAfterCut(List<ShardResult> results) {
    if (requestNumber == 1
        || endedHoldCountAtConfirm == listener.getEndedHoldCount()
        || commitRecord.getVoteCount() == 0
        || !hasUnconfirmedRead()) {
      return false;
    }
    votedResults = results;
    startRound(Phase.CONFIRMING);
    return true;
  }

  /** Ends the attempt with the intention to commit, and returns the record to log. */
  CommitRecord endForCommit() {
    Invariants.check(
        phase == Phase.IDLE && isLastStep && rejection == null,
        "only a fully voted attempt commits");
    phase = Phase.ENDED;
    return commitRecord;
  }

  /** Returns the highest feed stamp that a participant has reported. */
  long getParticipantStamp() {
    return participantStamp;
  }

  CommitRecord getCommitRecord() {
    return commitRecord;
  }

  /** Releases the locks of the participants that a durable commit record does not list. */
  void releaseNonVoters() {
    if (commitRecord.getVoteCount() == enlistments.size()) {
      return;
    }
    for (Enlistment enlistment : enlistments) {
      if (!enlistment.hasVoted) {
        links.send(
            enlistment.participant, new ParticipantRequest.Release(id, enlistment.lockToken));
      }
    }
  }

  /** Returns the memory of the latest step's results to the node's budget. */
  void releaseResults() {
    resultMemory.release(reservedResultBytes);
    reservedResultBytes = 0;
    resultBytes = 0;
    withheldBytes = 0;
  }

  /** Ends the attempt without effect, unless it has ended already. */
  void abort() {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      awaitedCount = 0;
      for (Enlistment enlistment : enlistments) {
        links.send(enlistment.participant, new ParticipantRequest.Abort(id));
      }
    }
  }

  private void executeIfLeadersAreKnown() {
    List<Work.Part> parts = work.listParts();
    boolean allAvailable = true;
    for (Work.Part part : parts) {
      Availability availability = links.getAvailability(part.shard());
      if (availability != Availability.AVAILABLE) {
        if (availability == Availability.UNAVAILABLE || loop.nowMs() >= deadlineMs) {
          refuseAsUnavailable(part.shard());
          return;
        }
        allAvailable = false;
      }
    }
    if (allAvailable) {
      execute(parts);
    }
  }

  private void execute(List<Work.Part> parts) {
    for (Work.Part part : parts) {
      Enlistment enlistment = requestNumber == 0 ? null : findEnlistment(part.shard());
      if (enlistment == null) {
        enlistment = new Enlistment(part.shard());
        enlistments.add(enlistment);
      }
      enlistment.part = part;
      enlistment.hasWritten |= part.writes();
    }
    isStepConfirmed = false;
    startRound(Phase.EXECUTING);
  }

  private void startRound(Phase roundPhase) {
    phase = roundPhase;
    if (phase == Phase.CONFIRMING) {
      endedHoldCountAtConfirm = listener.getEndedHoldCount();
    }
    requestNumber++;
    resendTimer = new ResendTimer(loop.nowMs());
    resendTimer.allowForTransfer(
        phase == Phase.EXECUTING ? work.parts().length : reservedResultBytes);
    for (Enlistment enlistment : enlistments) {
      boolean takesPart =
          phase == Phase.CONFIRMING
              ? enlistment.hasRead || enlistment.hasWithheldResults
              : enlistment.part != null || getMode(enlistment) == Mode.PREPARE;
      if (takesPart) {
        if (phase == Phase.EXECUTING && getMode(enlistment) == Mode.PREPARE) {
          listener.onPreparing();
        }
        enlistment.isAwaited = true;
        awaitedCount++;
        links.send(enlistment.participant, createRequest(enlistment));
      }
    }
    advanceIfAnswered();
  }

  private Message createRequest(Enlistment enlistment) {
    if (phase == Phase.CONFIRMING) {
      return new ParticipantRequest.Confirm(
          id,
          requestNumber,
          enlistment.lockToken,
          enlistment.hasWithheldResults && rejection == null);
    }
    int timeoutMs = (int) Math.max(1, deadlineMs - loop.nowMs());
    return new ParticipantRequest.Execute()
        .set(
            id,
            requestNumber,
            enlistment.lockToken,
            getMode(enlistment),
            startTimeMs,
            catalogVersion,
            timeoutMs,
            listener.isPreemptible(),
            enlistment.getCommands());
  }

  private Mode getMode(Enlistment enlistment) {
    if (isLastStep && enlistment.hasWritten) {
      return Mode.PREPARE;
    }
    return enlistments.size() == 1 ? Mode.CONFIRM : Mode.LOCK;
  }

  private void onExecuted(Enlistment enlistment, ParticipantResponse.Executed executed) {
    enlistment.lockToken = executed.lockToken();
    participantStamp = Math.max(participantStamp, executed.stamp());
    if (executed.voteToken().length > 0) {
      enlistment.hasVoted = true;
      listener.onVoted(enlistment.participant);
      commitRecord.addVote(enlistment.participant, executed.voteToken());
    }
    receiveResults(enlistment, executed);
    Mode mode = getMode(enlistment);
    TransactionError error = executed.rejection();
    // R12: a rejection reveals state, and what one step has confirmed, each later step confirms
    // again.
    boolean hasRevealedState = enlistment.hasRead || mode == Mode.CONFIRM || error != null;
    // R13: a prepare makes reads durable, except for those that the participant reports.
    boolean areReadsDurable = mode == Mode.PREPARE && error == null;
    enlistment.hasRead = executed.needsConfirmation() || (hasRevealedState && !areReadsDurable);
    isStepConfirmed = mode == Mode.CONFIRM && !executed.needsConfirmation();
    if (error != null
        && (rejection == null || error.operationIndex() < rejection.operationIndex())) {
      rejection = error;
    }
  }

  private void receiveResults(Enlistment enlistment, ParticipantResponse.Executed executed) {
    long byteCount = CommandResults.countBytes(executed.results());
    enlistment.results =
        byteCount > 0 && reserveResults(byteCount) ? executed.results() : List.of();
    enlistment.hasWithheldResults = executed.withheldBytes() > 0;
    withheldBytes += executed.withheldBytes();
  }

  /**
   * Counts further results, and returns whether all of the step's results fit the node's budget.
   */
  private boolean reserveResults(long byteCount) {
    boolean isReserved =
        reservedResultBytes == resultBytes
            && resultMemory.tryReserve(
                byteCount, ByteBudget.Priority.ofSize(resultBytes + byteCount));
    resultBytes += byteCount;
    reservedResultBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  private void advanceIfAnswered() {
    if (awaitedCount > 0) {
      return;
    }
    if (phase == Phase.CONFIRMING) {
      finishStep();
      return;
    }
    if (rejection == null && resultBytes + withheldBytes > Limits.MAX_RESULT_BYTES) {
      rejection =
          new TransactionError(
              ErrorCode.TOO_LARGE, "results exceed " + Limits.MAX_RESULT_BYTES + " bytes");
    }
    if (rejection == null && !reserveResults(withheldBytes)) {
      listener.onRefused(
          new TransactionError(
              ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node"));
    } else if (withheldBytes > 0 || hasUnconfirmedRead()) {
      startRound(Phase.CONFIRMING);
    } else {
      finishStep();
    }
  }

  /** Returns whether a read is not confirmed since the last lock was granted (R12, R13). */
  private boolean hasUnconfirmedRead() {
    for (Enlistment enlistment : enlistments) {
      if (enlistment.hasRead) {
        return !isStepConfirmed;
      }
    }
    return false;
  }

  private void finishStep() {
    phase = Phase.IDLE;
    List<ShardResult> results = votedResults != null ? votedResults : takeResults();
    work = Work.NONE;
    if (rejection != null) {
      listener.onRejected(rejection);
    } else {
      listener.onStepSucceeded(results);
    }
  }

  private List<ShardResult> takeResults() {
    List<ShardResult> results = new ArrayList<>();
    for (Enlistment enlistment : enlistments) {
      enlistment.drainResultsTo(results);
    }
    return results;
  }

  private void checkRound() {
    List<ShardId> awaited = listAwaited();
    for (ShardId participant : awaited) {
      if (links.getAvailability(participant) == Availability.UNAVAILABLE) {
        refuseAsUnavailable(participant);
        return;
      }
      // The participant's own timeout comes first, because its refusal can name the key.
      if (loop.nowMs() >= deadlineMs + 4L * Coordinator.TICK_MS) {
        listener.onRefused(
            new TransactionError(
                ErrorCode.UNAVAILABLE,
                "shard " + participant + " did not answer within the timeout"));
        return;
      }
    }
    if (requireNonNull(resendTimer).restartIfDue(links, awaited)) {
      for (Enlistment enlistment : enlistments) {
        if (enlistment.isAwaited) {
          links.resend(enlistment.participant, createRequest(enlistment));
        }
      }
    }
  }

  private List<ShardId> listAwaited() {
    List<ShardId> participants = new ArrayList<>(awaitedCount);
    for (Enlistment enlistment : enlistments) {
      if (enlistment.isAwaited && awaitedCount > 0) {
        participants.add(enlistment.participant);
      }
    }
    return participants;
  }

  private void refuseAsUnavailable(ShardId shard) {
    listener.onRefused(
        new TransactionError(ErrorCode.UNAVAILABLE, "shard " + shard + " has no reachable leader"));
  }

  /** Stops awaiting a participant, or returns null if that answer is not awaited. */
  private @Nullable Enlistment markAnswered(ShardId participant, int answeredRequestNumber) {
    Enlistment enlistment =
        awaitedCount > 0 && answeredRequestNumber == requestNumber
            ? findEnlistment(participant)
            : null;
    if (enlistment == null || !enlistment.isAwaited) {
      return null;
    }
    enlistment.isAwaited = false;
    awaitedCount--;
    return enlistment;
  }

  private @Nullable Enlistment findEnlistment(ShardId participant) {
    for (int i = 0; i < enlistments.size(); i++) {
      if (enlistments.get(i).participant.equals(participant)) {
        return enlistments.get(i);
      }
    }
    return null;
  }
}
