package io.twofold.coordinator;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * The documents whose one-shot transactions, and the rows whose write groups, have recently
 * deadlocked.
 *
 * <p>Once a row and a document both have a queue, nearly every request that locks them in parallel
 * stops both until it is aborted as a victim. So new requests need an order too, not only the
 * victims. In a backlog that holds for every key, so frequent deadlocks on different documents put
 * all of the shard's one-shots in order, instead of one for each document.
 */
final class DeadlockHistory {
  private static final InternalLimit MAX_DOCUMENT_COUNT =
      new InternalLimit("deadlocked_document_count", 10_000, 1);
  private static final int RETENTION_MS = 10_000;

  /** Deadlocks are frequent above one in this many attempts. */
  private static final int ATTEMPTS_PER_DEADLOCK = 50;

  /** Deadlocks are found in bursts, and a few busy keys must not slow all others. */
  private static final int MAX_EXCESS_DEADLOCK_COUNT = 20;

  private static final int GENERAL_ORDER_MS = 3_000;

  private final EventLoop loop;

  /** By {@link Work#getDocumentHash} or the key of a row group, earliest first. */
  private final Int2LongLinkedOpenHashMap deadlockTimesMs = new Int2LongLinkedOpenHashMap();

  /** A leaky bucket that each attempt drains by 1. */
  private int deadlockScore;

  private long generalOrderEndMs = Long.MIN_VALUE;

  DeadlockHistory(EventLoop loop) {
    this.loop = loop;
  }

  /** Like {@link #recordDeadlock}, for a {@link Work#getDocumentHash}. */
  void recordDocumentDeadlock(int key) {
    if (key != Work.NO_GROUP && !hasRecentDeadlock(key)) {
      deadlockScore += ATTEMPTS_PER_DEADLOCK;
      if (deadlockScore > MAX_EXCESS_DEADLOCK_COUNT * ATTEMPTS_PER_DEADLOCK) {
        deadlockScore = MAX_EXCESS_DEADLOCK_COUNT * ATTEMPTS_PER_DEADLOCK;
        generalOrderEndMs = loop.nowMs() + GENERAL_ORDER_MS;
      }
    }
    recordDeadlock(key);
  }

  /** Counts an attempt, and returns whether it must lock its rows before its documents. */
  boolean startAttempt(int key) {
    deadlockScore = Math.max(0, deadlockScore - 1);
    return loop.nowMs() < generalOrderEndMs || hasRecentDeadlock(key);
  }

  void recordDeadlock(int key) {
    if (key != Work.NO_GROUP) {
      deadlockTimesMs.putAndMoveToLast(key, loop.nowMs());
      if (deadlockTimesMs.size() > loop.getLimit(MAX_DOCUMENT_COUNT)) {
        deadlockTimesMs.removeFirstLong();
      }
    }
  }

  boolean hasRecentDeadlock(int key) {
    while (!deadlockTimesMs.isEmpty()) {
      if (loop.nowMs() - deadlockTimesMs.get(deadlockTimesMs.firstIntKey()) < RETENTION_MS) {
        return deadlockTimesMs.containsKey(key);
      }
      deadlockTimesMs.removeFirstLong();
    }
    return false;
  }
}
