package io.twofold.coordinator.feed;

import io.twofold.model.Catalog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.List;

/** A request to a {@link FeedLog}. It may be repeated or delayed. */
public sealed interface FeedCall extends Message {
  /** Reports the feed of a catalog version. Answered by the shard's current {@link FeedState}. */
  record Sync(long catalogVersion, long feedId) implements FeedCall {
    static final Sync QUERY = new Sync(0, Catalog.NO_FEED);

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(0).writeVarint(catalogVersion).writeLong(feedId);
    }
  }

  /** Raises the watermark, and sets the floor unless there is one. Answered like {@link Sync}. */
  record Start(long feedId, long stamp) implements FeedCall {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1).writeLong(feedId).writeLong(stamp);
    }
  }

  /** Raises the watermark to {@code lastStamp}. Answered by a {@link ShardPage}. */
  record Read(long afterStamp, long lastStamp, int maxCount, int maxBytes) implements FeedCall {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(2)
          .writeLong(afterStamp)
          .writeLong(lastStamp)
          .writeVarint(maxCount)
          .writeVarint(maxBytes);
    }
  }

  /**
   * Appends the schema changes that the shard lacks, above {@code stamp}. Answered like {@link
   * Sync}.
   */
  record AppendChanges(long feedId, long stamp, List<Change> changes) implements FeedCall {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(3)
          .writeLong(feedId)
          .writeLong(stamp)
          .writeList(
              changes,
              (change, output) -> output.writeVarint(change.version).writeBytes(change.content));
    }
  }

  /** An encoded schema change, and the catalog version that it made. */
  record Change(long version, byte[] content) {}

  /** Raises the watermark. Answered like {@link Sync}. */
  record Raise(long stamp) implements FeedCall {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(4).writeLong(stamp);
    }
  }

  static FeedCall decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new Sync(reader.readVarint(), reader.readLong());
      case 1 -> new Start(reader.readLong(), reader.readLong());
      case 2 ->
          new Read(
              reader.readLong(),
              reader.readLong(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt());
      case 3 ->
          new AppendChanges(
              reader.readLong(),
              reader.readLong(),
              reader.readList(input -> new Change(input.readVarint(), input.readBytes())));
      case 4 -> new Raise(reader.readLong());
      default -> throw new DecodingException("unknown feed call type " + type);
    };
  }
}
