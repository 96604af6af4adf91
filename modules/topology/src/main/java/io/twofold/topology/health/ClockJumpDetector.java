package io.twofold.topology.health;

import org.jspecify.annotations.Nullable;

/** Compares the cluster's clock with this node's monotonic time. Thread-safe. */
public final class ClockJumpDetector {
  /** A jump that lasts this long counts as the correction of a wrong clock. */
  public static final long CONFIRMATION_MS = 600_000;

  /** Exceeds the age of heartbeats, and the difference of clocks that are right. */
  private static final long TOLERANCE_MS = 10_000;

  /** The cluster's time less the monotonic time, by the last reading that was confirmed. */
  private long confirmedOffsetMs;

  /** The same by the last reading, or null before the first. */
  private @Nullable Long lastOffsetMs;

  private long lastJumpAtMs;

  /** Follows {@link #confirmedOffsetMs} upward by one second each second. */
  private long slewedOffsetMs;

  private long slewedAtMs;

  /**
   * Returns by how much the last reading is ahead of a clock that catches up with each jump by one
   * second each second, or 0.
   */
  public synchronized long getUnslewedMs() {
    long unslewedMs = lastOffsetMs == null ? 0 : lastOffsetMs - slewedOffsetMs;
    return unslewedMs > TOLERANCE_MS ? unslewedMs : 0;
  }

  /** Takes a reading, and returns by how much an unconfirmed jump has put it ahead, or 0. */
  public synchronized long measureJumpMs(long clusterTimeMs, long nowMs) {
    long offsetMs = clusterTimeMs - nowMs;
    if (lastOffsetMs == null) {
      confirmedOffsetMs = offsetMs;
      slewedOffsetMs = offsetMs;
    } else if (Math.abs(offsetMs - lastOffsetMs) > TOLERANCE_MS) {
      lastJumpAtMs = nowMs;
    }
    lastOffsetMs = offsetMs;
    if (Math.abs(offsetMs - confirmedOffsetMs) <= TOLERANCE_MS
        || nowMs - lastJumpAtMs >= CONFIRMATION_MS) {
      confirmedOffsetMs = offsetMs;
    }
    slewedOffsetMs = Math.min(confirmedOffsetMs, slewedOffsetMs + Math.max(0, nowMs - slewedAtMs));
    slewedAtMs = nowMs;
    return Math.max(0, offsetMs - confirmedOffsetMs);
  }
}
