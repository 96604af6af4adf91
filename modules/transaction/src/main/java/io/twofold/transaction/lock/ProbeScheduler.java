package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts a deadlock probe for each contended key that has changed, after a delay that most waits do
 * not outlast. The delay grows with the recent probes, which bounds their share of the loop's time.
 */
final class ProbeScheduler {
  private static final long MIN_DELAY_MS = 2;
  private static final long MAX_DELAY_MS = 100;
  private static final double DELAY_MS_PER_PROBE = 0.05;
  private static final double DELAY_MS_PER_HOLDER = 0.005;
  private static final double DELAY_DECAY_TIME_MS = 100;

  /** A probe may be lost, so it repeats. The interval doubles while the key does not change. */
  private static final long MIN_REPEAT_INTERVAL_MS = 50;

  private static final long MAX_REPEAT_INTERVAL_MS = 400;

  /** The blocked waiters of an owner with more holds are counted once in {@link #MIN_DELAY_MS}. */
  private static final int MAX_UNCACHED_HOLD_COUNT = 16;

  private final EventLoop loop;
  private final Collection<Lock> contendedLocks;
  private final ProbeStarter probeStarter;
  private final Map<LockOwner, Integer> cachedWaiterCounts = new HashMap<>();
  private List<WaitQueue> scheduledQueues = new ArrayList<>();
  private double delayMs;
  private long decayTimeMs;

  ProbeScheduler(EventLoop loop, Collection<Lock> contendedLocks, ProbeStarter probeStarter) {
    this.loop = loop;
    this.contendedLocks = contendedLocks;
    this.probeStarter = probeStarter;
  }

  /** Called when the holders or waiters of a contended key change. */
  void onChanged(WaitQueue queue) {
    queue.probeIntervalMs = MIN_REPEAT_INTERVAL_MS;
    scheduleProbe(queue);
  }

  /**
   * Probes without delay for a waiter that has the locks of earlier steps, unless the recent probes
   * are many. It is far more likely to close a cycle than a one-shot transaction.
   */
  void onWaiterAdded(WaitQueue queue, Waiter waiter) {
    if (waiter.owner.getLatestRequestNumber() <= 1 || computeDelayMs() > MIN_DELAY_MS) {
      onChanged(queue);
      return;
    }
    queue.probeIntervalMs = MIN_REPEAT_INTERVAL_MS;
    if (queue.blockingWaiters.size() == 1) {
      queue.probeTimeMs = loop.nowMs();
    }
    LockWait wait = new LockWait(waiter, this);
    startProbe(wait, wait.listBlockers());
  }

  void repeatDueProbes() {
    for (Lock lock : contendedLocks) {
      WaitQueue queue = requireNonNull(lock.queue);
      if (!queue.isProbeScheduled && loop.nowMs() - queue.probeTimeMs >= queue.probeIntervalMs) {
        queue.probeIntervalMs = Math.min(2 * queue.probeIntervalMs, MAX_REPEAT_INTERVAL_MS);
        scheduleProbe(queue);
      }
    }
  }

  List<Blocker> listBlockers(Lock lock, @Nullable LockOwner excludedOwner) {
    List<Blocker> blockers = new ArrayList<>();
    for (Hold hold = lock.oldestHold; hold != null; hold = hold.nextHolder) {
      LockOwner owner = hold.owner;
      if (!owner.equals(excludedOwner)) {
        blockers.add(
            new Blocker(
                owner.getContender().attempt(),
                owner.getCoordinatorNodeId(),
                countBlockedWaiters(owner)));
      }
    }
    return blockers;
  }

  private void scheduleProbe(WaitQueue queue) {
    if (queue.isProbeScheduled || queue.blockingWaiters.isEmpty()) {
      return;
    }
    if (scheduledQueues.isEmpty()) {
      loop.schedule(
          computeDelayMs() - Math.floorMod(loop.nowMs(), MIN_DELAY_MS), this::startProbes);
    }
    queue.isProbeScheduled = true;
    scheduledQueues.add(queue);
  }

  private void startProbes() {
    List<WaitQueue> queues = scheduledQueues;
    scheduledQueues = new ArrayList<>();
    long latestStartTimeMs = loop.nowMs() - computeDelayMs();
    // Keys with the same holders, such as those of one wide reader, share a probe.
    Set<List<Blocker>> probes = new LinkedHashSet<>();
    for (WaitQueue queue : queues) {
      queue.isProbeScheduled = false;
      if (!queue.blockingWaiters.isEmpty()
          && queue.blockingWaiters.getFirst().startTimeMs <= latestStartTimeMs) {
        queue.probeTimeMs = loop.nowMs();
        probes.add(listBlockers(queue.lock, null));
      } else {
        scheduleProbe(queue);
      }
    }
    probes.forEach(blockers -> startProbe(null, blockers));
  }

  private void startProbe(@Nullable LockWait wait, List<Blocker> blockers) {
    delayMs += DELAY_MS_PER_PROBE + DELAY_MS_PER_HOLDER * blockers.size();
    probeStarter.startProbe(wait, blockers);
  }

  private long computeDelayMs() {
    delayMs *= StrictMath.exp((decayTimeMs - loop.nowMs()) / DELAY_DECAY_TIME_MS);
    decayTimeMs = loop.nowMs();
    return Math.clamp((long) delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
  }

  int countBlockedWaiters(LockOwner owner) {
    if (owner.getHoldCount() <= MAX_UNCACHED_HOLD_COUNT) {
      return sumBlockingWaiters(owner);
    }
    if (cachedWaiterCounts.isEmpty()) {
      loop.schedule(MIN_DELAY_MS, cachedWaiterCounts::clear);
    }
    return cachedWaiterCounts.computeIfAbsent(owner, this::sumBlockingWaiters);
  }

  /** Iterates over the holds of {@code owner} or over the contended locks, whichever are fewer. */
  private int sumBlockingWaiters(LockOwner owner) {
    if (owner.getHoldCount() > contendedLocks.size()) {
      return contendedLocks.stream()
          .filter(lock -> lock.findHold(owner) != null)
          .mapToInt(ProbeScheduler::countBlockingWaiters)
          .sum();
    }
    int waiterCount = 0;
    for (Hold hold = owner.getFirstHold(); hold != null; hold = hold.next) {
      waiterCount += countBlockingWaiters(hold.lock);
    }
    return waiterCount;
  }

  private static int countBlockingWaiters(Lock lock) {
    return lock.queue == null ? 0 : lock.queue.blockingWaiters.size();
  }
}
