package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's writes that Raft has not yet applied: the newest layer of its reads. */
final class UnappliedWrites {
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final Map<Key, Write> newestWrites = new HashMap<>();
  private final ArrayDeque<DeletedRange> deletedRanges = new ArrayDeque<>();
  private long nextPosition;

  private record DeletedRange(long batchNumber, long position, KeyRange range) {}

  private static final class Write {
    final long batchNumber;
    final long position;
    final Key key;

    /** The value, the appended suffix, or null for a deletion. */
    final byte @Nullable [] bytes;

    final boolean isAppend;
    @Nullable Write previous;
    boolean applied;

    Write(long batchNumber, long position, Key key, byte @Nullable [] bytes, boolean isAppend) {
      this.batchNumber = batchNumber;
      this.position = position;
      this.key = key;
      this.bytes = bytes;
      this.isAppend = isAppend;
    }
  }

  /** Records a new value, or null for a deletion. */
  void addValue(long batchNumber, Key key, byte @Nullable [] value) {
    add(new Write(batchNumber, nextPosition++, key, value, false));
  }

  void addSuffix(long batchNumber, Key key, byte[] suffix) {
    add(new Write(batchNumber, nextPosition++, key, suffix, true));
  }

  void addDeletedRange(long batchNumber, KeyRange range) {
    deletedRanges.add(new DeletedRange(batchNumber, nextPosition++, range));
  }

  /** Forgets the writes of the oldest batch, which the local store now holds. */
  void removeBatch(long batchNumber) {
    while (!writes.isEmpty() && writes.getFirst().batchNumber == batchNumber) {
      Write write = writes.removeFirst();
      write.applied = true;
      write.previous = null;
      newestWrites.remove(write.key, write);
    }
    while (!deletedRanges.isEmpty() && deletedRanges.getFirst().batchNumber() == batchNumber) {
      deletedRanges.removeFirst();
    }
  }

  void lookUp(Lookup lookup) {
    long deletionPosition = findNewestRangeDeletion(lookup.getKey());
    for (Write write = newestWrites.get(lookup.getKey());
        write != null && !write.applied && write.position > deletionPosition;
        write = write.previous) {
      if (!write.isAppend) {
        lookup.complete(write.bytes);
        return;
      }
      lookup.addEarlierSuffix(requireNonNull(write.bytes));
    }
    if (deletionPosition >= 0) {
      lookup.complete(null);
    }
  }

  private void add(Write write) {
    writes.add(write);
    write.previous = newestWrites.put(write.key, write);
  }

  /** Returns the deletion's position, or -1. */
  private long findNewestRangeDeletion(Key key) {
    long position = -1;
    for (DeletedRange deleted : deletedRanges) {
      if (key.isIn(deleted.range())) {
        position = deleted.position();
      }
    }
    return position;
  }
}
