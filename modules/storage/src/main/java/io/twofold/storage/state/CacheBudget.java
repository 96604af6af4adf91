package io.twofold.storage.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides {@code read_cache_memory} among a node's leaders and warm followers. Such a follower may
 * use half as much as a leader, and the leaders get what it leaves. Thread-safe.
 */
final class CacheBudget {
  /** Keeps a cache within its record addresses, even if each record has a block to itself. */
  private static final long MAX_SHARE_BYTES = 3L << 30;

  private final long budgetBytes;
  private final AtomicInteger leaderCount = new AtomicInteger();
  private final AtomicInteger standbyCount = new AtomicInteger();
  private final AtomicLong standbyBytes = new AtomicLong();
  private final AtomicLong leadershipCount = new AtomicLong();

  CacheBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  void addLeaders(int count) {
    leaderCount.addAndGet(count);
    leadershipCount.addAndGet(Math.max(0, count));
  }

  void addStandbys(int count) {
    standbyCount.addAndGet(count);
  }

  void addStandbyBytes(long byteCount) {
    standbyBytes.addAndGet(byteCount);
  }

  long getStandbyBytes() {
    return standbyBytes.get();
  }

  /** Returns how many leaderships have begun on this node. */
  long getLeadershipCount() {
    return leadershipCount.get();
  }

  long getLeaderShare() {
    long remainingShare = (budgetBytes - standbyBytes.get()) / Math.max(1, leaderCount.get());
    return Math.min(Math.max(remainingShare, 2 * getStandbyShare()), MAX_SHARE_BYTES);
  }

  long getStandbyShare() {
    int partCount = Math.max(2, 2 * leaderCount.get() + standbyCount.get());
    return Math.min(budgetBytes / partCount, MAX_SHARE_BYTES / 2);
  }

  /** Returns how many disk reads in a few seconds justify a scan. A small cache needs few. */
  int getFrequentReadCount() {
    return Math.clamp(budgetBytes >> 17, 1, 400);
  }
}
