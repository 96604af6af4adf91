package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Preloader;
import io.twofold.storage.memory.ReadCache;

/**
 * Applies the open batch's writes to the leader's cache, in groups whose CPU cache misses overlap.
 * A group ends when it is full, when one of its keys is read, or with the batch.
 */
final class CacheUpdater {
  private static final int GROUP_SIZE = 64;
  private static final byte[] NO_BYTES = {};

  private final ReadCache cache;
  private final UnappliedWrites writes;
  private final Preloader pendingKeys = new Preloader(GROUP_SIZE);
  private final ByteReader reader = new ByteReader(NO_BYTES);
  private final Mutation mutation = new Mutation();

  /** The offsets in the open batch of the writes that the cache lacks. */
  private final int[] pendingOffsets = new int[GROUP_SIZE];

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  CacheUpdater(ReadCache cache, UnappliedWrites writes) {
    this.cache = cache;
    this.writes = writes;
  }

  /** Takes note of the write that starts at {@code offset} and now ends the open batch. */
  void addWrite(Key key, int offset) {
    if (cache.isExcluded(key)) {
      return;
    }
    pendingOffsets[pendingKeys.size()] = offset;
    pendingKeys.add(key);
    if (pendingKeys.size() == GROUP_SIZE) {
      flush();
    }
  }

  boolean hasPendingWrites() {
    return pendingKeys.size() > 0;
  }

  /** Makes the cache's entry for {@code key} current. */
  void flushKey(Key key) {
    if (pendingKeys.mayContain(key)) {
      flush();
    }
  }

  void flush() {
    int pendingCount = pendingKeys.size();
    if (pendingCount == 0) {
      return;
    }
    preloadChecksum += cache.preload(pendingKeys);
    pendingKeys.clear();
    for (int i = 0; i < pendingCount; i++) {
      mutation.decode(writes.getOpenBatch().read(pendingOffsets[i], reader));
      switch (mutation.getType()) {
        case PUT -> cache.put(mutation.key, mutation.value);
        case DELETE -> cache.put(mutation.key, null);
        case APPEND -> cache.append(mutation.key, mutation.value);
        case DELETE_RANGE, PUT_TRANSIENT, DELETE_TRANSIENT -> {}
      }
    }
    // The batch may be large.
    mutation.clear();
    reader.wrap(NO_BYTES, 0, 0);
  }
}
