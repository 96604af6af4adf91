package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.feed.FeedLog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction that arrives whole, so that the coordinator can retry it by itself. */
final class OneShotTransaction extends Transaction {
  private static final int MAX_RETRY_DELAY_MS = 20;

  private static final TransactionError ROLLED_BACK =
      new TransactionError(
          ErrorCode.ROLLED_BACK, "a rollback request named the attempt of this read");

  private final CoordinatorRequest.OneShot request;
  private final Work work;
  private int retryCount;

  /**
   * Whether it was preempted as a blocked holder, so that it restarts through the {@link
   * RestartQueue}.
   */
  private boolean hasYieldedLocks;

  /** The writes for the feed, which are complete once the commands have run. */
  private byte[] feedWrites;

  /** The group whose writes the attempt runs, this transaction's first, or null. */
  private @Nullable GroupExecution group;

  /** A step that precedes the commands, once the claim of a unique value has deadlocked (R167). */
  private @Nullable Work orderingWork;

  /** The key by which {@link WriteGroups} joins it with others. */
  int groupKey;

  /** Whether {@link WriteGroups} holds later transactions back until this one ends. */
  boolean isGroupLeader;

  /** Whether it does so for all of {@link Work#rowKeys}, since none is known to be contended. */
  boolean leadsAllRows;

  /** Whether it counts against the budget of row groups. */
  boolean isRowMember;

  /**
   * Whether a rejection is likely. The commands then run in one step and prepare in a second, so
   * that a rejection costs the busy key no replication round.
   */
  boolean preparesSeparately;

  /** Whether a group with this transaction has timed out in the lock queue of its document. */
  boolean hasGroupTimedOut;

  /**
   * Whether a group has timed out on a row, which must then be awaited without a document. All
   * members of its later groups need the same rows.
   */
  boolean hasGroupTimedOutOnRow;

  /** How often a group has rejected this transaction, or was refused for another member. */
  int failedGroupCount;

  OneShotTransaction(Coordinator coordinator, Call call) {
    this(coordinator, call, takeStartTimeMs(coordinator, call), NEW_SEQUENCE);
  }

  /** Creates the transaction of a promoted member. */
  OneShotTransaction(Coordinator coordinator, Call call, Cohort cohort, int member) {
    this(coordinator, call, cohort.getStartTimeMs(member), cohort.getSequence(member));
  }

  private OneShotTransaction(Coordinator coordinator, Call call, long startTimeMs, long sequence) {
    super(coordinator, call, call.getRequest().fingerprint(), startTimeMs, sequence);
    this.request = (CoordinatorRequest.OneShot) call.getRequest();
    this.work = request.work();
    this.feedWrites = work.feedWrites();
    this.activeCall = call;
    coordinator.reads.addIfRead(request, this);
  }

  void run() {
    if (orderingWork == null) {
      attempt.runStep(work, !preparesSeparately, getDeadlineMs());
    } else {
      attempt.runStep(orderingWork, false, getDeadlineMs());
    }
  }

  /** Runs a group that starts with this transaction. */
  void runGroup(List<OneShotTransaction> members) {
    group = new GroupExecution(members);
    group.startStep();
  }

  /** Refuses an idle transaction whose deadline has passed, and returns whether it has ended. */
  boolean endIfTimedOut() {
    if (!hasEnded() && coordinator.loop.nowMs() >= getDeadlineMs()) {
      endWithoutOutcome(coordinator.starter.timeoutRefusal);
    }
    return hasEnded();
  }

  /** Returns the number of other transactions that the attempt runs. */
  int countMembers() {
    return group == null ? 0 : countUnended(group.listFollowers());
  }

  static int countUnended(List<OneShotTransaction> transactions) {
    return (int) transactions.stream().filter(transaction -> !transaction.hasEnded()).count();
  }

  @Override
  @Nullable TracedCalls listTracedCalls() {
    TracedCalls calls = super.listTracedCalls();
    if (group != null) {
      for (OneShotTransaction follower : group.listFollowers()) {
        calls = TracedCalls.addIfSampled(follower.activeCall, calls);
      }
    }
    return calls;
  }

  Work getWork() {
    return work;
  }

  long getDeadlineMs() {
    return requireNonNull(activeCall).deadlineMs;
  }

  @Override
  long getShardDeadlineMs(int shardCode, long stepDeadlineMs) {
    return group == null ? stepDeadlineMs : group.getShardDeadlineMs(shardCode, stepDeadlineMs);
  }

  /**
   * Later transactions may not need the shard whose leader or credit this one awaits without locks.
   */
  @Override
  void onTick() {
    super.onTick();
    if (attempt.isAwaitingParticipants()
        || (hasYieldedLocks && coordinator.restartQueue.hasWaiter(this) && !endIfTimedOut())) {
      coordinator.writeGroups.endLeadership(this);
    }
  }

