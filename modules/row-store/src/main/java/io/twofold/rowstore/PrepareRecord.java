package io.twofold.rowstore;

import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.OtherVoters;
import io.twofold.transaction.lock.LockMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable form of a prepared attempt: all of its locks on the shard, each with its pending
 * write (R11), and what is needed to repeat its vote (R6).
 *
 * @param otherVoters see {@link OtherVoters}
 * @param voteToken the attempt's lock token, which is unique to one execution on the shard
 * @param results null if they were too large to store; a repeated prepare is then refused
 */
record PrepareRecord(
    AttemptId id,
    List<ShardId> otherVoters,
    int requestNumber,
    long voteToken,
    @Nullable List<byte[]> results,
    List<StoredHold> holds) {
  private static final int FORMAT_VERSION = 1;
  private static final LockMode[] LOCK_MODES = LockMode.values();

  private static final int NO_WRITE = 0;
  private static final int AFTER_IMAGE = 1;
  private static final int DELETION = 2;
  private static final int ADDS = 3;

  /** A lock, with the fields of its {@link RowHold}. */
  record StoredHold(
      byte[] key,
      LockMode mode,
      byte @Nullable [] afterImage,
      @Nullable Reservation firstReservation) {}

  /** Encodes a record's value straight from an attempt. */
  static void encodeValue(RowBranch branch, ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeVarint(branch.getRequestNumber());
    int tokenOffset = writer.writeByte(0).size();
    LockToken.encode(branch.voteToken, writer);
    writer.array()[tokenOffset - 1] = (byte) (writer.size() - tokenOffset);
    boolean hasResults = branch.getResultBytes() <= Limits.MAX_STORED_RESULT_BYTES;
    CommandResults.encode(
        hasResults ? branch.getResults() : List.of(), writer.writeBoolean(hasResults));
    writer.writeVarint(branch.getHoldCount());
    for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      encodeHold(hold, writer);
    }
    OtherVoters.encodeSuffix(branch.otherVoters(), writer);
  }

  static PrepareRecord decode(byte[] key, byte[] value) {
    AttemptId id = AttemptId.decode(new ByteReader(key, 1, key.length - 1));
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown prepare record format version " + version);
    }
    int requestNumber = reader.readVarintAsInt();
    long voteToken = LockToken.decode(new ByteReader(reader.readBytes()));
    boolean hasResults = reader.readBoolean();
    List<byte[]> results = CommandResults.decode(reader);
    List<StoredHold> holds = reader.readList(PrepareRecord::decodeHold);
    return new PrepareRecord(
        id,
        OtherVoters.decodeSuffix(reader),
        requestNumber,
        voteToken,
        hasResults ? results : null,
        holds);
  }

  private static void encodeHold(RowHold hold, ByteWriter writer) {
    writer.writeBytes(hold.getRow().getKey()).writeEnum(hold.getMode());
    if (hold.firstReservation != null) {
      encodeAdds(hold.firstReservation, writer.writeByte(ADDS));
    } else if (hold.afterImage == null) {
      writer.writeByte(NO_WRITE);
    } else if (hold.afterImage.length == 0) {
      writer.writeByte(DELETION);
    } else {
      writer.writeByte(AFTER_IMAGE).writeBytes(hold.afterImage);
    }
  }

  private static StoredHold decodeHold(ByteReader reader) {
    byte[] key = reader.readBytes();
    LockMode mode = reader.readEnum(LOCK_MODES);
    int type = reader.readByte();
    return switch (type) {
      case NO_WRITE -> new StoredHold(key, mode, null, null);
      case AFTER_IMAGE -> new StoredHold(key, mode, reader.readBytes(), null);
      case DELETION -> new StoredHold(key, mode, RowHold.DELETION, null);
      case ADDS -> new StoredHold(key, mode, null, decodeAdds(reader));
      default -> throw new DecodingException("unknown pending write type " + type);
    };
  }

  private static void encodeAdds(Reservation first, ByteWriter writer) {
    int count = 0;
    for (Reservation own = first; own != null; own = own.next) {
      count++;
    }
    writer.writeVarint(count);
    for (Reservation own = first; own != null; own = own.next) {
      writer
          .writeVarint(own.columnIndex)
          .writeSignedVarint(own.sum)
          .writeSignedVarint(own.lowestSum)
          .writeSignedVarint(own.highestSum);
    }
  }

  /** Accepts the columns in any order, as releases before 0.3.0 wrote them. */
  private static @Nullable Reservation decodeAdds(ByteReader reader) {
    Reservation first = null;
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      Reservation own = new Reservation(reader.readVarintAsInt());
      own.sum = reader.readSignedVarint();
      own.lowestSum = reader.readSignedVarint();
      own.highestSum = reader.readSignedVarint();
      first = own.insertInto(first);
    }
    return first;
  }
}
