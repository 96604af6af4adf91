package io.twofold.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Lets the one-shot transactions that write one busy document or row share an attempt.
 *
 * <p>An exclusive lock is held for two replication rounds, whatever the attempt writes. So while
 * one transaction runs, later ones wait here without locks, and then run their commands in order
 * under one lock, one prepare and one commit record. Each gets its own outcome, in the same atomic
 * write. {@link GroupExecution} handles an attempt that does not commit.
 */
final class WriteGroups {
  private static final InternalLimit MAX_MEMBER_BYTES =
      new InternalLimit("group_member_bytes", 4 << 10, 64);
  private static final InternalLimit MAX_MEMBER_COUNT =
      new InternalLimit("group_member_count", 256, 1);

  /** A row's writers may all lock other keys too, on which two of its groups could deadlock. */
  private static final InternalLimit MAX_ROW_MEMBER_COUNT =
      new InternalLimit("row_group_member_count", 2_048, 1);

  /** Alone, the members of a large row group would overflow the row's lock queue. */
  private static final int ROW_GROUP_PART_COUNT = 8;

  /** Bounds the members that each further rejection in a document group runs again. */
  private static final InternalLimit MAX_RERUN_MEMBER_COUNT =
      new InternalLimit("rerun_member_count", 128, 1);

  /**
   * A group that starts before its predecessor has ended only queues behind it. All coordinator
   * shards together must start fewer such groups than a slow document serves, or its queue grows.
   */
  private static final int MAX_WAIT_MS = 2_000;

  private static final int MAX_WAIT_PERCENT_OF_TIMEOUT = 20;

  /** Leaves most of max_running_transactions to the transactions that need no saturated row. */
  private static final int ROW_MEMBER_BUDGET_PERCENT = 40;

  /** So few waiters are never refused for the sake of other rows. */
  private static final int MIN_ROW_WAITER_LIMIT = 4;

  private static final TransactionError TOO_MANY_WAITERS =
      new TransactionError(
          ErrorCode.OVERLOADED,
          "too many transactions wait for busy rows on the coordinator shard; see max_running_transactions");

  private final EventLoop loop;
  private final ParticipantLinks links;
  private final Counter memberCounter;
  private final long rowMemberBudget;
  private final int maxMemberBytes;
  private final Int2IntOpenHashMap leaderCountsByKey = new Int2IntOpenHashMap(2_048);
  private final Int2ObjectOpenHashMap<WaitingGroup> waitingGroupsByKey =
      new Int2ObjectOpenHashMap<>();

  /** The unended transactions that have waited for a row group. */
  private int rowMemberCount;

  private record WaitingGroup(
      List<OneShotTransaction> members, long latestStartMs, Cancellable timeout) {}

  WriteGroups(
      EventLoop loop, ParticipantLinks links, int maxRunningTransactions, MeterRegistry meters) {
    rowMemberBudget = (long) maxRunningTransactions * ROW_MEMBER_BUDGET_PERCENT / 100;
    maxMemberBytes = loop.getLimit(MAX_MEMBER_BYTES);
    this.links = links;
    this.loop = loop;
    this.memberCounter = meters.counter("twofold.coordinator.grouped.transactions");
  }

  /** Runs a new transaction now, or later in a group. */
  void start(OneShotTransaction transaction) {
    Work work = transaction.getWork();
    if (tryLead(work)) {
      recordLeadership(transaction);
      transaction.run();
      return;
    }
    int key = selectBusiestKey(getFirstKey(work), work.rowKeys());
    transaction.groupKey = key;
    if (!Work.isRowGroupKey(key) || admitRowMember(transaction)) {
      addWaiter(key, transaction);
    }
  }

  /**
   * Returns whether a new transaction may run now, because none of its keys has a leader. It then
   * leads all of them.
   */
  boolean tryLead(Work work) {
    if (!hasKeys(work)) {
      return true;
    }
    for (long rowKey : work.rowKeys()) {
      if (leaderCountsByKey.containsKey((int) rowKey)) {
        return false;
      }
    }
    int key = getFirstKey(work);
    if (leaderCountsByKey.putIfAbsent(key, 1) != 0) {
      return false;
    }
    for (long rowKey : work.rowKeys()) {
      if ((int) rowKey != key) {
        leaderCountsByKey.addTo((int) rowKey, 1);
      }
    }
    return true;
  }

