package io.twofold.checker.restore;

import io.twofold.checker.workload.Scheduler;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;

/** Sends requests until they have a final reply. */
record Resender(TransactionService service, Scheduler scheduler) {
  private static final int RESEND_DELAY_MS = 20;
  private static final Reply TIMEOUT =
      Reply.ofError(
          null, Status.UNKNOWN, new TransactionError(ErrorCode.UNAVAILABLE, "client timeout"));

  /** Completes on the scheduler with the first reply that is neither RETRY nor UNKNOWN. */
  CompletableFuture<Reply> sendUntilFinal(Request request) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    sendRequest(request, result);
    return result;
  }

  private void sendRequest(Request request, CompletableFuture<Reply> result) {
    CompletableFuture<Reply> attempt = service.submit(request).copy();
    scheduler.schedule(2L * Transfer.TIMEOUT_MS, () -> attempt.complete(TIMEOUT));
    var _ =
        attempt.thenAccept(
            reply -> {
              if (reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN) {
                scheduler.schedule(RESEND_DELAY_MS, () -> sendRequest(request, result));
              } else {
                scheduler.schedule(0, () -> result.complete(reply));
              }
            });
  }
}
