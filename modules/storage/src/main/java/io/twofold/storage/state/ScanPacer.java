package io.twofold.storage.state;

import java.util.function.Supplier;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spaces the pages of a node's background scans, so that together they use about half a core
 * however many shards scan, and an eighth while the node has a backlog. Thread-safe.
 */
final class ScanPacer {
  private static final long FILTER_PAGE_INTERVAL_MS = 5;
  private static final long CACHE_PAGE_INTERVAL_MS = 1;
  private static final int BACKLOG_FACTOR = 4;

  private final AtomicLong nextPageMs = new AtomicLong(Long.MIN_VALUE);
  private final Supplier<Pressure> pressure;

  ScanPacer(Supplier<Pressure> pressure) {
    this.pressure = pressure;
  }

  /** Returns the delay in milliseconds before a page of a filter's scan. */
  long reserveFilterPage(long nowMs) {
    return reservePage(nowMs, FILTER_PAGE_INTERVAL_MS);
  }

  /** Returns the delay in milliseconds before a page that fills a follower's cache. */
  long reserveCachePage(long nowMs) {
    return reservePage(nowMs, CACHE_PAGE_INTERVAL_MS);
  }

  private long reservePage(long nowMs, long intervalMs) {
    long durationMs = intervalMs * (pressure.get() == Pressure.NONE ? 1 : BACKLOG_FACTOR);
    return nextPageMs.updateAndGet(nextMs -> Math.max(nextMs, nowMs) + durationMs) - nowMs;
  }
}
