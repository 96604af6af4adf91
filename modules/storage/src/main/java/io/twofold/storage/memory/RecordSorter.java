package io.twofold.storage.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Sorts records by key, four key bytes at a time. Those bytes and the address share a {@code long},
 * so each pass is a primitive sort that reads every key once, in slab order.
 */
final class RecordSorter {
  private RecordSorter() {}

  /** Sorts the {@code addresses} of records with distinct keys. */
  static void sortByKey(RecordArena arena, int[] addresses) {
    long[] items = new long[addresses.length];
    Arrays.setAll(items, i -> Integer.toUnsignedLong(addresses[i]));
    Arrays.sort(items);
    // Triples of start, end and depth: a run of items whose keys agree on the first depth bytes.
    IntArrayList pendingRuns = IntArrayList.of(0, items.length, 0);
    while (!pendingRuns.isEmpty()) {
      int depth = pendingRuns.popInt();
      int end = pendingRuns.popInt();
      int start = pendingRuns.popInt();
      loadDigits(arena, items, start, end, depth);
      Arrays.sort(items, start, end);
      pushTies(items, start, end, depth + Integer.BYTES, pendingRuns);
    }
    Arrays.setAll(addresses, i -> (int) items[i]);
  }

  private static void loadDigits(RecordArena arena, long[] items, int start, int end, int depth) {
    int maxKeyLength = 0;
    for (int i = start; i < end; i++) {
      int address = (int) items[i];
      maxKeyLength = Math.max(maxKeyLength, arena.getKeyLength(address));
      items[i] = replaceDigit(items[i], arena.getKeyInt(address, depth));
    }
    if (maxKeyLength <= depth) {
      // The keys differ only in their number of trailing zero bytes.
      for (int i = start; i < end; i++) {
        items[i] = replaceDigit(items[i], arena.getKeyLength((int) items[i]));
      }
    }
  }

  /** Flips the sign bit, so that signed order of items is unsigned order of digits. */
  private static long replaceDigit(long item, int digit) {
    return (long) (digit ^ Integer.MIN_VALUE) << Integer.SIZE | (item & 0xFFFF_FFFFL);
  }

  private static void pushTies(long[] items, int start, int end, int depth, IntArrayList runs) {
    int runStart = start;
    for (int i = start + 1; i <= end; i++) {
      if (i == end || items[i] >> Integer.SIZE != items[runStart] >> Integer.SIZE) {
        if (i - runStart > 1) {
          runs.add(runStart);
          runs.add(i);
          runs.add(depth);
        }
        runStart = i;
      }
    }
  }
}
