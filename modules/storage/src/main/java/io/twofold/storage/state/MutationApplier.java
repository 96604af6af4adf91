package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.Preloader;
import io.twofold.storage.memory.TransientTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed batches to a store's tables.
 *
 * <p>A memtable exceeds the CPU caches, so a mutation costs two dependent cache misses. Loading the
 * slots of a whole group of mutations, and then their records, lets those misses overlap.
 */
final class MutationApplier {
  private static final int GROUP_SIZE = 64;

  /** The decompression buffer is reused from its start once this much of it is filled. */
  private static final int BUFFER_REUSE_BYTES = 16 << 10;

  /** One instance for all stores of a thread stays in the CPU cache. */
  private static final ThreadLocal<MutationApplier> INSTANCE =
      ThreadLocal.withInitial(MutationApplier::new);

  private final byte[] decompressed =
      new byte[BUFFER_REUSE_BYTES + BatchCodec.MAX_COMPRESSED_BYTES];
  private final Mutation[] group =
      Stream.generate(Mutation::new).limit(GROUP_SIZE).toArray(Mutation[]::new);
  private final Preloader preloader = new Preloader(GROUP_SIZE);
  private int mutationCount;
  private int deletionCount;

  /** Gives the preloading reads a result, so that the compiler keeps them. */
  @SuppressWarnings("UnusedVariable")
  private long preloadChecksum;

  private MutationApplier() {}

  static MutationApplier getInstance() {
    return INSTANCE.get();
  }

  /** Returns the number of deletions of records that are not transient. */
  int applyBatches(
      List<byte[]> batches,
      Memtable memtable,
      TransientTable transients,
      @Nullable StandbyCache cache) {
    deletionCount = 0;
    mutationCount = 0;
    int byteCount = 0;
    for (int i = 0; i < batches.size(); i++) {
      ByteReader reader = BatchCodec.decode(batches.get(i), decompressed, byteCount);
      byteCount += reader.remaining();
      while (reader.hasRemaining()) {
        group[mutationCount++].decode(reader);
        if (mutationCount == GROUP_SIZE) {
          applyGroup(memtable, transients, cache);
        }
      }
      if (byteCount > BUFFER_REUSE_BYTES || i == batches.size() - 1) {
        applyGroup(memtable, transients, cache);
        if (byteCount > BatchCodec.MAX_COMPRESSED_BYTES) {
          Arrays.stream(group).forEach(Mutation::clear);
        }
        byteCount = 0;
      }
    }
    return deletionCount;
  }

  private void applyGroup(
      Memtable memtable, TransientTable transients, @Nullable StandbyCache cache) {
    for (int i = 0; i < mutationCount; i++) {
      if (!group[i].isTransient()) {
        preloader.add(group[i].key);
      }
    }
    preloadChecksum += memtable.preload(preloader);
    preloader.clear();
    for (int i = 0; i < mutationCount; i++) {
      applyMutation(group[i], memtable, transients);
    }
    if (cache != null) {
      preloadChecksum += cache.applyGroup(group, mutationCount, preloader);
    }
    mutationCount = 0;
  }

  private void applyMutation(Mutation mutation, Memtable memtable, TransientTable transients) {
    switch (mutation.getType()) {
      case PUT -> memtable.put(mutation.key, mutation.value);
      case DELETE -> {
        memtable.delete(mutation.key);
        deletionCount++;
      }
      case APPEND -> memtable.append(mutation.key, mutation.value);
      case PUT_TRANSIENT -> transients.put(mutation.key, mutation.value);
      case DELETE_TRANSIENT -> transients.delete(mutation.key, memtable);
      case DELETE_RANGE -> {
        transients.deleteRange(mutation.getRange());
        memtable.deleteRange(mutation.getRange());
      }
    }
  }
}
