package io.twofold.storage;

import java.io.IOException;

/** A database is intact, but may refuse all writes until it is closed and opened again. */
public final class ReopenRequiredException extends IOException {
  public ReopenRequiredException(String message) {
    super(message);
  }
}
