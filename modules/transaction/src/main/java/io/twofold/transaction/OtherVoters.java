package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/**
 * Encodes the other shards that prepare an attempt. Only their logs can show that a coordinator
 * shard has lost the attempt's commit. The list is empty before cluster version 7, and is never
 * modified.
 */
public final class OtherVoters {
  private OtherVoters() {}

  public static ByteWriter encode(List<ShardId> voters, ByteWriter writer) {
    return writer.writeList(voters, (shard, output) -> output.writeVarint(shard.code()));
  }

  public static List<ShardId> decode(ByteReader reader) {
    return reader.readList(input -> ShardId.fromCode(input.readVarintAsInt()));
  }

  /** Ends a message or record. An empty list takes no byte, as in cluster version 6. */
  public static void encodeSuffix(List<ShardId> voters, ByteWriter writer) {
    if (!voters.isEmpty()) {
      encode(voters, writer);
    }
  }

  public static List<ShardId> decodeSuffix(ByteReader reader) {
    return reader.hasRemaining() ? decode(reader) : List.of();
  }
}
