package io.twofold.rowstore;

import io.twofold.model.TransactionError;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteSlice;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What an external database can refuse and the built-in storage cannot: reads, and some values. */
public interface StoreRestrictions {
  StoreRestrictions NONE = new StoreRestrictions() {};

  /** A committed row, with its table's altered version, modulo 2^32, when it was loaded. */
  record PinnedRow(byte[] value, int alteredVersion) {}

  interface ReadFailureHandler {
    /** Refuses the unprepared attempts that use table {@code tableId}, or all if that is null. */
    void refuseAttempts(@Nullable Integer tableId, TransactionError error);
  }

  /** A comparison of some tables' defaults with the database, which requests share (R330). */
  interface DefaultCheck {
    boolean includesTable(int tableId);

    boolean isFinished();

    /** Returns why no write may take a default of the table, once this has finished, or null. */
    @Nullable TransactionError findError(int tableId);
  }

  /**
   * Returns a check of an attached table that begins after this call, and runs {@code onFinished}
   * later. Returns null if the store needs none.
   */
  default @Nullable DefaultCheck joinDefaultCheck(int tableId, Runnable onFinished) {
    return null;
  }

  /** Returns the error for new requests while the rows cannot be read, and otherwise null. */
  default @Nullable TransactionError findOutage() {
    return null;
  }

  /** Returns true if a command on a table must wait, and then runs {@code onReady} later. */
  default boolean deferUntilTableIsReady(int tableId, Runnable onReady) {
    return false;
  }

  /** Returns the error for a read or a write that a table cannot serve, or null. */
  default @Nullable TransactionError findTableOutage(int tableId, boolean isWrite) {
    return null;
  }

  /**
   * Returns the error for a write of {@code key} while the database rejects a committed row of its
   * table, or null. A put or a delete, which {@code replacesRow}, may repair that row.
   */
  default @Nullable TransactionError findWriteRefusal(ByteSlice key, boolean replacesRow) {
    return null;
  }

  /** Returns the error for a prepare whose {@code writtenBytes} do not fit in memory, or null. */
  default @Nullable TransactionError findWriteOverload(long writtenBytes) {
    return null;
  }

  /** Returns whether a table's alteration may bring rows that no transaction has written. */
  default boolean mayAcceptForeignRows() {
    return false;
  }

  /** Keeps a row for later leaders until a matching {@link #unpinRow}. Writes keep it current. */
  default void pinRow(byte[] key, PinnedRow row) {}

  default void unpinRow(byte[] key) {}

  /** Returns the row that an earlier leader has pinned, or null. Only for recovery. */
  default @Nullable PinnedRow findPinnedRow(byte[] key) {
    return null;
  }

  /**
   * Until this call a failed read is repeated. After it, a failure drops the callbacks of all
   * pending reads of the affected tables, and {@code handler} must refuse the attempts that wait
   * for them.
   */
  default void setReadFailureHandler(ReadFailureHandler handler) {}

  /** Sets the test for whether a prepared attempt may write the table with a given id. */
  default void setPreparedWriteCheck(IntPredicate check) {}

  /** Sets the test for whether a view would settle a prepared add differently from its commit. */
  default void setOutdatedAddCheck(BooleanSupplier check) {}

  /** Returns why a row cannot be stored exactly, or null. Asked before the vote (R9). */
  default @Nullable String findValidationError(TableLayout layout, byte[] key, byte[] row) {
    return layout.findLengthError(key, row);
  }

  /** Tries a write of a table with {@link io.twofold.model.SqlTraits}, and calls back later. */
  default void startDryRun(
      RowDryRun dryRun, BooleanSupplier isNeeded, Consumer<RowDryRun.Outcome> callback) {
    throw new IllegalStateException("only an attached table has dry runs");
  }
}
