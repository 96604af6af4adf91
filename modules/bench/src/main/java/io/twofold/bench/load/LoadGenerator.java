package io.twofold.bench.load;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Sends a phase's traffic as Poisson arrivals, whatever the cluster's speed. */
public final class LoadGenerator {
  private static final double RATE_PER_THREAD = 250_000;

  /** The shortest sleep. It bounds wake-ups, and adds half its length to the mean latency. */
  private static final long TICK_NANOS = 400_000;

  /** Later arrivals count as failed. Otherwise a slow generator would send only expired ones. */
  private static final long MAX_LAG_NANOS = 2_000_000_000;

  private static final int FLUSHES_PER_SECOND = 20;
  private static final int MAX_ARRIVALS_PER_TICK = 256;
  private static final long DRAIN_TIMEOUT_NANOS = 120_000_000_000L;

  private final SplittableRandom seeds;
  private final int depotCount;
  private final PrintStream progress;

  /** Follows a phase. */
  public interface Observer extends Measurement.CheckInListener {
    /** Runs at each whole second; 0 starts the measured window and its length ends it. */
    void onSecond(int second, Measurement measurement);

    /** Bounds the generator's memory. Arrivals beyond it count as failed. */
    default long getMaxInFlightCount() {
      return 500_000;
    }

    @Override
    default void onCheckIn(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {}
  }

  public LoadGenerator(long seed, int depotCount, PrintStream progress) {
    this.seeds = new SplittableRandom(seed);
    this.depotCount = depotCount;
    this.progress = progress;
  }

  /** Runs a phase until its end or a cancellation, then waits for every final reply. */
  public Measurement run(Phase phase, Observer observer, BooleanSupplier isCancelled) {
    long startNanos = System.nanoTime() + 50_000_000;
    long windowStartNanos = startNanos + TimeUnit.SECONDS.toNanos(phase.warmUpSeconds());
    Measurement measurement =
        new Measurement(windowStartNanos, phase.measuredSeconds(), depotCount, observer);
    double relativeCost =
        phase.traffic().stream()
            .mapToDouble(each -> each.relativeRate() * each.relativeCost())
            .sum();
    int threadCount = (int) Math.ceil(phase.rate() * relativeCost / RATE_PER_THREAD);
    List<CompletableFuture<Void>> senders = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      long seed = seeds.nextLong();
      senders.add(
          CompletableFuture.runAsync(
              () ->
                  sendArrivals(
                      phase,
                      threadCount,
                      startNanos,
                      measurement,
                      observer.getMaxInFlightCount(),
                      seed,
                      isCancelled),
              Thread.ofPlatform().daemon().name("generator-" + i)::start));
    }
    for (int second = -phase.warmUpSeconds();
        second <= phase.measuredSeconds() && !isCancelled.getAsBoolean();
        second++) {
      long secondNanos = windowStartNanos + TimeUnit.SECONDS.toNanos(second);
      for (int remaining = FLUSHES_PER_SECOND - 1; remaining >= 0; remaining--) {
        measurement.flush();
        sleepUntil(secondNanos - remaining * (1_000_000_000L / FLUSHES_PER_SECOND));
      }
      if (second > -phase.warmUpSeconds()) {
        printProgress(second, measurement);
      }
      observer.onSecond(second, measurement);
    }
    senders.forEach(CompletableFuture::join);
    awaitReplies(measurement);
    measurement.flush();
    return measurement;
  }

  private static void sendArrivals(
      Phase phase,
      int threadCount,
      long startNanos,
      Measurement measurement,
      long maxInFlightCount,
      long seed,
      BooleanSupplier isCancelled) {
    // Generators that one thread creates for all would share a cache line.
    RandomGenerator random = new SplittableRandom(seed);
    double totalRate = phase.getTotalRate();
    double endSeconds = (double) phase.warmUpSeconds() + phase.measuredSeconds();
    double nextSeconds = random.nextExponential() * threadCount / totalRate;
    while (nextSeconds < endSeconds && !isCancelled.getAsBoolean()) {
      sleepUntil(startNanos + (long) (nextSeconds * 1e9));
      long nowNanos = System.nanoTime();
      double dueSeconds = Math.min((nowNanos - startNanos) / 1e9, endSeconds);
      boolean isBacklogFull = measurement.getInFlightCount() >= maxInFlightCount;
      int count = 0;
      for (; nextSeconds <= dueSeconds && count < MAX_ARRIVALS_PER_TICK; count++) {
        long scheduledNanos = startNanos + (long) (nextSeconds * 1e9);
        if (isBacklogFull || nowNanos - scheduledNanos > MAX_LAG_NANOS) {
          measurement.recordDropped(scheduledNanos);
        } else {
          chooseTraffic(phase.traffic(), random.nextDouble(totalRate / phase.rate()))
              .sender()
              .send(measurement.createArrival(scheduledNanos), random);
        }
        nextSeconds +=
            random.nextExponential() * threadCount / (totalRate * phase.getRampFactor(nextSeconds));
      }
      if (count < MAX_ARRIVALS_PER_TICK) {
        sleepUntil(nowNanos + TICK_NANOS);
      }
    }
  }

  static Traffic chooseTraffic(List<Traffic> traffic, double position) {
    double upperBound = 0;
    for (int i = 0; i < traffic.size(); i++) {
      Traffic candidate = traffic.get(i);
      upperBound += candidate.relativeRate();
      if (position < upperBound) {
        return candidate;
      }
    }
    return traffic.getLast();
  }

  private void printProgress(int second, Measurement measurement) {
    LatencyStatistics latest = measurement.takeProgress();
    progress.printf(
        Locale.ROOT,
        "%7s %,9d/s  p50 %7.1f ms  p99 %7.1f ms  max %7.1f ms  failed %,d  in flight %,d%n",
        second <= 0 ? "warm-up" : second + " s",
        latest.getCommittedCount(),
        latest.getPercentileMs(50),
        latest.getPercentileMs(99),
        latest.getPercentileMs(100),
        latest.getFailedCount(),
        measurement.getInFlightCount());
  }

  static void awaitReplies(Measurement measurement) {
    long startNanos = System.nanoTime();
    while (measurement.getInFlightCount() > 0) {
      if (System.nanoTime() - startNanos > DRAIN_TIMEOUT_NANOS) {
        throw new IllegalStateException(
            measurement.getInFlightCount() + " transactions got no reply within 120 s");
      }
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** Blocks until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public static void sleepUntil(long deadlineNanos) {
    for (long remaining; (remaining = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remaining);
    }
  }
}
