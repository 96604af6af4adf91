package io.twofold.runtime.system;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the memory of one kind of {@link Fragments} in all of a node's queues. Thread-safe.
 *
 * <p>A queue may hold twice the budget's free bytes, so the queues of stalled peers leave capacity
 * for the others. The last addition may exceed the limit, and a short queue is never refused.
 */
final class FragmentBudget {
  private static final int QUEUE_BYTES_PER_FREE_BYTE = 2;
  private static final int MIN_QUEUE_LIMIT_BYTES = 1 << 20;

  private final long capacityBytes;
  private final long maxQueueBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  private FragmentBudget(long capacityBytes, long maxQueueBytes) {
    this.capacityBytes = capacityBytes;
    this.maxQueueBytes = maxQueueBytes;
  }

  /** Runs can occupy twice their length. */
  static FragmentBudget createForRuns(long heapBytes) {
    return new FragmentBudget(heapBytes / 8, 2L * Outbox.MAX_QUEUED_BYTES);
  }

  /** Large messages share most of their bytes with requests, replies and log entries. */
  static FragmentBudget createForLargeMessages(long heapBytes) {
    return new FragmentBudget(heapBytes / 6, 72 << 20);
  }

  Share openShare() {
    return new Share();
  }

  /** One queue's part of the budget. Not thread-safe. */
  final class Share {
    private long shareBytes;

    boolean tryReserve(long byteCount) {
      long limitBytes = QUEUE_BYTES_PER_FREE_BYTE * (capacityBytes - usedBytes.get());
      if (shareBytes > Math.clamp(limitBytes, MIN_QUEUE_LIMIT_BYTES, maxQueueBytes)) {
        return false;
      }
      shareBytes += byteCount;
      usedBytes.addAndGet(byteCount);
      return true;
    }

    void releaseBytes(long byteCount) {
      shareBytes -= byteCount;
      usedBytes.addAndGet(-byteCount);
    }

    void releaseAllBytes() {
      releaseBytes(shareBytes);
    }
  }
}
