package io.twofold.archive.format;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.time.Instant;
import java.util.List;

/**
 * A cut that the archive can restore (B1, B4). Points are numbered consecutively.
 *
 * @param timeMs a Unix time during the cut's hold, above that of the previous point
 * @param epochId changes with each {@code cluster recover}, after which positions may repeat
 * @param catalogName see {@link Archive#putCatalog}
 */
public record RestorePoint(
    long number, long timeMs, long epochId, String catalogName, List<ShardState> shards)
    implements Message {

  /** A shard at the cut: a base, and the log after it up to {@code end}. */
  public record ShardState(ShardId shard, long baseNumber, ChainEnd end) implements Message {
    static ShardState decode(ByteReader reader) {
      int shardCode = reader.readVarintAsInt();
      ObjectCodec.require(shardCode < 1 << ShardId.CODE_BITS, "a shard code is out of range");
      return new ShardState(
          ShardId.fromCode(shardCode), reader.readVarint(), ChainEnd.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      end.encode(writer.writeVarint(shard.code()).writeVarint(baseNumber));
    }
  }

  static RestorePoint decode(ByteReader reader) {
    return new RestorePoint(
        reader.readVarint(),
        reader.readVarint(),
        reader.readLong(),
        ObjectCodec.readPathComponent(reader),
        reader.readList(ShardState::decode));
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(timeMs);
  }

  public ShardCounts countShards() {
    return new ShardCounts(
        countShards(Role.COORDINATOR), countShards(Role.ROW), countShards(Role.DOCUMENT));
  }

  private int countShards(Role role) {
    return (int) shards.stream().filter(state -> state.shard.role() == role).count();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(number)
        .writeVarint(timeMs)
        .writeLong(epochId)
        .writeString(catalogName)
        .writeList(shards, ShardState::encode);
  }
}
