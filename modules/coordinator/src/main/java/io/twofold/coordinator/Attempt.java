package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.NOT_FOUND;
import static io.twofold.coordinator.Enlistments.POSTPONED;
import static io.twofold.coordinator.Enlistments.WRITTEN;
import static java.util.Objects.requireNonNull;

import io.twofold.model.TransactionError;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Phase one: one execution of a transaction on its participants, in one or more steps.
 *
 * <p>A step goes to all of its participants in parallel, unless {@link Transaction#locksInOrder}.
 * Once all have answered, every participant that the attempt has read from confirms its locks (R12,
 * R13), and only then does the step end. Each of these two exchanges is a round.
 */
public final class Attempt implements AttemptRef {
  private enum Phase {
    IDLE,
    /** See {@link StepAdmission}. */
    AWAITING_ADMISSION,
    EXECUTING,
    /** See {@link ReadScheduler}. */
    AWAITING_COHORT,
    CONFIRMING,
    /** The step has run, and its result awaits the confirmation of the coordinator's term. */
    CONFIRMING_TERM,
    /** A commit record is proposed or the locks are released, and no event changes that (R2). */
    ENDED
  }

  final Transaction transaction;
  final Enlistments participants = new Enlistments();
  final Replies replies;
  private final Rounds rounds;
  private final Coordinator coordinator;
  private final long sequence;

  private Phase phase = Phase.IDLE;
  private Work work = Work.NONE;
  private long deadlineMs;
  private long catalogVersion;
  private int stepCount;

  private int endedHoldCountAtConfirm;
  private boolean isLastStep;
  private boolean isPreparing;

  /** Whether this is a read that the {@link ReadScheduler} may defer, and that has met no lock. */
  private boolean isDeferrable;

  private long decisionStartMs;

  private @Nullable StepAdmission admission;
  private @Nullable TracedCalls tracedCalls;
  private @Nullable TermConfirmation termConfirmation;

  /** Null until a step has a write that may need probes. */
  private @Nullable ProbeRound probeRound;

  Attempt(Transaction transaction, long sequence) {
    this.transaction = transaction;
    this.coordinator = transaction.coordinator;
    this.sequence = sequence;
    this.replies = new Replies(participants, coordinator.resultMemory);
    this.rounds = new Rounds(this, coordinator, participants);
  }

  @Override
  public int coordinatorShard() {
    return coordinator.shardIndex;
  }

  @Override
  public long term() {
    return coordinator.term;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  /** Runs a step. The last step also prepares every participant that the attempt has written to. */
  void runStep(Work work, boolean isLastStep, long deadlineMs) {
    Invariants.check(phase == Phase.IDLE, "an attempt runs one step at a time");
    replies.releaseResults();
    tracedCalls = transaction.listTracedCalls();
    stepCount++;
    coordinator.loop.recordStep(stepCount == 1 && transaction.isCommitting());
    this.deadlineMs = deadlineMs;
    if (!work.probeRequests().isEmpty()) {
      probeRound = probeRound == null ? new ProbeRound(this, coordinator) : probeRound;
      probeRound.addRequests(work.probeRequests());
    }
    if (probeRound != null && isLastStep) {
      runWork(probeRound.startListing(work), false);
    } else {
      runWork(work, isLastStep);
    }
  }

  /** Takes the state in which {@link #runStep} and the votes so far would have left a member. */
  void resumeMember(Call call, Cohort cohort, int member) {
    work = call.getRequest().work();
    catalogVersion = work.catalogVersion();
    deadlineMs = call.deadlineMs;
    stepCount = 1;
    isLastStep = true;
    isPreparing = true;
    phase = Phase.EXECUTING;
    replies.participantStamp = cohort.participantStamp;
    participants.copyRange(
        cohort.participants, cohort.getStartIndex(member), cohort.getEndIndex(member));
    rounds.resumeMember(cohort);
  }

  private void runWork(Work work, boolean isLastStep) {
    this.work = work;
    this.isLastStep = isLastStep;
    this.catalogVersion = Math.max(catalogVersion, work.catalogVersion());
    if (StepAdmission.isReady(coordinator, work)) {
      execute();
    } else {
      phase = Phase.AWAITING_ADMISSION;
      admission = new StepAdmission(this, work, getRequestNumber() == 0);
      admission.executeIfReady();
    }
  }

  /**
   * Gives this attempt the position in lock queues that is {@code offsetMs} behind that of {@code
   * replaced}, which has sent a step.
   */
  void inheritQueuePosition(Attempt replaced, int offsetMs) {
    rounds.inheritQueuePosition(replaced.rounds, offsetMs);
  }

  void onResponse(ParticipantResponse response) {
    switch (response) {
      case ParticipantResponse.Executed executed -> {
        int index = rounds.markAnswered(executed.participantCode(), executed.requestNumber());
        if (index != NOT_FOUND) {
          onExecuted(index, executed);
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Confirmed confirmed -> {
        int index = rounds.markAnswered(confirmed.participant().code(), confirmed.requestNumber());
        if (index != NOT_FOUND) {
          replies.addConfirmed(index, confirmed);
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Refused refused -> {
        if (rounds.markAnswered(refused.participant().code(), refused.requestNumber())
            != NOT_FOUND) {
          if (refused.isCongested()) {
            coordinator
                .credits
                .getWindow(refused.participant().code())
                .recordCongestion(coordinator.loop.nowMs());
            transaction.onCongested(refused.error());
          } else {
            transaction.onRefusedBy(refused.participant(), refused.error());
          }
        }
      }
      case ParticipantResponse.Waiting waiting -> {
        // Its keys are contended, so others would soon wait for its locks.
        isDeferrable = false;
        rounds.recordLockWait(waiting);
      }
      case ParticipantResponse.Confirming confirming -> {
        if (phase == Phase.EXECUTING
            && confirming.requestNumber() == getRequestNumber()
            && termConfirmation == null) {
          termConfirmation = new TermConfirmation(coordinator, confirming.lockToken(), false);
        }
      }
      case ParticipantResponse.Preempt preempt -> {
        // In any later phase a commit has all of its locks, unless its probes are still to run.
        boolean mayWaitAgain = !transaction.isCommitting() || (probeRound != null && !isLastStep);
        if (phase == Phase.EXECUTING || (phase != Phase.ENDED && mayWaitAgain)) {
          transaction.onPreempted(preempt.error());
        }
      }
      // The inquirer asks again until the attempt has ended.
      case ParticipantResponse.Inquire _,
          ParticipantResponse.Committed _,
          ParticipantResponse.Credit _ -> {}
    }
  }

  void onTick() {
    if (admission != null) {
      admission.onTick();
    } else if (rounds.getAwaitedCount() > 0) {
      rounds.checkRound(
          phase == Phase.EXECUTING ? work.parts().length : replies.getReservedResultBytes());
    }
  }

  /**
   * Confirms a voted attempt's reads again if a cut may have fallen since their Confirm was sent,
   * and returns whether it does. The step then succeeds a second time.
   *
   * <p>The cut lacks this attempt. If a read's lock was lost meanwhile, the cut may hold the
   * transaction that overwrote it, which would have to follow this one.
   */
  boolean reconfirmAfterCut() {
    if (getRequestNumber() == 1
        || endedHoldCountAtConfirm == coordinator.decisionGate.getEndedHoldCount()
        || participants.getVoteCount() == 0
        || !replies.hasUnconfirmedRead()) {
      return false;
    }
    startRound(Phase.CONFIRMING);
    return true;
  }

  /** Ends the attempt with the intention to commit. */
  void endForCommit() {
    Invariants.check(
        phase == Phase.IDLE && isLastStep && !replies.isRejected(),
        "only a fully voted attempt commits");
    phase = Phase.ENDED;
    decisionStartMs = coordinator.loop.nowMs();
  }

  /** Releases the locks of the participants that the durable commit record does not list. */
  void onCommitted() {
    if (isPreparing) {
      long durationMs = coordinator.loop.nowMs() - decisionStartMs;
      coordinator.stageTimers.recordIfSampled(sequence, StageTimers.Stage.DECISION, durationMs);
      if (tracedCalls != null) {
        tracedCalls.recordStage("decision", getCoordinator(), durationMs);
      }
    }
    rounds.sendReleases();
    close();
  }

  /** Ends the attempt without effect, unless it has ended already. */
  void abort() {
    if (admission != null) {
      admission.cancel();
      admission = null;
    }
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      rounds.sendAborts();
    }
    close();
  }

  int preloadFields() {
    return rounds.getAwaitedCount() + participants.count() + (replies.isRejected() ? 1 : 0);
  }

  /** Reads what a decision needs if one more answer may cause it, for {@link AttemptPreloader}. */
  int preloadDecision() {
    return rounds.getAwaitedCount() == 1 ? transaction.preloadDecision() + work.groupKey() : 0;
  }

  boolean isAwaitingParticipants() {
    return phase == Phase.AWAITING_ADMISSION;
  }

  /** Returns whether a step is sent and unanswered. In no other phase can it wait for a lock. */
  boolean isExecuting() {
    return phase == Phase.EXECUTING;
  }

  /** Returns the step that orders a retry among the claims of one unique value (R167), or null. */
  @Nullable Work findOrderingWork() {
    return probeRound == null ? null : probeRound.getOrderingWork();
  }

  int getRequestNumber() {
    return rounds.getRequestNumber();
  }

  int getStepCount() {
    return stepCount;
  }

  boolean isLastStep() {
    return isLastStep;
  }

  long getDeadlineMs() {
    return deadlineMs;
  }

  /** Returns the results of the step that has succeeded, without the empty ones. */
  List<ShardResult> getResults() {
    if (probeRound != null && probeRound.isProbing()) {
      return probeRound.getClientResults();
    }
    return replies.getCollectedResults();
  }

  private void close() {
    coordinator.table.removeAttempt(this);
    replies.releaseResults();
    if (probeRound != null) {
      probeRound.close();
    }
    if (isPreparing) {
      isPreparing = false;
      coordinator.preparedGauge.add(-1);
    }
  }

  /** Sends the running step, which is admitted. */
  void execute() {
    admission = null;
    if (stepCount == 1
        && isLastStep
        && probeRound == null
        && !rounds.hasInheritedQueuePosition()
        && transaction.tryContinueAsMember()) {
      return;
    }
    long nowMs = coordinator.loop.nowMs();
    participants.enlistParts(work);
    if (isLastStep && participants.hasFlagOnAny(WRITTEN)) {
      isPreparing = true;
      coordinator.preparedGauge.add(1);
      long arrivalTimeMs = requireNonNull(transaction.activeCall).getArrivalTimeMs();
      coordinator.stageTimers.recordIfSampled(
          sequence, StageTimers.Stage.ADMISSION, nowMs - arrivalTimeMs);
    }
    isDeferrable =
        transaction instanceof OneShotTransaction
            && transaction.key == null
            && coordinator.readScheduler.onReadStarted();
    replies.startStep();
    rounds.startStep();
    if (tracedCalls != null && !work.isEmpty()) {
      tracedCalls.recordAdmission(getCoordinator(), nowMs);
    }
    startRound(Phase.EXECUTING);
  }

  private void startRound(Phase roundPhase) {
    phase = roundPhase;
    if (phase == Phase.CONFIRMING) {
      endedHoldCountAtConfirm = coordinator.decisionGate.getEndedHoldCount();
      // That of a deferred read starts with the votes of its cohort, and so shares their wave.
      if (needsTermConfirmation() && !isDeferrable) {
        getOrStartTermConfirmation();
      }
    }
    rounds.startRound();
    advanceIfAnswered();
  }

  long getShardDeadlineMs(int shardCode) {
    return transaction.getShardDeadlineMs(shardCode, deadlineMs);
  }

  Work getWork() {
    return work;
  }

  long getCatalogVersion() {
    return catalogVersion;
  }

  Mode getMode(int index) {
    if (isLastStep && participants.hasFlag(index, WRITTEN)) {
      return Mode.PREPARE;
    }
    return participants.count() == 1 ? Mode.CONFIRM : Mode.LOCK;
  }

  private void onExecuted(int index, ParticipantResponse.Executed executed) {
    replies.addExecuted(index, executed, getMode(index), transaction.isGroupRunning());
    if (termConfirmation != null && termConfirmation.lockToken != executed.lockToken()) {
      // R105: the request ran again on another leader, possibly after that confirmation.
      termConfirmation = null;
    }
    boolean isVote = executed.voteTokenView().length() > 0;
    long durationMs = coordinator.loop.nowMs() - rounds.getSentAtMs();
    if (tracedCalls != null) {
      tracedCalls.recordResponse(executed.participant(), isVote, durationMs);
    }
    if (isVote) {
      coordinator.stageTimers.recordIfSampled(
          sequence, StageTimers.getVoteStage(executed.participant()), durationMs);
    }
  }

  void advanceIfAnswered() {
    if (rounds.getAwaitedCount() > 0 || refuseIfError(replies.findUncomparedRefusal())) {
      return;
    }
    if (participants.hasFlagOnAny(POSTPONED)) {
      rounds.sendPostponedRequests();
      return;
    }
    // No client sees a rejection that may rest on another member's write.
    if (phase == Phase.CONFIRMING || replies.hasOnlyDependentRejections()) {
      finishStep();
      return;
    }
    if (refuseIfError(replies.admitResults())) {
      return;
    }
    if (!replies.hasUnconfirmedRead() && !replies.hasWithheldResults()) {
      finishStep();
    } else if (isDeferrable) {
      phase = Phase.AWAITING_COHORT;
      coordinator.readScheduler.runWithNextCohort(this::confirmDeferred);
    } else {
      startRound(Phase.CONFIRMING);
    }
  }

  private boolean refuseIfError(@Nullable TransactionError error) {
    if (error != null) {
      transaction.onRefused(error);
    }
    return error != null;
  }

  private void confirmDeferred() {
    if (phase == Phase.AWAITING_COHORT) {
      startRound(Phase.CONFIRMING);
    }
  }

  boolean isDeferrable() {
    return isDeferrable;
  }

  /**
   * Only the current leader's {@link MinCatalogVersion} shows that the step's schemas still hold
   * (R32). A logged decision proves the term, and any other result needs a confirmation after its
   * reads.
   */
  private void finishStep() {
    if (!needsTermConfirmation()) {
      reportStep();
      return;
    }
    phase = Phase.CONFIRMING_TERM;
    getOrStartTermConfirmation()
        .runWhenConfirmed(
            () -> {
              if (phase == Phase.CONFIRMING_TERM) {
                reportStep();
              }
            });
  }

  private boolean needsTermConfirmation() {
    return transaction.key == null || (!replies.isRejected() && !transaction.isCommitting());
  }

  private TermConfirmation getOrStartTermConfirmation() {
    if (termConfirmation == null) {
      termConfirmation = new TermConfirmation(coordinator, LockToken.NONE, isDeferrable);
    }
    return termConfirmation;
  }

  private void reportStep() {
    termConfirmation = null;
    phase = Phase.IDLE;
    // A step that succeeds again after a cut has already collected its results.
    if (!work.isEmpty()) {
      replies.collectResults(work);
    }
    work = Work.NONE;
    TransactionError rejection = replies.getRejection();
    if (rejection != null) {
      transaction.onRejected(probeRound == null ? rejection : ProbeRound.toClientError(rejection));
    } else if (probeRound != null && probeRound.isListing()) {
      probeRound.startProbing(
          replies.takeResults(), catalogVersion, probes -> runWork(probes, true));
    } else {
      transaction.onStepSucceeded();
    }
  }
}
