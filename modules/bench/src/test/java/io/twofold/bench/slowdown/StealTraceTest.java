package io.twofold.bench.slowdown;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StealTraceTest {
  @Test
  void pausesTakeTheStolenShareAndTheTraceRepeats() {
    StealTrace trace = StealTrace.parse(List.of("a,b", "2,0.9", "0,4.0"));
    SplittableRandom random = new SplittableRandom(1);

    Slowdown.Cycle quarter = trace.drawCycle(2, 2, random);
    assertThat(quarter.runMs()).isPositive().isEqualTo(quarter.pauseMs() * 6 / 2);
    Slowdown.Cycle half = trace.drawCycle(1, 1, random);
    assertThat(half.runMs()).isPositive().isEqualTo(half.pauseMs());
    assertThat(trace.drawCycle(1, 0, random).pauseMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1", "1,2,3", "1,8", "1,-1", "1,NaN"})
  void invalidLineIsNamed(String line) {
    assertThatThrownBy(() -> StealTrace.parse(List.of("a,b", "0,0", line)))
        .hasMessage("line 3 of the trace must have 2 numbers from 0 to below 8");
  }

  @Test
  void recordedTraceHasTwentyFourMachines() throws Exception {
    List<String> lines = Files.readAllLines(Path.of("../../support/traces/steal.csv"));

    assertThat(StealTrace.parse(lines).stolenCoresBySecond().getLast()).hasSize(24);
  }
}
