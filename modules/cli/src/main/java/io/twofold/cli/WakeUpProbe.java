package io.twofold.cli;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that only sleeps, and measures how late it wakes. That shows steal, run queues and
 * pauses of the process, but not the backlog of the node's own event loops.
 */
final class WakeUpProbe {
  private static final long INTERVAL_NS = 10_000_000;

  private final AtomicLong maxDelayNs = new AtomicLong();

  private WakeUpProbe() {}

  /** Starts a probe that runs for as long as the process does. */
  static WakeUpProbe start() {
    WakeUpProbe probe = new WakeUpProbe();
    Thread.ofPlatform().daemon().name("wake-up-probe").start(probe::measureDelays);
    return probe;
  }

  /** Returns the longest delay since the last call. */
  double pollMaxDelayMs() {
    return maxDelayNs.getAndSet(0) / 1e6;
  }

  private void measureDelays() {
    while (true) {
      long dueNs = System.nanoTime() + INTERVAL_NS;
      LockSupport.parkNanos(INTERVAL_NS);
      maxDelayNs.accumulateAndGet(System.nanoTime() - dueNs, Math::max);
    }
  }
}
