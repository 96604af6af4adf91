package io.twofold.archive.format;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * One or more consecutive committed entries of a shard, and the position and {@link
 * ChainEnd#digest} before them (B3).
 */
public record LogSegment(LogPosition previous, long previousDigest, List<Entry> entries)
    implements Message {

  /** An entry's term and its mutation batch, which is empty for Raft's own entries. */
  public record Entry(long term, byte[] command) {}

  static LogSegment decode(ByteReader reader) {
    LogSegment segment =
        new LogSegment(
            LogPosition.decode(reader),
            reader.readLong(),
            reader.readList(input -> new Entry(input.readVarint(), input.readBytes())));
    ObjectCodec.require(!segment.entries.isEmpty(), "it has no entry");
    return segment;
  }

  long getLastIndex() {
    return previous.index() + entries.size();
  }

  /** Returns the position of an entry or of {@code previous}. */
  LogPosition getPosition(long index) {
    return index == previous.index() ? previous : new LogPosition(getEntry(index).term, index);
  }

  /** Returns the chain's digest up to an entry or up to {@code previous}. */
  public long computeDigest(long index) {
    long digest = previousDigest;
    for (Entry entry : entries.subList(0, Math.toIntExact(index - previous.index()))) {
      digest =
          Hashing.xxh3_64()
              .hashLongLongLongToLong(
                  digest, entry.term, Checksums.computeCrc(entry.command, 0, entry.command.length));
    }
    return digest;
  }

  Entry getEntry(long index) {
    return entries.get(Math.toIntExact(index - previous.index() - 1));
  }

  int countCommandBytes() {
    return entries.stream().mapToInt(entry -> entry.command.length).sum();
  }

  @Override
  public void encode(ByteWriter writer) {
    previous.encode(writer);
    writer.writeLong(previousDigest);
    writer.writeList(
        entries, (entry, output) -> output.writeVarint(entry.term).writeBytes(entry.command));
  }
}
