package io.twofold.archive.upload;

import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.format.ChainEnd;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * Asks a replica for an upload. The response holds an optional result, without which the caller
 * repeats the request.
 */
public sealed interface UploadRequest extends Message {
  int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 8;

  ArchiveTarget target();

  ShardId shard();

  /**
   * Asks for one segment after {@code end}, up to {@code maxIndex}. Yields a {@link SegmentResult}.
   */
  record ForSegment(ArchiveTarget target, ShardId shard, ChainEnd end, long maxIndex)
      implements UploadRequest {}

  /**
   * Asks for the base {@code number}, at or above {@code minIndex}. Yields no bytes once a base has
   * that number.
   */
  record ForBase(
      ArchiveTarget target, ShardId shard, long number, long chainId, long minIndex, long timeMs)
      implements UploadRequest {}

  static UploadRequest decode(ByteReader reader) {
    ArchiveTarget target = ArchiveTarget.decode(reader);
    ShardId shard = ShardId.fromCode(reader.readVarintAsInt());
    return reader.readBoolean()
        ? new ForSegment(target, shard, ChainEnd.decode(reader), reader.readVarint())
        : new ForBase(
            target,
            shard,
            reader.readVarint(),
            reader.readVarint(),
            reader.readVarint(),
            reader.readVarint());
  }

  @Override
  default void encode(ByteWriter writer) {
    target().encode(writer);
    writer.writeVarint(shard().code()).writeBoolean(this instanceof ForSegment);
    switch (this) {
      case ForSegment request -> {
        request.end.encode(writer);
        writer.writeVarint(request.maxIndex);
      }
      case ForBase request ->
          writer
              .writeVarint(request.number)
              .writeVarint(request.chainId)
              .writeVarint(request.minIndex)
              .writeVarint(request.timeMs);
    }
  }
}
