package io.twofold.rowstore;

import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row change of a stored prepare record, for a snapshot that settles it. */
public final class PreparedWrite {
  private final PrepareRecord.Stored prepare;
  private final ByteKey rowKey;
  private final PendingWrite write;

  private PreparedWrite(PrepareRecord.Stored prepare, ByteKey rowKey, PendingWrite write) {
    this.prepare = prepare;
    this.rowKey = rowKey;
    this.write = write;
  }

  /** Decodes a record of {@link RowKeys#PREPARE_KEYSPACE}. */
  public static List<PreparedWrite> decodeAll(byte[] key, byte[] value) {
    PrepareRecord.Stored prepare = PrepareRecord.decode(key, value);
    List<PreparedWrite> writes = new ArrayList<>();
    for (PrepareRecord.StoredHold hold : prepare.holds()) {
      if (hold.write() != null) {
        writes.add(new PreparedWrite(prepare, hold.key(), hold.write()));
      }
    }
    return writes;
  }

  public AttemptId getAttempt() {
    return prepare.id();
  }

  public byte[] getVoteToken() {
    return prepare.token();
  }

  public ByteKey getRowKey() {
    return rowKey;
  }

  /** Returns the stored row after this change. Null is an absent row. */
  public byte @Nullable [] applyTo(byte @Nullable [] row, TableLayout layout) {
    return switch (write) {
      case PendingWrite.AfterImage image -> image.row();
      case PendingWrite.Adds adds ->
          row == null ? null : adds.applyTo(RowCodec.encode(layout.decodeValues(row)));
    };
  }
}
