package io.twofold.storage.memory;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Cleaner;
import java.util.concurrent.Executor;

/**
 * The native memory of a node's tables. Thread-safe.
 *
 * <p>Slabs have one size and are reused, so the pool does not fragment and grows only to the peak
 * of its tables' budgets. All memory is freed once the pool is unreachable, even if a crashed node
 * of a simulation has released nothing.
 *
 * <p>On a virtual machine, the first touch of a huge page can take several milliseconds. So a
 * worker keeps a reserve of slabs that it has touched.
 */
public final class SlabPool {
  static final int SLAB_BITS = 16;
  static final int SLAB_BYTES = 1 << SLAB_BITS;

  private static final int CHUNK_BYTES = 8 << 20;
  private static final int RESERVE_SLAB_COUNT = (32 << 20) / SLAB_BYTES;

  private static final Cleaner CLEANER = Cleaner.create();

  /** The sizes of the chunks and of the large blocks, by address. */
  private final Long2LongMap allocations = new Long2LongOpenHashMap();

  private final LongArrayList freeSlabs = new LongArrayList();
  private final Executor worker;
  private long reservedBytes;
  private boolean isGrowing;

  /** A node that needs only one chunk gets no reserve or huge pages, and touches few pages. */
  private int chunkCount;

  public SlabPool(Executor worker) {
    this.worker = worker;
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
      addSlabs(allocateChunk(chunkCount > 0));
    }
    long slab = freeSlabs.popLong();
    if (!isGrowing && chunkCount > 1 && freeSlabs.size() < RESERVE_SLAB_COUNT) {
      isGrowing = true;
      worker.execute(this::refillReserve);
    }
    return slab;
  }

  synchronized void releaseSlab(long address) {
    freeSlabs.add(address);
  }

  /** Returns the address of a block for one record that is too large to share a slab. */
  synchronized long acquireBlock(int byteCount) {
    long address = NativeMemory.allocate(byteCount, 2 * Long.BYTES);
    register(address, byteCount);
    return address;
  }

  synchronized void releaseBlock(long address) {
    reservedBytes -= allocations.remove(address);
    NativeMemory.free(address);
  }

  private void refillReserve() {
    do {
      long chunk = allocateChunk(true);
      NativeMemory.touch(chunk, CHUNK_BYTES);
      addSlabs(chunk);
    } while (continueGrowing());
  }

  private synchronized boolean continueGrowing() {
    isGrowing = freeSlabs.size() < RESERVE_SLAB_COUNT;
    return isGrowing;
  }

  private static long allocateChunk(boolean hasHugePages) {
    long chunk = NativeMemory.allocate(CHUNK_BYTES, NativeMemory.HUGE_PAGE_BYTES);
    if (hasHugePages) {
      NativeMemory.adviseHugePages(chunk, CHUNK_BYTES);
    }
    return chunk;
  }

  private synchronized void addSlabs(long chunk) {
    register(chunk, CHUNK_BYTES);
    chunkCount++;
    for (int offset = CHUNK_BYTES - SLAB_BYTES; offset >= 0; offset -= SLAB_BYTES) {
      freeSlabs.add(chunk + offset);
    }
  }

  private void register(long address, int byteCount) {
    allocations.put(address, byteCount);
    reservedBytes += byteCount;
  }

  private static Runnable createCleanup(Long2LongMap allocations) {
    return () -> allocations.keySet().forEach(NativeMemory::free);
  }
}
