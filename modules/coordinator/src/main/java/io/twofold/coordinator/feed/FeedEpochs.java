package io.twofold.coordinator.feed;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * The leaderships under which a shard's watermark rose, oldest first. Each has a random id, so a
 * shard whose disks were rolled back passes a stamp again in a different epoch.
 */
public record FeedEpochs(List<Epoch> epochs) implements Message {
  /** Covers the stamps above {@code afterStamp}, up to that of the next epoch. */
  public record Epoch(long id, long afterStamp) {}

  /** Covers the stamps of format 1, whose cursors have the digest 0. */
  static final FeedEpochs INITIAL = new FeedEpochs(List.of(new Epoch(0, Long.MIN_VALUE)));

  /** Before cluster version 7, each batch with an entry stores all epochs again. */
  static final int VERSION_6_MAX_COUNT = 1_024;

  /** Bounds an answer to 1 MiB. In a week's retention, that is a new leader every 10 s. */
  static final int MAX_COUNT = 65_536;

  static FeedEpochs decode(ByteReader reader) {
    return new FeedEpochs(reader.readList(input -> new Epoch(input.readLong(), input.readLong())));
  }

  /**
   * Adds an epoch, and omits those that cover no stamp from {@code floor} on or exceed the limit.
   */
  FeedEpochs withEpoch(long id, long watermark, long floor, int clusterVersion) {
    int maxCount =
        Feature.SEPARATE_FEED_EPOCHS.isEnabledAt(clusterVersion) ? MAX_COUNT : VERSION_6_MAX_COUNT;
    List<Epoch> kept = new ArrayList<>(epochs);
    kept.removeIf(epoch -> epoch.afterStamp == watermark);
    kept.add(new Epoch(id, watermark));
    while (kept.size() > Math.max(maxCount, epochs.size())
        || (kept.size() > 1 && kept.get(1).afterStamp < floor)) {
      kept.removeFirst();
    }
    return new FeedEpochs(List.copyOf(kept));
  }

  /** Returns the lowest stamp whose epoch is known. */
  long getFloor() {
    return epochs.getFirst().afterStamp + 1;
  }

  /** Returns the id of the epoch that covers {@code stamp}, or 0. */
  long findId(long stamp) {
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.afterStamp < stamp) {
        return epoch.id;
      }
    }
    return 0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(
        epochs, (epoch, output) -> output.writeLong(epoch.id).writeLong(epoch.afterStamp));
  }
}
