package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import java.util.Arrays;

/** Tells when the disk reads of one kind in a keyspace become frequent. */
final class ReadRates {
  private static final long WINDOW_MS = 4_000;

  private final EventLoop loop;
  private final int frequentCount;
  private final int[] counts = new int[256];
  private long windowStartMs;

  ReadRates(EventLoop loop, StorageResources resources) {
    this.loop = loop;
    this.frequentCount = resources.getCacheBudget().getFrequentReadCount();
  }

  /** Counts a read, and returns whether the keyspace has had many in the last few seconds. */
  boolean countRead(int keyspace) {
    if (loop.nowMs() - windowStartMs > WINDOW_MS) {
      windowStartMs = loop.nowMs();
      Arrays.fill(counts, 0);
    }
    return ++counts[keyspace] >= frequentCount;
  }
}
