package io.twofold.coordinator.gateway;

import io.twofold.api.TickSchedule;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/**
 * Holds one-shot transactions until the next tick of a {@link TickSchedule}. Thread-safe.
 *
 * <p>Calls for other nodes leave at the tick. If those nodes forward calls too, this node's leaders
 * start a moment later, so that they get the calls of all gateways as one list.
 */
final class TickGate {
  /** Lower than a client's rate, since a gateway sees only its share of the cluster's traffic. */
  private static final InternalLimit RATE_PER_PERIOD_MS =
      new InternalLimit("tick_rate_per_period_ms", TickSchedule.RATE_PER_PERIOD_MS / 3, 1);

  /** This many transactions need no further ones to share their fixed costs. */
  private static final InternalLimit MAX_HELD_COUNT = new InternalLimit("tick_held_count", 1024, 2);

  /** Covers the transit of forwarded calls, and the resolution of two nodes' timers. */
  private static final int GATHERING_MS = 2;

  private final EventLoop loop;
  private final TickSchedule schedule;
  private final int maxPeriodMs;

  // The remaining fields are guarded by this.
  private final CallBatch heldCalls = new CallBatch();
  private boolean isTickScheduled;

  /** The calls for this node's leaders that await the end of a gathering. */
  private final CallBatch gatheredCalls = new CallBatch();

  private boolean isGathering;

  /** From this time a forwarded call waits for the scheduled tick. */
  private long earlyArrivalMs = Long.MAX_VALUE;

  private boolean hasForwardedArrivals;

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
      loop.execute(() -> scheduleTick(periodMs));
    }
  }

  /** Holds a forwarded one-shot transaction that arrives near a tick, or returns false. */
  synchronized boolean tryGather(LocalLeader leader, RoutedCall call) {
    hasForwardedArrivals = true;
    boolean isNearTick = isGathering || loop.readClockMs() >= earlyArrivalMs;
    if (!isNearTick || gatheredCalls.size() >= loop.getLimit(MAX_HELD_COUNT)) {
      return false;
    }
    gatheredCalls.add(leader, call);
    return true;
  }

  /** Returns whether the caller must schedule the next tick. */
  private synchronized boolean hold(CallBatch batch) {
    batch.moveTo(heldCalls, _ -> true);
    if (heldCalls.size() >= loop.getLimit(MAX_HELD_COUNT)) {
      heldCalls.submit();
    }
    boolean isFirst = !isTickScheduled;
    isTickScheduled = true;
    return isFirst;
  }

  private synchronized void scheduleTick(int periodMs) {
    long delayMs = TickSchedule.computeDelay(loop.wallClockMs(), periodMs);
    // With a short period, a gathering would leave the leaders no idle time to gain.
    boolean mayGather = periodMs > 2 * GATHERING_MS;
    earlyArrivalMs = mayGather ? loop.nowMs() + delayMs - GATHERING_MS : Long.MAX_VALUE;
    loop.schedule(delayMs, () -> onTick(mayGather));
  }

  private synchronized void onTick(boolean mayGather) {
    isTickScheduled = false;
    earlyArrivalMs = Long.MAX_VALUE;
    if (mayGather && hasForwardedArrivals) {
      heldCalls.moveTo(gatheredCalls, destination -> destination instanceof LocalLeader);
      isGathering = true;
      loop.schedule(GATHERING_MS, this::endGathering);
    }
    hasForwardedArrivals = false;
    heldCalls.submit();
  }

  private synchronized void endGathering() {
    isGathering = false;
    gatheredCalls.submit();
  }
}
