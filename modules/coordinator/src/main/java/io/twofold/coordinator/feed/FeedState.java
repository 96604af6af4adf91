package io.twofold.coordinator.feed;

import io.twofold.model.Catalog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * What a coordinator shard holds of the feed.
 *
 * @param floor the shard has every entry above this stamp; 0 until the feed has started on all
 *     shards
 * @param watermark every later entry gets a higher stamp
 */
public record FeedState(long feedId, long floor, long watermark, FeedEpochs epochs)
    implements Message {
  public static FeedState decode(ByteReader reader) {
    return new FeedState(
        reader.readLong(), reader.readLong(), reader.readLong(), FeedEpochs.decode(reader));
  }

  public static long getMaxWatermark(List<FeedState> states) {
    return states.stream().mapToLong(FeedState::watermark).max().orElseThrow();
  }

  /** Identifies the shards' history up to {@code stamp}, once their watermarks have reached it. */
  public static long computeEpochDigest(List<FeedState> states, long stamp) {
    return states.stream().mapToLong(state -> state.epochs.findId(stamp)).sum();
  }

  /** Returns the feed that has started on all of the shards, or {@link Catalog#NO_FEED}. */
  public static long findStartedFeedId(List<FeedState> states) {
    long feedId = states.getFirst().feedId;
    return states.stream().allMatch(state -> state.feedId == feedId && state.floor != 0)
        ? feedId
        : Catalog.NO_FEED;
  }

  /** Returns why a cursor below {@link #floor} has expired. */
  String describeFloor() {
    return epochs.epochs().size() >= FeedEpochs.VERSION_6_MAX_COUNT && floor == epochs.getFloor()
        ? "the cursor precedes the last "
            + epochs.epochs().size()
            + " leaderships of a coordinator shard"
        : "transactions after the cursor were older than feed_retention, and are deleted";
  }

  @Override
  public void encode(ByteWriter writer) {
    epochs.encode(writer.writeLong(feedId).writeLong(floor).writeLong(watermark));
  }
}
