package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.Preloading;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's writes that the local store's tables do not yet hold: the newest layer of its reads.
 *
 * <p>Writes have ascending positions in a ring, and each links to the previous one of its hash
 * bucket. A link below {@link #firstPosition} ends a chain, so removing a write touches no bucket.
 */
final class UnappliedWrites {
  private static final int MIN_CAPACITY = 256;

  /** An empty ring above this capacity is replaced by a small one. */
  private static final int MAX_IDLE_CAPACITY = 8192;

  private final ArrayDeque<DeletedRange> deletedRanges = new ArrayDeque<>();
  private Ring ring = new Ring(MIN_CAPACITY);
  private long firstPosition = 1;
  private long nextPosition = 1;
  private long removedBatchNumber;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the reads.
  private long preloadChecksum;

  /** Hides the writes before {@code position}. */
  private record DeletedRange(long batchNumber, long position, KeyRange range) {}

  /** Parallel arrays by position, and the newest position of each bucket. */
  private static final class Ring {
    final long[] newestPositions;
    final long[] previousPositions;
    final long[] batchNumbers;
    final int[] hashes;
    final boolean[] isAppend;
    final byte[] @Nullable [] keys;

    /** The values or the appended suffixes, and null for a deletion. */
    final byte[] @Nullable [] values;

    Ring(int capacity) {
      newestPositions = new long[capacity];
      previousPositions = new long[capacity];
      batchNumbers = new long[capacity];
      hashes = new int[capacity];
      isAppend = new boolean[capacity];
      keys = new byte[capacity][];
      values = new byte[capacity][];
    }

    int getCapacity() {
      return hashes.length;
    }

    int getIndex(long positionOrHash) {
      return (int) positionOrHash & (getCapacity() - 1);
    }

    void set(
        long position,
        long batchNumber,
        int hash,
        byte @Nullable [] key,
        byte @Nullable [] value,
        boolean isSuffix) {
      int index = getIndex(position);
      previousPositions[index] = newestPositions[getIndex(hash)];
      newestPositions[getIndex(hash)] = position;
      batchNumbers[index] = batchNumber;
      hashes[index] = hash;
      isAppend[index] = isSuffix;
      keys[index] = key;
      values[index] = value;
    }
  }

  /** Records a new value, or null for a deletion. */
  void addValue(long batchNumber, byte[] key, byte @Nullable [] value) {
    add(batchNumber, key, value, false);
  }

  void addSuffix(long batchNumber, byte[] key, byte[] suffix) {
    add(batchNumber, key, suffix, true);
  }

  void addDeletedRange(long batchNumber, KeyRange range) {
    deletedRanges.add(new DeletedRange(batchNumber, nextPosition, range));
  }

  /** Forgets the writes of the batches up to {@code batchNumber}. */
  void removeBatches(long batchNumber) {
    if (batchNumber == removedBatchNumber) {
      return;
    }
    removedBatchNumber = batchNumber;
    for (; firstPosition < nextPosition; firstPosition++) {
      int index = ring.getIndex(firstPosition);
      if (ring.batchNumbers[index] > batchNumber) {
        break;
      }
      ring.keys[index] = null;
      ring.values[index] = null;
    }
    while (!deletedRanges.isEmpty() && deletedRanges.getFirst().batchNumber() <= batchNumber) {
      deletedRanges.removeFirst();
    }
    if (firstPosition == nextPosition && ring.getCapacity() > MAX_IDLE_CAPACITY) {
      ring = new Ring(MIN_CAPACITY);
    }
  }

  /** Reads the buckets of {@code keys}, for {@link Preloading}. */
  void preload(List<byte[]> keys) {
    int[] indexes = new int[keys.size()];
    Arrays.setAll(indexes, i -> ring.getIndex(Key.of(keys.get(i)).hashCode()));
    long checksum = 0;
    for (int index : indexes) {
      checksum += ring.newestPositions[index];
    }
    preloadChecksum = checksum;
  }

  /** Contributes this layer to a lookup, whose key must span its whole array. */
  void lookUp(Lookup lookup) {
    Key key = lookup.getKey();
    long deletionPosition = deletedRanges.isEmpty() ? 0 : findNewestRangeDeletion(key);
    long oldestPosition = Math.max(firstPosition, deletionPosition);
    long position = ring.newestPositions[ring.getIndex(key.hashCode())];
    while (position >= oldestPosition) {
      int index = ring.getIndex(position);
      if (ring.hashes[index] == key.hashCode() && Arrays.equals(ring.keys[index], key.array())) {
        if (!ring.isAppend[index]) {
          lookup.complete(ring.values[index]);
          return;
        }
        lookup.addEarlierSuffix(requireNonNull(ring.values[index]));
      }
      position = ring.previousPositions[index];
    }
    if (deletionPosition > 0) {
      lookup.complete(null);
    }
  }

  private void add(long batchNumber, byte[] key, byte @Nullable [] value, boolean isAppend) {
    if (nextPosition - firstPosition == ring.getCapacity()) {
      growRing();
    }
    ring.set(nextPosition++, batchNumber, Key.of(key).hashCode(), key, value, isAppend);
  }

  private void growRing() {
    Ring old = ring;
    ring = new Ring(2 * old.getCapacity());
    for (long position = firstPosition; position < nextPosition; position++) {
      int i = old.getIndex(position);
      ring.set(
          position,
          old.batchNumbers[i],
          old.hashes[i],
          old.keys[i],
          old.values[i],
          old.isAppend[i]);
    }
  }

  /** Returns the deletion's position, or 0. */
  private long findNewestRangeDeletion(Key key) {
    long position = 0;
    for (DeletedRange deleted : deletedRanges) {
      if (key.isIn(deleted.range())) {
        position = deleted.position();
      }
    }
    return position;
  }
}
