package io.twofold.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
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
 * Lets the one-shot transactions that write one busy document share an attempt.
 *
 * <p>A document's lock is held for two replication rounds, whatever the attempt writes. So while
 * one transaction runs, later ones wait here without locks, and then run their commands in order
 * under one lock, one prepare and one commit record. Each gets its own outcome, in the same atomic
 * write. Only a commit is shared: after anything else the members run again (journal/documents.md).
 */
final class WriteGroups {
  private static final InternalLimit MAX_MEMBER_BYTES =
      new InternalLimit("group_member_bytes", 4 << 10, 64);
  private static final InternalLimit MAX_MEMBER_COUNT =
      new InternalLimit("group_member_count", 256, 1);

  /** Bounds the members that each further rejection in a group runs again. */
  private static final InternalLimit MAX_RERUN_MEMBER_COUNT =
      new InternalLimit("rerun_member_count", 128, 1);

  /**
   * A group that starts before its predecessor has ended only queues behind it. All coordinator
   * shards together must start fewer such groups than a slow document serves, or its queue grows.
   */
  private static final int MAX_WAIT_MS = 2_000;

  private static final int MAX_WAIT_PERCENT_OF_TIMEOUT = 20;

  private final EventLoop loop;
  private final Counter memberCounter;
  private final Int2IntOpenHashMap leaderCountsByKey = new Int2IntOpenHashMap(2_048);
  private final Int2ObjectOpenHashMap<WaitingGroup> waitingGroupsByKey =
      new Int2ObjectOpenHashMap<>();

  private record WaitingGroup(
      List<OneShotTransaction> members, long latestStartMs, Cancellable timeout) {}

  WriteGroups(EventLoop loop, MeterRegistry meters) {
    this.loop = loop;
    this.memberCounter = meters.counter("twofold.coordinator.grouped.transactions");
  }

  /** Runs a new transaction now, or later in a group. */
  void start(OneShotTransaction transaction) {
    int key = transaction.getWork().groupKey();
    if (!transaction.getWork().canJoinGroup()
        || transaction.getWork().parts().length > loop.getLimit(MAX_MEMBER_BYTES)) {
      transaction.run();
    } else if (leaderCountsByKey.putIfAbsent(key, 1) == 0) {
      transaction.isGroupLeader = true;
      transaction.run();
    } else {
      addWaiter(key, transaction);
    }
  }

  /** Returns the number of transactions with the group key {@code key} that have yet to start. */
  int countWaiters(int key) {
    WaitingGroup group = waitingGroupsByKey.get(key);
    return group == null ? 0 : OneShotTransaction.countUnended(group.members);
  }

  void onLeaderEnded(int key) {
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

  /** Runs the members that a rejection has left, in smaller groups. */
  void rerunAfterRejection(List<OneShotTransaction> members) {
    members.stream()
        .gather(Gatherers.windowFixed(loop.getLimit(MAX_RERUN_MEMBER_COUNT)))
        .forEach(this::runTogether);
  }

  /** Runs the members of an aborted group again, after {@code delayMs}. */
  void rerunTogether(List<OneShotTransaction> members, int delayMs) {
    loop.schedule(delayMs, () -> runTogether(members));
  }

  /** Runs idle transactions of one group key, with one attempt for each catalog version. */
  private void runTogether(List<OneShotTransaction> transactions) {
    Map<Long, List<OneShotTransaction>> groupsByCatalogVersion = new TreeMap<>();
    for (OneShotTransaction transaction : transactions) {
      if (!transaction.endIfTimedOut()) {
        groupsByCatalogVersion
            .computeIfAbsent(transaction.getWork().catalogVersion(), _ -> new ArrayList<>())
            .add(transaction);
      }
    }
    for (List<OneShotTransaction> group : groupsByCatalogVersion.values()) {
      OneShotTransaction leader = group.getFirst();
      if (!leader.isGroupLeader) {
        leader.isGroupLeader = true;
        leaderCountsByKey.addTo(leader.getWork().groupKey(), 1);
      }
      if (group.size() == 1) {
        leader.run();
      } else {
        memberCounter.increment(group.size());
        leader.runGroup(group);
      }
    }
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
    if (group.members.size() == loop.getLimit(MAX_MEMBER_COUNT)) {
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
