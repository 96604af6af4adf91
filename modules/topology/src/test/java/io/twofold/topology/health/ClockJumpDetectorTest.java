package io.twofold.topology.health;

import static io.twofold.topology.health.ClockJumpDetector.CONFIRMATION_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockJumpDetectorTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long DAY_MS = 86_400_000;

  private final ClockJumpDetector detector = new ClockJumpDetector();

  @Test
  void jumpAheadCountsUntilItHasLasted() {
    assertThat(measureJumpMs(0, 0)).isZero();
    assertThat(measureJumpMs(DAY_MS, DAY_MS)).isEqualTo(DAY_MS);
    assertThat(measureJumpMs(DAY_MS + CONFIRMATION_MS - 1, DAY_MS)).isEqualTo(DAY_MS);
    assertThat(measureJumpMs(DAY_MS + CONFIRMATION_MS, DAY_MS)).isZero();
  }

  @Test
  void returnFromAReadingThatWasBehindIsNoJump() {
    measureJumpMs(0, 0);

    assertThat(measureJumpMs(DAY_MS, -DAY_MS)).isZero();
    assertThat(measureJumpMs(DAY_MS + 100, 0)).isZero();
  }

  @Test
  void confirmedJumpIsSlewedByOneSecondEachSecond() {
    measureJumpMs(0, 0);
    for (long nowMs = 1_000; nowMs <= CONFIRMATION_MS + DAY_MS / 2; nowMs += 1_000) {
      measureJumpMs(nowMs, DAY_MS);
    }
    assertThat(detector.getUnslewedMs()).isEqualTo(DAY_MS / 2);

    measureJumpMs(CONFIRMATION_MS + DAY_MS / 2 + 1, 0);
    assertThat(detector.getUnslewedMs()).isZero();
  }

  private long measureJumpMs(long nowMs, long errorMs) {
    return detector.measureJumpMs(START_MS + nowMs + errorMs, nowMs);
  }
}