  /** Any other members continue without this transaction. */
  @Override
  void discardAttempt() {
    super.discardAttempt();
    if (group != null) {
      coordinator.writeGroups.rerunApart(takeGroup().listFollowers(), 0);
    }
  }

  @Override
  boolean restartIfInvalidated() {
    return group != null && group.restartIfInvalidated();
  }

  @Override
  long appendToFeed(long commitTimeMs) {
    if (work.isOmittedFromFeed()) {
      return 0;
    }
    long stamp =
        coordinator.feed.append(
            attempt.replies.participantStamp,
            requireNonNull(id),
            commitTimeMs,
            work.catalogVersion(),
            feedWrites);
    if (group != null) {
      for (OneShotTransaction member : group.listFollowers()) {
        stamp = member.appendToFeed(commitTimeMs);
      }
    }
    return stamp;
  }

  @Override
  void onCommitLogged(long commitTimeMs) {
    if (group != null) {
      takeGroup().listFollowers().forEach(member -> member.commitAsGroupMember(commitTimeMs));
    }
  }

  /** The new attempt waits for credit, and holds no lock on the other participants meanwhile. */
  @Override
  void onCongested(TransactionError error) {
    if (group == null) {
      restart();
    } else {
      group.rerunTogether(0);
    }
  }

  @Override
  void onEnded() {
    coordinator.reads.removeIfRead(request);
    coordinator.writeGroups.onEnded(this);
    if (hasYieldedLocks) {
      coordinator.restartQueue.remove(this);
    }
  }

  @Override
  boolean isGroupRunning() {
    return group != null;
  }

  @Override
  void onRejected(TransactionError error) {
    if (group == null) {
      super.onRejected(error);
    } else {
      group.onRejected();
    }
  }

  @Override
  boolean isCommitting() {
    return true;
  }

  @Override
  boolean locksInOrder() {
    return isRowGroupRunning()
        ? requireNonNull(group).locksSharedRowFirst
        : hasGroupTimedOutOnRow || coordinator.deadlockHistory.startAttempt(work.getDocumentHash());
  }

  @Override
  boolean isLockedFirst(int shardCode) {
    return isRowGroupRunning()
        ? shardCode == work.getRowShardCode(groupKey)
        : isLockedBeforeDocuments(shardCode);
  }

  /** Returns whether a single transaction that locks in order starts with the shard. */
  static boolean isLockedBeforeDocuments(int shardCode) {
    return ShardId.fromCode(shardCode).role() != Role.DOCUMENT;
  }

  /** A member has none of the state that a group, a rerun or a waiting call leaves behind. */
  @Override
  boolean tryContinueAsMember() {
    Call call = requireNonNull(activeCall);
    boolean leadsKeys = isGroupLeader || leadsAllRows;
    if (group != null
        || retryCount > 0
        || isRowMember
        || hasGroupTimedOutOnRow
        || hasWaitingCalls()
        || (leadsKeys && !WriteGroups.leadsAllKeys(this))
        || !coordinator.cohortRunner.canBeMember(call, request)) {
      return false;
    }
    isGroupLeader = false;
    leadsAllRows = false;
    activeCall = null;
    discardAttempt();
    end();
    coordinator.cohortRunner.startMember(call, startTimeMs, leadsKeys);
    return true;
  }

  @Override
  long getDeadlockAgeTimeMs() {
    return group == null ? startTimeMs : startTimeMs - group.getAgeBonusMs();
  }

  @Override
  boolean isPreemptible() {
    return request.isPreemptible();
  }

  @Override
  List<Integer> listStepDigests(boolean isCommitted) {
    return listStepDigests(request);
  }

  static List<Integer> listStepDigests(CoordinatorRequest.OneShot request) {
    return List.of(request.callId());
  }

  /** Aborts a transaction without an id, and the copies of it that its gateway has resent. */
  void rollBack(Call call) {
    abort(ROLLED_BACK);
    call.reply(CoordinatorReply.ofError(Status.ABORTED, ROLLED_BACK));
  }

  /** Any change counts, since the gateway binds the request again unseen by the client. */
  @Override
  boolean endIfSchemaChanged() {
    if (coordinator.admits(work)) {
      return false;
    }
    endWithoutOutcome(Coordinator.STALE_CATALOG);
    return true;
  }

