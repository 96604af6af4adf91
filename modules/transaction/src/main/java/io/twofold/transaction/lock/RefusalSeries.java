package io.twofold.transaction.lock;

import io.twofold.runtime.ByteKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Counts the refusals on a few keys across their holders, for as long as they do not pause. */
final class RefusalSeries {
  private static final int MAX_PAUSE_MS = 2_000;
  private static final int MAX_KEY_COUNT = 64;

  private record Series(int count, int holderCount, long lastTimeMs) {}

  /** The key with the latest refusal is last. */
  private final SequencedMap<ByteKey, Series> seriesByKey = new LinkedHashMap<>();

  void recordRefusal(byte[] key, boolean isNewHolder, long nowMs) {
    Series series = getSeries(key, nowMs);
    seriesByKey.putLast(
        new ByteKey(key),
        new Series(
            Math.min(series.count, Integer.MAX_VALUE - 1) + 1,
            Math.min(series.holderCount + (isNewHolder ? 1 : 0), 2),
            nowMs));
    if (seriesByKey.size() > MAX_KEY_COUNT) {
      seriesByKey.pollFirstEntry();
    }
  }

  /** Returns 0 if one holder has caused all refusals, which then say nothing about the next. */
  int getCount(byte[] key, long nowMs) {
    Series series = getSeries(key, nowMs);
    return series.holderCount > 1 ? series.count : 0;
  }

  private Series getSeries(byte[] key, long nowMs) {
    Series series = seriesByKey.get(new ByteKey(key));
    return series == null || nowMs - series.lastTimeMs > MAX_PAUSE_MS
        ? new Series(0, 0, nowMs)
        : series;
  }
}
