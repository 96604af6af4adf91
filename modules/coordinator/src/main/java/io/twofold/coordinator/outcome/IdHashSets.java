package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of all added ids in a range of id times, which shrinks to bound their memory.
 *
 * <p>Most ids carry about the present time. They go into one set for each interval, so one or two
 * sets are in use and stay in the processor's cache. Ids from fast clocks are sparse, and wait for
 * hours. They go into one set for each period, under limits of their own.
 */
final class IdHashSets {
  private static final int INTERVAL_MS = 1 << 6;
  private static final int PERIOD_MS = 1 << 16;

  /** Each of these limits applies to the intervals and to the periods separately. */
  private static final InternalLimit MAX_SET_COUNT =
      new InternalLimit("seen_id_set_count", 1 << 12, 2);

  private static final InternalLimit MAX_HASH_COUNT =
      new InternalLimit("seen_id_hash_count", 1 << 19, 4);

  /** A period with more ids is the present of most callers. */
  private static final InternalLimit MAX_PERIOD_HASH_COUNT =
      new InternalLimit("seen_id_period_hash_count", 1 << 12, 2);

  /** A set of this size is worth reusing, so that its table does not grow again. */
  private static final int MIN_REUSED_SIZE = 1 << 9;

  private final int maxSetCount;
  private final int maxHashCount;
  private final int maxPeriodHashCount;
  private final Long2ObjectRBTreeMap<IntOpenHashSet> intervalSets = new Long2ObjectRBTreeMap<>();
  private final Long2ObjectRBTreeMap<IntOpenHashSet> periodSets = new Long2ObjectRBTreeMap<>();
  private int intervalHashCount;
  private int periodHashCount;
  private long startTimeMs;
  private long endTimeMs = CoordinatorKeys.NO_TIME;
  private @Nullable IntOpenHashSet spareSet;

  IdHashSets(ToIntFunction<InternalLimit> limits) {
    maxSetCount = limits.applyAsInt(MAX_SET_COUNT);
    maxHashCount = limits.applyAsInt(MAX_HASH_COUNT);
    maxPeriodHashCount = limits.applyAsInt(MAX_PERIOD_HASH_COUNT);
  }

  /** Returns the exclusive end of the range. */
  long getEndTimeMs() {
    return endTimeMs;
  }

  /** Adds an id, and returns true if it is in the range and has not been added before. */
  boolean add(long timeMs, int keyHash, long wallClockMs) {
    if (timeMs < startTimeMs || timeMs >= endTimeMs) {
      return false;
    }
    IntOpenHashSet period = periodSets.get(timeMs / PERIOD_MS);
    IntOpenHashSet interval = intervalSets.get(timeMs / INTERVAL_MS);
    if (period != null && period.contains(keyHash)) {
      return false;
    }
    if (interval == null
        && timeMs - wallClockMs > PERIOD_MS
        && (period == null || period.size() < maxPeriodHashCount)) {
      addToPeriod(timeMs, keyHash);
      return true;
    }
    if (!(interval != null ? interval : createIntervalSet(timeMs / INTERVAL_MS)).add(keyHash)) {
      return false;
    }
    intervalHashCount++;
    while (intervalHashCount > maxHashCount || intervalSets.size() > maxSetCount) {
      discardBefore((intervalSets.firstLongKey() + 1) * INTERVAL_MS);
    }
    return true;
  }

  /** Raises the start of the range to {@code timeMs}. */
  void discardBefore(long timeMs) {
    startTimeMs = Math.max(startTimeMs, timeMs);
    while (!intervalSets.isEmpty() && intervalSets.firstLongKey() < timeMs / INTERVAL_MS) {
      IntOpenHashSet hashes = intervalSets.remove(intervalSets.firstLongKey());
      int size = hashes.size();
      intervalHashCount -= size;
      if (size >= MIN_REUSED_SIZE) {
        hashes.clear();
        hashes.trim(2 * size);
        spareSet = hashes;
      }
    }
    while (!periodSets.isEmpty() && periodSets.firstLongKey() < timeMs / PERIOD_MS) {
      periodHashCount -= periodSets.remove(periodSets.firstLongKey()).size();
    }
  }

  private void addToPeriod(long timeMs, int keyHash) {
    periodSets.computeIfAbsent(timeMs / PERIOD_MS, _ -> new IntOpenHashSet(1)).add(keyHash);
    periodHashCount++;
    while (periodHashCount > maxHashCount || periodSets.size() > maxSetCount) {
      long lastPeriod = periodSets.lastLongKey();
      endTimeMs = lastPeriod * PERIOD_MS;
      periodHashCount -= periodSets.remove(lastPeriod).size();
    }
  }

  private IntOpenHashSet createIntervalSet(long interval) {
    IntOpenHashSet hashes = spareSet;
    IntOpenHashSet previous = intervalSets.get(interval - 1);
    if (hashes != null && previous != null && previous.size() >= MIN_REUSED_SIZE) {
      spareSet = null;
    } else {
      hashes = new IntOpenHashSet(1);
    }
    intervalSets.put(interval, hashes);
    return hashes;
  }
}
