package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TransitDelaysTest {
  private static final AttemptId ATTEMPT = new AttemptId(0, 1, 1);

  private final TransitDelays delays = new TransitDelays();

  @Test
  void delayIsMeasuredAcrossAWrapOfTheSendersClock() {
    assertThat(delays.measureDelayMs(ATTEMPT, Integer.MAX_VALUE, 500)).isZero();

    assertThat(delays.measureDelayMs(ATTEMPT, Integer.MIN_VALUE + 99, 3_600))
        .isBetween(2_900, 3_000);
  }

  @Test
  void senderWithASlowClockExpiresNothing() {
    for (int nowMs = 0; nowMs < 3_600_000; nowMs += 1_000) {
      assertThat(delays.measureDelayMs(ATTEMPT, nowMs / 100 * 98, nowMs)).isZero();
    }
  }

  @Test
  void eachTermHasItsOwnClock() {
    delays.measureDelayMs(ATTEMPT, 1_000_000, 0);

    assertThat(delays.measureDelayMs(new AttemptId(0, 2, 1), 5, 10)).isZero();
    assertThat(delays.measureDelayMs(ATTEMPT, -1_000_000, 20)).isZero();
  }
}
