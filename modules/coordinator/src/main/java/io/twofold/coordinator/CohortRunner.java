package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.AWAITED;
import static io.twofold.coordinator.Enlistments.NOT_FOUND;
import static io.twofold.coordinator.Enlistments.POSTPONED;
import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.coordinator.admission.CreditWindow;
import io.twofold.coordinator.commit.CommitRecord;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Waiting;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs one-shot writes as members of a {@link Cohort}, for as long as each participant votes yes
 * and nothing else happens. Every other event promotes the member to an {@link Attempt}, which
 * alone has the rules for it (R201). A member is decided once its own participants have voted
 * (R200).
 */
final class CohortRunner {
  private static final int NEVER = Integer.MAX_VALUE;

  /** The simulator promotes a member at one in this many of its votes. */
  private static final InternalLimit FORCED_PROMOTION_INTERVAL =
      new InternalLimit("forced_promotion_interval", NEVER, 4);

  final Waves waves;
  private final Coordinator coordinator;
  private final EventLoop loop;
  private final CohortTable cohorts;
  private final int forcedPromotionInterval;
  private final Counter commitCounter;
  private final Counter promotionCounter;

  /** The members that {@link #decideVoted} has yet to decide, as parallel lists. */
  private final List<Cohort> votedCohorts = new ArrayList<>();

  private final IntArrayList votedMembers = new IntArrayList();
  private final List<Call> votedCalls = new ArrayList<>();

  CohortRunner(Coordinator coordinator, ReplicatedStore store, MeterRegistry meters) {
    this.coordinator = coordinator;
    loop = coordinator.loop;
    cohorts = coordinator.table.cohorts;
    waves = new Waves(coordinator, store);
    forcedPromotionInterval = loop.getLimit(FORCED_PROMOTION_INTERVAL);
    commitCounter = Counter.builder("twofold.coordinator.cohort.commits").register(meters);
    promotionCounter = Counter.builder("twofold.coordinator.cohort.promotions").register(meters);
  }

  /** Starts a new call as a member, and returns false if it needs an {@link Attempt}. */
  boolean tryStart(Call call, CoordinatorRequest.OneShot request) {
    Work work = request.work();
    if (!canBeMember(call, request)
        || coordinator.table.hasStartTime(call.keyHash)
        || !StepAdmission.isReady(coordinator, work)
        || !coordinator.writeGroups.tryLead(work)) {
      return false;
    }
    loop.recordStep(true);
    startMember(call, coordinator.getWallClockMs(), true);
    return true;
  }

  /** Returns whether the call's attempt needs one round, and nothing but votes from it. */
  boolean canBeMember(Call call, CoordinatorRequest.OneShot request) {
    Work work = request.work();
    return call.key != null
        && work.writes()
        && call.getTrace() == null
        && !request.isPreemptible()
        && work.probeRequests().isEmpty()
        && !work.isOmittedFromFeed()
        && !FeedTemplate.isTemplate(work.feedWrites())
        && coordinator.links.batcher.accepts(
            Math.max(work.parts().length, work.feedWrites().length))
        && writesOnEachShard(work);
  }

  /**
   * Sends an admitted call that {@link #canBeMember}.
   *
   * @param leadsKeys whether it holds what {@link WriteGroups#tryLead} grants
   */
  void startMember(Call call, long startTimeMs, boolean leadsKeys) {
    coordinator.readScheduler.onMemberStarted();
    Work work = call.getRequest().work();
    long nowMs = loop.nowMs();
    Cohort cohort = cohorts.openCohort(nowMs, coordinator.getWallClockMs());
    cohort.participants.appendParts(work);
    int member = cohorts.addMember(cohort, call, startTimeMs, leadsKeys);
    boolean locksInOrder = coordinator.deadlockHistory.startAttempt(work.getDocumentHash());
    if (sendParts(cohort, member, locksInOrder) == 0) {
      sendParts(cohort, member, false);
    }
    coordinator.preparedGauge.add(1);
    coordinator.stageTimers.recordIfSampled(
        cohort.getSequence(member), StageTimers.Stage.ADMISSION, nowMs - call.getArrivalTimeMs());
  }

