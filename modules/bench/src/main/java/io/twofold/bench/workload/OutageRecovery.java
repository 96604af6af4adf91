package io.twofold.bench.workload;

import io.twofold.bench.load.Figures;
import io.twofold.bench.load.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Times the recovery of check-ins from the end of an outage. Thread-safe. */
final class OutageRecovery {
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long MAX_LATENCY_NANOS = 500_000_000;
  private static final double MAX_LATE_FRACTION = 0.01;

  private final long outageEndNanos;

  /** By the interval in which the check-ins were scheduled. */
  private final int[] totalCounts;

  private final int[] lateCounts;
  private long backlogNanos;

  /** Check-ins arrive for up to {@code remainingSeconds} after {@code outageEndNanos}. */
  OutageRecovery(long outageEndNanos, int remainingSeconds) {
    this.outageEndNanos = outageEndNanos;
    totalCounts = new int[(int) (remainingSeconds * 1_000_000_000L / INTERVAL_NANOS)];
    lateCounts = new int[totalCounts.length];
  }

  synchronized void recordCheckIn(long scheduledNanos, long latencyNanos, Outcome outcome) {
    long offsetNanos = scheduledNanos - outageEndNanos;
    if (offsetNanos < 0) {
      backlogNanos = Math.max(backlogNanos, offsetNanos + latencyNanos);
      return;
    }
    int index = (int) (offsetNanos / INTERVAL_NANOS);
    totalCounts[index]++;
    if (outcome != Outcome.COMMITTED || latencyNanos > MAX_LATENCY_NANOS) {
      lateCounts[index]++;
    }
  }

  /** Returns the end of the last interval with too many late check-ins, or null if none follows. */
  synchronized @Nullable Double computeRecoverySeconds() {
    boolean hasRecovered = false;
    int count = totalCounts.length;
    while (count > 0 && lateCounts[count - 1] <= MAX_LATE_FRACTION * totalCounts[count - 1]) {
      hasRecovered |= totalCounts[--count] > 0;
    }
    return hasRecovered ? Figures.round(count * (INTERVAL_NANOS / 1e9)) : null;
  }

  /** Returns the percentage of late check-ins in each interval, up to the last one with any. */
  synchronized List<Long> listLatePercents() {
    int count = lateCounts.length;
    while (count > 0 && lateCounts[count - 1] == 0) {
      count--;
    }
    return IntStream.range(0, count)
        .mapToObj(index -> Math.round(100.0 * lateCounts[index] / Math.max(1, totalCounts[index])))
        .toList();
  }

  /** Returns when the last check-in from before the end of the outage got its outcome. */
  synchronized double getBacklogSeconds() {
    return Figures.round(backlogNanos / 1e9);
  }
}
