package io.twofold.runtime;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.runtime.MemoryPool.Region;
import io.twofold.runtime.system.RuntimeSettings;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Divides one node's memory among the {@link MemoryPool}s (R31). Thread-safe.
 *
 * <p>The heap has four parts: the node's permanent objects, the collector's headroom, the fixed
 * pools, and the {@link SharedHeap}. A reservation must fit both its own pool and that shared part.
 */
public final class MemoryPlan {
  /** The smallest heap on which any one request within the documented limits runs. */
  public static final long MIN_DEFAULT_HEAP_BYTES = 512 << 20;

  /** The smallest heap on which a node starts. */
  public static final long MIN_HEAP_BYTES = 192 << 20;

  /** The heap of a simulated node, so that a seed replays on every machine. */
  public static final long SIMULATED_HEAP_BYTES = 4L << 30;

  private static final long PERMANENT_BYTES = 48 << 20;

  /** Also holds the one buffer by which each draining pool may exceed the shared heap. */
  private static final int HEADROOM_PERCENT = 20;

  /** The direct buffers of the peer connections and the log. */
  private static final long PERMANENT_DIRECT_BYTES = 32 << 20;

  /** A snapshot chunk has up to 32 MiB, and so has a database's reply with its driver's buffer. */
  private static final long HEAP_BYTES_PER_TRANSFER = 256 << 20;

  /** Measured with the sweep of journal/memory-plan.md. */
  private static final long HEAP_BYTES_WITHOUT_WRITES = 128 << 20;

  private static final int HEAP_BYTES_PER_WRITTEN_BYTE = 8;

  /** An idle replica takes about a tenth of this, which comes out of the headroom. */
  private static final int HEAP_BYTES_PER_REPLICA = 1 << 20;

  private final long heapBytes;
  private final long bufferBudgetBytes;
  private final SharedHeap sharedHeap;
  private final Map<MemoryPool, ByteBudget> budgets = new EnumMap<>(MemoryPool.class);
  private final Map<MemoryPool, ByteWindow> windows = new EnumMap<>(MemoryPool.class);

  /** Throws {@link IllegalArgumentException} if the pools do not fit {@code heapBytes}. */
  public MemoryPlan(long heapBytes, Settings settings) {
    if (heapBytes < MIN_HEAP_BYTES) {
      throw new IllegalArgumentException(
          "the heap has %d MiB; a node needs -Xmx%dm, and -Xmx%dm for the largest requests"
              .formatted(heapBytes >> 20, MIN_HEAP_BYTES >> 20, MIN_DEFAULT_HEAP_BYTES >> 20));
    }
    this.heapBytes = heapBytes;
    bufferBudgetBytes = settings.get(RuntimeSettings.BUFFER_BUDGET).applyAsLong(heapBytes);
    sharedHeap =
        new SharedHeap(
            heapBytes / 100 * (100 - HEADROOM_PERCENT)
                - PERMANENT_BYTES
                - sumCapacityBytes(Region.FIXED));
    for (MemoryPool pool : MemoryPool.values()) {
      if (pool.region != Region.FIXED) {
        budgets.put(pool, new ByteBudget(pool, getCapacityBytes(pool), sharedHeap));
      }
    }
  }

  /** Returns a plan for {@link #SIMULATED_HEAP_BYTES}. */
  public static MemoryPlan createSimulated(Settings settings) {
    return new MemoryPlan(SIMULATED_HEAP_BYTES, settings);
  }

  public ByteBudget requests() {
    return getBudget(MemoryPool.REQUESTS);
  }

  public ByteBudget participants() {
    return getBudget(MemoryPool.PARTICIPANTS);
  }

  public ByteBudget replies() {
    return getBudget(MemoryPool.REPLIES);
  }

  public ByteWindow largeWrites() {
    return getWindow(MemoryPool.LARGE_WRITES);
  }

  /** Returns the counter of a pool that is not fixed. */
  public ByteBudget getBudget(MemoryPool pool) {
    return requireNonNull(budgets.get(pool));
  }

  /** Returns the node's queue for a pool whose work waits instead of being refused. */
  public synchronized ByteWindow getWindow(MemoryPool pool) {
    return windows.computeIfAbsent(pool, this::createWindow);
  }

  /** Returns a queue of its own with the pool's capacity, for work that may stall by itself. */
  public ByteWindow createWindow(MemoryPool pool) {
    return new ByteWindow(getBudget(pool), getCapacityBytes(pool));
  }

  public long getCapacityBytes(MemoryPool pool) {
    return pool.computeCapacityBytes(heapBytes, bufferBudgetBytes);
  }

  /**
   * Returns the most bytes of rows that one transaction may write on a shard. A heap must hold
   * several such log entries at once after a failover, and no pool can refuse them then.
   */
  public long getMaxWriteBytes() {
    return (heapBytes - HEAP_BYTES_WITHOUT_WRITES) / HEAP_BYTES_PER_WRITTEN_BYTE;
  }

  /** Returns how many transfers of unknown size may run to each peer, or from each database. */
  public int getTransferCount() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_TRANSFER, 1, Integer.MAX_VALUE);
  }

  /**
   * Throws {@link IllegalArgumentException} unless the pools outside the heap fit too.
   *
   * @param nativeBytes the sum of the settings for memtables and caches
   */
  public void requireFit(long nativeBytes, long maxDirectBytes, long machineBytes) {
    long directBytes =
        PERMANENT_DIRECT_BYTES
            + sumCapacityBytes(Region.DIRECT)
            + replies().getLimitBytes(ByteBudget.Priority.HIGH);
    if (directBytes > maxDirectBytes) {
      throw new IllegalArgumentException(
          "network buffers need %d MiB, but -XX:MaxDirectMemorySize allows %d MiB"
              .formatted(Math.ceilDiv(directBytes, 1 << 20), maxDirectBytes >> 20));
    }
    if (heapBytes + directBytes + nativeBytes > machineBytes) {
      throw new IllegalArgumentException(
          ("the heap (%d MiB), network buffers (%d MiB) and memtable_memory, read_cache_memory and"
                  + " block_cache_memory (%d MiB) exceed the machine's %d MiB; lower -Xmx or those"
                  + " settings")
              .formatted(
                  heapBytes >> 20, directBytes >> 20, nativeBytes >> 20, machineBytes >> 20));
    }
  }

  public void registerMeters(MeterRegistry meters) {
    Gauge.builder("twofold.shared.heap.bytes", sharedHeap::getUsedBytes).register(meters);
    Gauge.builder("twofold.shared.heap.capacity.bytes", sharedHeap::getCapacityBytes)
        .register(meters);
    for (MemoryPool pool : MemoryPool.values()) {
      Gauge.builder("twofold.buffer.capacity.bytes", () -> getCapacityBytes(pool))
          .tag("kind", pool.getLabel())
          .register(meters);
    }
    budgets.forEach(
        (pool, budget) -> {
          Gauge.builder("twofold.buffer.bytes", budget::getUsedBytes)
              .tag("kind", pool.getLabel())
              .register(meters);
          FunctionCounter.builder("twofold.buffer.refusals", budget, ByteBudget::getRefusalCount)
              .tag("kind", pool.getLabel())
              .register(meters);
        });
  }

  private long sumCapacityBytes(Region region) {
    return Arrays.stream(MemoryPool.values())
        .filter(pool -> pool.region == region)
        .mapToLong(this::getCapacityBytes)
        .sum();
  }

  /** Returns the number of replicas beyond which a node takes part in no split. */
  public long getMaxReplicaCount() {
    return heapBytes / HEAP_BYTES_PER_REPLICA;
  }
}
