package io.twofold.server.access;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Times every request, or a sample once they are so many that histogram updates would contend. */
public final class RequestTimer {
  private static final long NOT_SAMPLED = Long.MIN_VALUE;
  private static final int SAMPLE_INTERVAL = 16;
  private static final int MAX_UNSAMPLED_PER_SECOND = 1_000;
  private static final List<Integer> BUCKET_BOUNDS_MS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000,
          600_000);

  private final Timer timer;
  private final Clock clock;

  /** The estimated requests in {@link #countedSecond}. A lost update only delays a switch. */
  private final AtomicInteger requestCount = new AtomicInteger();

  private volatile long countedSecond;
  private volatile boolean isBusy;

  public RequestTimer(MeterRegistry meters) {
    clock = meters.config().clock();
    timer =
        Timer.builder("twofold.request.duration")
            .description(
                "From a request's arrival to its reply; a busy node times one in "
                    + SAMPLE_INTERVAL)
            .serviceLevelObjectives(
                BUCKET_BOUNDS_MS.stream().map(Duration::ofMillis).toArray(Duration[]::new))
            .register(meters);
  }

  /** Returns the argument for {@link #stop}. */
  long start() {
    return isSampled() ? clock.monotonicTime() : NOT_SAMPLED;
  }

  void stop(long startNanos) {
    if (startNanos != NOT_SAMPLED) {
      timer.record(clock.monotonicTime() - startNanos, TimeUnit.NANOSECONDS);
    }
  }

  private boolean isSampled() {
    if (isBusy && ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) != 0) {
      return false;
    }
    boolean isOverLimit =
        requestCount.addAndGet(isBusy ? SAMPLE_INTERVAL : 1) > MAX_UNSAMPLED_PER_SECOND;
    long second = TimeUnit.NANOSECONDS.toSeconds(clock.monotonicTime());
    if (second != countedSecond) {
      isBusy = isOverLimit && second == countedSecond + 1;
      countedSecond = second;
      requestCount.set(0);
    } else if (isOverLimit && !isBusy) {
      isBusy = true;
    }
    return true;
  }
}
