package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.MemberIndex;
import io.twofold.transaction.MemberRejections;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One attempt of a write group, which belongs to its first member. It decides how the members run
 * again if that attempt does not commit.
 */
final class GroupExecution {
  /** Exceeds the rounding error between the loop's clock and the Unix time. */
  private static final int REJECTED_MEMBER_DELAY_MS = 2;

  /** A group that has timed out runs again only with a deadline that is this much later. */
  private static final int MIN_DEADLINE_EXTENSION_MS = 100;

  /** After this many failed groups a member runs apart, which ends any cycle of reruns. */
  private static final int MAX_FAILED_GROUP_COUNT = 3;

  /** Exceeds the age penalty of a holder with many waiters. A retried victim still wins later. */
  private static final int AGE_BONUS_MS = 2_000;

  /** The members' feed entries and results are one log entry, which no replica can refuse. */
  private static final InternalLimit MAX_LOGGED_BYTES =
      new InternalLimit("group_logged_bytes", 4 << 20, 1 << 10);

  private final Coordinator coordinator;
  private final List<OneShotTransaction> members;
  private final OneShotTransaction leader;

  /** The earliest deadline of a member. */
  private final long deadlineMs;

  /** A deadline that leaves each member time to run again. */
  private final long earlyDeadlineMs;

  /**
   * Whether a row group waits for its row without locks on other shards. Groups of different
   * coordinator shards would otherwise deadlock on the other keys that their members share.
   */
  final boolean locksSharedRowFirst;

  GroupExecution(List<OneShotTransaction> members) {
    this.members = members;
    leader = members.getFirst();
    coordinator = leader.coordinator;
    deadlineMs = members.stream().mapToLong(OneShotTransaction::getDeadlineMs).min().orElseThrow();
    earlyDeadlineMs = (coordinator.loop.nowMs() + deadlineMs) / 2;
    locksSharedRowFirst =
        isRowGroup() && coordinator.deadlockHistory.hasRecentDeadlock(leader.groupKey);
  }

  /** The deadline is early, unless the wait is known to be for a key that all need. */
  void startStep() {
    leader.attempt.runStep(
        Work.concatenate(listWorks()),
        !leader.preparesSeparately,
        leader.hasGroupTimedOut || sharesAllKeys() ? deadlineMs : earlyDeadlineMs);
  }

  boolean isRowGroup() {
    return Work.isRowGroupKey(leader.groupKey);
  }

  List<OneShotTransaction> listFollowers() {
    return members.subList(1, members.size());
  }

  /** Only some members may need a row. */
  long getShardDeadlineMs(int shardCode, long stepDeadlineMs) {
    return ShardId.fromCode(shardCode).role() == Role.ROW && !sharesAllKeys()
        ? earlyDeadlineMs
        : stepDeadlineMs;
  }

  private boolean sharesAllKeys() {
    return leader.hasGroupTimedOutOnRow && (leader.groupKey & Work.MULTIPLE_DOCUMENTS_FLAG) == 0;
  }

  /**
   * A row group wins a deadlock with a single transaction, whose rerun is cheaper. It loses to a
   * group that already locks in order, and so its own coordinator shard learns to do that too.
   */
  int getAgeBonusMs() {
    return isRowGroup() ? (locksSharedRowFirst ? 2 : 1) * AGE_BONUS_MS : 0;
  }

  /** Gives each member its results (R102), and returns false if they are too large to log. */
  boolean distributeResults() {
    List<List<ShardResult>> resultsByMember =
        leader.attempt.getResults().isEmpty()
            ? Collections.nCopies(members.size(), List.of())
            : leader.attempt.replies.splitResults(listWorks());
    long loggedBytes = 0;
    long maxLoggedBytes = coordinator.loop.getLimit(MAX_LOGGED_BYTES);
    for (int index = 0; index < members.size() && loggedBytes <= maxLoggedBytes; index++) {
      List<ShardResult> results = resultsByMember.get(index);
      if (!Outcome.canStore(results) || !members.get(index).acceptResults(results)) {
        return false;
      }
      loggedBytes += members.get(index).countLoggedBytes();
    }
    return loggedBytes <= maxLoggedBytes;
  }

  /** Starts again, and returns true, if a member was resolved or has expired. */
  boolean restartIfInvalidated() {
    if (listFollowers().stream().noneMatch(this::isInvalidated)) {
      return false;
    }
    replaceAttempts();
    members.forEach(
        member -> {
          if (!member.hasEnded()) {
            member.endIfExpired();
          }
        });
    coordinator.writeGroups.rerunTogether(members, 0);
    return true;
  }

  private boolean isInvalidated(OneShotTransaction member) {
    return member.hasEnded() || coordinator.decisionLog.isExpired(requireNonNull(member.key));
  }

