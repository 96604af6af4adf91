package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.feed.FeedLog;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.List;

/** A transaction that arrives whole, so that the coordinator can retry it by itself. */
final class OneShotTransaction extends Transaction {
  private static final int MAX_RETRY_DELAY_MS = 20;

  /** Exceeds the rounding error between the loop's clock and the Unix time. */
  private static final int REJECTED_MEMBER_DELAY_MS = 2;

  /** A group that has timed out runs again only with a deadline that is this much later. */
  private static final int MIN_DEADLINE_EXTENSION_MS = 100;

  private static final TransactionError ROLLED_BACK =
      new TransactionError(
          ErrorCode.ROLLED_BACK, "a rollback request named the attempt of this read");

  private final CoordinatorRequest.OneShot request;
  private final Work work;
  private int retryCount;

  /** The writes for the feed, which are complete once the commands have run. */
  private byte[] feedWrites;

  /** The other transactions whose writes the attempt runs after this one's. */
  private List<OneShotTransaction> members = List.of();

  /** Whether {@link WriteGroups} holds later transactions back until this one ends. */
  boolean isGroupLeader;

  /**
   * Whether a rejection is likely. The commands then run in one step and prepare in a second, so
   * that a rejection costs the busy document no replication round.
   */
  private boolean preparesSeparately;

  /** Whether a group with this transaction has timed out in the lock queue of its document. */
  private boolean hasGroupTimedOut;

  /**
   * Whether such a group has timed out on a row, which must then be awaited without the document.
   */
  private boolean hasGroupTimedOutOnRow;

  /** The deadline of the running group that leaves each member time to run alone. */
  private long groupDeadlineMs;

  OneShotTransaction(Coordinator coordinator, Call call) {
    super(coordinator, call, call.getRequest().fingerprint());
    this.request = (CoordinatorRequest.OneShot) call.getRequest();
    this.work = request.work();
    this.feedWrites = work.feedWrites();
    this.activeCall = call;
    coordinator.reads.addIfRead(request, this);
  }

  void run() {
    attempt.runStep(work, !preparesSeparately, getDeadlineMs());
  }

  /** Refuses an idle transaction whose deadline has passed, and returns whether it has ended. */
  boolean endIfTimedOut() {
    if (!hasEnded() && coordinator.loop.nowMs() >= getDeadlineMs()) {
      endWithoutOutcome(coordinator.timeoutRefusal);
    }
    return hasEnded();
  }

  /** Returns the number of other transactions that the attempt runs. */
  int countMembers() {
    return countUnended(members);
  }

  static int countUnended(List<OneShotTransaction> transactions) {
    return (int) transactions.stream().filter(transaction -> !transaction.hasEnded()).count();
  }

  Work getWork() {
    return work;
  }

  long getDeadlineMs() {
    return requireNonNull(activeCall).deadlineMs;
  }

  /**
   * Runs a group that starts with this transaction. It leaves each member time to run alone, unless
   * the wait is known to be for the document that all of them need.
   */
  void runGroup(List<OneShotTransaction> group) {
    members = group.subList(1, group.size());
    long deadlineMs =
        group.stream().mapToLong(OneShotTransaction::getDeadlineMs).min().orElseThrow();
    long nowMs = coordinator.loop.nowMs();
    groupDeadlineMs = (nowMs + deadlineMs) / 2;
    attempt.runStep(
        Work.concatenate(group.stream().map(OneShotTransaction::getWork).toList()),
        !preparesSeparately,
        hasGroupTimedOut ? deadlineMs : groupDeadlineMs);
  }

  /** Only some members of a group may need a row. */
  @Override
  long getShardDeadlineMs(int shardCode, long stepDeadlineMs) {
    return isGroupRunning() && ShardId.fromCode(shardCode).role() == Role.ROW
        ? groupDeadlineMs
        : stepDeadlineMs;
  }

  /**
   * Later transactions may not need the shard whose leader or credit this one awaits without locks.
   */
  @Override
  void onTick() {
    super.onTick();
    if (attempt.isAwaitingParticipants()) {
      endGroupLeadership();
    }
  }

  /** Any members continue alone, since the cause may lie with one of them. */
  @Override
  void discardAttempt() {
    super.discardAttempt();
    for (OneShotTransaction member : takeMembers()) {
      member.runAfter(0);
    }
  }

