package io.twofold.server;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Times every request, or a sample once they are so many that histogram updates would contend. */
final class TimedTransactionService implements TransactionService {
  private static final int SAMPLE_INTERVAL = 16;
  private static final int MAX_UNSAMPLED_PER_SECOND = 1_000;
  private static final List<Integer> BUCKET_BOUNDS_MS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000,
          600_000);

  private final TransactionService delegate;
  private final Timer timer;
  private final Clock clock;

  /** The estimated requests in {@link #countedSecond}. A lost update only delays a switch. */
  private final AtomicInteger requestCount = new AtomicInteger();

  private volatile long countedSecond;
  private volatile boolean isBusy;

  TimedTransactionService(TransactionService delegate, MeterRegistry meters) {
    this.delegate = delegate;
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

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return isSampled() ? time(Timer.start(), delegate.submit(request)) : delegate.submit(request);
  }

  @Override
  public CompletableFuture<Reply> submitInBatch(Request request) {
    return isSampled()
        ? time(Timer.start(), delegate.submitInBatch(request))
        : delegate.submitInBatch(request);
  }

  @Override
  public boolean isSaturated() {
    return delegate.isSaturated();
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

  private CompletableFuture<Reply> time(Timer.Sample sample, CompletableFuture<Reply> reply) {
    return reply.whenComplete((_, _) -> sample.stop(timer));
  }
}
