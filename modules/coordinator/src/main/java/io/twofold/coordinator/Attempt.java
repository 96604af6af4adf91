package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.AWAITED;
import static io.twofold.coordinator.Enlistments.NOT_FOUND;
import static io.twofold.coordinator.Enlistments.NO_PART;
import static io.twofold.coordinator.Enlistments.POSTPONED;
import static io.twofold.coordinator.Enlistments.READ;
import static io.twofold.coordinator.Enlistments.WITHHOLDING;
import static io.twofold.coordinator.Enlistments.WRITTEN;
import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.admission.CreditGate;
import io.twofold.coordinator.admission.CreditWindow;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.MemberRejections;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Phase one: one execution of a transaction on its participants, in one or more steps.
 *
 * <p>A step goes to all of its participants in parallel, unless {@link Transaction#locksInOrder}.
 * Once all have answered, every participant that the attempt has read from confirms its locks (R12,
 * R13), and only then does the step end. Each of these two exchanges is a round.
 */
public final class Attempt implements AttemptRef, CreditGate.Waiter {
  private static final byte[] NO_COMMANDS = {0};

  private enum Phase {
    IDLE,
    /** The step takes no lock until each shard that it needs has a leader. */
    AWAITING_LEADERS,
    /** The first step takes no lock until each of those shards has credit. */
    AWAITING_CREDIT,
    EXECUTING,
    CONFIRMING,
    /** The step has run, and its result awaits the confirmation of the coordinator's term. */
    CONFIRMING_TERM,
    /** A commit record is proposed or the locks are released, and no event changes that (R2). */
    ENDED
  }

  final Transaction transaction;
  final Enlistments participants = new Enlistments();
  private final Coordinator coordinator;
  private final long sequence;

  private Phase phase = Phase.IDLE;
  private Work work = Work.NONE;
  private long deadlineMs;
  private long originTimeMs;
  private long catalogVersion;
  private long participantStamp;
  private int requestNumber;
  private int stepCount;
  private int awaitedCount;

  /** The shard whose credit the attempt awaits, or has last awaited. */
  private int creditShardCode = CreditGate.ADMITTED;

  private int endedHoldCountAtConfirm;
  private boolean isLastStep;
  private boolean isStepConfirmed;
  private boolean isPreparing;

  /** The Unix time at which the latest step was first sent. */
  private long stepStartTimeMs;

  /** The loop's time at {@link #stepStartTimeMs}. */
  private long stepStartLoopTimeMs;

  /** The loop's time by which a replaced attempt was ordered in lock queues. */
  private long inheritedQueueTimeMs = Long.MAX_VALUE;

  /** When its wait for credit, its latest round or its decision began. */
  private long stageStartMs;

  private @Nullable TracedCalls tracedCalls;
  private @Nullable RoundMonitor roundMonitor;
  private @Nullable StepResults results;
  private @Nullable TermConfirmation termConfirmation;
  private @Nullable TransactionError rejection;

  /** Null until a step has a write that may need probes. */
  private @Nullable ProbeRound probeRound;

  /** What all participants have rejected in a write group. */
  private @Nullable MemberRejections rejectedMembers;

  /** Maps each of the {@code Executed.uncomparedShards} to the participant that has named it. */
  private @Nullable Map<ShardId, ShardId> reportersByUncomparedShard;

  Attempt(Transaction transaction, long sequence) {
    this.transaction = transaction;
    this.coordinator = transaction.coordinator;
    this.sequence = sequence;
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
    releaseResults();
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

  private void runWork(Work work, boolean isLastStep) {
    this.work = work;
    this.isLastStep = isLastStep;
    this.catalogVersion = Math.max(catalogVersion, work.catalogVersion());
    phase = Phase.AWAITING_LEADERS;
    stageStartMs = coordinator.loop.nowMs();
    executeIfReady();
  }

  @Override
  public long getOriginTimeMs() {
    return originTimeMs;
  }

  @Override
  public void onCreditAvailable() {
    if (!refuseIfTooLateToStart()) {
      phase = Phase.AWAITING_LEADERS;
      executeIfReady();
    }
  }

  /** With a tenth of its time left, a step would take a credit and probably time out. */
  private boolean refuseIfTooLateToStart() {
    if (coordinator.loop.nowMs() < deadlineMs - (deadlineMs - stageStartMs) / 10) {
      return false;
    }
    transaction.onRefused(coordinator.credits.createTimeoutError(creditShardCode));
    return true;
  }

  /**
   * Gives this attempt the position in lock queues that is {@code offsetMs} behind that of {@code
   * replaced}, which has sent a step.
   */
  void inheritQueuePosition(Attempt replaced, int offsetMs) {
    inheritedQueueTimeMs = replaced.getQueueTimeMs() + offsetMs;
  }

  private long getQueueTimeMs() {
    return Math.min(inheritedQueueTimeMs, stepStartLoopTimeMs);
  }

  void onResponse(ParticipantResponse response) {
    switch (response) {
      case ParticipantResponse.Executed executed -> {
        int index = markAnswered(executed.participantCode(), executed.requestNumber());
        if (index != NOT_FOUND) {
          onExecuted(index, executed);
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Confirmed confirmed -> {
        int index = markAnswered(confirmed.participant().code(), confirmed.requestNumber());
        if (index != NOT_FOUND) {
          if (participants.hasFlag(index, WITHHOLDING)) {
            participants.setFlag(index, WITHHOLDING, false);
            requireNonNull(results).addFetched(index, confirmed.results());
          }
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Refused refused -> {
        if (markAnswered(refused.participant().code(), refused.requestNumber()) != NOT_FOUND) {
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
        int index = participants.findIndex(waiting.participant().code());
        if (waiting.requestNumber() == requestNumber && index != NOT_FOUND) {
          getWindow(index)
              .recordLockWait(participants.getSendSequence(index), coordinator.loop.nowMs());
        }
      }
      case ParticipantResponse.Confirming confirming -> {
        if (phase == Phase.EXECUTING
            && confirming.requestNumber() == requestNumber
            && termConfirmation == null) {
          termConfirmation = new TermConfirmation(coordinator, confirming.lockToken());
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
    if (phase == Phase.AWAITING_LEADERS) {
      executeIfReady();
    } else if (phase == Phase.AWAITING_CREDIT) {
      if (checkLeaders()) {
        refuseIfTooLateToStart();
      }
    } else if (awaitedCount > 0) {
      checkRound();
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
    if (requestNumber == 1
        || endedHoldCountAtConfirm == coordinator.decisionGate.getEndedHoldCount()
        || participants.getVoteCount() == 0
        || !hasUnconfirmedRead()) {
      return false;
    }
    startRound(Phase.CONFIRMING);
    return true;
  }

  /** Ends the attempt with the intention to commit. */
  void endForCommit() {
    Invariants.check(
        phase == Phase.IDLE && isLastStep && rejection == null,
        "only a fully voted attempt commits");
    phase = Phase.ENDED;
    stageStartMs = coordinator.loop.nowMs();
  }

  /** Releases the locks of the participants that the durable commit record does not list. */
  void onCommitted() {
    if (isPreparing) {
      recordStage(StageTimers.Stage.DECISION);
      if (tracedCalls != null) {
        tracedCalls.recordStage(
            "decision", attempt().getCoordinator(), coordinator.loop.nowMs() - stageStartMs);
      }
    }
    if (participants.getVoteCount() < participants.count()) {
      for (int index = 0; index < participants.count(); index++) {
        if (!participants.hasVoted(index)) {
          send(index, new ParticipantRequest.Release(attempt(), participants.getLockToken(index)));
        }
      }
    }
    close();
  }

  /** Ends the attempt without effect, unless it has ended already. */
  void abort() {
    if (phase == Phase.AWAITING_CREDIT) {
      coordinator.credits.removeWaiter(this, creditShardCode);
    }
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      for (int index = 0; index < participants.count(); index++) {
        stopAwaiting(index);
        send(index, new ParticipantRequest.Abort(attempt()));
      }
    }
    close();
  }

  int preloadFields() {
    return awaitedCount + participants.count() + (results == null ? 0 : 1);
  }

  /** Reads what a decision needs if one more answer may cause it, for {@link AttemptPreloader}. */
  int preloadDecision() {
    return awaitedCount == 1 ? transaction.preloadDecision() + work.groupKey() : 0;
  }

  boolean isAwaitingParticipants() {
    return phase == Phase.AWAITING_LEADERS || phase == Phase.AWAITING_CREDIT;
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
    return requestNumber;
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

  /** Returns the highest feed stamp that a participant has reported. */
  long getParticipantStamp() {
    return participantStamp;
  }

  /** Returns the results of the step that has succeeded, without the empty ones. */
  List<ShardResult> getResults() {
    if (probeRound != null && probeRound.isProbing()) {
      return probeRound.getClientResults();
    }
    return results == null ? List.of() : results.getCollected();
  }

  /** Like {@link #getResults}, which must not be empty, for each of a group's {@code works}. */
  List<List<ShardResult>> splitResults(List<Work> works) {
    return requireNonNull(results).splitByMember(works, participants);
  }

  /** Returns the memory of the latest step's results to the node's budget. */
  void releaseResults() {
    if (results != null) {
      results.release();
      results = null;
    }
  }

  private void close() {
    coordinator.table.removeAttempt(this);
    releaseResults();
    if (probeRound != null) {
      probeRound.close();
    }
    if (isPreparing) {
      isPreparing = false;
      coordinator.preparedGauge.add(-1);
    }
  }

  /** Returns whether each shard of the step has a leader, and refuses the step if one cannot. */
  private boolean checkLeaders() {
    boolean areAllAvailable = true;
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      Availability availability = coordinator.links.getAvailability(part.shardCode());
      if (availability != Availability.AVAILABLE) {
        if (availability == Availability.UNAVAILABLE
            || coordinator.loop.nowMs() >= getShardDeadlineMs(part.shardCode())) {
          transaction.onRefused(RoundMonitor.describeMissingLeader(part.shardCode()));
          return false;
        }
        areAllAvailable = false;
      }
    }
    return areAllAvailable;
  }

  private void executeIfReady() {
    boolean areAllReady = true;
    int partCount = 0;
    for (PartCursor part = new PartCursor(work); part.advance(); partCount++) {
      areAllReady &=
          coordinator.links.getAvailability(part.shardCode()) == Availability.AVAILABLE
              && coordinator.credits.getWindow(part.shardCode()).hasCredit(part.writes());
    }
    if (!areAllReady && !checkLeaders()) {
      return;
    }
    if (!areAllReady && requestNumber == 0 && enqueueUnlessAdmitted()) {
      phase = Phase.AWAITING_CREDIT;
    } else {
      enlistParticipants(partCount);
      isStepConfirmed = false;
      stepStartTimeMs = coordinator.getWallClockMs();
      stepStartLoopTimeMs = coordinator.loop.nowMs();
      if (tracedCalls != null && partCount > 0) {
        tracedCalls.recordAdmission(attempt().getCoordinator(), stepStartLoopTimeMs);
      }
      startRound(Phase.EXECUTING);
    }
  }

  /** Returns whether the attempt has joined the queue of a participant that has no credit. */
  private boolean enqueueUnlessAdmitted() {
    originTimeMs = transaction.computeOriginTimeMs();
    creditShardCode = coordinator.credits.admitOrEnqueue(this, work);
    return creditShardCode != CreditGate.ADMITTED;
  }

  private void enlistParticipants(int partCount) {
    participants.enlistParts(work, partCount);
    if (isLastStep && participants.hasFlagOnAny(WRITTEN)) {
      isPreparing = true;
      coordinator.preparedGauge.add(1);
      if (StageTimers.isSampled(sequence)) {
        stageStartMs = requireNonNull(transaction.activeCall).getArrivalTimeMs();
        recordStage(StageTimers.Stage.ADMISSION);
      }
    }
  }

  private void startRound(Phase roundPhase) {
    phase = roundPhase;
    if (phase == Phase.CONFIRMING) {
      endedHoldCountAtConfirm = coordinator.decisionGate.getEndedHoldCount();
      if (needsTermConfirmation()) {
        getOrStartTermConfirmation();
      }
    }
    requestNumber++;
    stageStartMs = coordinator.loop.nowMs();
    roundMonitor = null;
    boolean locksInOrder = requestNumber == 1 && transaction.locksInOrder();
    for (int index = 0; index < participants.count(); index++) {
      if (locksInOrder && !transaction.isLockedFirst(participants.getShardCode(index))) {
        participants.setFlag(index, POSTPONED, true);
      } else if (takesPartInRound(index)) {
        sendRequest(index);
      }
    }
    advanceIfAnswered();
  }

  private void sendPostponedRequests() {
    stageStartMs = coordinator.loop.nowMs();
    roundMonitor = null;
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasFlag(index, POSTPONED)) {
        participants.setFlag(index, POSTPONED, false);
        sendRequest(index);
      }
    }
  }

  private void sendRequest(int index) {
    participants.setFlag(index, AWAITED, true);
    awaitedCount++;
    participants.setSendSequence(index, getWindow(index).recordRequest(coordinator.loop.nowMs()));
    send(index, createRequest(index));
  }

  private boolean takesPartInRound(int index) {
    return phase == Phase.CONFIRMING
        ? participants.hasFlag(index, READ | WITHHOLDING)
        : participants.getPartOffset(index) != NO_PART || getMode(index) == Mode.PREPARE;
  }

  /** Returns a message that is valid until the next call. */
  private Message createRequest(int index) {
    long lockToken = participants.getLockToken(index);
    if (phase == Phase.CONFIRMING) {
      boolean fetchesResults = participants.hasFlag(index, WITHHOLDING) && rejection == null;
      return new ParticipantRequest.Confirm(attempt(), requestNumber, lockToken, fetchesResults);
    }
    int partOffset = participants.getPartOffset(index);
    long shardDeadlineMs = getShardDeadlineMs(participants.getShardCode(index));
    ByteSlice view = new ByteSlice();
    return coordinator
        .links
        .execute
        .set(
            this,
            requestNumber,
            lockToken,
            getMode(index),
            transaction.startTimeMs,
            stepStartTimeMs,
            catalogVersion,
            (int) Math.max(1, shardDeadlineMs - coordinator.loop.nowMs()),
            transaction.isPreemptible(),
            transaction.isCommitting(),
            partOffset == NO_PART
                ? view.wrap(NO_COMMANDS)
                : PartCursor.wrapCommands(work, partOffset, view))
        .setSendTime(coordinator.loop.nowMs())
        .setEarlierWaitMs((int) (stepStartLoopTimeMs - getQueueTimeMs()))
        .setWaitReported(getWindow(index).needsWaitReport(participants.getSendSequence(index)))
        .setGroup(transaction.isGroupRunning())
        .setOtherVoters(listOtherVoters(index));
  }

  private List<ShardId> listOtherVoters(int index) {
    if (getMode(index) != Mode.PREPARE
        || !Feature.SHARD_COMPARISONS.isEnabledAt(coordinator.loop.getClusterVersion())) {
      return List.of();
    }
    List<ShardId> voters = new ArrayList<>(participants.count() - 1);
    for (int other = 0; other < participants.count(); other++) {
      if (other != index && participants.hasFlag(other, WRITTEN)) {
        voters.add(ShardId.fromCode(participants.getShardCode(other)));
      }
    }
    return voters;
  }

  private long getShardDeadlineMs(int shardCode) {
    return transaction.getShardDeadlineMs(shardCode, deadlineMs);
  }

  private Mode getMode(int index) {
    if (isLastStep && participants.hasFlag(index, WRITTEN)) {
      return Mode.PREPARE;
    }
    return participants.count() == 1 ? Mode.CONFIRM : Mode.LOCK;
  }

  private void onExecuted(int index, ParticipantResponse.Executed executed) {
    participants.setLockToken(index, executed.lockToken());
    if (termConfirmation != null && termConfirmation.lockToken != executed.lockToken()) {
      // R105: the request ran again on another leader, possibly after that confirmation.
      termConfirmation = null;
    }
    participantStamp = Math.max(participantStamp, executed.stamp());
    if (!executed.uncomparedShards().isEmpty()) {
      addUncomparedShards(executed);
    }
    if (tracedCalls != null) {
      tracedCalls.recordResponse(
          executed.participant(),
          executed.voteTokenView().length() > 0,
          coordinator.loop.nowMs() - stageStartMs);
    }
    if (executed.voteTokenView().length() > 0) {
      participants.addVote(index, executed.voteTokenView());
      if (StageTimers.isSampled(sequence)) {
        recordStage(StageTimers.getVoteStage(executed.participant()));
      }
    }
    if (executed.deferredBytes() > 0 || CommandResults.countBytes(executed.results()) > 0) {
      if (results == null) {
        results = new StepResults(coordinator.resultMemory, participants.count());
      }
      results.add(index, executed.results(), executed.deferredBytes());
      participants.setFlag(index, WITHHOLDING, executed.deferredBytes() > 0);
    }
    Mode mode = getMode(index);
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
    if (error != null && transaction.isGroupRunning()) {
      addRejectedMembers(error, executed.rejectedMembers());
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

  /** Two participants that have not been compared could show half of a lost transaction. */
  private boolean refuseIfUncompared(Map<ShardId, ShardId> reportersByShard) {
    for (int index = 0; index < participants.count(); index++) {
      ShardId shard = ShardId.fromCode(participants.getShardCode(index));
      ShardId reporter = reportersByShard.get(shard);
      if (reporter != null) {
        refuse(
            ErrorCode.UNAVAILABLE,
            "shard %s has restarted, and awaits the nodes of %s to confirm that it has lost nothing"
                .formatted(reporter, shard));
        return true;
      }
    }
    return false;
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

  /** Returns null unless a participant has rejected a member of a group. */
  @Nullable MemberRejections getRejectedMembers() {
    return rejectedMembers;
  }

  private void advanceIfAnswered() {
    if (awaitedCount > 0
        || (reportersByUncomparedShard != null && refuseIfUncompared(reportersByUncomparedShard))) {
      return;
    }
    if (participants.hasFlagOnAny(POSTPONED)) {
      sendPostponedRequests();
      return;
    }
    // No client sees a rejection that may rest on another member's write.
    if (phase == Phase.CONFIRMING
        || (rejectedMembers != null && !rejectedMembers.hasIndependentError())) {
      finishStep();
      return;
    }
    if (results != null && rejection == null) {
      if (results.exceedsLimit()) {
        rejection =
            new TransactionError(
                ErrorCode.TOO_LARGE, "results exceed " + Limits.MAX_RESULT_BYTES + " bytes");
      } else if (!results.reserveDeferred()) {
        refuse(ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node");
        return;
      }
    }
    if (hasUnconfirmedRead() || (results != null && participants.hasFlagOnAny(WITHHOLDING))) {
      startRound(Phase.CONFIRMING);
    } else {
      finishStep();
    }
  }

  /** Returns whether a read is not confirmed since the last lock was granted (R12, R13). */
  private boolean hasUnconfirmedRead() {
    return !isStepConfirmed && participants.hasFlagOnAny(READ);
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
    return transaction.key == null || (rejection == null && !transaction.isCommitting());
  }

  private TermConfirmation getOrStartTermConfirmation() {
    if (termConfirmation == null) {
      termConfirmation = new TermConfirmation(coordinator, LockToken.NONE);
    }
    return termConfirmation;
  }

  private void reportStep() {
    termConfirmation = null;
    phase = Phase.IDLE;
    // A step that succeeds again after a cut has already collected its results.
    if (results != null && !work.isEmpty()) {
      results.collect(work, participants);
    }
    work = Work.NONE;
    if (rejection != null) {
      transaction.onRejected(probeRound == null ? rejection : ProbeRound.toClientError(rejection));
    } else if (probeRound != null && probeRound.isListing()) {
      StepResults firstResults = results;
      results = null;
      probeRound.startProbing(firstResults, catalogVersion, probes -> runWork(probes, true));
    } else {
      transaction.onStepSucceeded();
    }
  }

  /** Refuses a round that cannot end in time, and resends the requests that are due. */
  private void checkRound() {
    if (roundMonitor == null) {
      long resultBytes = results == null ? 0 : results.getReservedBytes();
      long byteCount = phase == Phase.EXECUTING ? work.parts().length : resultBytes;
      roundMonitor = new RoundMonitor(coordinator.links, participants, stageStartMs, byteCount);
    }
    RoundMonitor.Failure failure = roundMonitor.findFailure(this::getShardDeadlineMs);
    if (failure == null) {
      roundMonitor.resendIfDue(this::createRequest, this::isQueued);
    } else if (failure.isTimeout()) {
      transaction.onTimedOut(ShardId.fromCode(failure.shardCode()), failure.error());
    } else {
      transaction.onRefused(failure.error());
    }
  }

  private boolean isQueued(int index) {
    return getWindow(index).isQueued(participants.getSendSequence(index));
  }

  private CreditWindow getWindow(int index) {
    return coordinator.credits.getWindow(participants.getShardCode(index));
  }

  /** Returns the index of a participant whose answer was awaited, or else {@code NOT_FOUND}. */
  private int markAnswered(int shardCode, int answeredRequestNumber) {
    int index =
        answeredRequestNumber == requestNumber ? participants.findIndex(shardCode) : NOT_FOUND;
    if (index == NOT_FOUND || !stopAwaiting(index)) {
      return NOT_FOUND;
    }
    getWindow(index).recordReply(participants.getSendSequence(index), coordinator.loop.nowMs());
    return index;
  }

  /** Returns whether the participant was awaited. */
  private boolean stopAwaiting(int index) {
    if (!participants.hasFlag(index, AWAITED)) {
      return false;
    }
    participants.setFlag(index, AWAITED, false);
    awaitedCount--;
    getWindow(index).stopAwaiting();
    return true;
  }

  private void send(int index, Message request) {
    coordinator.links.send(participants.getShardCode(index), request);
  }

  private void refuse(ErrorCode code, String message) {
    transaction.onRefused(new TransactionError(code, message));
  }

  private void recordStage(StageTimers.Stage stage) {
    if (StageTimers.isSampled(sequence)) {
      coordinator.stageTimers.record(stage, coordinator.loop.nowMs() - stageStartMs);
    }
  }
}
