package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.TransientTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The tables that take a store's committed batches, and the batches that they do not hold yet.
 *
 * <p>Batches are pending until a reader needs them. If they fill a chunk first, as most do, a
 * worker applies them. So apart from {@link #lookUp}, the loop may use the tables only between
 * {@link #flush} and the next {@link #add}.
 */
final class ActiveTables {
  /** With more chunks queued, the loop applies one itself. */
  private static final int MAX_QUEUED_CHUNK_COUNT = 4;

  private final Executor worker;
  private final LongAdder deletionCounter;
  private final Runnable chunkApplier = this::applyOldestChunk;
  private final Queue<Chunk> chunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final AtomicInteger appliedCount = new AtomicInteger();
  private final TransientTable transients;
  private Memtable memtable;
  private @Nullable StandbyCache standbyCache;
  private int previousKeyCount;
  private List<byte[]> batches = new ArrayList<>();
  private int batchBytes;
  private boolean isWorkerInvolved;
  private int addedCount;
  private volatile long memtableBytes;
  private volatile int deletedRangeCount;

  private record Chunk(List<byte[]> batches, int byteCount) {}

  ActiveTables(
      Memtable memtable, TransientTable transients, Executor worker, LongAdder deletionCounter) {
    this.deletionCounter = deletionCounter;
    this.memtable = memtable;
    this.transients = transients;
    this.worker = worker;
  }

  /** Takes a log entry, and passes the pending ones to the worker at {@code chunkBytes}. */
  void add(byte[] batch, int byteCount, int chunkBytes) {
    batches.add(batch);
    addedCount++;
    batchBytes += byteCount;
    if (batchBytes >= chunkBytes) {
      if (chunks.size() >= MAX_QUEUED_CHUNK_COUNT) {
        applyOldestChunk();
      }
      queuedBytes.addAndGet(batchBytes);
      chunks.add(new Chunk(batches, batchBytes));
      batches = new ArrayList<>(batches.size());
      batchBytes = 0;
      isWorkerInvolved = true;
      worker.execute(chunkApplier);
    }
  }

  /** Applies all pending batches. It may wait for the worker to finish one chunk. */
  void flush() {
    if (isWorkerInvolved) {
      isWorkerInvolved = false;
      applyAllChunks();
    }
    if (!batches.isEmpty()) {
      applyBatches(batches);
      batches.clear();
      batchBytes = 0;
    }
  }

  /** Returns at least the number of batches that the tables lack. */
  int getPendingCount() {
    return addedCount - appliedCount.get();
  }

  /**
   * Looks up a key that no pending batch writes. It may wait for the worker to finish one chunk.
   */
  synchronized void lookUp(MemtableChain memtables, Lookup lookup) {
    memtables.lookUp(lookup);
  }

  /** Returns whether {@link #add} could make the loop apply a chunk. */
  boolean isWorkerBehind() {
    return chunks.size() >= MAX_QUEUED_CHUNK_COUNT;
  }

  /** Applies all pending batches, and has the later ones update {@code cache} too. */
  void setStandbyCache(@Nullable StandbyCache cache) {
    flush();
    standbyCache = cache;
  }

  synchronized boolean isCachedOnStandby(int keyspace) {
    return requireNonNull(standbyCache).admitsKeyspace(keyspace);
  }

  /** See {@link StandbyCache#fill}. The pending batches will update both it and the memtable. */
  synchronized void fillStandbyCache(Key key, byte[] storedValue, MemtableChain laterWrites) {
    requireNonNull(standbyCache).fill(key, storedValue, laterWrites);
  }

  TransientTable getTransients() {
    flush();
    return transients;
  }

  /** Directs all later batches to {@code successor}, which is empty. */
  void replaceMemtable(Memtable successor) {
    flush();
    previousKeyCount = memtable.getKeyCount();
    memtable = successor;
    publishSizes();
  }

  /** Returns the size of the memtable and of the pending batches. */
  long getUsedBytes() {
    return memtableBytes + queuedBytes.get() + batchBytes;
  }

  /** Does not count the pending batches. */
  int getDeletedRangeCount() {
    return deletedRangeCount;
  }

  /** Drops the pending batches and the transient records. The worker uses no table after it. */
  synchronized void release() {
    chunks.clear();
    batches.clear();
    transients.release();
  }

  private synchronized void applyAllChunks() {
    while (!chunks.isEmpty()) {
      applyOldestChunk();
    }
  }

  private synchronized void applyOldestChunk() {
    Chunk chunk = chunks.peek();
    if (chunk != null) {
      memtable.reserveKeys(previousKeyCount);
      applyBatches(chunk.batches());
      queuedBytes.addAndGet(-chunk.byteCount());
      chunks.remove();
    }
  }

  private void applyBatches(List<byte[]> committed) {
    deletionCounter.add(
        MutationApplier.getInstance().applyBatches(committed, memtable, transients, standbyCache));
    appliedCount.addAndGet(committed.size());
    publishSizes();
  }

  private void publishSizes() {
    memtableBytes = memtable.getUsedBytes();
    deletedRangeCount = memtable.getDeletedRanges().size();
  }
}
