package io.twofold.storage.state;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.storage.StorageSettings;
import io.twofold.storage.memory.SlabPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import net.jpountz.lz4.LZ4Factory;

/** The workers and memory budgets that a node's replicas share. Thread-safe. */
public final class StorageResources {
  /** Few busy threads need fewer wake-ups than many idle ones, and keep their CPU caches. */
  private static final int READER_THREAD_COUNT = 2;

  /** With more point reads waiting, as for a disk, further ones go to the overflow readers. */
  private static final int MAX_READER_TASK_COUNT = 12;

  /** Reads beyond the page cache block, so all readers are the node's queue depth on its disk. */
  private static final int OVERFLOW_READER_THREAD_COUNT = 14;

  private static final int APPLIER_THREAD_COUNT = 2;
  private static final int SCANNER_THREAD_COUNT = 4;

  /** A checkpoint also waits for syncs and for its quota, so one thread falls behind. */
  private static final int WRITER_THREAD_COUNT = 3;

  /** Snapshot transfers have their own threads, so no scan or checkpoint delays them (R29). */
  private static final int TRANSFER_THREAD_COUNT = 4;

  private final ReadBacklog readBacklog;
  private final MemoryPlan memory;
  private final Executor appliers;
  private final Executor readers;
  private final Executor overflowReaders;
  private final AtomicInteger readerTaskCount = new AtomicInteger();
  private final Executor scanners;
  private final List<Executor> writers = new ArrayList<>();
  private final AtomicInteger nextWriterIndex = new AtomicInteger();
  private final Executor compactor;
  private final Executor mirrorWriter;
  private final Executor transferWorkers;
  private final Executor verifiers;
  private final MeterRegistry meters;
  private final Set<DiskTasks> tasksAwaitingSpace = ConcurrentHashMap.newKeySet();
  private final SlabPool pool;
  private final long memtableBudget;
  private final CacheBudget cacheBudget;
  private final ScanPacer scanPacer = new ScanPacer(this::getPressure);
  private final AtomicLong memtableBytes = new AtomicLong();
  private final AtomicInteger storeCount = new AtomicInteger();
  private volatile Pressure pressure = Pressure.NONE;

  public StorageResources(NodeRuntime runtime, Settings settings) {
    LZ4Factory.fastestInstance(); // Loads a native library, which would stall a loop.
    appliers = runtime.createWorker("storage-applier", APPLIER_THREAD_COUNT);
    readers = runtime.createWorker("storage-reader", READER_THREAD_COUNT);
    overflowReaders = runtime.createWorker("storage-overflow-reader", OVERFLOW_READER_THREAD_COUNT);
    scanners = runtime.createWorker("storage-scanner", SCANNER_THREAD_COUNT);
    for (int i = 0; i < WRITER_THREAD_COUNT; i++) {
      writers.add(runtime.createWorker("storage-writer-" + i, 1));
    }
    transferWorkers = runtime.createWorker("storage-transfer", TRANSFER_THREAD_COUNT);
    verifiers = runtime.createWorker("storage-verifier", TRANSFER_THREAD_COUNT);
    // One thread, because the node reserves the workspace of one compaction.
    compactor = runtime.createWorker("storage-compactor", 1);
    mirrorWriter = runtime.createWorker("storage-mirror", 1);
    pool = new SlabPool(runtime.createWorker("storage-allocator", 1));
    meters = runtime.meters();
    memory = runtime.getMemoryPlan(settings);
    readBacklog = new ReadBacklog(memory.getCapacityBytes(MemoryPool.DISK_READS));
    memtableBudget = settings.get(StorageSettings.MEMTABLE_MEMORY);
    cacheBudget = new CacheBudget(settings.get(StorageSettings.READ_CACHE_MEMORY));
    Gauge.builder("twofold.storage.standby.bytes", cacheBudget, CacheBudget::getStandbyBytes)
        .description(
            "Memory of the caches and filters of followers that are expected to lead next.")
        .register(meters);
    meters.gauge("twofold.storage.memtable.bytes", memtableBytes);
    meters.gauge("twofold.storage.native.bytes", pool, SlabPool::getReservedBytes);
  }

