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
  void senderWhoseClockWasSuspendedIsServedAgainWithinSeconds() {
    delays.measureDelayMs(ATTEMPT, 0, 0);

    assertThat(measureSteadyTraffic(3_600_000, 3_600_000, 5_100)).isZero();
  }

  @Test
  void arrivalTimeThatWasReadTooEarlyIsForgottenWithinSeconds() {
    delays.measureDelayMs(ATTEMPT, 0, 0);
    delays.measureDelayMs(ATTEMPT, 10_000, 1);

    assertThat(measureSteadyTraffic(10_001, 0, 5_100)).isZero();
  }

  @Test
  void requestsThatWaitedForAPausedReceiverStayLate() {
    delays.measureDelayMs(ATTEMPT, 0, 0);
    delays.measureDelayMs(ATTEMPT, 1, 3);

    assertThat(measureSteadyTraffic(20_000, 19_990, 4_000)).isGreaterThan(19_000);
  }

  /** Returns the delay of the last request of those that arrive every 100 ms. */
  private int measureSteadyTraffic(int startMs, int offsetMs, int durationMs) {
    int delayMs = 0;
    for (int nowMs = startMs; nowMs <= startMs + durationMs; nowMs += 100) {
      delayMs = delays.measureDelayMs(ATTEMPT, nowMs - offsetMs, nowMs);
    }
    return delayMs;
  }

  @Test
  void eachTermHasItsOwnClock() {
    delays.measureDelayMs(ATTEMPT, 1_000_000, 0);

    assertThat(delays.measureDelayMs(new AttemptId(0, 2, 1), 5, 10)).isZero();
    assertThat(delays.measureDelayMs(ATTEMPT, -1_000_000, 20)).isZero();
  }
}
