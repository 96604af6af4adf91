package io.twofold.raft.log;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Measures the time from a write to the log until its sync, the writer's wake-up included. At most
 * one step of the writer runs, and one is queued. Thread-safe.
 */
public final class SyncLatency {
  private static final long NONE = Long.MAX_VALUE;

  private final LongSupplier clockMs;
  private final AtomicLong maxMs = new AtomicLong();
  private volatile long queuedSinceMs = NONE;
  private volatile long runningSinceMs = NONE;

  SyncLatency(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Returns the longest latency of the steps that have ended since the last call. */
  public long pollMaxMs() {
    return maxMs.getAndSet(0);
  }

  /** Returns the age of the oldest step that has not ended, or 0. */
  public long measurePendingMs() {
    long sinceMs = Math.min(queuedSinceMs, runningSinceMs);
    return sinceMs == NONE ? 0 : clockMs.getAsLong() - sinceMs;
  }

  void onStepQueued() {
    queuedSinceMs = clockMs.getAsLong();
  }

  void onStepStarted() {
    runningSinceMs = queuedSinceMs;
    queuedSinceMs = NONE;
  }

  void onStepEnded() {
    maxMs.accumulateAndGet(clockMs.getAsLong() - runningSinceMs, Math::max);
    runningSinceMs = NONE;
  }
}
