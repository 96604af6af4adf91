package io.twofold.node;

import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The steps that follow a change once the metadata shard has recorded it. */
final class RecordedChanges {
  private RecordedChanges() {}

  /** Reports a refusal of {@code steps} as UNKNOWN, since RETRY would deny the change. */
  static <T, R> CompletableFuture<R> finishChange(
      T recorded, Function<T, CompletableFuture<R>> steps) {
    return CompletableFuture.completedFuture(recorded)
        .thenCompose(steps)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof TwofoldException cause
                            && cause.getStatus() == Status.RETRY
                        ? new TwofoldException(Status.UNKNOWN, cause.getError().toInDoubtError())
                        : failure));
  }
}
