package io.twofold.storage.memory;

import io.twofold.storage.KeyRange;
import io.twofold.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A growing list of record addresses, as runs in key order. Each run is more than four times as
 * long as the next, so there are few, and an address is sorted a logarithmic number of times.
 * Thread-safe.
 */
final class SortedRuns {
  private static final int LENGTH_RATIO = 4;

  private final List<SortedRun> runs = new ArrayList<>();
  private int sortedCount;

  /** Makes the runs cover the first {@code count} addresses of {@code list}. */
  synchronized void extend(RecordArena arena, int count, IntUnaryOperator list) {
    if (count <= sortedCount) {
      return;
    }
    int start = sortedCount;
    while (!runs.isEmpty() && runs.getLast().addresses().length / LENGTH_RATIO <= count - start) {
      start -= runs.removeLast().addresses().length;
    }
    int[] addresses = IntStream.range(start, count).map(list).toArray();
    runs.add(SortedRun.sortRecords(arena, addresses));
    sortedCount = count;
  }

  /** Adds the first {@code maxCount} keys that each run has in {@code range} to {@code keys}. */
  synchronized void collectKeys(KeyRange range, ScanOrder order, int maxCount, List<byte[]> keys) {
    for (SortedRun run : runs) {
      int start = run.countKeysBelow(range.from());
      int end = run.countKeysBelow(range.to());
      for (int i = 0; i < Math.min(maxCount, end - start); i++) {
        keys.add(
            run.arena()
                .getKey(run.addresses()[order == ScanOrder.ASCENDING ? start + i : end - 1 - i]));
      }
    }
  }
}
