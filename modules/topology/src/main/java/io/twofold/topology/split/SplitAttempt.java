package io.twofold.topology.split;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Seal;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to divide a shard, from the creation of the child's replicas until all have its
 * state.
 *
 * @param id the version of the metadata that started it
 * @param voters those of both shards. The first campaigns for the child.
 * @param sealPosition the position in the parent's log at which the child's log starts, or null
 *     until the attempt has committed
 */
public record SplitAttempt(
    long id,
    ShardId parent,
    ShardId child,
    List<Integer> voters,
    @Nullable LogPosition sealPosition) {
  public boolean isCommitted() {
    return sealPosition != null;
  }

  public Seal toSeal() {
    return new Seal(parent, id);
  }

  void encode(ByteWriter writer) {
    writer
        .writeVarint(id)
        .writeVarint(parent.code())
        .writeVarint(child.code())
        .writeList(voters, (nodeId, output) -> output.writeVarint(nodeId))
        .writeOptional(sealPosition, LogPosition::encode);
  }

  static SplitAttempt decode(ByteReader reader) {
    return new SplitAttempt(
        reader.readVarint(),
        ShardId.fromCode(reader.readVarintAsInt()),
        ShardId.fromCode(reader.readVarintAsInt()),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readOptional(LogPosition::decode));
  }
}
