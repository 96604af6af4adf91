package io.twofold.bench.load;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a read step and then a write step as one interactive transaction, without blocking. */
public record InteractiveCall(
    TransactionService service,
    Arrival arrival,
    String id,
    List<Operation> reads,
    Function<List<Result>, List<Operation>> computeWrites) {
  private static final long FIRST_BACKOFF_MS = 5;
  private static final long MAX_BACKOFF_MS = 2_000;

  /**
   * Returns the final reply, beginning again after RETRY or UNKNOWN until the arrival times out.
   */
  public CompletableFuture<Reply> run() {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    runAttempt(result, null, FIRST_BACKOFF_MS);
    return result;
  }

  /** Runs one attempt. {@code unknown} is the reply of an earlier one that may have committed. */
  private void runAttempt(
      CompletableFuture<Reply> result, @Nullable Reply unknown, long backoffMs) {
    service
        .submit(new Request.Begin(id, 0, null))
        .thenCompose(begun -> continueIfActive(begun, () -> runSteps(begun)))
        .thenAccept(
            reply -> {
              Reply latestUnknown = reply.status() == Status.UNKNOWN ? reply : unknown;
              if (reply.status() != Status.RETRY && reply.status() != Status.UNKNOWN) {
                result.complete(reply);
              } else if (arrival.getRemainingMs() > backoffMs) {
                long nextBackoffMs = Math.min(4 * backoffMs, MAX_BACKOFF_MS);
                CompletableFuture.delayedExecutor(backoffMs, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> runAttempt(result, latestUnknown, nextBackoffMs));
              } else {
                result.complete(latestUnknown != null ? latestUnknown : reply);
              }
            });
  }

  private CompletableFuture<Reply> runSteps(Reply begun) {
    String handle = requireNonNull(begun.handle());
    return service
        .submit(new Request.Execute(handle, 1, reads, arrival.getRemainingMs()))
        .thenCompose(read -> continueIfActive(read, () -> commit(handle, read.results())));
  }

  private CompletableFuture<Reply> commit(String handle, List<Result> results) {
    return service.submit(
        new Request.Commit(handle, 2, computeWrites.apply(results), arrival.getRemainingMs()));
  }

  private static CompletableFuture<Reply> continueIfActive(
      Reply reply, Supplier<CompletableFuture<Reply>> nextStep) {
    return reply.status() == Status.ACTIVE
        ? nextStep.get()
        : CompletableFuture.completedFuture(reply);
  }
}
