package io.twofold.replication.external;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard flushes. A flush costs the database as much as dozens of writes in it, so
 * the delay grows with the rate of writes.
 */
final class FlushTimer {
  static final long MAX_DELAY_MS = 1_000;

  /** Reaches {@link #MAX_DELAY_MS} at 100 writes a second. */
  private static final long DELAY_MS_PER_RECENT_WRITE = 10;

  private static final long RATE_WINDOW_MS = 1_000;

  private final EventLoop loop;
  private final long minDelayMs;
  private final Runnable flush;
  private @Nullable Cancellable timer;
  private long deadlineMs;
  private long windowIndex;
  private int windowWriteCount;
  private int previousWindowWriteCount;

  FlushTimer(EventLoop loop, long minDelayMs, Runnable flush) {
    this.loop = loop;
    this.minDelayMs = minDelayMs;
    this.flush = flush;
  }

  void recordWrite() {
    advanceWindow();
    windowWriteCount++;
    scheduleByLoad();
  }

  void scheduleByLoad() {
    if (timer == null) {
      advanceWindow();
      scheduleWithin(
          Math.clamp(
              previousWindowWriteCount * DELAY_MS_PER_RECENT_WRITE, minDelayMs, MAX_DELAY_MS));
    }
  }

  void scheduleWithin(long delayMs) {
    if (timer == null || loop.nowMs() + delayMs < deadlineMs) {
      cancel();
      deadlineMs = loop.nowMs() + delayMs;
      timer = loop.schedule(delayMs, flush);
    }
  }

  /** Must precede each flush, whatever has started it. */
  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void advanceWindow() {
    long index = loop.nowMs() / RATE_WINDOW_MS;
    if (index != windowIndex) {
      previousWindowWriteCount = index == windowIndex + 1 ? windowWriteCount : 0;
      windowWriteCount = 0;
      windowIndex = index;
    }
  }
}
