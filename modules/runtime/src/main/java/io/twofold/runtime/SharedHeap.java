package io.twofold.runtime;

import io.twofold.runtime.ByteBudget.Priority;
import io.twofold.runtime.MemoryPool.Region;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of the heap that the pools draw on together, so that their sum fits even though their
 * capacities do not. Thread-safe.
 */
final class SharedHeap {
  /** The counters have this many units for each byte, so that a fraction of a copy is exact. */
  private static final int UNITS_PER_BYTE = 4;

  private final long capacityBytes;
  private final AtomicLong heldUnits = new AtomicLong();
  private final AtomicLong drainingUnits = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  SharedHeap(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getUsedBytes() {
    return (heldUnits.get() + drainingUnits.get()) / UNITS_PER_BYTE;
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  /** Returns how many more bytes {@code pool} could count, which is negative after an overshoot. */
  long getFreeBytes(MemoryPool pool) {
    return (long) ((capacityBytes - getUsedBytes()) / pool.copyCount);
  }

  /** Returns how many bytes {@code pool} may count at {@code priority} if it is alone. */
  long getLimitBytes(MemoryPool pool, Priority priority) {
    return (long) (getLimitBytes(priority) / pool.copyCount);
  }

  /** Draining pools refuse no small buffer, since a single large write can fill them briefly. */
  boolean tryReserve(MemoryPool pool, long byteCount, Priority priority) {
    addBytes(pool, byteCount);
    long usedBytes =
        priority.isForSmallBuffers() ? heldUnits.get() / UNITS_PER_BYTE : getUsedBytes();
    if (pool.region == Region.DIRECT || usedBytes <= getLimitBytes(priority)) {
      return true;
    }
    addBytes(pool, -byteCount);
    refusalCount.incrementAndGet();
    return false;
  }

  void addBytes(MemoryPool pool, long deltaBytes) {
    if (pool.region != Region.DIRECT) {
      (pool.region == Region.HELD ? heldUnits : drainingUnits)
          .addAndGet(deltaBytes * (long) (pool.copyCount * UNITS_PER_BYTE));
    }
  }

  private long getLimitBytes(Priority priority) {
    return capacityBytes / 100 * priority.heapPercent;
  }
}
