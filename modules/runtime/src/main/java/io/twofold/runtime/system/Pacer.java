package io.twofold.runtime.system;

/**
 * Chooses how long a thread collects work between iterations, from the share of time that it is
 * busy.
 *
 * <p>A lightly loaded thread reacts to each event at once. A busy one sleeps out the interval, so
 * its batches grow and nobody spends a system call on waking it.
 */
final class Pacer {
  private static final long WINDOW_NS = 20_000_000;

  private final double unpacedLoad;
  private final double fullyPacedLoad;

  private long windowStartNs;
  private long windowBusyNs;
  private volatile double pace;

  Pacer(double unpacedLoad, double fullyPacedLoad, long nowNs) {
    this.unpacedLoad = unpacedLoad;
    this.fullyPacedLoad = fullyPacedLoad;
    this.windowStartNs = nowNs;
  }

  /** Returns the share of the longest interval that applies now, from 0 to 1. Thread-safe. */
  double getPace() {
    return pace;
  }

  void recordIteration(long busyNs, long nowNs) {
    windowBusyNs += busyNs;
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= WINDOW_NS) {
      double load = (double) windowBusyNs / elapsedNs;
      double target = Math.clamp((load - unpacedLoad) / (fullyPacedLoad - unpacedLoad), 0, 1);
      // Pacing lowers the load that it follows, so an undamped pace would oscillate.
      pace = load < unpacedLoad / 2 ? 0 : (3 * pace + target) / 4;
      windowStartNs = nowNs;
      windowBusyNs = 0;
    }
  }
}
