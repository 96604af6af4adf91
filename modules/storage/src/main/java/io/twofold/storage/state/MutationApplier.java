package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.Preloader;
import io.twofold.storage.memory.ReadCache;
import io.twofold.storage.memory.TransientTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed batches to a store's tables, late and in bulk.
 *
 * <p>The tables exceed the CPU caches, so a mutation costs two dependent cache misses for each
 * table that it changes. Loading the slots of a whole group of mutations, and then their records,
 * lets those misses overlap.
 */
final class MutationApplier {
  /** Bounds the time for which one flush occupies the loop. */
  static final InternalLimit MAX_PENDING_BYTES =
      new InternalLimit("pending_batch_bytes", 32 << 10, 128);

  private static final int GROUP_SIZE = 64;

  /** One instance for all stores of a thread stays in the CPU cache. */
  private static final ThreadLocal<MutationApplier> INSTANCE =
      ThreadLocal.withInitial(MutationApplier::new);

  private final byte[] decompressed =
      new byte[MAX_PENDING_BYTES.defaultValue() + BatchCodec.MAX_COMPRESSED_BYTES];
  private final Mutation[] group =
      Stream.generate(Mutation::new).limit(GROUP_SIZE).toArray(Mutation[]::new);
  private final Key readKey = Key.of(new byte[0]);
  private final Preloader memtableKeys = new Preloader(GROUP_SIZE);
  private final Preloader transientKeys = new Preloader(GROUP_SIZE);
  private final Preloader cacheKeys = new Preloader(GROUP_SIZE);

  /** Gives the preloading reads a result, so that the compiler keeps them. */
  @SuppressWarnings("UnusedVariable")
  private long preloadChecksum;

  private MutationApplier() {}

  static MutationApplier getInstance() {
    return INSTANCE.get();
  }

  /**
   * Applies {@code batches}, of which all but the last hold less than {@link #MAX_PENDING_BYTES}.
   */
  void applyBatches(
      List<byte[]> batches,
      Memtable memtable,
      TransientTable transients,
      @Nullable ReadCache cache) {
    int count = 0;
    int byteCount = 0;
    for (byte[] batch : batches) {
      ByteReader reader = BatchCodec.decode(batch, decompressed, byteCount);
      byteCount += reader.remaining();
      while (reader.hasRemaining()) {
        group[count++].decode(reader);
        if (count == GROUP_SIZE) {
          applyGroup(count, memtable, transients, cache);
          count = 0;
        }
      }
    }
    applyGroup(count, memtable, transients, cache);
    if (byteCount > 2 * MAX_PENDING_BYTES.defaultValue()) {
      Arrays.stream(group).forEach(Mutation::clear);
    }
  }

  /**
   * Loads what lookups of {@code keys} will read: the cache, and the memtable where that misses.
   */
  void preloadReads(List<byte[]> keys, Memtable memtable, ReadCache cache) {
    for (int start = 0; start < keys.size(); start += GROUP_SIZE) {
      for (int i = start; i < Math.min(keys.size(), start + GROUP_SIZE); i++) {
        readKey.moveTo(keys.get(i), 0, keys.get(i).length);
        cacheKeys.add(readKey);
      }
      preloadChecksum += cache.preload(cacheKeys) + memtable.preload(cacheKeys);
      cacheKeys.clear();
    }
  }

  private void applyGroup(
      int count, Memtable memtable, TransientTable transients, @Nullable ReadCache cache) {
    for (int i = 0; i < count; i++) {
      Mutation mutation = group[i];
      (mutation.isTransient() ? transientKeys : memtableKeys).add(mutation.key);
      if (cache != null && !mutation.isTransient() && !cache.isExcluded(mutation.key)) {
        cacheKeys.add(mutation.key);
      }
    }
    preloadChecksum += memtable.preload(memtableKeys) + transients.preload(transientKeys);
    if (cache != null) {
      preloadChecksum += cache.preload(cacheKeys);
    }
    memtableKeys.clear();
    transientKeys.clear();
    cacheKeys.clear();
    for (int i = 0; i < count; i++) {
      applyMutation(group[i], memtable, transients);
      if (cache != null) {
        updateCache(group[i], cache);
      }
    }
  }

  private static void applyMutation(
      Mutation mutation, Memtable memtable, TransientTable transients) {
    switch (mutation.getType()) {
      case PUT -> memtable.put(mutation.key, mutation.value);
      case DELETE -> memtable.delete(mutation.key);
      case APPEND -> memtable.append(mutation.key, mutation.value);
      case PUT_TRANSIENT -> transients.put(mutation.key, mutation.value);
      case DELETE_TRANSIENT -> transients.delete(mutation.key, memtable);
      case DELETE_RANGE -> {
        transients.deleteRange(mutation.getRange());
        memtable.deleteRange(mutation.getRange());
      }
    }
  }

  private static void updateCache(Mutation mutation, ReadCache cache) {
    switch (mutation.getType()) {
      case PUT -> cache.put(mutation.key, mutation.value);
      case DELETE -> cache.put(mutation.key, null);
      case APPEND -> cache.remove(mutation.key);
      case DELETE_RANGE -> cache.removeRange(mutation.getRange());
      case PUT_TRANSIENT, DELETE_TRANSIENT -> {}
    }
  }
}
