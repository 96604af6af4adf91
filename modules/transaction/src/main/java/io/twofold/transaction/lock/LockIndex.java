package io.twofold.transaction.lock;

import io.twofold.runtime.Invariants;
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
  private static final int MIN_BUCKET_COUNT = 1024;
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
    Lock lock = findFirst(hash);
    while (lock != null
        && !(lock.hash == hash
            && Arrays.equals(lock.key, 0, lock.key.length, array, offset, offset + length))) {
      lock = lock.nextInBucket;
    }
    return lock;
  }

  /** Adds a blank lock for a key that has none, and returns it. */
  Lock add(Lock lock, int hash, byte[] key) {
    // A collision reads another lock, which has usually left the CPU cache too.
    if (++size > buckets.length / 8) {
      resize(2 * buckets.length);
    }
    lock.hash = hash;
    lock.key = key;
    link(lock);
    return lock;
  }

  void remove(Lock lock) {
    Lock previous = lock.previousInBucket;
    Lock next = lock.nextInBucket;
    if (previous != null) {
      previous.nextInBucket = next;
    } else {
      Invariants.check(lock.isIndexed, "a lock is removed once");
      buckets[getIndex(lock.hash)] = next;
    }
    if (next != null) {
      next.previousInBucket = previous;
    }
    lock.previousInBucket = null;
    lock.nextInBucket = null;
    lock.isIndexed = false;
    if (--size < buckets.length / 256 && buckets.length > MIN_BUCKET_COUNT) {
      resize(buckets.length / 2);
    }
  }

  /** Returns the first lock in the bucket of {@code hash}. */
  @Nullable Lock findFirst(int hash) {
    return buckets[getIndex(hash)];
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
    Lock next = buckets[index];
    if (next != null) {
      next.previousInBucket = lock;
    }
    lock.previousInBucket = null;
    lock.nextInBucket = next;
    lock.isIndexed = true;
    buckets[index] = lock;
  }

  private int getIndex(int hash) {
    return hash & (buckets.length - 1);
  }
}
