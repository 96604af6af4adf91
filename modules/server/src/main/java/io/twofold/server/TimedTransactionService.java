package io.twofold.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Times a sample of the requests, because a histogram update for each would contend. */
final class TimedTransactionService implements TransactionService {
  private static final int SAMPLE_INTERVAL = 16;
  private static final List<Integer> BUCKET_BOUNDS_MS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000);

  private final TransactionService delegate;
  private final Timer timer;

  TimedTransactionService(TransactionService delegate, MeterRegistry meters) {
    this.delegate = delegate;
    timer =
        Timer.builder("twofold.request.duration")
            .description(
                "From a request's arrival to its reply, for one request in " + SAMPLE_INTERVAL)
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

  private static boolean isSampled() {
    return ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) == 0;
  }

  private CompletableFuture<Reply> time(Timer.Sample sample, CompletableFuture<Reply> reply) {
    return reply.whenComplete((_, _) -> sample.stop(timer));
  }
}
