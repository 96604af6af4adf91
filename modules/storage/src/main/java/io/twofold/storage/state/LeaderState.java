package io.twofold.storage.state;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.ReadResult;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.ReadCache;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store as its leader sees it during one term, with the writes that are not yet committed.
 *
 * <p>A write goes to the open batch and from there to the cache, so a cache hit needs no other
 * layer. Any other read consults the unapplied writes, the memtables and last the disk, to which
 * the misses of one loop iteration go in batches.
 */
public final class LeaderState {
  /** Larger batches would leave reader threads idle while one of them waits for the disk. */
  private static final InternalLimit MAX_BATCH_KEY_COUNT =
      new InternalLimit("disk_read_key_count", 32, 1);

  /** A leader's scan saves more than it costs, so it does not wait for the node's other scans. */
  private static final long WARMING_PAUSE_MS = 1;

  private final LocalStore store;
  private final EventLoop loop;
  private final ReadCache cache;
  private final CacheUpdater cacheUpdater;
  private final CacheWarmer warmer;
  private final ReadRates smallReadRates;
  private final BitSet scannedKeyspaces = new BitSet();
  private final UnappliedWrites unappliedWrites = new UnappliedWrites();
  private final Key key = new Key();
  private final ByteWriter valueBuffer = new ByteWriter();
  private List<Miss> misses = new ArrayList<>();
  private int pendingReadCount;
  private boolean closed;

  private record Miss(byte[] key, Consumer<byte @Nullable []> callback) {}

  LeaderState(LocalStore store, EventLoop loop, ReadCache cache, StorageResources resources) {
    this.store = store;
    this.loop = loop;
    this.cache = cache;
    this.cacheUpdater = new CacheUpdater(cache, unappliedWrites);
    this.warmer =
        new CacheWarmer(
            loop,
            store,
            () -> WARMING_PAUSE_MS,
            _ -> cache.getUsedBytes() <= cache.getCapacityBytes() / 2,
            this::completeRead);
    this.smallReadRates = new ReadRates(loop, resources);
  }

  public void put(ByteSlice keyBytes, ByteSlice value) {
    int offset = getOpenBatchBytes();
    unappliedWrites.getOpenBatch().put(keyBytes, value);
    cacheUpdater.addWrite(key.wrap(keyBytes), offset);
  }

  /** Like {@link #put}, and faster if {@code cacheHint} is from a read of the same key. */
  public void overwrite(ByteSlice keyBytes, ByteSlice value, long cacheHint) {
    if (cacheUpdater.hasPendingWrites()) {
      cacheUpdater.flushKey(key.wrap(keyBytes));
    }
    if (cache.tryOverwrite(cacheHint, keyBytes, value)) {
      unappliedWrites.getOpenBatch().put(keyBytes, value);
    } else {
      put(keyBytes, value);
    }
  }

  public void delete(ByteSlice keyBytes) {
    int offset = getOpenBatchBytes();
    unappliedWrites.getOpenBatch().delete(keyBytes);
    cacheUpdater.addWrite(key.wrap(keyBytes), offset);
  }

  public void append(ByteSlice keyBytes, ByteSlice suffix) {
    int offset = getOpenBatchBytes();
    unappliedWrites.getOpenBatch().append(keyBytes, suffix);
    cacheUpdater.addWrite(key.wrap(keyBytes), offset);
  }

  public void putTransient(ByteSlice keyBytes, ByteSlice value) {
    unappliedWrites.getOpenBatch().putTransient(keyBytes, value);
  }

  public void deleteTransient(ByteSlice keyBytes) {
    unappliedWrites.getOpenBatch().deleteTransient(keyBytes);
  }

  public void deleteRange(KeyRange range) {
    cacheUpdater.flush();
    unappliedWrites.getOpenBatch().deleteRange(range);
    cache.removeRange(range);
  }

  public int getOpenBatchBytes() {
    return unappliedWrites.getOpenBatch().getByteCount();
  }

  /** Returns the log entry of the writes since the last call. */
  public byte[] closeBatch() {
    cacheUpdater.flush();
    return unappliedWrites.closeBatch();
  }

  /** Signals that the store has taken the oldest closed batch. */
  public void onBatchApplied() {
    unappliedWrites.removeOldestBatch();
  }

  public void excludeFromCache(int keyspace) {
    cache.excludeKeyspace(keyspace);
  }

  public void announceRead(ByteSlice keyBytes) {
    cache.announceRead(key.wrap(keyBytes));
  }

  public void announceOverwrite(long cacheHint) {
    cache.announceOverwrite(cacheHint);
  }

  public long getCacheHint() {
    return cache.getLastReadHint();
  }

  public void preloadAnnounced() {
    cache.preloadAnnounced();
  }

  /** Appends a value to {@code output} if that needs no disk read. */
  public ReadResult readFromMemory(ByteSlice keyBytes, ByteWriter output) {
    ReadResult cached = readCache(key.wrap(keyBytes), output);
    if (cached != ReadResult.UNKNOWN) {
      return cached;
    }
    Lookup lookup = lookUpUncached(key);
    if (!lookup.isComplete()) {
      return ReadResult.UNKNOWN;
    }
    byte[] value = cacheValue(lookup);
    if (value == null) {
      return ReadResult.ABSENT;
    }
    output.writeRaw(value);
    return ReadResult.PRESENT;
  }

