package io.twofold.document.json;

import io.twofold.model.ErrorCode;

/** An edit does not fit the document's shape, or would exceed the size limit. */
public final class EditException extends RuntimeException {
  private final ErrorCode code;

  public EditException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
