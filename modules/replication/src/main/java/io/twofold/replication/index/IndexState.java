package io.twofold.replication.index;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard has built an index. One without a record has not started.
 *
 * @param nextRowKey the lowest key of a row or document that may lack its entry, or null if none
 *     does
 */
public record IndexState(byte @Nullable [] nextRowKey) implements Message {
  private static final int FORMAT_VERSION = 1;

  public static IndexState decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown index state format version " + version);
    }
    return new IndexState(reader.readOptional(ByteReader::readBytes));
  }

  public boolean isBuilt() {
    return nextRowKey == null;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeOptional(nextRowKey, (key, output) -> output.writeBytes(key));
  }
}
