package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Preloading;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a table by key. Unlike a library's map, it chains the locks themselves, shrinks
 * after a burst, and can read buckets ahead, all of which saves cache misses.
 */
final class LockIndex {
  private static final int MIN_BUCKET_COUNT = 256;

  /** In no bucket, so a comparison with it is never mispredicted, unlike one with null. */
  private static final Lock SENTINEL = new Lock(new ByteKey(new byte[0]));

  private @Nullable Lock[] buckets = new Lock[MIN_BUCKET_COUNT];
  private int size;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the reads.
  private int preloadChecksum;

  int size() {
    return size;
  }

  @Nullable Lock find(ByteKey key) {
    int hash = key.hashCode();
    Lock lock = buckets[getIndex(hash)];
    while (lock != null && !(lock.hash == hash && lock.key.equals(key))) {
      lock = lock.nextInBucket;
    }
    return lock;
  }

  Lock findOrAdd(ByteKey key) {
    Lock lock = find(key);
    if (lock == null) {
      if (++size > buckets.length / 2) {
        resize(2 * buckets.length);
      }
      lock = new Lock(key);
      link(lock);
    }
    return lock;
  }

  void remove(Lock lock) {
    int index = getIndex(lock.hash);
    Lock previous = buckets[index];
    if (previous == lock) {
      buckets[index] = lock.nextInBucket;
    } else {
      while (requireNonNull(previous, "a lock is removed once").nextInBucket != lock) {
        previous = previous.nextInBucket;
      }
      previous.nextInBucket = lock.nextInBucket;
    }
    lock.nextInBucket = null;
    if (--size < buckets.length / 32 && buckets.length > MIN_BUCKET_COUNT) {
      resize(buckets.length / 2);
    }
  }

  /** Reads the buckets of keys with {@code hashes}, and their first locks. */
  void preload(int[] hashes) {
    int checksum = 0;
    for (int hash : hashes) {
      checksum += buckets[getIndex(hash)] == SENTINEL ? 1 : 0;
    }
    for (int hash : hashes) {
      Lock lock = buckets[getIndex(hash)];
      checksum +=
          lock == null ? 0 : lock.key.bytes().length + Preloading.readHeader(lock.getStoreState());
    }
    preloadChecksum = checksum;
  }

  private void resize(int bucketCount) {
    @Nullable Lock[] old = buckets;
    buckets = new Lock[bucketCount];
    for (Lock first : old) {
      for (Lock lock = first; lock != null; ) {
        Lock next = lock.nextInBucket;
        link(lock);
        lock = next;
      }
    }
  }

  private void link(Lock lock) {
    int index = getIndex(lock.hash);
    lock.nextInBucket = buckets[index];
    buckets[index] = lock;
  }

  private int getIndex(int hash) {
    return HashCommon.mix(hash) & (buckets.length - 1);
  }
}
