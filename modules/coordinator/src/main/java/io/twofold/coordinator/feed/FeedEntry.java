package io.twofold.coordinator.feed;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/** One committed transaction or schema change, as a coordinator shard stores it. */
record FeedEntry(long stamp, String id, long commitTimeMs, long catalogVersion, byte[] writes)
    implements Message {
  /** No transaction has this id. */
  static final String SCHEMA_CHANGE_ID = "";

  static FeedEntry decode(ByteReader reader) {
    return new FeedEntry(
        reader.readLong(),
        reader.readString(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBytes());
  }

  /** Moves past an entry, and returns its stamp. */
  static long skip(ByteReader reader) {
    long stamp = reader.readLong();
    reader.skip(reader.readVarintAsInt());
    reader.readVarint();
    reader.readVarint();
    reader.skip(reader.readVarintAsInt());
    return stamp;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(stamp)
        .writeString(id)
        .writeVarint(commitTimeMs)
        .writeVarint(catalogVersion)
        .writeBytes(writes);
  }
}
