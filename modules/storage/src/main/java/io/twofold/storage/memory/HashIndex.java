package io.twofold.storage.memory;

import java.util.Arrays;

/**
 * Slots that each hold a 32-bit hash and a record's address, or 0.
 *
 * <p>This is extendible hashing. The low bits of a hash select a slot in a <em>segment</em>, which
 * is one slab with linear probing, and the next bits select the segment in a directory. A full
 * segment splits alone, so no insertion moves more than 6,144 slots, however large the index is.
 */
final class HashIndex {
  private static final int SEGMENT_BITS = SlabPool.SLAB_BITS - 3;
  private static final int MAX_SEGMENT_MASK = (1 << SEGMENT_BITS) - 1;

  private final SlabPool pool;

  /** The directory of native addresses. A segment recurs at every index with the same low bits. */
  private long[] segments;

  /** By directory index: how many of its low bits identify the segment. */
  private byte[] depths = {0};

  /** By a segment's lowest directory index: its number of occupied slots. */
  private int[] occupiedCounts = {0};

  /** The first segment starts small, so that few keys touch few cache lines. */
  private int segmentMask = 15;

  private int slotMask = segmentMask;

  HashIndex(SlabPool pool) {
    this.pool = pool;
    segments = new long[] {acquireSegment()};
  }

  static int getHash(long content) {
    return (int) (content >>> Integer.SIZE);
  }

  static long createContent(int hash, int address) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(address);
  }

  int getFirstSlot(int hash) {
    return hash & slotMask;
  }

  int getNextSlot(int slot) {
    return (slot & ~segmentMask) | ((slot + 1) & segmentMask);
  }

  long get(int slot) {
    return NativeMemory.getLong(locate(slot));
  }

  /** Replaces the content of an occupied slot. */
  void set(int slot, long content) {
    NativeMemory.setLong(locate(slot), content);
  }

  /** Fills the empty slot that ends a probe sequence. Other slots may move. */
  void insert(int slot, long content) {
    set(slot, content);
    int segment = getSegment(slot);
    if (++occupiedCounts[segment] > segmentMask - segmentMask / 4) {
      growSegment(segment);
    }
  }

  /**
   * Grows one segment, and returns false instead if each is as large as in an index of {@code
   * slotCount} slots.
   */
  boolean growTowards(long slotCount) {
    int shallowest = 0;
    for (int index = 1; index < depths.length; index++) {
      shallowest = depths[index] < depths[shallowest] ? index : shallowest;
    }
    boolean isTooSmall = (segmentMask + 1L) << depths[shallowest] < slotCount;
    if (isTooSmall) {
      growSegment(shallowest);
    }
    return isTooSmall;
  }

  /** Returns an upper bound of the size of the slots. */
  long getByteCount() {
    return (slotMask + 1L) * Long.BYTES;
  }

  /** Empties a slot, and moves the later ones of its probe sequence back. */
  void remove(int slot) {
    occupiedCounts[getSegment(slot)]--;
    int gap = slot;
    for (int next = getNextSlot(slot); get(next) != 0; next = getNextSlot(next)) {
      long content = get(next);
      if (((next - getHash(content)) & segmentMask) >= ((next - gap) & segmentMask)) {
        set(gap, content);
        gap = next;
      }
    }
    set(gap, 0);
  }

  /** Returns the addresses in all occupied slots. */
  int[] getAddresses() {
    int[] addresses = new int[Arrays.stream(occupiedCounts).sum()];
    int count = 0;
    for (int segment = 0; segment < segments.length; segment++) {
      int end = count + occupiedCounts[segment];
      for (long slot = segments[segment]; count < end; slot += Long.BYTES) {
        int address = (int) NativeMemory.getLong(slot);
        addresses[count] = address;
        count += address == RecordArena.NONE ? 0 : 1;
      }
    }
    return addresses;
  }

  /** Returns the slabs to the pool. Any later access throws. */
  void release() {
    long[] released = segments;
    segments = new long[0];
    for (int index = 0; index < released.length; index++) {
      if (index >>> depths[index] == 0) {
        pool.releaseSlab(released[index]);
      }
    }
  }

  private void growSegment(int segment) {
    long source = segments[segment];
    long sourceEnd = source + (segmentMask + 1L) * Long.BYTES;
    occupiedCounts[segment] = 0;
    if (segmentMask < MAX_SEGMENT_MASK) {
      segmentMask = 2 * segmentMask + 1;
      slotMask = segmentMask;
      segments[0] = acquireSegment();
    } else {
      replaceByTwoEmptySegments(segment);
    }
    for (long position = source; position < sourceEnd; position += Long.BYTES) {
      long content = NativeMemory.getLong(position);
      if (content != 0) {
        int slot = getFirstSlot(getHash(content));
        while (get(slot) != 0) {
          slot = getNextSlot(slot);
        }
        insert(slot, content);
      }
    }
    pool.releaseSlab(source);
  }

  private void replaceByTwoEmptySegments(int segment) {
    int depth = depths[segment];
    int length = segments.length;
    if (1 << depth == length) {
      segments = Arrays.copyOf(segments, 2 * length);
      depths = Arrays.copyOf(depths, 2 * length);
      occupiedCounts = Arrays.copyOf(occupiedCounts, 2 * length);
      System.arraycopy(segments, 0, segments, length, length);
      System.arraycopy(depths, 0, depths, length, length);
      slotMask = 2 * slotMask + 1;
    }
    long[] halves = {acquireSegment(), acquireSegment()};
    for (int index = segment; index < segments.length; index += 1 << depth) {
      segments[index] = halves[(index >>> depth) & 1];
      depths[index]++;
    }
  }

  private long acquireSegment() {
    long slab = pool.acquireSlab();
    NativeMemory.clear(slab, (segmentMask + 1) * Long.BYTES);
    return slab;
  }

  /** Returns the lowest directory index of a slot's segment. */
  private int getSegment(int slot) {
    int index = slot >>> SEGMENT_BITS;
    return index & ((1 << depths[index]) - 1);
  }

  private long locate(int slot) {
    return segments[slot >>> SEGMENT_BITS] + (long) (slot & MAX_SEGMENT_MASK) * Long.BYTES;
  }
}
