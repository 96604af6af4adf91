package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/**
 * Proves without a read of the store that an id is new, and so has no outcome. It has the hashes of
 * the ids that this leader has seen, in a small set for each of the latest intervals of id time.
 * Most ids carry about the present time, so one or two sets are in use and stay in the processor's
 * cache.
 */
public final class SeenIds {
  private static final int INTERVAL_MS = 16;
  private static final InternalLimit SET_COUNT = new InternalLimit("seen_id_set_count", 256, 2);
  private static final InternalLimit MAX_SET_SIZE = new InternalLimit("seen_id_set_size", 6_000, 2);

  /** The scan for earlier leaders' ids sorts a memtable, which must not slow a failover. */
  private static final InternalLimit SCAN_DELAY_MS =
      new InternalLimit("seen_id_scan_delay_ms", 1_000, 1);

  private final int maxSetSize;
  private final IntOpenHashSet[] hashSets;

  /** The interval of each set. No id of a later interval with the same index has been seen. */
  private final long[] intervals;

  /** No id with an outcome from an earlier leader has a later time. */
  private long maxInheritedTimeMs = CoordinatorKeys.NO_TIME;

  public SeenIds(ToIntFunction<InternalLimit> limits) {
    maxSetSize = limits.applyAsInt(MAX_SET_SIZE);
    intervals = new long[limits.applyAsInt(SET_COUNT)];
    hashSets = new IntOpenHashSet[intervals.length];
    Arrays.setAll(hashSets, _ -> new IntOpenHashSet());
  }

  /** Finds the latest time of an id with an outcome. Until then no id is proved to be new. */
  public void scheduleScan(ReplicatedStore store) {
    Runnable scan =
        () ->
            store.scanReverse(
                new byte[] {CoordinatorKeys.TIMED_OUTCOME},
                new byte[] {CoordinatorKeys.TIMED_OUTCOME + 1},
                1,
                Integer.MAX_VALUE,
                last ->
                    setMaxInheritedTimeMs(
                        last.isEmpty() ? 0 : CoordinatorKeys.decodeTimeMs(last.getFirst().key())));
    store.loop().schedule(store.loop().getLimit(SCAN_DELAY_MS), scan);
  }

  void setMaxInheritedTimeMs(long timeMs) {
    maxInheritedTimeMs = timeMs;
  }

  /**
   * Adds an id, and returns true if it is certainly new. Every id must be added before it starts a
   * transaction or gets an outcome.
   */
  public boolean add(long idTimeMs, int keyHash) {
    if (idTimeMs == CoordinatorKeys.NO_TIME) {
      return false;
    }
    long interval = idTimeMs / INTERVAL_MS;
    int index = (int) (interval % intervals.length);
    IntOpenHashSet hashes = hashSets[index];
    if (interval > intervals[index]
        || (interval == intervals[index] && hashes.size() == maxSetSize)) {
      // A full set gives up its interval.
      intervals[index] = interval > intervals[index] ? interval : interval + intervals.length;
      hashes.clear();
    }
    return interval == intervals[index] && hashes.add(keyHash) && idTimeMs > maxInheritedTimeMs;
  }
}
