package io.twofold.storage.memory;

/** An array of {@code long} in the slabs of a pool, initially zero. Its length is a power of 2. */
final class SlotArray {
  private static final int INDEX_BITS = SlabPool.SLAB_BITS - 3;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  private final SlabPool pool;
  private final int length;
  private long[] slabs;

  SlotArray(SlabPool pool, int length) {
    this.pool = pool;
    this.length = length;
    slabs = new long[Math.max(1, length >>> INDEX_BITS)];
    for (int i = 0; i < slabs.length; i++) {
      slabs[i] = pool.acquireSlab();
      NativeMemory.clear(slabs[i], length / slabs.length * Long.BYTES);
    }
  }

  int length() {
    return length;
  }

  long get(int index) {
    return NativeMemory.getLong(locate(index));
  }

  void set(int index, long value) {
    NativeMemory.setLong(locate(index), value);
  }

  /** Returns the slabs to the pool. Any later access throws. */
  void release() {
    long[] released = slabs;
    slabs = new long[0];
    for (long slab : released) {
      pool.releaseSlab(slab);
    }
  }

  private long locate(int index) {
    return slabs[index >>> INDEX_BITS] + (long) (index & INDEX_MASK) * Long.BYTES;
  }
}
