package io.twofold.storage.memory;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Cleaner;

/**
 * The native memory of a node's tables. Thread-safe.
 *
 * <p>Slabs have one size and are reused, so the pool does not fragment and grows only to the peak
 * of its tables' budgets. All memory is freed once the pool is unreachable, even if a crashed node
 * of a simulation has released nothing.
 */
public final class SlabPool {
  static final int SLAB_BITS = 16;
  static final int SLAB_BYTES = 1 << SLAB_BITS;

  private static final int CHUNK_BYTES = 8 << 20;
  private static final Cleaner CLEANER = Cleaner.create();

  /** The sizes of the chunks and of the large blocks, by address. */
  private final Long2LongMap allocations = new Long2LongOpenHashMap();

  private final LongArrayList freeSlabs = new LongArrayList();
  private long reservedBytes;

  public SlabPool() {
    CLEANER.register(this, createCleanup(allocations));
  }

  /** Returns the size of all memory that the pool holds, in use or not. */
  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the size of the slabs and blocks that are not released. */
  public synchronized long getUsedBytes() {
    return reservedBytes - (long) freeSlabs.size() * SLAB_BYTES;
  }

  /** Returns the address of {@link #SLAB_BYTES} uninitialized bytes. */
  synchronized long acquireSlab() {
    if (freeSlabs.isEmpty()) {
      addChunk();
    }
    return freeSlabs.popLong();
  }

  synchronized void releaseSlab(long address) {
    freeSlabs.add(address);
  }

  /** Returns the address of a block for one record that is too large to share a slab. */
  synchronized long acquireBlock(int byteCount) {
    return allocate(byteCount, 2 * Long.BYTES);
  }

  synchronized void releaseBlock(long address) {
    reservedBytes -= allocations.remove(address);
    NativeMemory.free(address);
  }

  private void addChunk() {
    long chunk = allocate(CHUNK_BYTES, NativeMemory.HUGE_PAGE_BYTES);
    // A node with little data touches only the first page of each slab, all in the first chunk.
    if (reservedBytes > CHUNK_BYTES) {
      NativeMemory.adviseHugePages(chunk, CHUNK_BYTES);
    }
    for (int offset = CHUNK_BYTES - SLAB_BYTES; offset >= 0; offset -= SLAB_BYTES) {
      freeSlabs.add(chunk + offset);
    }
  }

  private long allocate(int byteCount, int alignment) {
    long address = NativeMemory.allocate(byteCount, alignment);
    allocations.put(address, byteCount);
    reservedBytes += byteCount;
    return address;
  }

  private static Runnable createCleanup(Long2LongMap allocations) {
    return () -> allocations.keySet().forEach(NativeMemory::free);
  }
}
