package io.twofold.transaction.lock;

import io.twofold.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** Reports a lock table's conflicts for deadlock detection, for as long as it has any. */
final class ConflictReporter {
  /** Most waits end sooner, and are never reported. */
  private static final long MIN_WAIT_MS = 2;

  private static final long MIN_REPORT_INTERVAL_MS = 2;
  private static final long MAX_REPORT_INTERVAL_MS = 200;

  /** Reports become rarer as they grow, so that long queues cannot take over the loop. */
  private static final int REPORTED_CONTENDERS_PER_MS = 50;

  private static final int REPORTED_LOCKS_PER_MS = 5;

  private final EventLoop loop;
  private final WaitScheduler waits;
  private final Consumer<List<Conflict>> listener;
  private boolean isReportScheduled;

  ConflictReporter(EventLoop loop, WaitScheduler waits, Consumer<List<Conflict>> listener) {
    this.loop = loop;
    this.waits = waits;
    this.listener = listener;
  }

  /** Called when a key gets its first waiter. */
  void onContention() {
    scheduleReport(MIN_REPORT_INTERVAL_MS);
  }

  private void scheduleReport(long intervalMs) {
    if (!isReportScheduled) {
      isReportScheduled = true;
      loop.schedule(
          intervalMs - Math.floorMod(loop.nowMs(), MIN_REPORT_INTERVAL_MS), this::reportConflicts);
    }
  }

  private void reportConflicts() {
    isReportScheduled = false;
    waits.preemptHolders();
    List<Conflict> conflicts = waits.listConflicts(MIN_WAIT_MS);
    listener.accept(conflicts);
    int lockCount = waits.contendedLocks.size();
    if (lockCount > 0) {
      scheduleReport(
          Math.clamp(
              lockCount / REPORTED_LOCKS_PER_MS
                  + Conflict.countContenders(conflicts) / REPORTED_CONTENDERS_PER_MS,
              MIN_REPORT_INTERVAL_MS,
              MAX_REPORT_INTERVAL_MS));
    }
  }
}
