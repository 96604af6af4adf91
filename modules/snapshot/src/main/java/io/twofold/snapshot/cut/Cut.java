package io.twofold.snapshot.cut;

import io.twofold.coordinator.feed.FeedCursor;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Open views, one for each shard but the metadata shard, and one reader's lease on them.
 *
 * @param timeMs the Unix time of the cut, for operators
 * @param feedCursor the feed's transactions after it are exactly those that the cut lacks
 */
public record Cut(
    long id,
    Lease lease,
    long timeMs,
    long catalogVersion,
    List<ViewAddress> views,
    @Nullable FeedCursor feedCursor)
    implements Message {
  public static Cut decode(ByteReader reader) {
    return new Cut(
        reader.readLong(),
        Lease.decode(reader),
        reader.readLong(),
        reader.readVarint(),
        reader.readList(ViewAddress::decode),
        reader.readOptional(
            input -> FeedCursor.ofStamp(input.readLong(), input.readLong(), input.readLong())));
  }

  /** Returns the shards of a cut, in the order of its views. */
  public static List<ShardId> listShards(ShardMap shardMap) {
    return shardMap.listAllShards().stream()
        .filter(shard -> shard.role() != Role.METADATA)
        .sorted()
        .toList();
  }

  /** Returns a request under the lease. */
  public ShardRequest createRequest(ShardRequest.Kind kind, Message body) {
    return new ShardRequest(kind, id, lease.id(), body.toBytes());
  }

  public ShardRequest createRequest(ShardRequest.Kind kind) {
    return new ShardRequest(kind, id, lease.id());
  }

  @Override
  public void encode(ByteWriter writer) {
    lease.encode(writer.writeLong(id));
    writer.writeLong(timeMs).writeVarint(catalogVersion).writeList(views, ViewAddress::encode);
    writer.writeOptional(
        feedCursor,
        (cursor, output) ->
            output
                .writeLong(cursor.feedId())
                .writeLong(cursor.stamp())
                .writeLong(cursor.epochDigest()));
  }
}