  /** Reads a value or null, at once if it is in memory. */
  public void get(byte[] keyBytes, Consumer<byte @Nullable []> callback) {
    valueBuffer.truncate(0);
    ReadResult cached = readCache(key.wrap(keyBytes, 0, keyBytes.length), valueBuffer);
    if (cached != ReadResult.UNKNOWN) {
      callback.accept(cached == ReadResult.PRESENT ? valueBuffer.toByteArray() : null);
      return;
    }
    Lookup lookup = lookUpUncached(key);
    if (lookup.isComplete()) {
      callback.accept(cacheValue(lookup));
      return;
    }
    if (misses.isEmpty()) {
      loop.runAtIterationEnd(this::readMisses);
    }
    misses.add(new Miss(keyBytes, callback));
    pendingReadCount++;
  }

  /** Reads the current value or null, which a worker copies. Bypasses the cache. */
  public void getLarge(byte[] keyBytes, Consumer<byte @Nullable []> callback) {
    Lookup lookup = new Lookup(Key.of(keyBytes));
    unappliedWrites.lookUp(lookup);
    store.readLarge(
        lookup,
        keyBytes,
        value -> {
          if (!closed) {
            callback.accept(value);
          }
        });
  }

  /** Returns the number of reads that wait for the disk. */
  public int getPendingReadCount() {
    return pendingReadCount;
  }

  /** Returns a value of {@link #putCached} that is not evicted yet, or null. */
  public byte @Nullable [] findCached(byte[] keyBytes) {
    valueBuffer.truncate(0);
    ReadResult cached = readCache(key.wrap(keyBytes, 0, keyBytes.length), valueBuffer);
    return cached == ReadResult.PRESENT ? valueBuffer.toByteArray() : null;
  }

  /** Caches a value of a keyspace that is never read from the store. */
  public void putCached(byte[] keyBytes, byte[] value) {
    cacheUpdater.flushKey(key.wrap(keyBytes, 0, keyBytes.length));
    cache.put(key, ByteSlice.of(value));
  }

  /**
   * Returns false if no batch since the last {@code committedCount} committed ones writes a key.
   */
  boolean mayHaveWritten(Key writtenKey, int committedCount) {
    return unappliedWrites.mayContain(writtenKey, committedCount);
  }

  /** Drops all pending reads, and returns the cache, which nothing uses from now on. */
  ReadCache close() {
    closed = true;
    warmer.close();
    return cache;
  }

  private ReadResult readCache(Key readKey, ByteWriter output) {
    cacheUpdater.flushKey(readKey);
    return cache.read(readKey, output);
  }

  private Lookup lookUpUncached(Key uncachedKey) {
    Lookup lookup = new Lookup(uncachedKey);
    unappliedWrites.lookUp(lookup);
    if (!lookup.isComplete()) {
      store.lookUpInMemory(lookup);
    }
    return lookup;
  }

  private byte @Nullable [] cacheValue(Lookup lookup) {
    byte[] value = lookup.getValue();
    // The value includes the pending appends, which must not extend it again.
    cacheUpdater.flushKey(lookup.getKey());
    cache.put(lookup.getKey(), value == null ? null : ByteSlice.of(value));
    return value;
  }

  private void readMisses() {
    List<Miss> all = misses;
    misses = new ArrayList<>();
    int batchKeyCount = loop.getLimit(MAX_BATCH_KEY_COUNT);
    for (int start = 0; start < all.size() && !closed; start += batchKeyCount) {
      readBatch(all.subList(start, Math.min(all.size(), start + batchKeyCount)));
    }
  }

  private void readBatch(List<Miss> batch) {
    List<byte[]> keys = new ArrayList<>(batch.size());
    batch.forEach(miss -> keys.add(miss.key()));
    store.readFromDisk(
        keys,
        (values, laterWrites) -> {
          completeMisses(batch.subList(0, values.size()), values, laterWrites);
          if (values.size() < batch.size() && !closed) {
            readBatch(batch.subList(values.size(), batch.size()));
          }
        });
  }

  private void completeMisses(
      List<Miss> batch, List<byte @Nullable []> storedValues, MemtableChain laterWrites) {
    for (int i = 0; i < batch.size() && !closed; i++) {
      pendingReadCount--;
      Key missedKey = Key.of(batch.get(i).key());
      byte[] storedValue = storedValues.get(i);
      if (storedValue == null) {
        store.onAbsentRead(missedKey);
      } else {
        onValueRead(missedKey, storedValue.length);
      }
      batch.get(i).callback().accept(completeRead(missedKey, storedValue, laterWrites));
    }
  }

  /** Scans a keyspace once, when small values are often read from the disk there. */
  private void onValueRead(Key readKey, int valueLength) {
    int keyspace = readKey.getKeyspace();
    if (valueLength <= CacheWarmer.MAX_VALUE_BYTES
        && !scannedKeyspaces.get(keyspace)
        && !cache.isExcluded(readKey)
        && smallReadRates.countRead(keyspace)) {
      scannedKeyspaces.set(keyspace);
      warmer.scanKeyspaces(List.of((byte) keyspace), cache.getCapacityBytes() / 2);
    }
  }

  /** Caches and returns a key's newest value, given its value in a checkpoint. */
  private byte @Nullable [] completeRead(
      Key readKey, byte @Nullable [] storedValue, MemtableChain laterWrites) {
    Lookup lookup = new Lookup(readKey);
    unappliedWrites.lookUp(lookup);
    store.lookUpInMemtables(laterWrites, lookup);
    lookup.complete(storedValue);
    return cacheValue(lookup);
  }
}
