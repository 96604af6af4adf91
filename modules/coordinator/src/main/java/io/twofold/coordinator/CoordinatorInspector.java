package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.RpcServer;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.inspection.InspectionCodec;
import io.twofold.transaction.inspection.InspectionOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers inspections of one coordinator shard, and remembers its latest deadlock victims. */
final class CoordinatorInspector {
  private record Victim(AttemptId attempt, @Nullable String id, long timeMs, String message) {}

  private final Coordinator coordinator;
  private final Deque<Victim> victims = new ArrayDeque<>();

  CoordinatorInspector(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Serves requests, each of which lists the attempts to report besides the oldest. */
  void serve(ShardId shard) {
    RpcServer.register(
        coordinator.loop,
        Endpoint.INSPECTION.getAddress(shard),
        (request, responder) ->
            responder.accept(
                InspectionCodec.encode(
                    inspect(Set.copyOf(request.readList(ByteReader::readString))))));
  }

  void onRefused(Transaction transaction, TransactionError error) {
    if (error.code() == ErrorCode.DEADLOCK) {
      coordinator.deadlockCounter.increment();
      victims.addFirst(
          new Victim(
              transaction.attempt.attempt(),
              transaction.id,
              coordinator.loop.nowMs(),
              error.message()));
      if (victims.size() > InspectionOrder.MAX_ENTRIES) {
        victims.removeLast();
      }
    }
  }

  private Inspection inspect(Set<String> requestedAttempts) {
    Map<Transaction, Integer> dependentCounts = countDependents(requestedAttempts);
    Map<Integer, String> leaderAttempts = mapLeaderAttempts();
    List<Inspection.OpenTransaction> all =
        Stream.of(
                coordinator
                    .table
                    .listAttempts()
                    .map(attempt -> describe(attempt.transaction, dependentCounts, leaderAttempts)),
                coordinator.cohortRunner.waves.listMembers().map(this::describeDecided),
                coordinator.commitDelivery.describeDeliveries())
            .flatMap(transactions -> transactions)
            .toList();
    List<Inspection.Deadlock> deadlocks =
        victims.stream()
            .map(
                victim ->
                    new Inspection.Deadlock(
                        victim.attempt.toString(),
                        victim.id,
                        coordinator.loop.nowMs() - victim.timeMs,
                        victim.message))
            .toList();
    return new Inspection(
        InspectionOrder.selectTransactions(all.stream(), requestedAttempts),
        List.of(),
        List.of(),
        List.of(),
        deadlocks,
        List.of(),
        List.of());
  }

  /**
   * Counts, for each requested group leader, the writers of its key that no participant has named.
   * The youngest of them also gets those that wait to start, or have started since.
   */
  private Map<Transaction, Integer> countDependents(Set<String> requestedAttempts) {
    Map<Transaction, Integer> counts = new HashMap<>();
    Map<Integer, Transaction> youngestByGroupKey = new HashMap<>();
    Map<Integer, Integer> unnamedCountsByGroupKey = new HashMap<>();
    for (Attempt attempt : coordinator.table.listAttempts().toList()) {
      if (attempt.transaction instanceof OneShotTransaction leader && leader.isGroupLeader) {
        int groupKey = leader.groupKey;
        if (requestedAttempts.contains(attempt.attempt().toString())) {
          counts.put(leader, leader.countMembers());
          youngestByGroupKey.put(groupKey, leader);
        } else {
          unnamedCountsByGroupKey.merge(groupKey, 1 + leader.countMembers(), Integer::sum);
        }
      }
    }
    youngestByGroupKey.forEach(
        (groupKey, leader) ->
            counts.merge(
                leader,
                unnamedCountsByGroupKey.getOrDefault(groupKey, 0)
                    + coordinator.writeGroups.countWaiters(groupKey),
                Integer::sum));
    return counts;
  }

  /** Returns the attempt of the oldest leader for each group key. */
  private Map<Integer, String> mapLeaderAttempts() {
    Map<Integer, String> attempts = new HashMap<>();
    for (Attempt attempt : coordinator.table.listAttempts().toList()) {
      if (attempt.transaction instanceof OneShotTransaction leader && leader.isGroupLeader) {
        attempts.putIfAbsent(leader.groupKey, attempt.attempt().toString());
      }
    }
    return attempts;
  }

  private Inspection.OpenTransaction describe(
      Transaction transaction,
      Map<Transaction, Integer> dependentCounts,
      Map<Integer, String> leaderAttempts) {
    Inspection.State state;
    if (transaction.hasEnded()) {
      state = Inspection.State.DECIDING;
    } else {
      state = transaction.activeCall == null ? Inspection.State.IDLE : Inspection.State.RUNNING;
    }
    return new Inspection.OpenTransaction(
        transaction.attempt.attempt().toString(),
        transaction.id,
        state,
        Math.max(0, coordinator.loop.wallClockMs() - transaction.startTimeMs),
        listAwaitedShards(transaction.attempt.participants),
        transaction instanceof InteractiveTransaction interactive ? interactive.getIdleMs() : 0,
        dependentCounts.getOrDefault(transaction, 0),
        transaction instanceof OneShotTransaction oneShot
                && !oneShot.isGroupLeader
                && oneShot.attempt.participants.count() == 0
            ? leaderAttempts.get(oneShot.groupKey)
            : null);
  }

  private Inspection.OpenTransaction describeDecided(Waves.DecidedMember member) {
    return new Inspection.OpenTransaction(
        new AttemptId(coordinator.shardIndex, coordinator.term, member.sequence()).toString(),
        member.call().getRequest().id(),
        Inspection.State.DECIDING,
        coordinator.loop.nowMs() - member.call().getArrivalTimeMs(),
        List.of(),
        0,
        0,
        null);
  }

  private static List<String> listAwaitedShards(Enlistments participants) {
    return IntStream.range(0, participants.count())
        .filter(index -> participants.hasFlag(index, Enlistments.AWAITED))
        .mapToObj(index -> ShardId.fromCode(participants.getShardCode(index)).toString())
        .toList();
  }
}
