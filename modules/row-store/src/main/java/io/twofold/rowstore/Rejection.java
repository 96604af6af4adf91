package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.EventLoop;

/** A command's condition failed. The transaction aborts once its locks are confirmed (R12). */
final class Rejection extends Exception {
  private final ErrorCode code;

  /** Creates a rejection without a stack trace, because it is an ordinary result. */
  Rejection(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Reports the failure of a computation that has changed nothing, and rejects it (R27). */
  static Rejection ofDefect(EventLoop loop, RuntimeException failure) {
    loop.reportDefect(failure);
    return new Rejection(
        ErrorCode.TYPE_MISMATCH,
        "the operation's values cannot be processed: " + failure.getClass().getSimpleName());
  }

  TransactionError toError(int operationIndex) {
    return new TransactionError(code, requireNonNull(getMessage()), operationIndex);
  }
}
