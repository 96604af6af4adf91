package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The leader's batches that are not yet committed, and an index of their writes. A lookup first
 * extends the index, so a leader whose cache answers every read builds none.
 *
 * <p>Indexed writes have ascending positions in a ring, and each links to the previous one of its
 * hash bucket. A link below {@link #firstPosition} ends a chain, so removing a batch touches no
 * bucket.
 */
final class UnappliedWrites {
  private static final int MIN_CAPACITY = 256;

  /** An empty ring above this capacity is replaced by a small one. */
  private static final int MAX_IDLE_CAPACITY = 8192;

  private static final int MAX_FREE_BATCH_COUNT = 16;
  private static final int MAX_REUSED_BATCH_BYTES = 64 << 10;

  /** Oldest first. The last one is open. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** The end of {@link #batches}, from the first one that may have writes without a position. */
  private final ArrayDeque<Batch> unindexedBatches = new ArrayDeque<>();

  private final ArrayDeque<MutationBatch> freeBatches = new ArrayDeque<>();
  private final ArrayDeque<DeletedRange> deletedRanges = new ArrayDeque<>();
  private final ByteReader reader = new ByteReader(new byte[0]);
  private final Mutation mutation = new Mutation();
  private MutationBatch openBatch = openNextBatch();
  private Ring ring = new Ring(MIN_CAPACITY);
  private long firstPosition = 1;
  private long nextPosition = 1;

  private static final class Batch {
    /** Null once the batch is removed, because the ring may still refer to it. */
    @Nullable MutationBatch writes;

    int indexedBytes;
    int indexedCount;

    Batch(MutationBatch writes) {
      this.writes = writes;
    }

    ByteReader read(int offset, ByteReader reader) {
      return requireNonNull(writes).read(offset, reader);
    }
  }

  /** Hides the writes before {@code position}. */
  private record DeletedRange(long position, KeyRange range) {}

  /** Parallel arrays by position, and the newest position of each bucket. */
  private static final class Ring {
    final long[] newestPositions;
    final long[] previousPositions;
    final int[] hashes;
    final Batch[] batches;
    final int[] offsets;

    Ring(int capacity) {
      newestPositions = new long[capacity];
      previousPositions = new long[capacity];
      hashes = new int[capacity];
      batches = new Batch[capacity];
      offsets = new int[capacity];
    }

    int getCapacity() {
      return hashes.length;
    }

    int getIndex(long positionOrHash) {
      return (int) positionOrHash & (getCapacity() - 1);
    }

    void set(long position, int hash, Batch batch, int offset) {
      int index = getIndex(position);
      previousPositions[index] = newestPositions[getIndex(hash)];
      newestPositions[getIndex(hash)] = position;
      hashes[index] = hash;
      batches[index] = batch;
      offsets[index] = offset;
    }
  }

  MutationBatch getOpenBatch() {
    return openBatch;
  }

  /** Returns the log entry of the open batch, and opens the next one. */
  byte[] closeBatch() {
    byte[] entry = openBatch.encode();
    openBatch = openNextBatch();
    return entry;
  }

  /** Forgets the oldest closed batch. */
  void removeOldestBatch() {
    Batch oldest = batches.removeFirst();
    if (oldest.equals(unindexedBatches.getFirst())) {
      unindexedBatches.removeFirst();
    }
    firstPosition += oldest.indexedCount;
    while (!deletedRanges.isEmpty() && deletedRanges.getFirst().position() < firstPosition) {
      deletedRanges.removeFirst();
    }
    if (firstPosition == nextPosition && ring.getCapacity() > MAX_IDLE_CAPACITY) {
      ring = new Ring(MIN_CAPACITY);
    }
    MutationBatch writes = requireNonNull(oldest.writes);
    oldest.writes = null;
    if (writes.getByteCount() > MAX_REUSED_BATCH_BYTES) {
      mutation.clear();
      openBatch.read(0, reader);
    } else if (freeBatches.size() < MAX_FREE_BATCH_COUNT) {
      writes.clear();
      freeBatches.add(writes);
    }
  }

  /** Contributes this layer to a lookup. */
  void lookUp(Lookup lookup) {
    extendIndex();
    Key key = lookup.getKey();
    int hash = (int) key.getHash();
    long deletionPosition = deletedRanges.isEmpty() ? 0 : findNewestRangeDeletion(key);
    long oldestPosition = Math.max(firstPosition, deletionPosition);
    long position = ring.newestPositions[ring.getIndex(hash)];
    while (position >= oldestPosition && !lookup.isComplete()) {
      int index = ring.getIndex(position);
      if (ring.hashes[index] == hash) {
        mutation.decode(ring.batches[index].read(ring.offsets[index], reader));
        mutation.contributeTo(lookup);
      }
      position = ring.previousPositions[index];
    }
    if (deletionPosition > 0) {
      lookup.complete(null);
    }
  }

  private MutationBatch openNextBatch() {
    MutationBatch writes = freeBatches.isEmpty() ? new MutationBatch() : freeBatches.removeLast();
    Batch batch = new Batch(writes);
    batches.add(batch);
    unindexedBatches.add(batch);
    return writes;
  }

  private void extendIndex() {
    while (unindexedBatches.size() > 1) {
      indexNewWrites(unindexedBatches.removeFirst());
    }
    indexNewWrites(unindexedBatches.getFirst());
  }

  private void indexNewWrites(Batch batch) {
    batch.read(batch.indexedBytes, reader);
    for (; reader.hasRemaining(); batch.indexedBytes = reader.position()) {
      mutation.decode(reader);
      if (mutation.isTransient()) {
        continue;
      }
      if (nextPosition - firstPosition == ring.getCapacity()) {
        growRing();
      }
      if (mutation.getType() == Mutation.Type.DELETE_RANGE) {
        deletedRanges.add(new DeletedRange(nextPosition, mutation.getRange()));
      }
      ring.set(nextPosition++, (int) mutation.key.getHash(), batch, batch.indexedBytes);
      batch.indexedCount++;
    }
  }

  private void growRing() {
    Ring old = ring;
    ring = new Ring(2 * old.getCapacity());
    for (long position = firstPosition; position < nextPosition; position++) {
      int index = old.getIndex(position);
      ring.set(position, old.hashes[index], old.batches[index], old.offsets[index]);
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
