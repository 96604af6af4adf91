package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.rowstore.format.RowKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a {@link RowDatabase} failed, and may succeed if it is repeated. */
public final class DatabaseException extends Exception {
  private enum Kind {
    TRANSIENT,
    STALE_CATALOG,
    CHANGED_TABLE,
    LOST_BATCHES,
    CONNECTION_LIMIT,
    REJECTION,
    REJECTED_ROWS,
    UNREADABLE_ROWS,
    DEFECT
  }

  private final Kind kind;
  private final @Nullable Long fence;
  private final transient List<byte[]> keys;

  public DatabaseException(String message, @Nullable Throwable cause) {
    this(message, cause, Kind.TRANSIENT, null);
  }

  private DatabaseException(
      String message, @Nullable Throwable cause, Kind kind, @Nullable Long fence) {
    this(message, cause, kind, fence, List.of());
  }

  private DatabaseException(
      String message,
      @Nullable Throwable cause,
      Kind kind,
      @Nullable Long fence,
      List<byte[]> keys) {
    super(message, cause);
    this.kind = kind;
    this.fence = fence;
    this.keys = keys;
  }

  /** A batch has failed because of the rows with {@code keys}, which belong to one table. */
  public static DatabaseException ofRejectedRows(
      String message, Throwable cause, List<byte[]> keys) {
    return new DatabaseException(message, cause, Kind.REJECTED_ROWS, null, keys);
  }

  /** A read has failed because of a stored value of table {@code tableId}. */
  public static DatabaseException ofUnreadableRows(String message, Throwable cause, int tableId) {
    return new DatabaseException(
        message, cause, Kind.UNREADABLE_ROWS, null, List.of(RowKeys.encodeTablePrefix(tableId)));
  }

  /** Returns the keys of {@link #ofRejectedRows}, or none for any other failure. */
  List<byte[]> listRejectedKeys() {
    return kind == Kind.REJECTED_ROWS ? keys : List.of();
  }

  /** Returns the table of {@link #ofUnreadableRows}, or null for any other failure. */
  @Nullable Integer findUnreadableTableId() {
    return kind == Kind.UNREADABLE_ROWS ? RowKeys.decodeTableId(keys.getFirst()) : null;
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

  static DatabaseException ofDefect(RuntimeException cause) {
    return new DatabaseException(
        "a call failed with %s; see the node's log".formatted(cause.getClass().getSimpleName()),
        cause,
        Kind.DEFECT,
        null);
  }

  boolean isDefect() {
    return kind == Kind.DEFECT;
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
    return kind == Kind.REJECTION || kind == Kind.REJECTED_ROWS;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
