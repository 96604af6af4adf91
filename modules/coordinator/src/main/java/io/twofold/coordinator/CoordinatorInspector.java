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
import java.util.List;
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
    List<Inspection.OpenTransaction> all =
        Stream.concat(
                coordinator.table.listAttempts().map(attempt -> describe(attempt.transaction)),
                coordinator.commitDelivery.describeDeliveries())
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

  private Inspection.OpenTransaction describe(Transaction transaction) {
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
        listAwaitedShards(transaction.attempt.participants));
  }

  private static List<String> listAwaitedShards(Enlistments participants) {
    return IntStream.range(0, participants.count())
        .filter(index -> participants.hasFlag(index, Enlistments.AWAITED))
        .mapToObj(index -> ShardId.fromCode(participants.getShardCode(index)).toString())
        .toList();
  }
}
