package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A call of a {@link RowDatabase} failed, and may succeed if it is repeated. */
public final class DatabaseException extends Exception {
  private final boolean isCatalogStale;

  public DatabaseException(String message, @Nullable Throwable cause) {
    this(message, cause, false);
  }

  private DatabaseException(String message, @Nullable Throwable cause, boolean isCatalogStale) {
    super(message, cause);
    this.isCatalogStale = isCatalogStale;
  }

  public static DatabaseException ofCatalogMismatch(long storedVersion, long callerVersion) {
    return new DatabaseException(
        "its tables have catalog version %d, and this node has version %d"
            .formatted(storedVersion, callerVersion),
        null,
        true);
  }

  /** Returns whether the call only met a schema change, which reaches every node in a moment. */
  public boolean isCatalogStale() {
    return isCatalogStale;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
