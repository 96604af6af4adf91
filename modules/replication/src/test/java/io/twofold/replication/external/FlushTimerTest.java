package io.twofold.replication.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushTimerTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Long> flushTimesMs = new ArrayList<>();
  private final FlushTimer timer =
      new FlushTimer(world.addNode(0, _ -> {}).loop(), 50, this::flush);

  @ParameterizedTest
  @CsvSource({"0, 1000, 50", "30, 1000, 300", "5000, 1000, 1000", "5000, 2000, 50"})
  void delayFollowsTheWritesOfThePreviousSecond(int writeCount, long gapMs, long expectedDelayMs) {
    recordWrites(writeCount, gapMs);
    long startMs = world.nowMs();
    timer.recordWrite();
    world.runFor(2_000);

    assertThat(flushTimesMs).hasSize(1);
    assertThat(flushTimesMs.getFirst() - startMs).isBetween(expectedDelayMs, expectedDelayMs + 5);
  }

  @Test
  void earlierDeadlineReplacesALaterOneButNotTheReverse() {
    recordWrites(5_000, 1_000);
    timer.recordWrite();
    timer.scheduleWithin(10);
    timer.scheduleWithin(500);
    world.runFor(20);

    assertThat(flushTimesMs).hasSize(1);
  }

  private void recordWrites(int count, long gapMs) {
    for (int index = 0; index < count; index++) {
      timer.recordWrite();
    }
    world.runFor(gapMs);
    flushTimesMs.clear();
  }

  private void flush() {
    timer.cancel();
    flushTimesMs.add(world.nowMs());
  }
}
