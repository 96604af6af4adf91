package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.deadlock.DeadlockMessage;
import io.twofold.transaction.deadlock.DeadlockMessage.Cycle;
import io.twofold.transaction.deadlock.DeadlockMessage.Holder;
import io.twofold.transaction.deadlock.DeadlockMessage.HolderProbe;
import io.twofold.transaction.deadlock.PathMember;
import io.twofold.transaction.deadlock.VictimSelector;
import io.twofold.transaction.deadlock.WaiterProbe;
import io.twofold.transaction.lock.Contender;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A coordinator shard's side of deadlock detection. It forwards probes to the participants that its
 * attempts await, confirms its members of a cycle, and aborts its victims.
 */
final class DeadlockResolver {
  private final Coordinator coordinator;
  private final EventLoop loop;
  private final ShardRouter router;
  private final VictimSelector victimSelector = new VictimSelector();

  DeadlockResolver(Coordinator coordinator, ShardRouter router) {
    this.coordinator = coordinator;
    this.loop = coordinator.loop;
    this.router = router;
  }

  void serve(ShardId shard) {
    loop.register(
        Endpoint.DEADLOCK_PROBES.getAddress(shard),
        (_, reader) -> {
          switch (DeadlockMessage.decode(reader)) {
            case HolderProbe probe -> forwardProbe(probe);
            case Cycle cycle -> confirmCycle(cycle);
          }
        });
  }

  private void forwardProbe(HolderProbe probe) {
    Map<ShardId, List<PathMember>> batches = new LinkedHashMap<>();
    for (Holder holder : probe.holders()) {
      Attempt attempt = coordinator.table.findAttempt(holder.attempt());
      if (attempt == null || !attempt.isExecuting()) {
        continue;
      }
      PathMember member =
          new PathMember(
              new Contender(holder.attempt(), attempt.transaction.getDeadlockAgeTimeMs()),
              loop.nodeId(),
              attempt.getRequestNumber(),
              holder.blockedWaiterCount());
      for (int index = 0; index < attempt.participants.count(); index++) {
        if (attempt.participants.hasFlag(index, Enlistments.AWAITED)) {
          ShardId participant = ShardId.fromCode(attempt.participants.getShardCode(index));
          batches.computeIfAbsent(participant, _ -> new ArrayList<>()).add(member);
        }
      }
    }
    batches.forEach(
        (participant, members) -> {
          int nodeId = router.getLeaderNodeId(Endpoint.PARTICIPANT, participant);
          if (nodeId != ShardRouter.NO_LEADER) {
            loop.send(
                nodeId,
                Endpoint.DEADLOCK_PROBES.getAddress(participant),
                new WaiterProbe(probe.probeId(), probe.path(), members));
          }
        });
  }

  private void confirmCycle(Cycle cycle) {
    List<PathMember> members = new ArrayList<>(cycle.members());
    // R87: a member that has ended or advanced since the probe passed it has broken the cycle.
    if (members.stream().anyMatch(member -> isLocal(member) && !isStillExecuting(member))) {
      return;
    }
    for (PathMember member : members) {
      if (isLocal(member) && getTransaction(member) instanceof OneShotTransaction oneShot) {
        oneShot.onCycleFound();
      }
    }
    PathMember victim =
        cycle.hasVictim() ? members.getLast() : victimSelector.selectVictim(members, loop.nowMs());
    members.removeIf(member -> isLocal(member) || member.equals(victim));
    if (members.isEmpty() && isLocal(victim)) {
      getTransaction(victim)
          .onRefused(new TransactionError(ErrorCode.DEADLOCK, cycle.description()));
    } else {
      members.add(victim);
      new Cycle(members, true, cycle.description()).sendToFirstMember(loop);
    }
  }

  private Transaction getTransaction(PathMember member) {
    return requireNonNull(coordinator.table.findAttempt(member.attempt())).transaction;
  }

  private boolean isLocal(PathMember member) {
    return member.attempt().coordinatorShard() == coordinator.shardIndex;
  }

  private boolean isStillExecuting(PathMember member) {
    Attempt attempt = coordinator.table.findAttempt(member.attempt());
    return attempt != null
        && attempt.isExecuting()
        && attempt.getRequestNumber() == member.requestNumber();
  }
}
