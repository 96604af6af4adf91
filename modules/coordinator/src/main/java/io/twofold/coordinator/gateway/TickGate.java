package io.twofold.coordinator.gateway;

import io.twofold.api.TickSchedule;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/** Holds one-shot transactions until the next tick of a {@link TickSchedule}. Thread-safe. */
final class TickGate {
  /** Lower than a client's rate, since a gateway sees only its share of the cluster's traffic. */
  private static final InternalLimit RATE_PER_PERIOD_MS =
      new InternalLimit("tick_rate_per_period_ms", TickSchedule.RATE_PER_PERIOD_MS / 3, 1);

  /** This many transactions need no further ones to share their fixed costs. */
  private static final InternalLimit MAX_HELD_COUNT = new InternalLimit("tick_held_count", 1024, 2);

  private static final int RECENT_TICK_MS = 200;

  private final EventLoop loop;
  private final TickSchedule schedule;
  private final int maxPeriodMs;
  private volatile long lastTickMs = Long.MIN_VALUE;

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

  /** Returns whether transactions have lately started in bursts, whoever has held them. */
  boolean hasRecentTick(long nowMs) {
    return maxPeriodMs > 1 && nowMs < lastTickMs + RECENT_TICK_MS;
  }

  /** Starts the calls of {@code batch}, which their sender has collected. */
  void submitBurst(CallBatch batch) {
    if (batch.size() > 0) {
      lastTickMs = loop.readClockMs();
      batch.submit();
    }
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
    submitBurst(heldCalls);
  }
}
