package io.twofold.coordinator;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.Command;
import java.util.List;

/**
 * The operations of one request, bound and grouped by shard.
 *
 * @param fingerprint a hash of the operations' meaning (R15)
 * @param storeIds the ids of the tables and collections that a step of an interactive transaction
 *     names
 */
public record Work(
    long catalogVersion, byte[] fingerprint, List<Part> parts, List<Integer> storeIds)
    implements Message {
  public static final Work NONE = new Work(0, new byte[0], List.of());

  /** The commands for one shard, in request order. */
  public record Part(ShardId shard, boolean writes, List<Command> commands) {}

  public Work(long catalogVersion, byte[] fingerprint, List<Part> parts) {
    this(catalogVersion, fingerprint, parts, List.of());
  }

  public Work withStoreIds(List<Integer> newStoreIds) {
    return new Work(catalogVersion, fingerprint, parts, newStoreIds);
  }

  public boolean writes() {
    for (Part part : parts) {
      if (part.writes) {
        return true;
      }
    }
    return false;
  }

  public long getByteCount() {
    long byteCount = 0;
    for (Part part : parts) {
      byteCount += Command.countBytes(part.commands);
    }
    return byteCount;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(catalogVersion)
        .writeBytes(fingerprint)
        .writeList(
            parts,
            (part, output) ->
                output
                    .writeVarint(part.shard.code())
                    .writeBoolean(part.writes)
                    .writeList(part.commands, Command::encode))
        .writeList(storeIds, (id, output) -> output.writeVarint(id));
  }

  static Work decode(ByteReader reader) {
    return new Work(
        reader.readVarint(),
        reader.readBytes(),
        reader.readList(
            input ->
                new Part(
                    ShardId.fromCode(input.readVarintAsInt()),
                    input.readBoolean(),
                    input.readList(Command::decode))),
        reader.readList(ByteReader::readVarintAsInt));
  }
}
