package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.SequenceRing;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import java.util.ArrayDeque;

/**
 * The leader's batches that are not yet committed, and an index of their writes. Only a lookup that
 * may find one of them extends the index, so most leaders build none.
 *
 * <p>Indexed writes have ascending positions in a ring, and each links to the previous one of its
 * hash bucket. A link below {@link #firstPosition} ends a chain, so removing a batch touches no
 * bucket.
 */
final class UnappliedWrites {
  private static final int MIN_CAPACITY = 256;

  /**
   * A larger ring shrinks after a backlog, or its positions would cycle through uncached memory.
   */
  private static final int MAX_RETAINED_CAPACITY = 512;

  private static final int MAX_FREE_BATCH_COUNT = 16;
  private static final int MAX_REUSED_BATCH_BYTES = 64 << 10;

  /** The newest one is open. */
  private final SequenceRing<Batch> batches = new SequenceRing<>(0);

  private final RecentKeys recentKeys = new RecentKeys();
  private final ArrayDeque<Batch> freeBatches = new ArrayDeque<>();
  private final ArrayDeque<DeletedRange> deletedRanges = new ArrayDeque<>();
  private final ByteReader reader = new ByteReader(new byte[0]);
  private final Mutation mutation = new Mutation();
  private MutationBatch openBatch = openNextBatch();
  private Ring ring = new Ring(MIN_CAPACITY);
  private long firstPosition = 1;
  private long nextPosition = 1;

  // The first write that is not indexed.
  private long unindexedBatchNumber;
  private int unindexedOffset;

  private final class Batch {
    final MutationBatch writes = new MutationBatch(recentKeys);
    int indexedCount;
  }

  /** Hides the writes before {@code position}. */
  private record DeletedRange(long position, KeyRange range) {}

  /** The fields of each position side by side, and the newest position of each bucket. */
  private static final class Ring {
    static final int PREVIOUS_POSITION = 0;
    static final int HASH = 1;
    static final int BATCH_NUMBER = 2;
    static final int OFFSET = 3;
    static final int FIELD_COUNT = 4;

    final long[] newestPositions;
    final long[] fields;

    Ring(int capacity) {
      newestPositions = new long[capacity];
      fields = new long[FIELD_COUNT * capacity];
    }

    int getCapacity() {
      return newestPositions.length;
    }

    int getIndex(long positionOrHash) {
      return (int) positionOrHash & (getCapacity() - 1);
    }

    long get(long position, int field) {
      return fields[FIELD_COUNT * getIndex(position) + field];
    }

    void set(long position, long hash, long batchNumber, long offset) {
      int start = FIELD_COUNT * getIndex(position);
      fields[start + PREVIOUS_POSITION] = newestPositions[getIndex(hash)];
      fields[start + HASH] = hash;
      fields[start + BATCH_NUMBER] = batchNumber;
      fields[start + OFFSET] = offset;
      newestPositions[getIndex(hash)] = position;
    }
  }

  MutationBatch getOpenBatch() {
    return openBatch;
  }

  /** Returns the log entry of the open batch, and opens the next one. */
  byte[] closeBatch() {
    byte[] entry = openBatch.closeAndEncode();
    openBatch = openNextBatch();
    if (entry.length > MAX_REUSED_BATCH_BYTES) {
      clearViews();
    }
    recentKeys.openNextBatch();
    return entry;
  }

  /** Forgets the oldest closed batch. */
  void removeOldestBatch() {
    Batch oldest = requireNonNull(batches.remove(batches.getFirstNumber()));
    if (unindexedBatchNumber < batches.getFirstNumber()) {
      unindexedBatchNumber++;
      unindexedOffset = 0;
    }
    firstPosition += oldest.indexedCount;
    while (!deletedRanges.isEmpty() && deletedRanges.getFirst().position() < firstPosition) {
      deletedRanges.removeFirst();
    }
    if (ring.getCapacity() > MAX_RETAINED_CAPACITY
        && nextPosition - firstPosition <= MAX_RETAINED_CAPACITY / 2) {
      resizeRing(MAX_RETAINED_CAPACITY);
    }
    if (oldest.writes.getByteCount() > MAX_REUSED_BATCH_BYTES) {
      clearViews();
    } else if (freeBatches.size() < MAX_FREE_BATCH_COUNT) {
      oldest.writes.clear();
      oldest.indexedCount = 0;
      freeBatches.add(oldest);
    }
  }

  /**
   * Returns false if neither these batches nor the {@code earlierCount} before them write a key.
   */
  boolean mayContain(Key key, int earlierCount) {
    int batchCount = (int) (batches.getNextNumber() - batches.getFirstNumber());
    return recentKeys.mayContain(key, batchCount + earlierCount);
  }

  /** Contributes this layer to a lookup. */
  void lookUp(Lookup lookup) {
    Key key = lookup.getKey();
    if (!mayContain(key, 0)) {
      return;
    }
    extendIndex();
    long deletionPosition = deletedRanges.isEmpty() ? 0 : findNewestRangeDeletion(key);
    long oldestPosition = Math.max(firstPosition, deletionPosition);
    long position = ring.newestPositions[ring.getIndex(key.getHash())];
    while (position >= oldestPosition && !lookup.isComplete()) {
      if (ring.get(position, Ring.HASH) == key.getHash()) {
        Batch batch = requireNonNull(batches.find(ring.get(position, Ring.BATCH_NUMBER)));
        mutation.decode(batch.writes.read((int) ring.get(position, Ring.OFFSET), reader));
        mutation.contributeTo(lookup);
      }
      position = ring.get(position, Ring.PREVIOUS_POSITION);
    }
    if (deletionPosition > 0) {
      lookup.complete(null);
    }
  }

  /** Neither view may keep the array of a large batch reachable. */
  private void clearViews() {
    mutation.clear();
    openBatch.read(0, reader);
  }

  private MutationBatch openNextBatch() {
    Batch batch = freeBatches.isEmpty() ? new Batch() : freeBatches.removeLast();
    batches.add(batch);
    return batch.writes;
  }

  private void extendIndex() {
    while (unindexedBatchNumber < batches.getNextNumber() - 1) {
      indexRestOfBatch();
      unindexedBatchNumber++;
      unindexedOffset = 0;
    }
    if (unindexedOffset < openBatch.getByteCount()) {
      indexRestOfBatch();
    }
  }

  private void indexRestOfBatch() {
    Batch batch = requireNonNull(batches.find(unindexedBatchNumber));
    batch.writes.read(unindexedOffset, reader);
    int byteCount = batch.writes.getByteCount();
    for (; reader.hasRemaining(); unindexedOffset = byteCount - reader.remaining()) {
      mutation.decode(reader);
      if (mutation.isTransient()) {
        continue;
      }
      if (nextPosition - firstPosition == ring.getCapacity()) {
        resizeRing(2 * ring.getCapacity());
      }
      if (mutation.getType() == Mutation.Type.DELETE_RANGE) {
        deletedRanges.add(new DeletedRange(nextPosition, mutation.getRange()));
      }
      ring.set(nextPosition++, mutation.key.getHash(), unindexedBatchNumber, unindexedOffset);
      batch.indexedCount++;
    }
  }

  private void resizeRing(int capacity) {
    Ring old = ring;
    ring = new Ring(capacity);
    for (long position = firstPosition; position < nextPosition; position++) {
      ring.set(
          position,
          old.get(position, Ring.HASH),
          old.get(position, Ring.BATCH_NUMBER),
          old.get(position, Ring.OFFSET));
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
