package io.twofold.runtime.system;

/**
 * Chooses the least time between a thread's iterations from its load.
 *
 * <p>A lightly loaded thread reacts to each event at once. A busy one sleeps out the interval, so
 * its batches grow and nobody spends a system call on waking it.
 */
final class Pacer {
  private static final long WINDOW_NS = 20_000_000;

  private final long maxIntervalNs;
  private final double unpacedWorkPerSecond;
  private final double fullyPacedWorkPerSecond;
  private long windowStartNs;
  private long windowWork;
  private volatile long intervalNs;

  private Pacer(
      long maxIntervalNs, double unpacedWorkPerSecond, double fullyPacedWorkPerSecond, long nowNs) {
    this.maxIntervalNs = maxIntervalNs;
    this.unpacedWorkPerSecond = unpacedWorkPerSecond;
    this.fullyPacedWorkPerSecond = fullyPacedWorkPerSecond;
    this.windowStartNs = nowNs;
  }

  /** Returns a pacer whose unit of work is a message. */
  static Pacer forMessageRate(long maxIntervalNs, long nowNs) {
    return new Pacer(maxIntervalNs, 50_000, 250_000, nowNs);
  }

  /** Returns a pacer whose unit of work is a busy nanosecond. It paces from 14% to 36% load. */
  static Pacer forBusyTime(long maxIntervalNs, long nowNs) {
    return new Pacer(maxIntervalNs, 0.14e9, 0.36e9, nowNs);
  }

  long getIntervalNs() {
    return intervalNs;
  }

  /** Counts an iteration's work and returns the interval that should follow its start. */
  long recordIteration(long work, long nowNs) {
    windowWork += work;
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= WINDOW_NS) {
      double load =
          (windowWork * 1e9 / elapsedNs - unpacedWorkPerSecond)
              / (fullyPacedWorkPerSecond - unpacedWorkPerSecond);
      intervalNs = (long) (maxIntervalNs * Math.clamp(load, 0, 1));
      windowStartNs = nowNs;
      windowWork = 0;
    }
    return intervalNs;
  }
}
