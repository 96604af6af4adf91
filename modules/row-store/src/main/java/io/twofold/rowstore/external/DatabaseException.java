package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A call of a {@link RowDatabase} failed, and may succeed if it is repeated. */
public final class DatabaseException extends Exception {
  private enum Kind {
    TRANSIENT,
    STALE_CATALOG,
    CHANGED_TABLE,
    LOST_BATCHES,
    CONNECTION_LIMIT,
    REJECTION
  }

  private final Kind kind;
  private final @Nullable Long fence;

  public DatabaseException(String message, @Nullable Throwable cause) {
    this(message, cause, Kind.TRANSIENT, null);
  }

  private DatabaseException(
      String message, @Nullable Throwable cause, Kind kind, @Nullable Long fence) {
    super(message, cause);
    this.kind = kind;
    this.fence = fence;
  }

  public static DatabaseException ofRejection(String message, Throwable cause) {
    return new DatabaseException(message, cause, Kind.REJECTION, null);
  }

  public static DatabaseException ofCatalogMismatch(
      long storedVersion, long callerVersion, long fence) {
    return new DatabaseException(
        "its tables have catalog version %d, and this node has version %d"
            .formatted(storedVersion, callerVersion),
        null,
        Kind.STALE_CATALOG,
        fence);
  }

  public static DatabaseException ofPendingChange(String tableName, long fence) {
    return new DatabaseException(
        "a change of table %s is pending".formatted(tableName), null, Kind.STALE_CATALOG, fence);
  }

  public static DatabaseException ofRunningChange(long fence) {
    return new DatabaseException("a schema change is in progress", null, Kind.STALE_CATALOG, fence);
  }

  public static DatabaseException ofChangedTable(String message) {
    return new DatabaseException(message, null, Kind.CHANGED_TABLE, null);
  }

  public static DatabaseException ofConnectionLimit(String message, Throwable cause) {
    return new DatabaseException(message, cause, Kind.CONNECTION_LIMIT, null);
  }

  boolean isConnectionLimit() {
    return kind == Kind.CONNECTION_LIMIT;
  }

  static DatabaseException ofLostBatches(String message, long fence) {
    return new DatabaseException(message, null, Kind.LOST_BATCHES, fence);
  }

  /** Returns whether the fence is below a batch that the database had confirmed. */
  boolean hasLostBatches() {
    return kind == Kind.LOST_BATCHES;
  }

  /** Returns whether one of the call's tables was changed outside Twofold. */
  boolean isTableChanged() {
    return kind == Kind.CHANGED_TABLE;
  }

  /**
   * Returns the caller's fence if {@link #isCatalogStale} or {@link #hasLostBatches}, and otherwise
   * null.
   */
  @Nullable Long findFence() {
    return fence;
  }

  /** Returns whether the call only met a schema change, which reaches every node in a moment. */
  public boolean isCatalogStale() {
    return kind == Kind.STALE_CATALOG;
  }

  /** Returns whether the server will reject the same call until an administrator acts. */
  public boolean isRejection() {
    return kind == Kind.REJECTION;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