  /** Makes a transaction the holder of what {@link #tryLead} has granted to its work. */
  void recordLeadership(OneShotTransaction transaction) {
    Work work = transaction.getWork();
    if (hasKeys(work)) {
      transaction.groupKey = getFirstKey(work);
      transaction.isGroupLeader = true;
      transaction.leadsAllRows = work.rowKeys().length > 0;
    }
  }

  /** Returns whether a transaction holds exactly what {@link #tryLead} grants. */
  static boolean leadsAllKeys(OneShotTransaction transaction) {
    Work work = transaction.getWork();
    return transaction.isGroupLeader
        && transaction.groupKey == getFirstKey(work)
        && transaction.leadsAllRows == (work.rowKeys().length > 0);
  }

  /** Ends what {@link #tryLead} has granted to a member of a cohort. */
  void endLeadership(Work work) {
    if (hasKeys(work)) {
      int key = getFirstKey(work);
      onLeaderEnded(key);
      endRowLeaderships(work, key);
    }
  }

  private boolean hasKeys(Work work) {
    return work.parts().length <= maxMemberBytes
        && (work.canJoinGroup() || work.rowKeys().length > 0);
  }

  private static int getFirstKey(Work work) {
    return work.canJoinGroup() ? work.groupKey() : (int) work.rowKeys()[0];
  }

  private boolean admitRowMember(OneShotTransaction transaction) {
    if (rowMemberCount >= rowMemberBudget
        && measureDemand(transaction.groupKey) > MIN_ROW_WAITER_LIMIT) {
      transaction.refuse(TOO_MANY_WAITERS);
      return false;
    }
    transaction.isRowMember = true;
    rowMemberCount++;
    return true;
  }

  void onEnded(OneShotTransaction transaction) {
    rowMemberCount -= transaction.isRowMember ? 1 : 0;
    endLeadership(transaction);
  }

  /** Returns the key with a leader and the most waiters. A tie goes to {@code firstKey}. */
  private int selectBusiestKey(int firstKey, long[] rowKeys) {
    int busiestKey = firstKey;
    int maxDemand = measureDemand(firstKey);
    for (long rowKey : rowKeys) {
      int demand = measureDemand((int) rowKey);
      if (demand > maxDemand) {
        busiestKey = (int) rowKey;
        maxDemand = demand;
      }
    }
    return busiestKey;
  }

  private int measureDemand(int key) {
    if (!leaderCountsByKey.containsKey(key)) {
      return 0;
    }
    WaitingGroup group = waitingGroupsByKey.get(key);
    return 1 + (group == null ? 0 : group.members.size());
  }

  /** Returns the number of transactions with the group key {@code key} that have yet to start. */
  int countWaiters(int key) {
    WaitingGroup group = waitingGroupsByKey.get(key);
    return group == null ? 0 : OneShotTransaction.countUnended(group.members);
  }

  /** Lets the transactions that wait for {@code transaction} start, if it leads any. */
  void endLeadership(OneShotTransaction transaction) {
    if (transaction.isGroupLeader) {
      transaction.isGroupLeader = false;
      onLeaderEnded(transaction.groupKey);
    }
    if (transaction.leadsAllRows) {
      transaction.leadsAllRows = false;
      endRowLeaderships(transaction.getWork(), transaction.groupKey);
    }
  }

  private void endRowLeaderships(Work work, int exceptKey) {
    for (long rowKey : work.rowKeys()) {
      if ((int) rowKey != exceptKey) {
        onLeaderEnded((int) rowKey);
      }
    }
  }

  private void onLeaderEnded(int key) {
    int leaderCount = leaderCountsByKey.remove(key);
    if (leaderCount > 1) {
      leaderCountsByKey.put(key, leaderCount - 1);
    } else if (waitingGroupsByKey.containsKey(key)) {
      leaderCountsByKey.put(key, 1);
      loop.execute(
          () -> {
            startWaiters(key);
            onLeaderEnded(key);
          });
    }
  }