  /**
   * Aborts the members whose rejection rests on committed data (R103). Any other rejected member
   * runs again, and queues behind the accepted ones so that the two attempts do not deadlock.
   */
  void onRejected() {
    Attempt rejected = leader.attempt;
    MemberRejections rejections = rejected.replies.getRejectedMembers();
    replaceAttempts();
    if (rejections == null) {
      // A rejection for the size of the results names no member.
      coordinator.writeGroups.rerunApart(members, 0);
      return;
    }
    List<OneShotTransaction> accepted = new ArrayList<>();
    List<OneShotTransaction> undecided = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      OneShotTransaction member = members.get(index);
      if (member.hasEnded()) {
        continue;
      }
      member.preparesSeparately = true;
      TransactionError error = rejections.findIndependentError(index);
      if (error != null) {
        member.onRejected(error);
      } else if (!rejections.isRejected(index)) {
        member.attempt.inheritQueuePosition(rejected, 0);
        accepted.add(member);
      } else {
        member.attempt.inheritQueuePosition(rejected, REJECTED_MEMBER_DELAY_MS);
        if (++member.failedGroupCount < MAX_FAILED_GROUP_COUNT) {
          undecided.add(member);
        } else {
          member.runAfter(REJECTED_MEMBER_DELAY_MS);
        }
      }
    }
    coordinator.writeGroups.rerunAfterRejection(accepted, 0);
    coordinator.writeGroups.rerunAfterRejection(undecided, REJECTED_MEMBER_DELAY_MS);
  }

  void onRefusedBy(ShardId participant, TransactionError error) {
    boolean isTimeout = error.code() == ErrorCode.LOCK_TIMEOUT;
    int memberIndex = MemberIndex.decodeMember(error.operationIndex());
    TransactionError cause = new TransactionError(error.code(), error.message());
    if (isTimeout && !isRowGroup()) {
      onDocumentGroupTimedOut(participant, cause);
    } else if (isTimeout && memberIndex >= 0 && leader.failedGroupCount < MAX_FAILED_GROUP_COUNT) {
      rerunWithoutMember(members.get(memberIndex));
    } else {
      leader.onRefused(cause);
    }
  }

  void onDocumentGroupTimedOut(ShardId participant, TransactionError error) {
    boolean isOnRow = participant.role() == Role.ROW;
    if ((leader.groupKey & Work.MULTIPLE_DOCUMENTS_FLAG) != 0) {
      members.forEach(member -> member.hasGroupTimedOutOnRow |= isOnRow);
      leader.onRefused(error);
    } else if (isOnRow && !sharesAllKeys()) {
      rerunByRows();
    } else {
      rerunAfterSharedTimeout(error);
    }
  }

  /** The other members may not need the key for which {@code waiter} has timed out (R104). */
  private void rerunWithoutMember(OneShotTransaction waiter) {
    replaceAttempts();
    members.forEach(member -> member.failedGroupCount++);
    coordinator.writeGroups.rerunTogether(
        members.stream().filter(member -> !member.equals(waiter)).toList(), 0);
    waiter.runAfter(REJECTED_MEMBER_DELAY_MS);
  }

  /**
   * Separates only the members that need different rows. Alone, each would need its own turn on the
   * busy keys, and later groups would time out behind them too.
   */
  private void rerunByRows() {
    Attempt refused = leader.attempt;
    replaceAttempts();
    Map<Set<ByteKey>, List<OneShotTransaction>> groupsByRowKeys = new LinkedHashMap<>();
    for (OneShotTransaction member : members) {
      if (!member.hasEnded()) {
        member.hasGroupTimedOutOnRow = true;
        member.attempt.inheritQueuePosition(refused, 0);
        groupsByRowKeys
            .computeIfAbsent(PartCursor.listRowKeys(member.getWork()), _ -> new ArrayList<>())
            .add(member);
      }
    }
    for (List<OneShotTransaction> group : groupsByRowKeys.values()) {
      if (group.size() == 1) {
        group.getFirst().runAfter(0);
      } else {
        coordinator.writeGroups.rerunTogether(group, 0);
      }
    }
  }

  /** Alone, each member would need its own turn in the queue that was too slow for all together. */
  private void rerunAfterSharedTimeout(TransactionError error) {
    long nowMs = coordinator.loop.nowMs();
    long refusedDeadlineMs = Math.max(leader.attempt.getDeadlineMs(), nowMs);
    replaceAttempts();
    List<OneShotTransaction> remaining = new ArrayList<>();
    for (OneShotTransaction member : members) {
      if (member.hasEnded()) {
        continue;
      }
      if (member.getDeadlineMs() >= refusedDeadlineMs + MIN_DEADLINE_EXTENSION_MS) {
        member.hasGroupTimedOut = true;
        remaining.add(member);
      } else if (member.getDeadlineMs() > nowMs) {
        member.runAfter(0);
      } else {
        member.refuse(error);
      }
    }
    coordinator.writeGroups.rerunTogether(remaining, 0);
  }

  void onPreempted() {
    Attempt preempted = leader.attempt;
    rerunTogether(0);
    members.forEach(member -> member.attempt.inheritQueuePosition(preempted, 0));
  }

  /** Except for a deadlock, the cause may lie with one member. */
  void onRefused(TransactionError error, int delayMs) {
    if (error.code() == ErrorCode.DEADLOCK) {
      rerunTogether(delayMs);
    } else {
      replaceAttempts();
      coordinator.writeGroups.rerunApart(members, delayMs);
    }
  }

  void rerunTogether(int delayMs) {
    replaceAttempts();
    coordinator.writeGroups.rerunTogether(members, delayMs);
  }

  /** Attempt sequences break ties in lock queues, so all are renewed in arrival order. */
  private void replaceAttempts() {
    coordinator.retryCounter.increment();
    members.forEach(OneShotTransaction::replaceAttempt);
  }

  private List<Work> listWorks() {
    return members.stream().map(OneShotTransaction::getWork).toList();
  }
}
