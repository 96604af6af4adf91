package io.twofold.storage.memory;

import io.twofold.storage.KeyRange;
import io.twofold.storage.ScanOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The keys of one keyspace of a memtable, for scans. The loop only appends each new key's address
 * to a list. The worker of a scan sorts what was appended since the last scan, which is safe
 * because a memtable never changes or frees the key at an address.
 */
public final class OrderedIndex {
  private static final int ADDRESSES_PER_SLAB = SlabPool.SLAB_BYTES / Integer.BYTES;

  private final SlabPool pool;
  private final RecordArena arena;
  private final LongArrayList slabs = new LongArrayList();
  private final SortedRuns runs = new SortedRuns();
  private int keyCount;

  /**
   * At least the keys that the index had at one moment. Any thread may read it while the memtable
   * is retained.
   */
  public final class Snapshot {
    private final RecordArena records = arena.createKeyView();
    private final long[] addressSlabs = slabs.elements();
    private final int addressCount = keyCount;

    /** Adds at least the first {@code maxCount} keys of {@code range} to {@code keys}, unsorted. */
    public void collectKeys(KeyRange range, ScanOrder order, int maxCount, List<byte[]> keys) {
      runs.extend(records, addressCount, index -> NativeMemory.getInt(locate(addressSlabs, index)));
      runs.collectKeys(range, order, maxCount, keys);
    }
  }

  OrderedIndex(SlabPool pool, RecordArena arena) {
    this.pool = pool;
    this.arena = arena;
  }

  void add(int address) {
    if (keyCount % ADDRESSES_PER_SLAB == 0) {
      slabs.add(pool.acquireSlab());
    }
    NativeMemory.setInt(locate(slabs.elements(), keyCount++), address);
  }

  Snapshot takeSnapshot() {
    return new Snapshot();
  }

  void release() {
    slabs.forEach(pool::releaseSlab);
    slabs.clear();
  }

  private static long locate(long[] slabs, int index) {
    return slabs[index / ADDRESSES_PER_SLAB] + (long) (index % ADDRESSES_PER_SLAB) * Integer.BYTES;
  }
}
