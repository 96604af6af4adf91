package io.twofold.archive.format;

import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * The last entry of a chain, or of a prefix of it. A <em>chain</em> is a shard's archived log
 * without a gap.
 *
 * @param chainId greater for each later chain of the shard
 * @param checksum of the entry's payload, or {@link #NO_CHECKSUM}. A shard whose disks were all
 *     rolled back can reach the same position with other entries.
 * @param digest of all the chain's entries, so that no segment of another history passes as its own
 */
public record ChainEnd(long chainId, LogPosition position, int checksum, long digest)
    implements Message {
  public static final int NO_CHECKSUM = 0;

  public static ChainEnd decode(ByteReader reader) {
    return new ChainEnd(
        reader.readVarint(), LogPosition.decode(reader), reader.readInt(), reader.readLong());
  }

  public long getIndex() {
    return position.index();
  }

  @Override
  public void encode(ByteWriter writer) {
    position.encode(writer.writeVarint(chainId));
    writer.writeInt(checksum).writeLong(digest);
  }
}
