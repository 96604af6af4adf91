package io.twofold.bench.fleet;

import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/**
 * Tells which readings may have expired with their trips, from periodic samples of each vehicle's
 * issued count. One thread samples, and any may ask.
 */
public final class ExpiryCutoff {
  private final VehicleRecords vehicles;
  private final int vehicleCount;
  private final long periodNanos;
  private final Deque<Sample> samples = new ConcurrentLinkedDeque<>();

  /** Each reading from its vehicle's issued count on was sent after {@code timeNanos}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(long timeNanos, int[] issuedCounts) {}

  ExpiryCutoff(VehicleRecords vehicles, int vehicleCount, Duration period) {
    this.vehicles = vehicles;
    this.vehicleCount = vehicleCount;
    this.periodNanos = period.toNanos();
  }

  public void takeSample() {
    long nowNanos = System.nanoTime();
    samples.add(
        new Sample(
            nowNanos, IntStream.range(0, vehicleCount).map(vehicles::getIssuedCount).toArray()));
    samples.removeIf(sample -> nowNanos - sample.timeNanos >= periodNanos);
  }

  /** Returns false if the reading was certainly sent less than the period ago. */
  boolean mayHaveExpired(int vehicle, int sequence) {
    long nowNanos = System.nanoTime();
    for (Sample sample : samples) {
      if (nowNanos - sample.timeNanos < periodNanos) {
        return sequence < sample.issuedCounts[vehicle];
      }
    }
    return true;
  }
}
