package io.twofold.bench.slowdown;

import java.util.random.RandomGenerator;

/** When and for how long the processes of slow nodes are paused. */
public sealed interface Slowdown permits DutyCycle, StealTrace {
  /** A pause, which may have no length, and the time for which the process then runs. */
  record Cycle(double pauseMs, double runMs) {}

  /** Returns the next cycle of a node, {@code second} seconds after the slowdown began. */
  Cycle drawCycle(int nodeIndex, int second, RandomGenerator random);
}
