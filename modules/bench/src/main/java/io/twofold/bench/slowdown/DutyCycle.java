package io.twofold.bench.slowdown;

import java.util.random.RandomGenerator;

/** A pause of fixed length in each period. */
public record DutyCycle(int pauseMs, int periodMs) implements Slowdown {
  public static final DutyCycle DEFAULT = new DutyCycle(50, 100);

  public DutyCycle {
    if (pauseMs < 1 || pauseMs >= periodMs) {
      throw new IllegalArgumentException(
          "pause-ms must be at least 1 and below period-ms, found %d and %d"
              .formatted(pauseMs, periodMs));
    }
  }

  @Override
  public Cycle drawCycle(int nodeIndex, int second, RandomGenerator random) {
    return new Cycle(pauseMs, periodMs - pauseMs);
  }
}
