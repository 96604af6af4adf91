package io.twofold.bench.workload;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Callers that resend each request after 0.1 to 1 s, until it has an outcome. Thread-safe. */
final class ResendingService implements TransactionService {
  private static final int MIN_DELAY_MS = 100;
  private static final int MAX_DELAY_MS = 1_000;

  /** A one-shot transaction, and the future of its outcome. */
  record PendingTransaction(String id, long submitNanos, CompletableFuture<Reply> outcome) {}

  private final TransactionService service;
  private final Map<String, PendingTransaction> pendingById = new ConcurrentHashMap<>();

  ResendingService(TransactionService service) {
    this.service = service;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    CompletableFuture<Reply> outcome = new CompletableFuture<>();
    if (request instanceof Request.OneShot oneShot && oneShot.id() != null) {
      String id = oneShot.id();
      pendingById.put(id, new PendingTransaction(id, System.nanoTime(), outcome));
      outcome.thenRun(() -> pendingById.remove(id));
    }
    sendUntilDecided(request, outcome);
    return outcome;
  }

  List<PendingTransaction> listOldestPending(int maxCount) {
    return pendingById.values().stream()
        .sorted(Comparator.comparingLong(PendingTransaction::submitNanos))
        .limit(maxCount)
        .toList();
  }

  private void sendUntilDecided(Request request, CompletableFuture<Reply> outcome) {
    service
        .submit(request)
        .thenAccept(
            reply -> {
              if (reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN) {
                int delayMs = ThreadLocalRandom.current().nextInt(MIN_DELAY_MS, MAX_DELAY_MS);
                CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> sendUntilDecided(request, outcome));
              } else {
                outcome.complete(reply);
              }
            });
  }
}
