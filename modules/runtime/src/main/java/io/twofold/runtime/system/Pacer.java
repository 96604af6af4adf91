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

  /** Between these utilizations of the machine, intervals grow to the largest scale. */
  private static final double UNSCALED_CPU_PERCENT = 55;

  private static final double FULLY_SCALED_CPU_PERCENT = 80;

  /** Between these fractions of interactive steps, intervals shrink to the smallest scale. */
  private static final double UNSCALED_INTERACTIVE_FRACTION = 0.2;

  private static final double FULLY_SCALED_INTERACTIVE_FRACTION = 0.6;
  private static final double MIN_INTERACTIVE_SCALE = 0.2;

  private final double unpacedLoad;
  private final double fullyPacedLoad;

  private long windowStartNs;
  private long windowBusyNs;
  private volatile double pace;
  private volatile double scale = 1;
  private volatile double interactiveScale = 1;

  Pacer(double unpacedLoad, double fullyPacedLoad, long nowNs) {
    this.unpacedLoad = unpacedLoad;
    this.fullyPacedLoad = fullyPacedLoad;
    this.windowStartNs = nowNs;
  }

  /** Returns the multiple of the configured interval that applies now. Thread-safe. */
  double getPace() {
    return pace * scale * interactiveScale;
  }

  /** A machine that runs out of cores trades latency for fewer wake-ups. Thread-safe. */
  void setCpuPercent(int cpuPercent, double maxScale) {
    double excess =
        (cpuPercent - UNSCALED_CPU_PERCENT) / (FULLY_SCALED_CPU_PERCENT - UNSCALED_CPU_PERCENT);
    scale = 1 + (maxScale - 1) * Math.clamp(excess, 0, 1);
  }

  /** A key serves one interactive transaction for each dozen waits of a message. Thread-safe. */
  void setInteractiveFraction(double fraction) {
    double excess =
        (fraction - UNSCALED_INTERACTIVE_FRACTION)
            / (FULLY_SCALED_INTERACTIVE_FRACTION - UNSCALED_INTERACTIVE_FRACTION);
    interactiveScale = 1 - (1 - MIN_INTERACTIVE_SCALE) * Math.clamp(excess, 0, 1);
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
