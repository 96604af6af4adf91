package io.twofold.coordinator.feed;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.function.LongConsumer;

/**
 * Samples of a shard's newest stamp, keyed by its retention clock. An entry is at least as old as
 * any sample at or above its stamp. The stamp itself gives no age, since wall clocks may jump.
 */
final class FeedAgeIndex {
  private final ReplicatedStore store;
  private long sampledStamp;

  FeedAgeIndex(ReplicatedStore store) {
    this.store = store;
  }

  void addSample(long clockMs, long newestStamp) {
    if (newestStamp > sampledStamp) {
      sampledStamp = newestStamp;
      store.put(encodeKey(clockMs), new ByteWriter().writeLong(newestStamp).toByteArray());
    }
  }

  /** Calls {@code onFound} with the stamp of the last sample up to {@code clockMs}, if any. */
  void findStamp(long clockMs, LongConsumer onFound) {
    store.scanReverse(
        encodeKey(0),
        encodeKey(clockMs + 1),
        1,
        1,
        samples -> {
          if (!samples.isEmpty()) {
            onFound.accept(new ByteReader(samples.getFirst().value()).readLong());
          }
        });
  }

  void deleteSamplesUpTo(long clockMs) {
    store.deleteRange(encodeKey(0), encodeKey(clockMs + 1));
  }

  private static byte[] encodeKey(long clockMs) {
    return new ByteWriter(1 + Long.BYTES)
        .writeByte(CoordinatorKeys.FEED_AGE_SAMPLES)
        .writeLong(clockMs)
        .toByteArray();
  }
}
