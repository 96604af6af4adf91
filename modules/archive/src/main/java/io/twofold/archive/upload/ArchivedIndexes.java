package io.twofold.archive.upload;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.Map;
import java.util.TreeMap;

/** Tells a node up to which index the archive no longer needs each shard's log (B6). */
public record ArchivedIndexes(Map<ShardId, Long> indexesByShard) implements Message {
  public static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 9;

  static ArchivedIndexes decode(ByteReader reader) {
    Map<ShardId, Long> indexes = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      indexes.put(ShardId.fromCode(reader.readVarintAsInt()), reader.readVarint());
    }
    return new ArchivedIndexes(indexes);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(indexesByShard.size());
    indexesByShard.forEach((shard, index) -> writer.writeVarint(shard.code()).writeVarint(index));
  }
}
