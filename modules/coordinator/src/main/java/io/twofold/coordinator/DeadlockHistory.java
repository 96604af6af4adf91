package io.twofold.coordinator;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * The documents whose one-shot transactions, and the rows whose write groups, have recently been
 * deadlock victims.
 *
 * <p>Once a row and a document both have a queue, nearly every request that locks them in parallel
 * stops both until it is aborted as a victim. So new requests need an order too, not only the
 * victims.
 */
final class DeadlockHistory {
  private static final InternalLimit MAX_DOCUMENT_COUNT =
      new InternalLimit("deadlocked_document_count", 10_000, 1);
  private static final int RETENTION_MS = 10_000;

  private final EventLoop loop;

  /** By {@link Work#getDocumentHash} or the key of a row group, earliest first. */
  private final Int2LongLinkedOpenHashMap deadlockTimesMs = new Int2LongLinkedOpenHashMap();

  DeadlockHistory(EventLoop loop) {
    this.loop = loop;
  }

  void recordVictim(int key) {
    if (key != Work.NO_GROUP) {
      deadlockTimesMs.putAndMoveToLast(key, loop.nowMs());
      if (deadlockTimesMs.size() > loop.getLimit(MAX_DOCUMENT_COUNT)) {
        deadlockTimesMs.removeFirstLong();
      }
    }
  }

  boolean hasRecentVictim(int key) {
    while (!deadlockTimesMs.isEmpty()) {
      if (loop.nowMs() - deadlockTimesMs.get(deadlockTimesMs.firstIntKey()) < RETENTION_MS) {
        return deadlockTimesMs.containsKey(key);
      }
      deadlockTimesMs.removeFirstLong();
    }
    return false;
  }
}
