package io.twofold.storage.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The keys of one keyspace of a memtable, in order. New keys are sorted in by the next search. */
final class OrderedIndex {
  private final RecordArena arena;
  private final IntArrayList unsorted = new IntArrayList();
  private final IntArrayList sorted = new IntArrayList();

  OrderedIndex(RecordArena arena) {
    this.arena = arena;
  }

  /** Adds the key of a record that is never freed. */
  void add(int address) {
    unsorted.add(address);
  }

  /** Returns the least key that is at least {@code key}, or null. */
  byte @Nullable [] findCeiling(Slice key) {
    mergeUnsorted();
    int index = findInsertionPoint(key, sorted.size());
    return index < sorted.size() ? arena.getKey(sorted.getInt(index)) : null;
  }

  private void mergeUnsorted() {
    if (unsorted.isEmpty()) {
      return;
    }
    int[] added = unsorted.toIntArray();
    unsorted.clear();
    RecordSorter.sortByKey(arena, added);
    int end = sorted.size();
    sorted.addElements(end, added);
    int[] addresses = sorted.elements();
    for (int i = added.length - 1; i >= 0; i--) {
      int index = findInsertionPoint(Slice.of(arena.getKey(added[i])), end);
      System.arraycopy(addresses, index, addresses, index + i + 1, end - index);
      addresses[index + i] = added[i];
      end = index;
    }
  }

  private int findInsertionPoint(Slice key, int end) {
    int low = 0;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (arena.compareKey(sorted.getInt(middle), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
