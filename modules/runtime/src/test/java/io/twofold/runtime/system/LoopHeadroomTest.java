package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopHeadroomTest {
  @ParameterizedTest
  @CsvSource({"1, 10, false", "0.95, 30, true", "0.75, 100, false"})
  void onlyALoopWithALastingHighLoadIsSaturated(
      double load, int measurementCount, boolean expected) {
    LoopHeadroom headroom = new LoopHeadroom(1, 2);
    for (int index = 0; index < measurementCount; index++) {
      headroom.addMeasurement(new double[] {0.1, load});
    }
    assertThat(headroom.isSaturated(0)).isFalse();
    assertThat(headroom.isSaturated(1)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 0.6, 20, false", "0.95, 0, 20, true", "0, 0.8, 20, true", "1, 1, 2, false"})
  void followerLoopsNeedMoreHeadroomAndABriefPeakIsIgnored(
      double leaderLoad, double followerLoad, int measurementCount, boolean expected) {
    LoopHeadroom headroom = new LoopHeadroom(1, 2);
    for (int index = 0; index < measurementCount; index++) {
      headroom.addMeasurement(new double[] {leaderLoad, followerLoad});
    }
    assertThat(headroom.hasBusyLoop()).isEqualTo(expected);
  }
}
