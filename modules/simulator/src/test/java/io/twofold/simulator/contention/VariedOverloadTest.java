package io.twofold.simulator.contention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Transactions of many keys conflict faster than their locks change hands. Times are simulated. */
class VariedOverloadTest {
  private static final int RATE_PER_SECOND = 400;

  /** The slow network gives each key the utilization of five times the rate at 25 ms a commit. */
  private final VariedLoad load = new VariedLoad(1, 0.7, /* meanLatencyUs= */ 8_000);

  @Test
  void overloadLowersNoGoodputAndEndsByItself() {
    assertThat(load.offerLoad(3 * RATE_PER_SECOND, 3_000)).isGreaterThan(6 * RATE_PER_SECOND);
    assertThat(load.offerLoad(RATE_PER_SECOND, 3_000)).isGreaterThan(3 * RATE_PER_SECOND);

    load.counters.world.runUntil("all are answered", 10_000, () -> load.pendingCount == 0);
  }
}
