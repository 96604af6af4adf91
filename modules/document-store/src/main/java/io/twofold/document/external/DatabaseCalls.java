package io.twofold.document.external;

import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Brings the results of a {@link DocumentDatabase} to a loop. */
final class DatabaseCalls {
  private DatabaseCalls() {}

  /** Runs one callback as a task of its own, so that the future cannot swallow what it throws. */
  static <T> void await(
      EventLoop loop, CompletableFuture<T> call, Consumer<T> onResult, Consumer<String> onFailure) {
    call.whenComplete(
        (result, failure) ->
            loop.execute(
                failure == null
                    ? () -> onResult.accept(result)
                    : () -> onFailure.accept(describeFailure(failure))));
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return String.valueOf(cause instanceof TwofoldException ? cause.getMessage() : cause);
  }
}