  CacheBudget getCacheBudget() {
    return cacheBudget;
  }

  ScanPacer getScanPacer() {
    return scanPacer;
  }

  /** Returns how many leaderships have begun on this node. */
  public long getLeadershipCount() {
    return cacheBudget.getLeadershipCount();
  }

  public void setPressure(Pressure newPressure) {
    pressure = newPressure;
  }

  public Pressure getPressure() {
    return pressure;
  }

  /** Returns the size of a snapshot chunk. A node with little memory sends small ones. */
  int getSnapshotChunkBytes() {
    return Math.clamp(memtableBudget / 64, 1, SnapshotChunk.TARGET_BYTES);
  }

  public SlabPool getPool() {
    return pool;
  }

  Executor getAppliers() {
    return appliers;
  }

  void executeRead(Runnable task) {
    if (readerTaskCount.get() >= MAX_READER_TASK_COUNT) {
      overflowReaders.execute(task);
      return;
    }
    readerTaskCount.incrementAndGet();
    readers.execute(
        () -> {
          task.run();
          readerTaskCount.decrementAndGet();
        });
  }

  ReadBacklog getReadBacklog() {
    return readBacklog;
  }

  /** Opens a store's part of the memory for the pages that scans are filling. */
  ByteWindow.Share openScanShare(Executor loop) {
    return memory.getWindow(MemoryPool.SCANS).openShare(loop);
  }

  ByteWindow getCheckpointWindow() {
    return memory.getWindow(MemoryPool.CHECKPOINTS);
  }

  Executor getScanners() {
    return scanners;
  }

  /** Returns the one thread that runs a new store's writes in order. */
  Executor assignWriter() {
    return writers.get(Math.floorMod(nextWriterIndex.getAndIncrement(), writers.size()));
  }

  Executor getTransferWorkers() {
    return transferWorkers;
  }

  /** Returns the threads that read whole files of outgoing snapshots. */
  Executor getVerifiers() {
    return verifiers;
  }

  /** Returns a thread that no checkpoint occupies, since a split pauses its shard for a write. */
  Executor getMirrorWriter() {
    return mirrorWriter;
  }

  Executor getCompactor() {
    return compactor;
  }

  /** Returns the size of the writes that await a checkpoint. */
  public long getMemtableBytes() {
    return memtableBytes.get();
  }

  MeterRegistry getMeters() {
    return meters;
  }

  void addStores(int count) {
    storeCount.addAndGet(count);
  }

  void addMemtableBytes(long byteCount) {
    memtableBytes.addAndGet(byteCount);
  }

  /** Returns one store's equal part of the memtable budget. */
  long getMemtableShare() {
    return memtableBudget / Math.max(1, storeCount.get());
  }

  /**
   * Returns the size by which a store should have begun a checkpoint: twice its share while the
   * node uses less than 60% of the budget, falling to its share at 70%. Stores checkpoint at
   * different times, so on average each is half as large as when it does.
   */
  double getMemtableAllowance() {
    double usedFraction = (double) memtableBytes.get() / Math.max(1, memtableBudget);
    return getMemtableShare() * Math.clamp(10 * (0.8 - usedFraction), 1, 2);
  }

  /** Returns whether a store is above its share while the node is above a part of its budget. */
  boolean isOverBudget(long storeBytes, double budgetFraction) {
    return memtableBytes.get() > memtableBudget * budgetFraction && storeBytes > getMemtableShare();
  }

  /**
   * Returns whether a checkpoint waits for space, which the free bytes may not show. Thread-safe.
   */
  public boolean isAwaitingSpace() {
    return !tasksAwaitingSpace.isEmpty();
  }

  void setAwaitingSpace(DiskTasks tasks, boolean isAwaiting) {
    if (isAwaiting) {
      tasksAwaitingSpace.add(tasks);
    } else {
      tasksAwaitingSpace.remove(tasks);
    }
  }
}
