package io.twofold.rowstore;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A write that the database tries on an empty copy of its table, before the vote (R170).
 *
 * @param oldRow null for an insertion
 * @param writtenIndexes the value indexes that the write sets; a column trigger depends on them
 * @param omittedIndexes the value indexes that take their computed default
 * @param skipsTriggers whether the row comes from an export
 */
public record RowDryRun(
    ByteKey key,
    @Nullable ByteKey oldRow,
    ByteKey newRow,
    BitSet writtenIndexes,
    BitSet omittedIndexes,
    boolean skipsTriggers) {
  /**
   * Asks only for the defaults of {@code omittedIndexes}, without the table's checks or triggers.
   */
  static RowDryRun ofDefaults(ByteKey key, ByteKey defaultRow, BitSet omittedIndexes) {
    return new RowDryRun(key, null, defaultRow, new BitSet(), omittedIndexes, true);
  }

  /** Returns whether this is a run {@link #ofDefaults}. Any other insertion writes all columns. */
  public boolean computesOnlyDefaults() {
    return oldRow == null && writtenIndexes.isEmpty() && !omittedIndexes.isEmpty();
  }

  public sealed interface Outcome {}

  /** The database can store {@code row}, which has the computed values. */
  public record Accepted(ByteKey row) implements Outcome {}

  /** The row violates a constraint or a type, so its transaction aborts. */
  public record Rejected(ErrorCode code, String message) implements Outcome {}

  /** The database gave no verdict, so the transaction gets RETRY. */
  public record Failed(TransactionError error) implements Outcome {}
}
