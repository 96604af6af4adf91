package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Limits;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable form of a prepared attempt: all of its locks on the shard, each with its pending
 * write (R11), and what is needed to repeat its vote (R6).
 *
 * <p>The vote token is the attempt's lock token, which is unique to one execution on the shard.
 */
final class PrepareRecord {
  private static final int FORMAT_VERSION = 1;
  private static final LockMode[] LOCK_MODES = LockMode.values();

  private static final int NO_WRITE = 0;
  private static final int AFTER_IMAGE = 1;
  private static final int DELETION = 2;
  private static final int ADDS = 3;

  /** A decoded record. {@code results} is null if they were too large to store. */
  record Stored(
      AttemptId id,
      int requestNumber,
      byte[] token,
      @Nullable List<byte[]> results,
      List<StoredHold> holds) {}

  record StoredHold(ByteKey key, LockMode mode, @Nullable PendingWrite write) {}

  private PrepareRecord() {}

  /** Encodes an attempt. Large results are left out, and a repeated prepare is then refused. */
  static void encodeValue(RowBranch branch, List<byte[]> results, ByteWriter writer) {
    boolean hasResults = CommandResults.countBytes(results) <= Limits.MAX_STORED_RESULT_BYTES;
    writer
        .writeByte(FORMAT_VERSION)
        .writeVarint(branch.getRequestNumber())
        .writeBytes(LockToken.toBytes(branch.voteToken))
        .writeBoolean(hasResults);
    List<Hold> holds = branch.getHolds();
    CommandResults.encode(hasResults ? results : List.of(), writer).writeVarint(holds.size());
    for (Hold hold : holds) {
      encodeHold(hold, writer);
    }
  }

  /**
   * Adopts a stored attempt and takes its locks. Its reservations are attached to its holds, but do
   * not count until {@link #restoreReservations}.
   */
  static RowBranch restoreBranch(ReplicatedStore.Entry entry, ParticipantServer<RowBranch> server) {
    Stored stored = decode(entry.key(), entry.value());
    byte[] token = stored.token();
    long lockToken = LockToken.decode(new ByteReader(token));
    RowBranch branch =
        stored.results() == null
            ? server.adoptPrepared(stored.id())
            : server.adoptVote(stored.id(), stored.requestNumber(), lockToken, stored.results());
    branch.voteToken = lockToken;
    for (StoredHold storedHold : stored.holds()) {
      Hold hold =
          server
              .getLockTable()
              .acquire(branch, storedHold.key().bytes(), storedHold.mode(), () -> {});
      requireNonNull(hold, "the locks of prepared attempts conflict")
          .setStoreState(storedHold.write());
    }
    return branch;
  }

  static Stored decode(byte[] key, byte[] value) {
    AttemptId id = AttemptId.decode(new ByteReader(key, 1, key.length - 1));
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown prepare record format version " + version);
    }
    int requestNumber = reader.readVarintAsInt();
    byte[] token = reader.readBytes();
    boolean hasResults = reader.readBoolean();
    List<byte[]> results = CommandResults.decode(reader);
    List<StoredHold> holds =
        reader.readList(
            input ->
                new StoredHold(
                    new ByteKey(input.readBytes()),
                    input.readEnum(LOCK_MODES),
                    decodeWrite(input)));
    return new Stored(id, requestNumber, token, hasResults ? results : null, holds);
  }

  /**
   * Makes the reservations of a restored hold count, once its row is loaded. An external database
   * may meanwhile have lost the row or a column, or hold a value that cannot take the add. The add
   * is then ordered before that change, which overwrote it (R27).
   */
  static void restoreReservations(Hold hold, PendingWrite.Adds storedAdds) {
    LockedRow row = LockedRow.getOrCreate(hold);
    PendingWrite.Adds adds = new PendingWrite.Adds();
    for (Reservation stored = storedAdds.getFirst(); stored != null; stored = stored.next) {
      EscrowColumn column = row.findEscrowColumn(stored.columnIndex);
      if (column != null && column.fitsLong(stored)) {
        Reservation reservation = adds.getOrAddReservation(stored.columnIndex);
        column.reserve(reservation, stored.lowestSum);
        column.reserve(reservation, stored.highestSum);
        column.reserve(reservation, stored.sum);
      }
    }
    hold.setStoreState(adds.getFirst() == null ? null : adds);
  }

  private static void encodeHold(Hold hold, ByteWriter writer) {
    writer.writeBytes(hold.getLock().getKey()).writeEnum(hold.getMode());
    switch ((PendingWrite) hold.getStoreState()) {
      case null -> writer.writeByte(NO_WRITE);
      case PendingWrite.Adds adds -> encodeAdds(adds, writer.writeByte(ADDS));
      case PendingWrite.AfterImage image -> {
        if (image.row() == null) {
          writer.writeByte(DELETION);
        } else {
          writer.writeByte(AFTER_IMAGE).writeBytes(image.row());
        }
      }
    }
  }

  private static @Nullable PendingWrite decodeWrite(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case NO_WRITE -> null;
      case AFTER_IMAGE -> new PendingWrite.AfterImage(reader.readBytes());
      case DELETION -> new PendingWrite.AfterImage(null);
      case ADDS -> decodeAdds(reader);
      default -> throw new DecodingException("unknown pending write type " + type);
    };
  }

  private static void encodeAdds(PendingWrite.Adds adds, ByteWriter writer) {
    int count = 0;
    for (Reservation own = adds.getFirst(); own != null; own = own.next) {
      count++;
    }
    writer.writeVarint(count);
    for (Reservation own = adds.getFirst(); own != null; own = own.next) {
      writer
          .writeVarint(own.columnIndex)
          .writeSignedVarint(own.sum)
          .writeSignedVarint(own.lowestSum)
          .writeSignedVarint(own.highestSum);
    }
  }

  private static PendingWrite.Adds decodeAdds(ByteReader reader) {
    PendingWrite.Adds adds = new PendingWrite.Adds();
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      Reservation own = adds.getOrAddReservation(reader.readVarintAsInt());
      own.sum = reader.readSignedVarint();
      own.lowestSum = reader.readSignedVarint();
      own.highestSum = reader.readSignedVarint();
    }
    return adds;
  }
}
