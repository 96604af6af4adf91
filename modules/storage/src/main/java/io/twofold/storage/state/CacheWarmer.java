package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.ReadCache;
import java.util.BitSet;

/**
 * Fills a new leader's read cache by scanning, which is much cheaper than reading key by key. It
 * scans a keyspace once, when small values are often read from the disk there, and only until the
 * cache is half full.
 */
final class CacheWarmer {
  private static final int MAX_VALUE_BYTES = 256;
  private static final InternalLimit PAGE_ENTRY_COUNT =
      new InternalLimit("warming_page_entry_count", 512, 1);
  private static final int PAGE_BYTES = 64 << 10;
  private static final long PAUSE_MS = 1;

  private final ReadCache cache;
  private final EventLoop loop;
  private final LocalStore store;
  private final Filler filler;
  private final ReadRates readRates;
  private final BitSet scannedKeyspaces = new BitSet();
  private boolean closed;

  /** Caches a key's newest value, given its value in a checkpoint and the writes since then. */
  interface Filler {
    void fill(Key key, byte[] storedValue, MemtableChain laterWrites);
  }

  CacheWarmer(
      ReadCache cache,
      EventLoop loop,
      StorageResources resources,
      LocalStore store,
      Filler filler) {
    this.cache = cache;
    this.loop = loop;
    this.store = store;
    this.filler = filler;
    this.readRates = new ReadRates(loop, resources);
  }

  /** Takes note of a disk read that found a value. */
  void onValueRead(Key key, int valueLength) {
    int keyspace = key.getKeyspace();
    if (valueLength <= MAX_VALUE_BYTES
        && !scannedKeyspaces.get(keyspace)
        && !cache.isExcluded(key)
        && readRates.countRead(keyspace)) {
      scannedKeyspaces.set(keyspace);
      readPage(KeyRange.ofKeyspace(keyspace), cache.getCapacityBytes() / 2);
    }
  }

  void close() {
    closed = true;
  }

  /**
   * @param remainingBytes ends a scan that finds mostly large values
   */
  private void readPage(KeyRange range, long remainingBytes) {
    if (closed || remainingBytes <= 0 || cache.getUsedBytes() > cache.getCapacityBytes() / 2) {
      return;
    }
    store.readPage(
        range,
        loop.getLimit(PAGE_ENTRY_COUNT),
        PAGE_BYTES,
        (page, laterWrites) -> {
          long pageBytes = closed ? 0 : cachePage(page, laterWrites);
          if (page.isFull()) {
            KeyRange rest = range.startAfter(page.getLastKey());
            loop.schedule(PAUSE_MS, () -> readPage(rest, remainingBytes - pageBytes));
          }
        });
  }

  /** Returns the size of the page. */
  private long cachePage(Page page, MemtableChain laterWrites) {
    long byteCount = 0;
    for (KeyValue entry : page.getEntries()) {
      byteCount += entry.key().length + entry.value().length;
      if (entry.value().length <= MAX_VALUE_BYTES) {
        filler.fill(Key.of(entry.key()), entry.value(), laterWrites);
      }
    }
    return byteCount;
  }
}
