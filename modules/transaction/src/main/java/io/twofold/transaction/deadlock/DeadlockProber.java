package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.deadlock.DeadlockMessage.Cycle;
import io.twofold.transaction.deadlock.DeadlockMessage.Holder;
import io.twofold.transaction.deadlock.DeadlockMessage.HolderProbe;
import io.twofold.transaction.lock.Blocker;
import io.twofold.transaction.lock.LockOwner;
import io.twofold.transaction.lock.LockWait;
import io.twofold.transaction.lock.ProbeStarter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A participant's side of deadlock detection. It starts probes at the holders of contended keys,
 * and passes a probe from a waiter to the holders of the awaited key. A holder that is already on
 * the probe's path closes a cycle.
 *
 * <p>A waiter has no edge to the waiters ahead of it. They wait for the same holders, and each
 * grant starts a new probe. So the length of a queue adds no message.
 */
public final class DeadlockProber implements ProbeStarter {

  private record Destination(int nodeId, ShardId coordinator) {}

  private final EventLoop loop;
  private final ShardRouter router;
  private final Function<AttemptId, @Nullable LockOwner> ownerLookup;
  private final ProbeVisits visits;

  public DeadlockProber(
      EventLoop loop, ShardRouter router, Function<AttemptId, @Nullable LockOwner> ownerLookup) {
    this.loop = loop;
    this.router = router;
    this.visits = new ProbeVisits(loop);
    this.ownerLookup = ownerLookup;
  }

  /** Receives the probes for {@code participant}, whose waits {@code waitLookup} finds. */
  public void serve(ShardId participant, Function<LockOwner, @Nullable LockWait> waitLookup) {
    loop.register(
        Endpoint.DEADLOCK_PROBES.getAddress(participant),
        (_, reader) -> {
          WaiterProbe probe = WaiterProbe.decode(reader);
          for (PathMember candidate : probe.candidates()) {
            LockOwner owner = ownerLookup.apply(candidate.attempt());
            LockWait wait = owner == null ? null : waitLookup.apply(owner);
            if (wait != null) {
              followWait(
                  probe.probeId(), probe.path().appendWait(candidate, wait.describeKey()), wait);
            }
          }
        });
  }

  /** A path that starts with the waiter closes its cycle two hops earlier than an empty one. */
  @Override
  public void startProbe(@Nullable LockWait wait, List<Blocker> blockers) {
    WaitPath path = WaitPath.EMPTY;
    if (wait != null) {
      LockOwner owner = wait.getOwner();
      PathMember waiter =
          new PathMember(
              owner.getContender(),
              owner.getCoordinatorNodeId(),
              owner.getLatestRequestNumber(),
              0);
      path = path.appendWait(waiter, wait.describeKey());
    }
    sendProbe(loop.random().nextLong(), path, blockers);
  }

  /** Handles a probe whose {@code path} ends with {@code wait}. */
  private void followWait(long probeId, WaitPath path, LockWait wait) {
    List<PathMember> members = path.members();
    boolean isInCycle = false;
    for (int index = members.size() - 2; index >= 0 && !isInCycle; index--) {
      LockOwner owner = ownerLookup.apply(members.get(index).attempt());
      if (owner != null && wait.isBlockedBy(owner)) {
        reportCycle(path.getSuffix(members.size() - index), wait.countBlockedWaiters(owner));
        isInCycle = true;
      }
    }
    if (!isInCycle && WaitDepthLimit.tryPreemptLastMember(path, wait, loop)) {
      return;
    }
    if (path.isExtensible() && visits.tryAddVisit(probeId, wait.getQueueNumber(), members.size())) {
      sendProbe(probeId, path, wait.listBlockers());
    }
  }

  /** Sends one message to each coordinator of the {@code blockers} that are not on {@code path}. */
  private void sendProbe(long probeId, WaitPath path, List<Blocker> blockers) {
    Map<Destination, List<Holder>> batches = new LinkedHashMap<>();
    for (Blocker blocker : blockers) {
      if (path.members().stream().noneMatch(member -> member.attempt().equals(blocker.attempt()))) {
        batches
            .computeIfAbsent(findDestination(blocker), _ -> new ArrayList<>())
            .add(new Holder(blocker.attempt(), blocker.blockedWaiterCount()));
      }
    }
    batches.forEach(
        (destination, holders) -> {
          if (destination.nodeId() != ShardRouter.NO_LEADER) {
            loop.send(
                destination.nodeId(),
                Endpoint.DEADLOCK_PROBES.getAddress(destination.coordinator()),
                new HolderProbe(probeId, path, holders));
          }
        });
  }

  /** Prefers the sender of the blocker's request, because the router lags behind an election. */
  private Destination findDestination(Blocker blocker) {
    ShardId coordinator = blocker.attempt().getCoordinator();
    return new Destination(
        blocker.coordinatorNodeId() != ShardRouter.NO_LEADER
            ? blocker.coordinatorNodeId()
            : router.getLeaderNodeId(Endpoint.COORDINATOR, coordinator),
        coordinator);
  }

  /** Sorts the members by age, so that all reports of one cycle reach the same coordinator. */
  private void reportCycle(WaitPath cycle, int firstMemberWaiterCount) {
    List<PathMember> members = new ArrayList<>(cycle.members());
    members.set(0, members.getFirst().withBlockedWaiterCount(firstMemberWaiterCount));
    members.sort(Comparator.comparing(PathMember::contender));
    String description =
        "deadlock of "
            + members.size()
            + " transactions on "
            + String.join(" and ", cycle.keyDescriptions());
    new Cycle(members, false, description).sendToFirstMember(loop);
  }
}
