package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/** What one shard returned for one operation, in the encoding of its store. */
public record ShardResult(int operationIndex, byte[] bytes) implements Message {
  public static ShardResult decode(ByteReader reader) {
    return new ShardResult(reader.readVarintAsInt(), reader.readBytes());
  }

  public static long countBytes(List<ShardResult> results) {
    long byteCount = 0;
    for (ShardResult result : results) {
      byteCount += result.bytes.length;
    }
    return byteCount;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(operationIndex).writeShared(bytes);
  }
}
