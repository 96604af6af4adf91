package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  @ParameterizedTest
  @CsvSource({"0,1", "0.2,1", "0.4,0.6", "0.6,0.2", "1,0.2"})
  void busyThreadCollectsShorterBatchesForInteractiveSteps(double fraction, double expectedPace) {
    Pacer pacer = new Pacer(0.15, 0.7, 0);
    long iterationNs = 20_000_000;
    for (int iteration = 1; iteration <= 100; iteration++) {
      pacer.recordIteration(iterationNs, iteration * iterationNs);
    }

    pacer.setInteractiveFraction(fraction);

    assertThat(pacer.getPace()).isBetween(expectedPace - 0.001, expectedPace + 0.001);
  }
}
