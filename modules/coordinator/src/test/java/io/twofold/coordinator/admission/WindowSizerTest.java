package io.twofold.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowSizerTest {
  private static final int MIN_LIMIT = 1_000;
  private static final int PERIOD_MS = 200;

  private final WindowSizer sizer = new WindowSizer(MIN_LIMIT);
  private int limit = MIN_LIMIT;

  @Test
  void windowGrowsUntilTheOfferedRateFits() {
    runPeriods(5, 100, 1_000, 50);
    assertThat(runPeriods(200, 100, 1_000, 50)).containsOnly(7_500);
  }

  @Test
  void saturatedParticipantsDoNotEnlargeTheWindowAgainAndAgain() {
    assertThat(Collections.max(runPeriods(200, 100, 50, 10))).isEqualTo(3_000);
  }

  @Test
  void fastShardKeepsItsRateWhenTheLatencyTriples() {
    runPeriods(10, 70, 1_000, 15);
    assertThat(runPeriods(10, 70, 1_000, 45)).allMatch(window -> window >= 70 * 45);
  }

  @Test
  void coldClusterKeepsTheSmallestWindow() {
    assertThat(runPeriods(200, 100, 2, 10)).containsOnly(MIN_LIMIT);
  }

  @Test
  void peakRateIsForgottenAfterTheCapacityFalls() {
    runPeriods(10, 70, 1_000, 15);
    assertThat(runPeriods(30, 70, 2, 15)).endsWith(MIN_LIMIT);
  }

  /** At a capacity above 25 per ms, the window for the peak rate would hide the base latency. */
  @Test
  void latencyOfAColdClusterIsForgottenUnderSustainedOverload() {
    runPeriods(5, 100, 10, 10);
    runPeriods(60, 100, 20, 10);
    assertThat(Collections.max(runPeriods(200, 100, 20, 10))).isEqualTo(1_500);
  }

  /** Models participants with a capacity and an unloaded latency, and returns the limits. */
  private List<Integer> runPeriods(
      int count, double offeredPerMs, double capacityPerMs, double latencyMs) {
    List<Integer> limits = new ArrayList<>();
    for (int period = 0; period < count; period++) {
      double ratePerMs = Math.min(Math.min(offeredPerMs, capacityPerMs), limit / latencyMs);
      boolean isFull = ratePerMs < offeredPerMs;
      double runningCount = isFull ? limit : ratePerMs * latencyMs;
      limit = sizer.computeLimit(PERIOD_MS, runningCount, (int) (ratePerMs * PERIOD_MS), isFull);
      limits.add(limit);
    }
    return limits;
  }
}
