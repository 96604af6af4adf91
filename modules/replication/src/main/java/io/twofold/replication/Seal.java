package io.twofold.replication;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.storage.state.MutationBatch;

/**
 * The record with which a parent stops for one attempt at a split. No leader serves a shard with
 * this record until its node knows how that attempt has ended (R63).
 */
public record Seal(ShardId parent, long attemptId) implements Message {
  /** The keyspace, in every shard, of the records of splits. */
  public static final byte KEYSPACE = 0x22;

  private static final int FORMAT_VERSION = 1;

  public static byte[] createKey() {
    return new byte[] {KEYSPACE, 0};
  }

  public static Seal decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "a seal has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new Seal(ShardId.fromCode(reader.readVarintAsInt()), reader.readVarint());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeVarint(parent.code()).writeVarint(attemptId);
  }

  /** Returns the log entry that writes this record and nothing else. */
  byte[] encodeCommand() {
    MutationBatch batch = new MutationBatch();
    batch.put(ByteSlice.of(createKey()), ByteSlice.of(toBytes()));
    return batch.encode();
  }
}
