package io.twofold.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.util.concurrent.CompletableFuture;

/** Looks up ids that may be pending, which {@code client} alone would resend until its timeout. */
public record OutcomeLookup(TransactionService client, TransactionService clientWithoutResends) {
  /** Completes with COMMITTED, ABORTED, UNDECIDED, EXPIRED, or UNKNOWN for a pending id. */
  CompletableFuture<Status> getStatus(String id) {
    Request request = new Request.GetOutcome(id);
    return clientWithoutResends
        .submit(request)
        .thenApply(OutcomeLookup::requireStatus)
        .exceptionallyCompose(_ -> client.submit(request).thenApply(OutcomeLookup::requireStatus));
  }

  private static Status requireStatus(Reply reply) {
    return switch (reply.status()) {
      case COMMITTED, ABORTED, UNDECIDED, EXPIRED -> reply.status();
      default -> {
        if (!OutcomeImport.isPendingError(requireNonNull(reply.error()))) {
          throw new TwofoldException(reply.status(), reply.error());
        }
        yield Status.UNKNOWN;
      }
    };
  }
}