  /** Sends a member's unsent parts, and returns their number. */
  private int sendParts(Cohort cohort, int member, boolean postponesDocuments) {
    Call call = cohort.getCall(member);
    Work work = call.getRequest().work();
    long nowMs = loop.nowMs();
    ExecuteBatcher batcher = coordinator.links.batcher;
    batcher.beginMember(
        cohort.getSequence(member),
        work.catalogVersion(),
        coordinator.getWallClockMs(),
        cohort.getStartTimeMs(member),
        (int) (nowMs - cohort.sentAtMs),
        false);
    int timeoutMs = (int) Math.max(1, call.deadlineMs - nowMs);
    Enlistments participants = cohort.participants;
    ByteSlice commands = new ByteSlice();
    int sentCount = 0;
    for (int index = cohort.getStartIndex(member); index < cohort.getEndIndex(member); index++) {
      int shardCode = participants.getShardCode(index);
      if (participants.hasFlag(index, POSTPONED)
          && (!postponesDocuments || OneShotTransaction.isLockedBeforeDocuments(shardCode))) {
        participants.setFlag(index, POSTPONED, false);
        participants.setFlag(index, AWAITED, true);
        cohort.countRequest(member);
        CreditWindow window = coordinator.credits.getWindow(shardCode);
        int sendSequence = window.recordRequest(nowMs);
        participants.setSendSequence(index, sendSequence);
        batcher.addPart(
            shardCode,
            Mode.PREPARE,
            window.needsWaitReport(sendSequence),
            timeoutMs,
            PartCursor.wrapCommands(work, participants.getPartOffset(index), commands));
        sentCount++;
      }
    }
    return sentCount;
  }

  /**
   * Takes the reply that {@code vote} shows, if it is a member's plain yes. The caller runs {@link
   * #decideVoted} before anything else.
   */
  boolean tryAcceptVote(Executed vote) {
    Cohort cohort = findCohort(vote);
    if (cohort == null || !isPlainYes(vote) || isPromotionForced()) {
      return false;
    }
    int member = (int) (vote.sequence() - cohort.firstSequence);
    Enlistments participants = cohort.participants;
    int index = cohort.findAwaitedIndex(member, vote.participantCode());
    if (index == NOT_FOUND) {
      return false;
    }
    participants.setFlag(index, AWAITED, false);
    participants.setLockToken(index, vote.lockToken());
    participants.addVote(index, vote.voteTokenView());
    cohort.participantStamp = Math.max(cohort.participantStamp, vote.stamp());
    long nowMs = loop.nowMs();
    CreditWindow window = coordinator.credits.getWindow(vote.participantCode());
    window.stopAwaiting();
    window.recordReply(participants.getSendSequence(index), nowMs);
    coordinator.stageTimers.recordIfSampled(
        vote.sequence(), StageTimers.getVoteStage(vote.participant()), nowMs - cohort.sentAtMs);
    if (cohort.countVote(member)) {
      votedCohorts.add(cohort);
      votedMembers.add(member);
      votedCalls.add(cohort.getCall(member));
    }
    return true;
  }

  /**
   * Decides the members whose last votes {@link #tryAcceptVote} has taken, or sends their postponed
   * parts.
   */
  void decideVoted() {
    if (votedCalls.isEmpty()) {
      return;
    }
    coordinator.preloader.preloadDecisions(votedCalls);
    int commitCount = 0;
    for (int index = 0; index < votedCalls.size(); index++) {
      Cohort cohort = votedCohorts.get(index);
      int member = votedMembers.getInt(index);
      if (cohort.hasPostponedParts(member)) {
        sendParts(cohort, member, false);
      } else if (canCommit(votedCalls.get(index))) {
        commitMember(cohort, member);
        commitCount++;
      } else {
        cohorts.promoteMember(cohort, member).advanceIfAnswered();
      }
    }
    if (commitCount > 0) {
      commitCounter.increment(commitCount);
      waves.scheduleProposal(votedCohorts.getLast());
    }
    votedCohorts.clear();
    votedMembers.clear();
    votedCalls.clear();
  }

