package io.twofold.model;

/** A call failed. {@link #getStatus} says whether to fix it or to send it again. */
public final class TwofoldException extends RuntimeException {
  private final Status status;
  private final transient TransactionError error;

  public TwofoldException(Status status, TransactionError error) {
    super(error.message());
    this.status = status;
    this.error = error;
  }

  public static TwofoldException invalid(ErrorCode code, String message) {
    return new TwofoldException(Status.INVALID, new TransactionError(code, message));
  }

  public static TwofoldException unavailable(String message) {
    return new TwofoldException(Status.RETRY, new TransactionError(ErrorCode.UNAVAILABLE, message));
  }

  public TwofoldException withOperationIndex(int index) {
    return new TwofoldException(status, new TransactionError(error.code(), error.message(), index));
  }

  public Status getStatus() {
    return status;
  }

  public TransactionError getError() {
    return error;
  }
}
