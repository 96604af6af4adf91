package io.twofold.storage.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Sorts records by key, in rounds. A round reads the next eight key bytes of each <em>run</em> of
 * records that agree so far, packs up to 31 of the bits that differ within a run into a
 * <em>digit</em>, and sorts by that. A digit and an address share a {@code long}.
 */
final class RecordSorter {
  private static final int MIN_RADIX_SORT_COUNT = 40;
  private static final int MAX_RADIX_BITS = 11;
  private static final int PRELOAD_COUNT = 128;

  private final RecordArena arena;
  private final long[] items;
  private final long[] buffer;
  private final int[] bucketOffsets = new int[1 << MAX_RADIX_BITS];

  // The items whose key bytes are read next, in a group whose cache misses overlap.
  private final int[] groupIndexes = new int[PRELOAD_COUNT];
  private final int[] groupAddresses = new int[PRELOAD_COUNT];
  private final int[] groupDepths = new int[PRELOAD_COUNT];

  /** Triples of start, end and depth: a run of items whose keys agree on the first depth bytes. */
  private IntArrayList pendingRuns = new IntArrayList();

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  private RecordSorter(RecordArena arena, int count) {
    this.arena = arena;
    items = new long[count];
    buffer = new long[count];
  }

  /** Sorts the {@code addresses} of records with distinct keys. */
  static void sortByKey(RecordArena arena, int[] addresses) {
    new RecordSorter(arena, addresses.length).sort(addresses);
  }

  private void sort(int[] addresses) {
    // Radix sorting is stable, so large runs are read in the order of their addresses.
    int addressBits = 0;
    for (int i = 0; i < addresses.length; i++) {
      items[i] = (long) (addresses[i] >>> 4) << Integer.SIZE | Integer.toUnsignedLong(addresses[i]);
      addressBits |= addresses[i] >>> 4;
    }
    sortByDigit(0, items.length, Integer.SIZE - Integer.numberOfLeadingZeros(addressBits));
    addRun(0, items.length, 0);
    while (!pendingRuns.isEmpty()) {
      IntArrayList runs = pendingRuns;
      pendingRuns = new IntArrayList();
      loadKeyBytes(runs);
      for (int i = 0; i < runs.size(); i += 3) {
        sortRun(runs.getInt(i), runs.getInt(i + 1), runs.getInt(i + 2));
      }
    }
    Arrays.setAll(addresses, i -> (int) items[i]);
  }

  private void addRun(int start, int end, int depth) {
    if (end - start > 1) {
      pendingRuns.add(start);
      pendingRuns.add(end);
      pendingRuns.add(depth);
    }
  }

  /** Reads each item's next key bytes into {@link #buffer}. */
  private void loadKeyBytes(IntArrayList runs) {
    int count = 0;
    for (int i = 0; i < runs.size(); i += 3) {
      int end = runs.getInt(i + 1);
      int depth = runs.getInt(i + 2);
      for (int index = runs.getInt(i); index < end; index++) {
        groupIndexes[count] = index;
        groupAddresses[count] = (int) items[index];
        groupDepths[count] = depth;
        if (++count == PRELOAD_COUNT) {
          loadGroup(count);
          count = 0;
        }
      }
    }
    loadGroup(count);
  }

  private void loadGroup(int count) {
    preloadChecksum += arena.preload(groupAddresses, 0, count);
    for (int i = 0; i < count; i++) {
      buffer[groupIndexes[i]] = arena.getKeyLong(groupAddresses[i], groupDepths[i]);
    }
  }

  private void sortRun(int start, int end, int depth) {
    long mask = findDifferingBits(start, end);
    if (mask == 0 && buffer[start] == 0 && !hasKeyLongerThan(start, end, depth)) {
      // The keys differ only in their number of trailing zero bytes.
      for (int i = start; i < end; i++) {
        buffer[i] = arena.getKeyLength((int) items[i]);
      }
      mask = findDifferingBits(start, end);
    }
    int skippedByteCount = 0;
    while (Long.bitCount(mask) >= Integer.SIZE) {
      mask &= -1L << (Byte.SIZE * ++skippedByteCount);
    }
    for (int i = start; i < end; i++) {
      items[i] = Long.compress(buffer[i], mask) << Integer.SIZE | (items[i] & 0xFFFF_FFFFL);
    }
    sortByDigit(start, end, Long.bitCount(mask));
    int runStart = start;
    for (int i = start + 1; i <= end; i++) {
      if (i == end || items[i] >>> Integer.SIZE != items[runStart] >>> Integer.SIZE) {
        addRun(runStart, i, depth + Long.BYTES - skippedByteCount);
        runStart = i;
      }
    }
  }

  private long findDifferingBits(int start, int end) {
    long mask = 0;
    for (int i = start; i < end; i++) {
      mask |= buffer[i] ^ buffer[start];
    }
    return mask;
  }

  private boolean hasKeyLongerThan(int start, int end, int length) {
    return Arrays.stream(items, start, end).anyMatch(i -> arena.getKeyLength((int) i) > length);
  }

  private void sortByDigit(int start, int end, int digitBits) {
    int count = end - start;
    if (count < MIN_RADIX_SORT_COUNT) {
      Arrays.sort(items, start, end);
      return;
    }
    int maxRadixBits = Math.min(MAX_RADIX_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passCount = Math.ceilDiv(digitBits, maxRadixBits);
    for (int pass = 0; pass < passCount; pass++) {
      int radixBits = Math.ceilDiv(digitBits, passCount);
      int shift = Integer.SIZE + pass * radixBits;
      if (pass % 2 == 0) {
        distribute(items, buffer, start, end, shift, 1 << radixBits);
      } else {
        distribute(buffer, items, start, end, shift, 1 << radixBits);
      }
    }
    if (passCount % 2 != 0) {
      System.arraycopy(buffer, start, items, start, count);
    }
  }

  /** Makes one stable pass of a radix sort. */
  private void distribute(long[] source, long[] target, int start, int end, int shift, int radix) {
    int[] offsets = bucketOffsets;
    Arrays.fill(offsets, 0, radix, 0);
    for (int i = start; i < end; i++) {
      offsets[(int) (source[i] >>> shift) & (radix - 1)]++;
    }
    for (int bucket = 0, offset = start; bucket < radix; bucket++) {
      int count = offsets[bucket];
      offsets[bucket] = offset;
      offset += count;
    }
    for (int i = start; i < end; i++) {
      target[offsets[(int) (source[i] >>> shift) & (radix - 1)]++] = source[i];
    }
  }
}