  @Override
  void onStepSucceeded() {
    int commandStepNumber = orderingWork == null ? 1 : 2;
    if (attempt.getStepCount() < commandStepNumber) {
      attempt.runStep(work, true, getDeadlineMs());
    } else if (attempt.getStepCount() == commandStepNumber
        && !(group == null ? acceptResults(attempt.getResults()) : group.distributeResults())) {
      onRejected(FeedLog.OVERSIZE_WRITES);
    } else if (attempt.isLastStep()) {
      commit();
    } else {
      attempt.runStep(Work.NONE, true, attempt.getDeadlineMs());
    }
  }

  /** Takes the results of its own commands, and returns false if its feed entry is too large. */
  boolean acceptResults(List<ShardResult> shardResults) {
    results = shardResults;
    if (FeedTemplate.isTemplate(work.feedWrites())) {
      StepOutput output = FeedTemplate.fillGaps(work.feedWrites(), shardResults);
      results = output.results();
      feedWrites = output.feedWrites();
    }
    return feedWrites.length <= Limits.MAX_FEED_TRANSACTION_BYTES;
  }

  /** Returns the size of the feed entry and the results that {@link #acceptResults} took. */
  long countLoggedBytes() {
    return feedWrites.length + ShardResult.countBytes(results);
  }

  @Override
  void onRefusedBy(ShardId participant, TransactionError error) {
    if (group == null) {
      onRefused(error);
    } else {
      group.onRefusedBy(participant, error);
    }
  }

  /** Over a slow link, this precedes the participant's own LOCK_TIMEOUT. */
  @Override
  void onTimedOut(ShardId participant, TransactionError error) {
    if (group == null || group.isRowGroup()) {
      onRefused(error);
    } else {
      group.onDocumentGroupTimedOut(participant, error);
    }
  }

  /**
   * If only a lock that was granted out of turn is at fault, the rerun keeps its position. A
   * blocked holder (R340) does not, since it would take its locks back from the waiters that it
   * yields to.
   */
  @Override
  void onPreempted(TransactionError error) {
    if (group == null && error.code() == ErrorCode.OVERLOADED) {
      hasYieldedLocks = true;
      onRefused(new TransactionError(ErrorCode.LOCK_LOST, error.message()));
    } else if (group == null) {
      Attempt preempted = attempt;
      onRefused(error);
      attempt.inheritQueuePosition(preempted, 0);
    } else {
      group.onPreempted();
    }
  }

  @Override
  void onRefused(TransactionError error) {
    coordinator.inspector.onRefused(this, error);
    if (error.code() == ErrorCode.DEADLOCK && isRowGroupRunning()) {
      coordinator.deadlockHistory.recordDeadlock(groupKey);
    }
    if (group != null) {
      group.onRefused(error, getRetryDelayMs());
      retryCount++;
      return;
    }
    boolean isTransient = error.code() == ErrorCode.DEADLOCK || error.code() == ErrorCode.LOCK_LOST;
    if (!isTransient || coordinator.loop.nowMs() + getRetryDelayMs() >= getDeadlineMs()) {
      refuse(error);
      return;
    }
    if (coordinator.minCatalogVersion.isNewerCatalogKnown(work)) {
      endWithoutOutcome(Coordinator.STALE_CATALOG);
      return;
    }
    restart();
  }

  /** The victim may lock in order already, so each member's coordinator shard learns to. */
  void onCycleFound() {
    if (!isRowGroupRunning()) {
      coordinator.deadlockHistory.recordDocumentDeadlock(work.getDocumentHash());
    }
  }

  /** Aborts the attempt, and leaves the transaction idle with a new one unless it has ended. */
  void replaceAttempt() {
    group = null;
    if (!hasEnded()) {
      discardAttempt();
      attempt = coordinator.table.addAttempt(this);
    }
  }

  private void restart() {
    coordinator.retryCounter.increment();
    Work latest = attempt.findOrderingWork();
    // A step of a newer catalog would hide from the shards that the commands predate a split (R60).
    if (latest != null && latest.catalogVersion() == work.catalogVersion()) {
      orderingWork = latest;
    }
    replaceAttempt();
    if (hasYieldedLocks) {
      coordinator.restartQueue.add(this);
    } else {
      runAfter(getRetryDelayMs());
    }
    retryCount++;
  }

  private int getRetryDelayMs() {
    return Math.min(retryCount, MAX_RETRY_DELAY_MS);
  }

  void runAfter(int delayMs) {
    Attempt idleAttempt = attempt;
    coordinator.loop.schedule(
        delayMs,
        () -> {
          if (idleAttempt.equals(attempt) && !endIfTimedOut()) {
            run();
          }
        });
  }

  private GroupExecution takeGroup() {
    GroupExecution taken = requireNonNull(group);
    group = null;
    return taken;
  }

  private boolean isRowGroupRunning() {
    return group != null && group.isRowGroup();
  }
}
