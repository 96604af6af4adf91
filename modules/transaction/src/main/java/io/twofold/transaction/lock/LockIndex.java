package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a table by key. Unlike a library's map, it chains the locks themselves, is probed
 * with a key's bytes wherever they lie, and shrinks after a burst.
 */
final class LockIndex {
  private static final int MIN_BUCKET_COUNT = 256;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private @Nullable Lock[] buckets = new Lock[MIN_BUCKET_COUNT];
  private int size;

  static int hashKey(byte[] array, int offset, int length) {
    long hash = length;
    int end = offset + length;
    int position = offset;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = mixWord(hash, (long) WORD.get(array, position));
    }
    long tail = 0;
    for (; position < end; position++) {
      tail = tail << Byte.SIZE | (array[position] & 0xFF);
    }
    return (int) mixWord(mixWord(hash, tail), 0);
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * HASH_MULTIPLIER;
    return product ^ product >>> Integer.SIZE;
  }

  int size() {
    return size;
  }

  @Nullable Lock find(int hash, byte[] array, int offset, int length) {
    Lock lock = buckets[getIndex(hash)];
    while (lock != null
        && !(lock.hash == hash
            && Arrays.equals(lock.key, 0, lock.key.length, array, offset, offset + length))) {
      lock = lock.nextInBucket;
    }
    return lock;
  }

  /** Adds a blank lock for a key that has none, and returns it. */
  Lock add(Lock lock, int hash, byte[] key) {
    // A collision reads another lock, which has usually left the CPU cache.
    if (++size > buckets.length / 4) {
      resize(2 * buckets.length);
    }
    lock.hash = hash;
    lock.key = key;
    link(lock);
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
    if (--size < buckets.length / 128 && buckets.length > MIN_BUCKET_COUNT) {
      resize(buckets.length / 2);
    }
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
    return hash & (buckets.length - 1);
  }
}