  @Override
  boolean restartIfInvalidated() {
    for (int index = 0; index < members.size(); index++) {
      OneShotTransaction member = members.get(index);
      if (member.hasEnded() || coordinator.decisionLog.isExpired(requireNonNull(member.key))) {
        restart();
        return true;
      }
    }
    return false;
  }

  @Override
  long appendToFeed(long commitTimeMs) {
    if (work.isOmittedFromFeed()) {
      return 0;
    }
    long stamp =
        coordinator.feed.append(
            attempt.getParticipantStamp(),
            requireNonNull(id),
            commitTimeMs,
            work.catalogVersion(),
            feedWrites);
    for (int index = 0; index < members.size(); index++) {
      stamp = members.get(index).appendToFeed(commitTimeMs);
    }
    return stamp;
  }

  @Override
  void onCommitLogged(long commitTimeMs) {
    if (!members.isEmpty()) {
      takeMembers().forEach(member -> member.commitAsGroupMember(commitTimeMs));
    }
  }

  /** The new attempt waits for credit, and holds no lock on the other participants meanwhile. */
  @Override
  void onCongested(TransactionError error) {
    if (members.isEmpty()) {
      restart();
    } else {
      coordinator.writeGroups.rerunTogether(replaceAttempt(), 0);
    }
  }

  @Override
  void onEnded() {
    coordinator.reads.removeIfRead(request);
    endGroupLeadership();
  }

  private void endGroupLeadership() {
    if (isGroupLeader) {
      isGroupLeader = false;
      coordinator.writeGroups.onLeaderEnded(work.groupKey());
    }
  }

  @Override
  boolean isGroupRunning() {
    return !members.isEmpty();
  }

  /**
   * A rejection in a group may rest on other members' writes, so its cause runs again alone. It
   * starts and queues behind the rest of the group, so that the two do not deadlock.
   */
  @Override
  void onRejected(TransactionError error) {
    if (members.isEmpty()) {
      super.onRejected(error);
      return;
    }
    Attempt rejected = attempt;
    List<OneShotTransaction> group = replaceAttempt();
    List<OneShotTransaction> remaining = new ArrayList<>();
    for (int index = 0; index < group.size(); index++) {
      OneShotTransaction member = group.get(index);
      member.preparesSeparately = true;
      if (rejected.isMemberRejected(index)) {
        member.attempt.inheritQueuePosition(rejected, REJECTED_MEMBER_DELAY_MS);
        member.runAfter(REJECTED_MEMBER_DELAY_MS);
      } else {
        member.attempt.inheritQueuePosition(rejected, 0);
        remaining.add(member);
      }
    }
    coordinator.loop.execute(() -> coordinator.writeGroups.rerunAfterRejection(remaining));
  }

  @Override
  boolean isCommitting() {
    return true;
  }

  @Override
  boolean locksRowsFirst() {
    return hasGroupTimedOutOnRow || coordinator.deadlockHistory.hasRecentVictim(work);
  }

  @Override
  boolean isPreemptible() {
    return request.isPreemptible();
  }

  @Override
  List<Integer> listStepDigests(boolean isCommitted) {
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
    if (attempt.getStepCount() == 1 && !collectOutput()) {
      onRejected(FeedLog.OVERSIZE_WRITES);
    } else if (attempt.isLastStep()) {
      commit();
    } else {
      attempt.runStep(Work.NONE, true, attempt.getDeadlineMs());
    }
  }

  /** Gives this transaction and each member its results, and returns false if any is too large. */
  private boolean collectOutput() {
    if (members.isEmpty() || attempt.getResults().isEmpty()) {
      for (int index = 0; index < members.size(); index++) {
        members.get(index).acceptResults(List.of());
      }
      return acceptResults(attempt.getResults());
    }
    List<OneShotTransaction> group = new ArrayList<>(members);
    group.addFirst(this);
    List<List<ShardResult>> resultsByMember =
        attempt.splitResults(group.stream().map(OneShotTransaction::getWork).toList());
    for (int index = 0; index < group.size(); index++) {
      List<ShardResult> memberResults = resultsByMember.get(index);
      if (!Outcome.canStore(memberResults) || !group.get(index).acceptResults(memberResults)) {
        return false;
      }
    }
    return true;
  }

