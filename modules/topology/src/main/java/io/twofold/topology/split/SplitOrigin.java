package io.twofold.topology.split;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** The position in the log of {@code parent} after which that of {@code child} begins. */
public record SplitOrigin(ShardId parent, ShardId child, LogPosition position) {
  void encode(ByteWriter writer) {
    position.encode(writer.writeVarint(parent.code()).writeVarint(child.code()));
  }

  static SplitOrigin decode(ByteReader reader) {
    return new SplitOrigin(
        ShardId.fromCode(reader.readVarintAsInt()),
        ShardId.fromCode(reader.readVarintAsInt()),
        LogPosition.decode(reader));
  }
}
