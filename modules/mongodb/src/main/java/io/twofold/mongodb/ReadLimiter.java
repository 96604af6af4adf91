package io.twofold.mongodb;

import io.twofold.document.external.StoredDocument;
import io.twofold.runtime.MemoryPlan;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.bson.RawBsonDocument;

/** Bounds the memory of one shard's reads, together with the node's other shards. Thread-safe. */
final class ReadLimiter {
  /** The BSON size of the documents that one read returns, unless it returns only one. */
  static final int MAX_READ_BYTES = 4 << 20;

  /** One permit for each byte of BSON, whose decoding takes several times its size. */
  private static final Semaphore DECODING_PERMITS = new Semaphore(MAX_READ_BYTES, true);

  private final Semaphore replyPermits;
  private volatile int maxKeyCount = Integer.MAX_VALUE;

  /** The shards of one database share {@code replyPermits}. */
  ReadLimiter(Semaphore replyPermits) {
    this.replyPermits = replyPermits;
  }

  static Semaphore createReplyPermits(MemoryPlan memory) {
    return new Semaphore(Math.max(2, memory.getTransferCount()), true);
  }

  /** Runs a task that holds one reply at a time. */
  <T> T runRead(Supplier<T> task) {
    return runWithPermits(replyPermits, 1, task);
  }

  /** The largest record leaves some permits, so that it does not delay small ones. */
  static StoredDocument decodeRecord(RawBsonDocument record) {
    int permitCount = Math.min(RecordFormat.getSize(record), MAX_READ_BYTES / 4 * 3);
    return runWithPermits(DECODING_PERMITS, permitCount, () -> RecordFormat.decodeRecord(record));
  }

  /** Returns how many documents of the last read's average size fit {@link #MAX_READ_BYTES}. */
  int getMaxKeyCount() {
    return maxKeyCount;
  }

  /** Returns the size of {@code keyCount} documents like those of the last read. */
  long estimateBytes(int keyCount) {
    return (long) keyCount * MAX_READ_BYTES / maxKeyCount;
  }

  void recordRead(int keyCount, long byteCount) {
    long fittingCount = (long) MAX_READ_BYTES * keyCount / Math.max(1, byteCount);
    maxKeyCount = Math.clamp(fittingCount, 1, Integer.MAX_VALUE);
  }

  private static <T> T runWithPermits(Semaphore permits, int permitCount, Supplier<T> task) {
    permits.acquireUninterruptibly(permitCount);
    try {
      return task.get();
    } finally {
      permits.release(permitCount);
    }
  }
}
