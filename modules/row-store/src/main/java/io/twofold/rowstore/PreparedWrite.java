package io.twofold.rowstore;

import io.twofold.model.Value;
import io.twofold.rowstore.PrepareRecord.StoredHold;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.LockToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row change of a stored prepare record, for a snapshot that settles it. */
public final class PreparedWrite {
  private final PrepareRecord prepare;
  private final StoredHold hold;

  private PreparedWrite(PrepareRecord prepare, StoredHold hold) {
    this.prepare = prepare;
    this.hold = hold;
  }

  /** Decodes a record of {@link RowKeys#PREPARE_KEYSPACE}. */
  public static List<PreparedWrite> decodeAll(byte[] key, byte[] value) {
    PrepareRecord prepare = PrepareRecord.decode(key, value);
    return prepare.holds().stream()
        .filter(hold -> hold.afterImage() != null || hold.firstReservation() != null)
        .map(hold -> new PreparedWrite(prepare, hold))
        .toList();
  }

  public AttemptId getAttempt() {
    return prepare.id();
  }

  public byte[] getVoteToken() {
    return LockToken.toBytes(prepare.voteToken());
  }

  public ByteKey getRowKey() {
    return new ByteKey(hold.key());
  }

  /** Returns the stored row after this change. Null is an absent row. */
  public byte @Nullable [] applyTo(byte @Nullable [] row, TableLayout layout) {
    if (hold.afterImage() != null) {
      return hold.afterImage().length == 0 ? null : hold.afterImage();
    }
    if (row == null) {
      return null;
    }
    // An external database may have made a column null or too large meanwhile (R27).
    Value[] values = layout.decodeValues(row);
    for (Reservation own = hold.firstReservation(); own != null; own = own.next) {
      if (own.columnIndex < values.length
          && values[own.columnIndex] instanceof Value.Int64(long value)
          && !EscrowColumn.isSumOverflowing(value, own.sum)
          && layout.fitsPrecision(own.columnIndex, value + own.sum)) {
        values[own.columnIndex] = Value.of(value + own.sum);
      }
    }
    return RowCodec.encode(values);
  }
}
