package io.twofold.node.expiry;

import io.twofold.runtime.EventLoop;

/**
 * A shard's bounds of the Unix time: an upper one for write times (R82), and a lower one for
 * cutoffs (R83).
 *
 * <p>The medians of the nodes' clocks exclude a wrong minority. While the shard has a policy, a
 * <em>slewed time</em> also follows them at no more than twice and no less than half the rate of
 * monotonic time. So a wrong majority moves a deletion forward by at most the duration of its
 * error.
 */
final class ExpiryClock {
  private static final long MEDIAN_REFRESH_INTERVAL_MS = 100;

  /** The local clock may lead a median by this much only because heartbeats are old. */
  private static final long MAX_HEARTBEAT_AGE_MS = 3_000;

  /** The most that one step falls behind monotonic time. The medians are stale after a long one. */
  private static final long MAX_STEP_LAG_MS = 50;

  private final EventLoop loop;
  private final ClockMedians medians;

  /** The slewed time at {@link #slewedAtMs} of monotonic time, or 0 without a policy. */
  private long slewedTimeMs;

  private long slewedAtMs;

  /** The write time less the monotonic time. */
  private long writeOffsetMs;

  private long nextRefreshMs = Long.MIN_VALUE;

  ExpiryClock(EventLoop loop, ClockMedians medians) {
    this.loop = loop;
    this.medians = medians;
  }

  long getSlewedTimeMs() {
    return slewedTimeMs == 0 ? 0 : slewedTimeMs + loop.nowMs() - slewedAtMs;
  }

  void setSlewedTimeMs(long timeMs) {
    slewedTimeMs = timeMs;
    slewedAtMs = loop.nowMs();
    nextRefreshMs = Long.MIN_VALUE;
  }

  /** Moves the slewed time toward the interval between the two medians. */
  void slewTime() {
    long elapsedMs = loop.nowMs() - slewedAtMs;
    long timeMs = getSlewedTimeMs();
    long targetMs = Math.max(getMedians().lowerMs(), Math.min(timeMs, readUpperMedianMs()));
    setSlewedTimeMs(
        Math.clamp(
            targetMs, timeMs - Math.min(elapsedMs / 2, MAX_STEP_LAG_MS), timeMs + elapsedMs));
  }

  /** Returns 0 while half of the nodes are unreachable. */
  long getEarliestTimeMs() {
    return Math.min(getMedians().lowerMs(), getSlewedTimeMs());
  }

  long getWriteTimeMs() {
    long nowMs = loop.nowMs();
    if (nowMs >= nextRefreshMs) {
      nextRefreshMs = nowMs + MEDIAN_REFRESH_INTERVAL_MS;
      writeOffsetMs = Math.max(readUpperMedianMs(), getSlewedTimeMs()) - nowMs;
    }
    return nowMs + writeOffsetMs;
  }

  /** Otherwise write times follow the local clock, which may be in a wrong minority. */
  boolean hasUpperMedian() {
    return getMedians().upperMs() != 0;
  }

  private ClockMedians.Sample getMedians() {
    return medians.getSample(loop.nowMs());
  }

  private long readUpperMedianMs() {
    long medianMs = getMedians().upperMs();
    long localMs = loop.wallClockMs();
    return medianMs == 0 ? localMs : Math.clamp(localMs, medianMs, medianMs + MAX_HEARTBEAT_AGE_MS);
  }
}
