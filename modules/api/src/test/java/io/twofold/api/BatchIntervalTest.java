package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchIntervalTest {
  private static final long MS = 1_000_000;

  private final BatchInterval interval = new BatchInterval(0);

  @Test
  void isATenthOfTheLatencyAndEndsWithTheLoad() {
    recordLatencies(800, 8 * MS);
    assertThat(interval.getNanos(20 * MS)).isBetween(799_000L, 800_000L);
    assertThat(interval.getNanos(40 * MS)).isZero();
  }

  @Test
  void longLockWaitsDoNotSetIt() {
    recordLatencies(800, 8 * MS);
    recordLatencies(80, 5_000 * MS);
    assertThat(interval.getNanos(20 * MS)).isBetween(800_000L, 900_000L);
  }

  @Test
  void singleCallerNeverWaits() {
    recordLatencies(5, 4 * MS);
    assertThat(interval.getNanos(20 * MS)).isZero();
  }

  private void recordLatencies(int count, long latencyNanos) {
    for (int i = 0; i < count; i++) {
      interval.recordLatency(latencyNanos);
    }
  }
}
