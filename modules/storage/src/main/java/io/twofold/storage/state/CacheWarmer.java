package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.storage.memory.Key;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Fills a read cache with the small values of keyspaces by scanning, which is much cheaper than
 * reading key by key.
 */
final class CacheWarmer {
  static final int MAX_VALUE_BYTES = 256;

  private static final InternalLimit PAGE_ENTRY_COUNT =
      new InternalLimit("warming_page_entry_count", 512, 1);
  private static final int PAGE_BYTES = 64 << 10;

  private final EventLoop loop;
  private final LocalStore store;
  private final LongSupplier pauseMs;
  private final IntPredicate acceptsKeyspace;
  private final Filler filler;
  private boolean closed;

  /** Caches a key's newest value, given its value in a checkpoint and the writes since then. */
  interface Filler {
    void fill(Key key, byte[] storedValue, MemtableChain laterWrites);
  }

  /**
   * @param pauseMs asked between two pages
   * @param acceptsKeyspace ends the scan of a keyspace, as when the cache has no more room
   */
  CacheWarmer(
      EventLoop loop,
      LocalStore store,
      LongSupplier pauseMs,
      IntPredicate acceptsKeyspace,
      Filler filler) {
    this.loop = loop;
    this.store = store;
    this.pauseMs = pauseMs;
    this.acceptsKeyspace = acceptsKeyspace;
    this.filler = filler;
  }

  /**
   * Scans one keyspace after another.
   *
   * @param maxBytes ends the scan of a keyspace that has mostly large values
   */
  void scanKeyspaces(List<Byte> keyspaces, long maxBytes) {
    if (!keyspaces.isEmpty()) {
      readPage(
          KeyRange.ofKeyspace(Byte.toUnsignedInt(keyspaces.getFirst())),
          maxBytes,
          () -> scanKeyspaces(keyspaces.subList(1, keyspaces.size()), maxBytes));
    }
  }

  void close() {
    closed = true;
  }

  private void readPage(KeyRange range, long remainingBytes, Runnable onEnded) {
    if (closed || remainingBytes <= 0 || !acceptsKeyspace.test(range.from()[0] & 0xFF)) {
      onEnded.run();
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
            loop.schedule(
                pauseMs.getAsLong(), () -> readPage(rest, remainingBytes - pageBytes, onEnded));
          } else {
            onEnded.run();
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