  /** Runs members that a rejection has left, those of a document in smaller groups. */
  void rerunAfterRejection(List<OneShotTransaction> members, int delayMs) {
    if (!members.isEmpty()) {
      boolean isRowGroup = Work.isRowGroupKey(members.getFirst().groupKey);
      rerunInParts(
          members, isRowGroup ? members.size() : loop.getLimit(MAX_RERUN_MEMBER_COUNT), delayMs);
    }
  }

  /** Runs the members of an aborted group again: each alone, or a row's in a few parts. */
  void rerunApart(List<OneShotTransaction> members, int delayMs) {
    if (Work.isRowGroupKey(members.getFirst().groupKey) && members.size() > ROW_GROUP_PART_COUNT) {
      rerunInParts(members, Math.ceilDiv(members.size(), ROW_GROUP_PART_COUNT), delayMs);
    } else {
      members.forEach(member -> member.runAfter(delayMs));
    }
  }

  private void rerunInParts(List<OneShotTransaction> members, int partSize, int delayMs) {
    members.stream()
        .gather(Gatherers.windowFixed(partSize))
        .forEach(part -> rerunTogether(part, delayMs));
  }

  /** Runs the members of an aborted group again, after {@code delayMs}. */
  void rerunTogether(List<OneShotTransaction> members, int delayMs) {
    loop.schedule(delayMs, () -> runTogether(members));
  }

  /** Runs idle transactions of one group key, with one attempt for each catalog version. */
  private void runTogether(List<OneShotTransaction> transactions) {
    Map<Long, List<OneShotTransaction>> groupsByCatalogVersion = new TreeMap<>();
    for (OneShotTransaction transaction : transactions) {
      if (transaction.endIfTimedOut()) {
        continue;
      }
      if (Work.isRowGroupKey(transaction.groupKey) && !hasAllLeaders(transaction.getWork())) {
        // It takes no lock meanwhile, and the others may not need that shard.
        transaction.run();
      } else {
        groupsByCatalogVersion
            .computeIfAbsent(transaction.getWork().catalogVersion(), _ -> new ArrayList<>())
            .add(transaction);
      }
    }
    for (List<OneShotTransaction> group : groupsByCatalogVersion.values()) {
      OneShotTransaction leader = group.getFirst();
      if (!leader.isGroupLeader) {
        leader.isGroupLeader = true;
        leaderCountsByKey.addTo(leader.groupKey, 1);
      }
      if (group.size() == 1) {
        leader.run();
      } else {
        memberCounter.increment(group.size());
        leader.runGroup(group);
      }
    }
  }

  private boolean hasAllLeaders(Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      if (links.getAvailability(part.shardCode()) == Availability.UNAVAILABLE) {
        return false;
      }
    }
    return true;
  }

  private void addWaiter(int key, OneShotTransaction transaction) {
    long maxWaitMs =
        Math.clamp(
            (transaction.getDeadlineMs() - loop.nowMs()) * MAX_WAIT_PERCENT_OF_TIMEOUT / 100,
            0,
            MAX_WAIT_MS);
    long latestStartMs = loop.nowMs() + maxWaitMs;
    WaitingGroup group = waitingGroupsByKey.get(key);
    if (group == null || latestStartMs < group.latestStartMs) {
      if (group != null) {
        group.timeout.cancel();
      }
      group =
          new WaitingGroup(
              group == null ? new ArrayList<>() : group.members,
              latestStartMs,
              loop.schedule(maxWaitMs, () -> startWaiters(key)));
      waitingGroupsByKey.put(key, group);
    }
    group.members.add(transaction);
    if (group.members.size()
        == loop.getLimit(Work.isRowGroupKey(key) ? MAX_ROW_MEMBER_COUNT : MAX_MEMBER_COUNT)) {
      startWaiters(key);
    }
  }

  private void startWaiters(int key) {
    WaitingGroup group = waitingGroupsByKey.remove(key);
    if (group != null) {
      group.timeout.cancel();
      runTogether(group.members);
    }
  }
}
