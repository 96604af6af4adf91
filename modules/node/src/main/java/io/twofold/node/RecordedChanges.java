package io.twofold.node;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The steps that follow a change once the metadata shard has recorded it. */
final class RecordedChanges {
  private RecordedChanges() {}

  /**
   * Reports a refusal of {@code steps} as UNKNOWN, since RETRY or INVALID would deny the change.
   */
  static <T, R> CompletableFuture<R> finishChange(
      T recorded, Function<T, CompletableFuture<R>> steps) {
    return CompletableFuture.completedFuture(recorded)
        .thenCompose(steps)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof TwofoldException cause && deniesChange(cause)
                        ? new TwofoldException(Status.UNKNOWN, describeDoubt(cause))
                        : failure));
  }

  private static boolean deniesChange(TwofoldException failure) {
    ErrorCode code = failure.getError().code();
    boolean isUndone = code == ErrorCode.BOUND_VIOLATED || code == ErrorCode.CHANGE_UNDONE;
    return failure.getStatus() == Status.RETRY
        || (failure.getStatus() == Status.INVALID && !isUndone);
  }

  /** An INVALID failure keeps its code, which tells a client whether a resend can succeed. */
  private static TransactionError describeDoubt(TwofoldException failure) {
    TransactionError doubt = failure.getError().toInDoubtError();
    return failure.getStatus() == Status.RETRY
        ? doubt
        : new TransactionError(failure.getError().code(), doubt.message());
  }
}
