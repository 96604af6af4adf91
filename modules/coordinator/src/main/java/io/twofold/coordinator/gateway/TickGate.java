package io.twofold.coordinator.gateway;

import io.twofold.api.TickSchedule;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/** Holds one-shot transactions until the next tick of a {@link TickSchedule}. Thread-safe. */
final class TickGate {
  private static final InternalLimit RATE_PER_PERIOD_MS =
      new InternalLimit("tick_rate_per_period_ms", TickSchedule.RATE_PER_PERIOD_MS, 1);

  /** This many transactions need no further ones to share their fixed costs. */
  private static final InternalLimit MAX_HELD_COUNT = new InternalLimit("tick_held_count", 1024, 2);

  private final EventLoop loop;
  private final TickSchedule schedule;
  private final int maxPeriodMs;

  /** Both are guarded by {@code this}. */
  private final CallBatch heldCalls = new CallBatch();

  private boolean isTickScheduled;

  TickGate(EventLoop loop, int maxPeriodMs) {
    this.loop = loop;
    this.maxPeriodMs = maxPeriodMs;
    this.schedule =
        new TickSchedule(loop.getLimit(RATE_PER_PERIOD_MS), maxPeriodMs, loop.readClockMs());
  }

  int getMaxPeriodMs() {
    return maxPeriodMs;
  }

  void recordStep() {
    schedule.recordStep();
  }

  /** Empties {@code batch}, whose calls start now or at the next tick. */
  void submit(CallBatch batch) {
    int periodMs =
        batch.size() == 0 ? 0 : schedule.recordTransactions(batch.size(), loop.readClockMs());
    if (periodMs == 0) {
      batch.submit();
    } else if (hold(batch)) {
      loop.execute(
          () ->
              loop.schedule(TickSchedule.computeDelay(loop.wallClockMs(), periodMs), this::onTick));
    }
  }

  /** Returns whether the caller must schedule the next tick. */
  private synchronized boolean hold(CallBatch batch) {
    batch.moveTo(heldCalls);
    if (heldCalls.size() >= loop.getLimit(MAX_HELD_COUNT)) {
      heldCalls.submit();
    }
    boolean isFirst = !isTickScheduled;
    isTickScheduled = true;
    return isFirst;
  }

  private synchronized void onTick() {
    isTickScheduled = false;
    heldCalls.submit();
  }
}
