package io.twofold.document.json;

import io.twofold.model.ErrorCode;

/** An edit does not fit the document's shape, or would exceed the size limit. */
public final class EditException extends RuntimeException {
  private final ErrorCode code;

  public EditException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Describes the unexpected failure of a computation on a request's data. */
  public static EditException ofDefect(RuntimeException failure) {
    return new EditException(
        ErrorCode.TYPE_MISMATCH,
        "the operation's values cannot be processed: " + failure.getClass().getSimpleName());
  }

  public ErrorCode getCode() {
    return code;
  }
}
