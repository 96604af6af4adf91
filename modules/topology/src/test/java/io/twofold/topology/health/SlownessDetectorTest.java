package io.twofold.topology.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.topology.health.SlownessDetector.Waits;
import org.junit.jupiter.api.Test;

class SlownessDetectorTest {
  private static final SlownessDetector.Reference REFERENCE = new SlownessDetector.Reference(2, 2);
  private static final Waits NO_WAITS = new Waits(0, 0, 0, 0, 0);

  private final SlownessDetector detector = new SlownessDetector();

  @Test
  void isolatedPausesOfAnyLengthAreIgnored() {
    assertThat(addIntervals(4, new Waits(5_000, 5_000, 0, 5_000, 0)).latencyUs()).isZero();
  }

  @Test
  void latencyBetweenTheThresholdsKeepsTheVerdict() {
    assertThat(addIntervals(100, new Waits(10, 0, 0, 0, 0)).isSlow()).isFalse();
    assertThat(addIntervals(100, new Waits(10, 5, 0, 0, 0)).isSlow()).isTrue();
    assertThat(addIntervals(100, new Waits(10, 0, 0, 0, 0)).isSlow()).isTrue();
    assertThat(addIntervals(100, new Waits(5, 0, 0, 0, 0)).isSlow()).isFalse();
  }

  @Test
  void queueCountsAfterFiveSecondsAndUntilItDrains() {
    Waits queue = new Waits(0, 0, 0, 80, 0);
    assertThat(addIntervals(49, queue)).isEqualTo(new LatencyReport(0, 80_000, false, false));
    assertThat(addIntervals(1, queue)).isEqualTo(new LatencyReport(80_000, 80_000, true, false));
    assertThat(addIntervals(1, NO_WAITS)).isEqualTo(new LatencyReport(0, 0, false, false));
  }

  @Test
  void shortQueueDoesNotRaiseTheReferenceOfPeers() {
    assertThat(addIntervals(100, new Waits(0, 0, 0, 40, 0)).expectedLatencyUs()).isZero();
  }

  @Test
  void queueOfAFormerLeaderIsExpectedDuringItsBackoff() {
    addIntervals(50, new Waits(0, 0, 0, 80, 0));
    detector.onInterval(NO_WAITS, REFERENCE, true);
    assertThat(detector.createReport(false)).isEqualTo(new LatencyReport(0, 80_000, false, false));
  }

  private LatencyReport addIntervals(int intervalCount, Waits waits) {
    for (int index = 0; index < intervalCount; index++) {
      detector.onInterval(waits, REFERENCE, false);
    }
    return detector.createReport(false);
  }
}
