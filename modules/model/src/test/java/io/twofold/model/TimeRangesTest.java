package io.twofold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TimeRangesTest {
  private static final int MAX_TIME_MS = 100;

  @Test
  void unionsAndRemovalsMatchASet() {
    Random random = new Random(1);
    BitSet expected = new BitSet();
    TimeRanges actual = TimeRanges.EMPTY;
    for (int step = 0; step < 1_000; step++) {
      int fromMs = random.nextInt(MAX_TIME_MS);
      TimeRange range = new TimeRange(fromMs, fromMs + random.nextInt(10));
      boolean adds = random.nextBoolean();
      expected.set(fromMs, (int) range.untilMs(), adds);
      actual = adds ? actual.computeUnion(TimeRanges.of(range)) : actual.withoutRange(range);
      for (int timeMs = 0; timeMs < MAX_TIME_MS; timeMs++) {
        assertThat(actual.contains(timeMs)).isEqualTo(expected.get(timeMs));
      }
    }
  }

  @Test
  void setBeyondTheLimitLosesNoTime() {
    TimeRanges actual = TimeRanges.EMPTY;
    for (int index = 0; index < 2 * TimeRanges.MAX_COUNT; index++) {
      actual = actual.computeUnion(TimeRanges.of(new TimeRange(2L * index, 2L * index + 1)));
    }

    assertThat(actual.ranges()).hasSize(TimeRanges.MAX_COUNT);
    for (int index = 0; index < 2 * TimeRanges.MAX_COUNT; index++) {
      assertThat(actual.contains(2L * index)).isTrue();
    }
  }
}