  /** Returns the credit of a member that waits for a lock, or false if there is no such member. */
  boolean tryRecordLockWait(Waiting waiting) {
    Cohort cohort = findCohort(waiting);
    if (cohort == null) {
      return false;
    }
    int shardCode = waiting.participant().code();
    int index =
        cohort.findAwaitedIndex((int) (waiting.sequence() - cohort.firstSequence), shardCode);
    if (index != NOT_FOUND) {
      coordinator
          .credits
          .getWindow(shardCode)
          .recordLockWait(cohort.participants.getSendSequence(index), loop.nowMs());
      coordinator.credits.resumeWaiters(shardCode);
    }
    return true;
  }

  private @Nullable Cohort findCohort(AttemptRef attempt) {
    return attempt.term() == coordinator.term ? cohorts.findCohort(attempt.sequence()) : null;
  }

  /** See {@link CohortTable.Promoter}. */
  Attempt createAttempt(Call call, Cohort cohort, int member) {
    promotionCounter.increment();
    OneShotTransaction transaction = new OneShotTransaction(coordinator, call, cohort, member);
    if (cohort.leadsKeys(member)) {
      coordinator.writeGroups.recordLeadership(transaction);
    }
    transaction.attempt.resumeMember(call, cohort, member);
    return transaction.attempt;
  }

  /** Promotes the members that may need a resend or a refusal, which only attempts get. */
  void onTick() {
    long nowMs = loop.nowMs();
    cohorts.promoteCohorts(
        cohort -> {
          long ageMs = nowMs - cohort.sentAtMs;
          return ageMs >= ResendTimer.FIRST_DELAY_MS
              || nowMs >= cohort.getMinDeadlineMs()
              || (ageMs >= ResendTimer.MIN_AGE_MS
                  && !coordinator.links.areLeadersStableSince(cohort.sentAtMs));
        });
  }

  private static boolean writesOnEachShard(Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      if (!part.writes()) {
        return false;
      }
    }
    return true;
  }

  private static boolean isPlainYes(Executed vote) {
    return vote.requestNumber() == 1
        && vote.voteTokenView().length() > 0
        && !vote.needsConfirmation()
        && !vote.hasResults()
        && vote.deferredBytes() == 0
        && vote.rejection() == null
        && vote.uncomparedShards().isEmpty();
  }

  private boolean isPromotionForced() {
    return forcedPromotionInterval != NEVER && loop.random().nextInt(forcedPromotionInterval) == 0;
  }

  /** Returns whether {@link Transaction#commit} would log the commit at once. */
  private boolean canCommit(Call call) {
    return !coordinator.decisionGate.isHeld()
        && !coordinator.decisionLog.isExpired(requireNonNull(call.key))
        && coordinator.admits(call.getRequest().work());
  }

  private void commitMember(Cohort cohort, int member) {
    Call call = cohorts.removeMember(cohort, member);
    CoordinatorRequest.OneShot request = (CoordinatorRequest.OneShot) call.getRequest();
    Work work = request.work();
    if (cohort.leadsKeys(member)) {
      coordinator.writeGroups.endLeadership(work);
    }
    long commitTimeMs = coordinator.decisionLog.computeCommitTimeMs(coordinator.getWallClockMs());
    long stamp =
        coordinator.feed.isEnabled()
            ? coordinator.feed.append(
                cohort.participantStamp,
                requireNonNull(request.id()),
                commitTimeMs,
                work.catalogVersion(),
                work.feedWrites())
            : 0;
    AttemptId attempt =
        new AttemptId(coordinator.shardIndex, coordinator.term, cohort.getSequence(member));
    coordinator.commitDelivery.addCommit(
        new CommitRecord(
            attempt,
            cohort.participants,
            cohort.getStartIndex(member),
            cohort.getEndIndex(member),
            stamp));
    coordinator.decisionLog.logCommit(
        requireNonNull(call.key),
        attempt,
        Fingerprints.toStored(work.fingerprint()),
        null,
        commitTimeMs,
        OneShotTransaction.listStepDigests(request));
    waves.addMember(attempt.sequence(), call);
    coordinator.readScheduler.onMemberDecided();
  }
}
