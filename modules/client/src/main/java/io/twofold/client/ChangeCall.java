package io.twofold.client;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future of a schema or cluster change. Once it completes, as by a cancellation, nothing more
 * is sent (R34).
 *
 * @param <R> the response message
 */
final class ChangeCall<R, T> extends CompletableFuture<T> {
  private static final int MAX_TOKENS_PER_ADDITIVE_CHANGE = 100;

  private final TwofoldClient client;
  private final Function<ChangeToken, CompletableFuture<R>> sender;
  private final Function<R, T> decoder;

  /** Completes with whether a token that was issued before the call may send the change. */
  private Supplier<CompletableFuture<Boolean>> renewalCheck =
      () -> CompletableFuture.completedFuture(true);

  /**
   * {@code sender} must return the {@link UnaryCaller}'s own future, so that it can be cancelled.
   */
  ChangeCall(
      TwofoldClient client,
      Function<ChangeToken, CompletableFuture<R>> sender,
      Function<R, T> decoder) {
    this.client = client;
    this.sender = sender;
    this.decoder = decoder;
  }

  /**
   * Sends the change, with a new token if {@code token} is null.
   *
   * @param renewsToken whether to replace that token after STALE_CHANGE. Only an additive change
   *     may, since any other could undo the later change.
   */
  CompletableFuture<T> start(@Nullable ChangeToken token, boolean renewsToken) {
    if (token != null) {
      sendChange(token, 0);
    } else {
      sendWithNewToken(renewsToken ? MAX_TOKENS_PER_ADDITIVE_CHANGE : 1);
    }
    return this;
  }

  /**
   * Sends a change of {@code table}, with a new token after each STALE_CHANGE that left the table
   * as it was at this call. A request that altered nothing was the cause then, so none is undone.
   */
  CompletableFuture<T> startWhileUnchanged(String table) {
    fetchTable(table)
        .thenAccept(
            original -> {
              renewalCheck = () -> fetchTable(table).thenApply(original::equals);
              start(null, true);
            })
        .exceptionally(failure -> handleFailure(failure, 0));
    return this;
  }

  private CompletableFuture<Optional<Catalog.Table>> fetchTable(String name) {
    return client
        .getCatalog()
        .thenApply(catalog -> Optional.ofNullable(catalog.tables().get(name)));
  }

  private void sendWithNewToken(int remainingTokenCount) {
    client
        .issueChangeToken()
        .thenAccept(token -> sendChange(token, remainingTokenCount - 1))
        .exceptionally(failure -> handleFailure(failure, 0));
  }

  private void renewToken(int remainingTokenCount, Throwable staleFailure) {
    client
        .issueChangeToken()
        .thenCompose(
            token ->
                renewalCheck
                    .get()
                    .thenAccept(
                        isAllowed -> {
                          if (isAllowed) {
                            sendChange(token, remainingTokenCount - 1);
                          } else {
                            completeExceptionally(staleFailure);
                          }
                        }))
        .exceptionally(failure -> handleFailure(failure, 0));
  }

  private void sendChange(ChangeToken token, int remainingTokenCount) {
    if (isDone()) {
      return;
    }
    CompletableFuture<R> response = sender.apply(token);
    whenComplete((result, failure) -> response.cancel(false));
    response
        .thenApply(decoder)
        .thenAccept(this::complete)
        .exceptionally(failure -> handleFailure(failure, remainingTokenCount));
  }

  private @Nullable Void handleFailure(Throwable failure, int remainingTokenCount) {
    if (remainingTokenCount > 0
        && failure.getCause() instanceof TwofoldException cause
        && cause.getError().code() == ErrorCode.STALE_CHANGE) {
      renewToken(remainingTokenCount, failure);
    } else {
      completeExceptionally(failure);
    }
    return null;
  }
}
