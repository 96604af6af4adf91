package io.twofold.coordinator.feed;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * One shard's answer to a read.
 *
 * @param state taken after the entries, so it shows any deletion that they may have missed
 * @param completeStamp the shard will never have another entry up to this stamp
 * @param nextEntryBytes the size of the entry that follows {@code completeStamp}, or 0 if unknown
 */
record ShardPage(FeedState state, long completeStamp, int nextEntryBytes, byte[] entries)
    implements Message {
  static ShardPage decode(ByteReader reader) {
    return new ShardPage(
        FeedState.decode(reader), reader.readLong(), reader.readVarintAsInt(), reader.readBytes());
  }

  /**
   * Selects the entries that fit the limits of a read.
   *
   * @param newestStamp that of the shard's newest entry when the scan for {@code chunks} began
   */
  static ShardPage create(
      FeedState state, FeedCall.Read read, List<ReplicatedStore.Entry> chunks, long newestStamp) {
    ByteWriter entries = new ByteWriter();
    long lastStamp = read.afterStamp();
    int count = 0;
    for (ReplicatedStore.Entry chunk : chunks) {
      for (ByteReader reader = new ByteReader(chunk.value()); reader.hasRemaining(); ) {
        int offset = reader.position();
        long stamp = FeedEntry.skip(reader);
        int length = reader.position() - offset;
        if (stamp <= read.afterStamp()) {
          continue;
        }
        boolean fits = entries.size() + length <= read.maxBytes();
        if (stamp > read.lastStamp() || count == read.maxCount() || !fits) {
          return new ShardPage(
              state, Math.min(stamp - 1, read.lastStamp()), length, entries.toByteArray());
        }
        entries.writeRaw(chunk.value(), offset, length);
        lastStamp = stamp;
        count++;
      }
    }
    return new ShardPage(
        state, lastStamp >= newestStamp ? read.lastStamp() : lastStamp, 0, entries.toByteArray());
  }

  @Override
  public void encode(ByteWriter writer) {
    state.encode(writer);
    writer.writeLong(completeStamp).writeVarint(nextEntryBytes).writeBytes(entries);
  }
}
