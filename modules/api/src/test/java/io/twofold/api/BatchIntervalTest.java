package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchIntervalTest {
  private static final long MS = 1_000_000;

  private final BatchInterval interval = new BatchInterval(0);

  @Test
  void followsTheLatencyAndEndsWithTheLoad() {
    recordLatencies(800, 8 * MS);
    assertThat(interval.getNanos(20 * MS)).isBetween(499_000L, 500_000L);
    assertThat(interval.getNanos(40 * MS)).isZero();
  }

  @Test
  void longLockWaitsDoNotSetIt() {
    recordLatencies(800, 8 * MS);
    recordLatencies(80, 5_000 * MS);
    assertThat(interval.getNanos(20 * MS)).isBetween(500_000L, 560_000L);
  }

  @Test
  void upperLimitGrowsWithHighLatencyAndWithTheStreams() {
    recordLatencies(800, 20 * MS);
    assertThat(interval.getNanos(20 * MS)).isEqualTo(800_000);
    recordLatencies(800, 200 * MS);
    assertThat(interval.getNanos(40 * MS)).isEqualTo(4 * MS);
    recordLatencies(800, 200 * MS);
    interval.recordBatch(32);
    assertThat(interval.getNanos(60 * MS)).isEqualTo(8 * MS);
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
