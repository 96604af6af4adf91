package io.twofold.raft.log;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** The newest entries of one group, without gaps, in a ring by their index. */
final class EntryCache {
  private static final int OVERHEAD_BYTES = 56;
  private static final int MIN_CAPACITY = 16;

  private @Nullable LogEntry[] ring = new LogEntry[MIN_CAPACITY];
  private long firstIndex;
  private long nextIndex;
  private long byteCount;

  @Nullable LogEntry get(long index) {
    return index >= firstIndex && index < nextIndex ? ring[getSlot(index)] : null;
  }

  @Nullable LogEntry peekOldest() {
    return get(firstIndex);
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds an entry, discarding any at or after its index. */
  void append(LogEntry entry) {
    discardAfter(entry.index() - 1);
    long count = nextIndex - firstIndex;
    if (count == ring.length) {
      resizeRing(2 * ring.length);
    } else if (ring.length > MIN_CAPACITY && count < ring.length / MIN_CAPACITY) {
      resizeRing(ring.length / 2);
    }
    Invariants.check(count == 0 || entry.index() == nextIndex, "the cached entries have no gap");
    firstIndex = entry.index() - count;
    nextIndex = entry.index() + 1;
    ring[getSlot(entry.index())] = entry;
    byteCount += OVERHEAD_BYTES + entry.payload().length;
  }

  void discardAfter(long index) {
    while (firstIndex < nextIndex && nextIndex - 1 > index) {
      clearSlot(getSlot(--nextIndex));
    }
  }

  void discardThrough(long index) {
    while (firstIndex < nextIndex && firstIndex <= index) {
      clearSlot(getSlot(firstIndex++));
    }
  }

  private void clearSlot(int slot) {
    byteCount -= OVERHEAD_BYTES + requireNonNull(ring[slot]).payload().length;
    ring[slot] = null;
  }

  private void resizeRing(int capacity) {
    @Nullable LogEntry[] resized = new LogEntry[capacity];
    for (long index = firstIndex; index < nextIndex; index++) {
      resized[(int) index & (capacity - 1)] = get(index);
    }
    ring = resized;
  }

  private int getSlot(long index) {
    return (int) index & (ring.length - 1);
  }
}
