package io.twofold.storage.state;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Spaces the pages of a node's background scans, so that their cost does not grow with the number
 * of shards that scan. Followers' scans use about a quarter of a core. Thread-safe.
 */
final class ScanPacer {
  private static final int BACKLOG_FACTOR = 4;
  private static final int SLOW_NODE_FACTOR = 16;

  /** What a page is for, and its interval. A leader's filter saves disk reads at once. */
  enum Purpose {
    LEADER_FILTER(5),
    FOLLOWER_FILTER(25),
    FOLLOWER_CACHE(2);

    private final long intervalMs;

    Purpose(long intervalMs) {
      this.intervalMs = intervalMs;
    }
  }

  private final AtomicLong nextLeaderPageMs = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong nextFollowerPageMs = new AtomicLong(Long.MIN_VALUE);
  private final Supplier<Pressure> pressure;

  ScanPacer(Supplier<Pressure> pressure) {
    this.pressure = pressure;
  }

  /** Returns the delay in milliseconds before the next page. */
  long reservePage(Purpose purpose, long nowMs) {
    long durationMs =
        purpose.intervalMs
            * switch (pressure.get()) {
              case NONE -> 1;
              case BUSY, TAKEOVER -> BACKLOG_FACTOR;
              case SLOW -> SLOW_NODE_FACTOR;
            };
    AtomicLong nextPageMs =
        purpose == Purpose.LEADER_FILTER ? nextLeaderPageMs : nextFollowerPageMs;
    return nextPageMs.updateAndGet(nextMs -> Math.max(nextMs, nowMs) + durationMs) - nowMs;
  }
}
