package io.twofold.runtime.system;

import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs the event loops assigned to it in turn. It parks when they have no work, and
 * between iterations while its {@link Pacer} says so.
 */
sealed class LoopThread permits NetworkThread {
  private static final long ORIGIN_NS = System.nanoTime();

  /** The kernel's timer slack. A shorter pause would take as long. */
  private static final long MIN_PAUSE_NS = 50_000;

  private static final long LONG_ITERATION_NS = 1_000_000;
  private static final long MAX_IDLE_NS = TimeUnit.MINUTES.toNanos(1);

  final Thread thread;
  final Pacer pacer;
  private final List<SystemEventLoop> loops;
  private final long maxIntervalNs;
  private final AtomicBoolean idle = new AtomicBoolean();
  private volatile boolean stopped;

  /** {@code loops} are all of the node's loops, and are complete when the thread starts. */
  LoopThread(List<SystemEventLoop> loops, Pacer pacer, long maxIntervalNs, ThreadFactory threads) {
    this.pacer = pacer;
    this.loops = loops;
    this.maxIntervalNs = maxIntervalNs;
    this.thread = threads.newThread(this::run);
  }

  /** Returns the monotonic time of all loops and their threads. */
  static long readClockNs() {
    return System.nanoTime() - ORIGIN_NS;
  }

  /** Wakes the thread if it has run out of work, but not if it is only pacing itself. */
  final void wakeUp() {
    if (idle.get() && idle.compareAndSet(true, false)) {
      unblock();
    }
  }

  final void stop() {
    stopped = true;
    unblock();
  }

  void run() {
    while (!stopped) {
      long startNs = readClockNs();
      runIteration();
      long endNs = readClockNs();
      pacer.recordIteration(endNs - startNs, endNs);
      long pauseNs = computeNextStartNs(startNs) - endNs;
      if (pauseNs > MIN_PAUSE_NS) {
        LockSupport.parkNanos(pauseNs);
      } else if (endNs - startNs > LONG_ITERATION_NS) {
        // The kernel moves a thread off a shared core only when it wakes (journal/threads.md).
        LockSupport.parkNanos(1);
      } else {
        awaitWork();
      }
    }
  }

  void runIteration() {
    for (SystemEventLoop loop : loops) {
      if (loop.isOwnedBy(this) && !stopped) {
        loop.runIteration();
      }
    }
  }

  /** Returns the earliest start of the iteration after the one that started at {@code startNs}. */
  long computeNextStartNs(long startNs) {
    return startNs + (long) (pacer.getPace() * maxIntervalNs);
  }

  /** Returns the time at which this thread has work, which is in the past if it has some now. */
  long findNextWorkNs() {
    long nextWorkNs = Long.MAX_VALUE;
    for (SystemEventLoop loop : loops) {
      if (loop.isOwnedBy(this)) {
        nextWorkNs = Math.min(nextWorkNs, loop.findNextWorkNs());
      }
    }
    return nextWorkNs;
  }

  /** Waits for {@link #unblock}, or for at most {@code timeoutNs}. */
  void block(long timeoutNs) {
    LockSupport.parkNanos(timeoutNs);
  }

  void unblock() {
    LockSupport.unpark(thread);
  }

  private void awaitWork() {
    // Whoever adds work after this write sees the flag, and earlier work is found below.
    idle.set(true);
    long timeoutNs = findNextWorkNs() - readClockNs();
    if (timeoutNs > 0 && !stopped) {
      block(Math.min(timeoutNs, MAX_IDLE_NS));
    }
    idle.set(false);
  }
}
