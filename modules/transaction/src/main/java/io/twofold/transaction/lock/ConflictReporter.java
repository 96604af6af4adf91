package io.twofold.transaction.lock;

import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Reports the changes in a lock table's conflicts, after a delay that most waits do not outlast.
 * The delay grows with the recent reports, so that a backlog cannot have them take over the loop.
 */
final class ConflictReporter {
  private static final long MIN_DELAY_MS = 2;
  private static final long MAX_DELAY_MS = 100;
  private static final double DELAY_MS_PER_CONFLICT = 0.4;
  private static final double DELAY_MS_PER_CONTENDER = 0.02;
  private static final double DELAY_DECAY_TIME_MS = 100;

  private final EventLoop loop;
  private final ConflictListener listener;
  private List<WaitQueue> changedQueues = new ArrayList<>();
  private double delayMs;
  private long decayTimeMs;

  ConflictReporter(EventLoop loop, ConflictListener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /** Called when the holders or waiters of a contended key change. */
  void onChanged(WaitQueue queue) {
    if (queue.isChanged || (queue.blockingWaiters.isEmpty() && queue.conflicts.isEmpty())) {
      return;
    }
    if (changedQueues.isEmpty()) {
      loop.schedule(
          computeDelayMs() - Math.floorMod(loop.nowMs(), MIN_DELAY_MS), this::reportChanges);
    }
    queue.isChanged = true;
    changedQueues.add(queue);
  }

  /** Tells the listener that the reported conflicts still exist. */
  void refresh() {
    listener.onConflicts(List.of(), List.of());
  }

  private void reportChanges() {
    List<WaitQueue> queues = changedQueues;
    changedQueues = new ArrayList<>();
    List<Conflict> removed = new ArrayList<>();
    List<Conflict> added = new ArrayList<>();
    long latestStartTimeMs = loop.nowMs() - computeDelayMs();
    for (WaitQueue queue : queues) {
      List<Conflict> conflicts = queue.listConflicts(latestStartTimeMs);
      if (!conflicts.equals(queue.conflicts)) {
        removed.addAll(queue.conflicts);
        added.addAll(conflicts);
        queue.conflicts = conflicts;
      }
    }
    delayMs +=
        DELAY_MS_PER_CONFLICT * added.size()
            + DELAY_MS_PER_CONTENDER * Conflict.countContenders(added);
    for (WaitQueue queue : queues) {
      queue.isChanged = false;
      if (!queue.blockingWaiters.isEmpty()
          && queue.blockingWaiters.getLast().startTimeMs > latestStartTimeMs) {
        onChanged(queue);
      }
    }
    listener.onConflicts(removed, added);
  }

  private long computeDelayMs() {
    delayMs *= StrictMath.exp((decayTimeMs - loop.nowMs()) / DELAY_DECAY_TIME_MS);
    decayTimeMs = loop.nowMs();
    return Math.clamp((long) delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
  }
}