  private boolean acceptResults(List<ShardResult> shardResults) {
    results = shardResults;
    if (FeedTemplate.isTemplate(work.feedWrites())) {
      StepOutput output = FeedTemplate.fillGaps(work.feedWrites(), shardResults);
      results = output.results();
      feedWrites = output.feedWrites();
    }
    return feedWrites.length <= Limits.MAX_FEED_TRANSACTION_BYTES;
  }

  /** Alone, each member would need its own turn in the queue that was too slow for all together. */
  @Override
  void onRefusedBy(ShardId participant, TransactionError error) {
    if (isGroupRunning()
        && participant.role() == Role.ROW
        && error.code() == ErrorCode.LOCK_TIMEOUT) {
      hasGroupTimedOutOnRow = true;
      members.forEach(member -> member.hasGroupTimedOutOnRow = true);
    }
    if (members.isEmpty()
        || participant.role() != Role.DOCUMENT
        || (work.groupKey() & Work.MULTIPLE_DOCUMENTS_FLAG) != 0
        || error.code() != ErrorCode.LOCK_TIMEOUT) {
      onRefused(error);
      return;
    }
    long refusedDeadlineMs = Math.max(attempt.getDeadlineMs(), coordinator.loop.nowMs());
    List<OneShotTransaction> remaining = new ArrayList<>();
    for (OneShotTransaction member : replaceAttempt()) {
      if (member.hasEnded()) {
        continue;
      }
      if (member.getDeadlineMs() >= refusedDeadlineMs + MIN_DEADLINE_EXTENSION_MS) {
        member.hasGroupTimedOut = true;
        remaining.add(member);
      } else if (member.getDeadlineMs() > coordinator.loop.nowMs()) {
        member.runAfter(0);
      } else {
        member.refuse(error);
      }
    }
    coordinator.writeGroups.rerunTogether(remaining, 0);
  }

  /** Only the lock that was granted out of turn is at fault, so the rerun keeps its position. */
  @Override
  void onPreempted(TransactionError error) {
    Attempt preempted = attempt;
    if (members.isEmpty()) {
      onRefused(error);
      attempt.inheritQueuePosition(preempted, 0);
    } else {
      List<OneShotTransaction> group = replaceAttempt();
      group.forEach(member -> member.attempt.inheritQueuePosition(preempted, 0));
      coordinator.writeGroups.rerunTogether(group, 0);
    }
  }

  @Override
  void onRefused(TransactionError error) {
    coordinator.inspector.onRefused(this, error);
    if (error.code() == ErrorCode.DEADLOCK) {
      coordinator.deadlockHistory.recordVictim(work);
    }
    if (!members.isEmpty()) {
      if (error.code() == ErrorCode.DEADLOCK) {
        coordinator.writeGroups.rerunTogether(replaceAttempt(), getRetryDelayMs());
        retryCount++;
      } else {
        restart();
      }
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

  /** Aborts the attempt, and returns this transaction and any members, each idle or ended. */
  private List<OneShotTransaction> replaceAttempt() {
    List<OneShotTransaction> group = new ArrayList<>(takeMembers());
    group.addFirst(this);
    coordinator.retryCounter.increment();
    // Attempt sequences break ties in lock queues, so all are renewed in arrival order.
    for (OneShotTransaction member : group) {
      if (!member.hasEnded()) {
        member.discardAttempt();
        member.attempt = coordinator.table.addAttempt(member);
      }
    }
    return group;
  }

  /** Runs this transaction and any members again, each alone and in arrival order. */
  private void restart() {
    replaceAttempt().forEach(member -> member.runAfter(getRetryDelayMs()));
    retryCount++;
  }

  private int getRetryDelayMs() {
    return Math.min(retryCount, MAX_RETRY_DELAY_MS);
  }

  private void runAfter(int delayMs) {
    Attempt idleAttempt = attempt;
    coordinator.loop.schedule(
        delayMs,
        () -> {
          if (idleAttempt.equals(attempt) && !endIfTimedOut()) {
            run();
          }
        });
  }

  private List<OneShotTransaction> takeMembers() {
    List<OneShotTransaction> taken = members;
    members = List.of();
    return taken;
  }
}
