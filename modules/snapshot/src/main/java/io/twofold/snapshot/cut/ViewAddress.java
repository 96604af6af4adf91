package io.twofold.snapshot.cut;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;

/** Where the view of a shard is: on the node that led the shard during the cut. */
public record ViewAddress(ShardId shard, int nodeId) implements Message {
  static ViewAddress decode(ByteReader reader) {
    int shardCode = reader.readVarintAsInt();
    if (shardCode >= 1 << ShardId.CODE_BITS) {
      throw new DecodingException("shard code " + shardCode + " is out of range");
    }
    return new ViewAddress(ShardId.fromCode(shardCode), reader.readVarintAsInt());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(shard.code()).writeVarint(nodeId);
  }
}
