package io.twofold.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * The {@link Fragments} that await one peer's {@link FragmentWindow}. Each {@linkplain
 * Fragments#getStream stream} is in order, and the streams are served round-robin.
 */
final class FragmentQueue {
  /** A receiver allocates a run at its first fragment, so no bulk run starts past this sum. */
  private static final int MAX_STARTED_RUN_BYTES = 8 << 20;

  /** A link is saturated once its queue has not been empty for this long. */
  private static final long SATURATION_DELAY_NS = MILLISECONDS.toNanos(150);

  /** A run up to this size is the batch of an ordinary iteration, and no bulk transfer. */
  private static final int MAX_ORDINARY_RUN_BYTES = 64 << 10;

  /** A link is overloaded while ordinary runs of more than this size wait. */
  private static final int OVERLOAD_BYTES = 256 << 10;

  /**
   * Fewer bulk transfers are no backlog, however long they take: a new leader would repeat them.
   */
  private static final int MIN_COMPLETED_BULK_TRANSFERS = 2;

  private static final long MIN_BULK_BACKLOG_NS = MILLISECONDS.toNanos(1_000);

  /** A series of bulk transfers ends once none has advanced in a saturated queue for this long. */
  private static final long MAX_BULK_GAP_NS = MILLISECONDS.toNanos(500);

  /** What a queue may hold of each kind however full the node is, and however empty. */
  private static final int MIN_QUEUED_BYTES = 1 << 20;

  private static final int MAX_QUEUED_BYTES = 72 << 20;

  private record Entry(Fragments fragments, long sequence) {}

  /** The streams that are not empty, the next to be served first. */
  private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Entry>> streams =
      new Int2ObjectLinkedOpenHashMap<>();

  private final ByteBudget.Account runMemory;
  private final ByteBudget.Account largeMessageMemory;

  private long nextSequence;
  private long startedRunBytes;
  private long ordinaryRunBytes;
  private long lastEmptyTimeNs;
  private long overloadStartNs;
  private long bulkSeriesStartNs;
  private long bulkSeriesEndNs = Long.MIN_VALUE;
  private long completedBulkCount;
  private boolean isBulkSeriesLong;
  private boolean areLargeMessagesPaused;

  FragmentQueue(MemoryPlan plan) {
    runMemory = plan.getBudget(MemoryPool.OUTGOING_RUNS).openAccount();
    largeMessageMemory = plan.getBudget(MemoryPool.OUTGOING_MESSAGES).openAccount();
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  void setLargeMessagesPaused(boolean isPaused) {
    areLargeMessagesPaused = isPaused;
  }

  /** Returns whether {@link #writeFragments} has anything to write. */
  boolean hasSendableFragments() {
    return streams.size()
        > (areLargeMessagesPaused && streams.containsKey(Fragments.LARGE_MESSAGE_STREAM) ? 1 : 0);
  }

  boolean isSaturated(long nowNs) {
    return !isEmpty() && nowNs - lastEmptyTimeNs >= SATURATION_DELAY_NS;
  }

  boolean hasRunFor(int address) {
    return streams.containsKey(address);
  }

  /** Queues a run or a large message, or returns false if too many wait. */
  boolean offer(Fragments fragments, long nowNs) {
    if (!getMemory(fragments).isWithinFairShare(MIN_QUEUED_BYTES, MAX_QUEUED_BYTES)) {
      return false;
    }
    getMemory(fragments).forceReserve(fragments.estimateHeapBytes());
    if (isEmpty()) {
      lastEmptyTimeNs = nowNs;
    }
    if (ordinaryRunBytes <= OVERLOAD_BYTES) {
      overloadStartNs = nowNs;
    }
    streams
        .computeIfAbsent(fragments.getStream(), _ -> new ArrayDeque<>())
        .add(new Entry(fragments, nextSequence++));
    countBytes(fragments, fragments.length);
    return true;
  }

  /** Adds about {@code byteCount} bytes of fragments to {@code frame}, and returns how many. */
  int writeFragments(ByteBuf frame, int byteCount, long nowNs) {
    boolean isSaturated = isSaturated(nowNs);
    int startIndex = frame.writerIndex();
    int endIndex = startIndex + byteCount;
    while (hasSendableFragments() && frame.writerIndex() < endIndex) {
      int streamId = streams.firstIntKey();
      ArrayDeque<Entry> stream = streams.getAndMoveToLast(streamId);
      if (areLargeMessagesPaused && streamId == Fragments.LARGE_MESSAGE_STREAM) {
        continue;
      }
      while (!stream.isEmpty()
          && frame.writerIndex() < endIndex
          && !followsRun(stream.getFirst())) {
        Fragments fragments = stream.getFirst().fragments;
        boolean isBulkRun = fragments.isRun && isBulk(fragments);
        if (isBulkRun && fragments.getRemainingBytes() == fragments.length) {
          if (startedRunBytes >= MAX_STARTED_RUN_BYTES) {
            break;
          }
          startedRunBytes += fragments.estimateHeapBytes();
        }
        countBytes(
            fragments, -fragments.writeNext(frame, endIndex - frame.writerIndex(), isSaturated));
        if (isSaturated && isBulk(fragments)) {
          recordBulkProgress(fragments, nowNs);
        }
        if (fragments.getRemainingBytes() == 0) {
          stream.removeFirst();
          getMemory(fragments).release(fragments.estimateHeapBytes());
          if (isBulkRun) {
            startedRunBytes -= fragments.estimateHeapBytes();
            // The waiting runs of other streams start first.
            break;
          }
        }
      }
      if (stream.isEmpty()) {
        streams.remove(streamId);
      }
    }
    return frame.writerIndex() - startIndex;
  }

  /** Returns for how long the link has been overloaded by ordinary runs, or 0. */
  long getOverloadDurationNs(long nowNs) {
    return ordinaryRunBytes > OVERLOAD_BYTES ? nowNs - overloadStartNs : 0;
  }

  /** Returns whether a series of bulk transfers keeps the queue saturated. */
  boolean hasBulkBacklog(long nowNs) {
    return isBulkSeriesLong && nowNs < bulkSeriesEndNs;
  }

  void clear() {
    streams.clear();
    runMemory.releaseAll();
    largeMessageMemory.releaseAll();
    startedRunBytes = 0;
    ordinaryRunBytes = 0;
  }

  private static boolean isBulk(Fragments fragments) {
    return fragments.length > MAX_ORDINARY_RUN_BYTES;
  }

  private void recordBulkProgress(Fragments fragments, long nowNs) {
    if (nowNs >= bulkSeriesEndNs) {
      bulkSeriesStartNs = nowNs;
      completedBulkCount = 0;
    }
    bulkSeriesEndNs = nowNs + MAX_BULK_GAP_NS;
    isBulkSeriesLong =
        completedBulkCount >= MIN_COMPLETED_BULK_TRANSFERS
            && nowNs - bulkSeriesStartNs >= MIN_BULK_BACKLOG_NS;
    completedBulkCount += fragments.getRemainingBytes() == 0 ? 1 : 0;
  }

  /** A large message must not overtake an earlier run for its address. */
  private boolean followsRun(Entry entry) {
    ArrayDeque<Entry> runs = streams.get(entry.fragments.address);
    return runs != null && runs.getFirst().sequence < entry.sequence;
  }

  private void countBytes(Fragments fragments, int byteCount) {
    ordinaryRunBytes += fragments.isRun && !isBulk(fragments) ? byteCount : 0;
  }

  private ByteBudget.Account getMemory(Fragments fragments) {
    return fragments.isRun ? runMemory : largeMessageMemory;
  }
}
