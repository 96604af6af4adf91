package io.twofold.storage.memory;

/** The addresses of records with distinct keys, in key order. */
record SortedRun(RecordArena arena, int[] addresses) {
  /** Sorts {@code addresses} in place. */
  static SortedRun sortRecords(RecordArena arena, int[] addresses) {
    RecordSorter.sortByKey(arena, addresses);
    return new SortedRun(arena, addresses);
  }

  int countKeysBelow(byte[] key) {
    int low = 0;
    int high = addresses.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (arena.compareKey(addresses[middle], key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
