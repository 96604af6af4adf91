package io.twofold.storage.state;

import io.twofold.runtime.ByteSlice;
import io.twofold.storage.memory.Key;

/**
 * The hashes of the keys in a leader's newest batches, in the order of their writes. Nearly every
 * key that misses the cache is not among them, and then needs no batch indexed or applied. Adding a
 * hash takes no cache miss, and a search is a vectorized scan.
 */
final class RecentKeys {
  private static final int MAX_KEY_COUNT = 4096;
  private static final int MAX_BATCH_COUNT = 512;

  // Two rings.
  private final int[] hashes = new int[MAX_KEY_COUNT];
  private final long[] batchStartPositions = new long[MAX_BATCH_COUNT];

  private final Key key = new Key();
  private long nextPosition;
  private long openBatchNumber;

  void addKey(ByteSlice keyBytes) {
    hashes[(int) nextPosition++ & (MAX_KEY_COUNT - 1)] = (int) key.wrap(keyBytes).getHash();
  }

  /** Counts a range deletion as a write of more keys than the ring holds. */
  void addRange() {
    nextPosition += MAX_KEY_COUNT + 1;
  }

  void openNextBatch() {
    batchStartPositions[(int) (++openBatchNumber % MAX_BATCH_COUNT)] = nextPosition;
  }

  /** Returns false if the newest {@code batchCount} batches, the open one first, lack a key. */
  boolean mayContain(Key soughtKey, int batchCount) {
    long firstNumber = openBatchNumber + 1 - batchCount;
    if (firstNumber < 0 || batchCount > MAX_BATCH_COUNT) {
      return true;
    }
    long startPosition = batchStartPositions[(int) (firstNumber % MAX_BATCH_COUNT)];
    if (nextPosition - startPosition > MAX_KEY_COUNT) {
      return true;
    }
    int hash = (int) soughtKey.getHash();
    int start = (int) startPosition & (MAX_KEY_COUNT - 1);
    int end = start + (int) (nextPosition - startPosition);
    return hasHash(hash, start, Math.min(end, MAX_KEY_COUNT))
        || hasHash(hash, 0, end - MAX_KEY_COUNT);
  }

  private boolean hasHash(int hash, int start, int end) {
    int signs = 0;
    for (int i = start; i < end; i++) {
      int difference = hashes[i] ^ hash;
      signs |= (difference - 1) & ~difference; // Negative only for a difference of 0.
    }
    return signs < 0;
  }
}
