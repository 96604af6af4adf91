package io.twofold.storage.state;

import io.twofold.runtime.ByteSlice;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Preloader;
import io.twofold.storage.memory.ReadCache;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read cache of a warm follower. It takes each committed write together with the memtable, so a
 * new leader can use it as it is (R264). {@link ActiveTables} serializes all calls but {@link
 * #getUsedBytes}.
 *
 * <p>It omits a keyspace that has appends. Such values outgrow any cache, and the node's leaders
 * have more use for the memory.
 */
final class StandbyCache {
  private final ReadCache cache;
  private final BitSet keyspaces = new BitSet();
  private volatile long usedBytes;

  StandbyCache(ReadCache cache, List<Byte> cachedKeyspaces) {
    this.cache = cache;
    cachedKeyspaces.forEach(keyspace -> keyspaces.set(Byte.toUnsignedInt(keyspace)));
  }

  ReadCache getCache() {
    return cache;
  }

  /** Thread-safe. */
  long getUsedBytes() {
    return usedBytes;
  }

  boolean admitsKeyspace(int keyspace) {
    return keyspaces.get(keyspace);
  }

  /** Returns a checksum of the preloading reads. */
  long applyGroup(Mutation[] group, int count, Preloader preloader) {
    for (int i = 0; i < count; i++) {
      if (keyspaces.get(group[i].key.getKeyspace())) {
        preloader.add(group[i].key);
      }
    }
    long checksum = cache.preload(preloader);
    preloader.clear();
    for (int i = 0; i < count; i++) {
      Mutation mutation = group[i];
      switch (mutation.getType()) {
        case PUT -> putIfAdmitted(mutation.key, mutation.value);
        case DELETE -> putIfAdmitted(mutation.key, null);
        case APPEND -> omitKeyspace(mutation);
        case DELETE_RANGE -> removeRange(mutation);
        case PUT_TRANSIENT, DELETE_TRANSIENT -> {}
      }
    }
    usedBytes = cache.getUsedBytes();
    return checksum;
  }

  /** Caches a key's newest value, given its value in a checkpoint and the writes since then. */
  void fill(Key key, byte[] storedValue, MemtableChain laterWrites) {
    Lookup lookup = new Lookup(key);
    laterWrites.lookUp(lookup);
    lookup.complete(storedValue);
    byte[] value = lookup.getValue();
    putIfAdmitted(key, value == null ? null : ByteSlice.of(value));
    usedBytes = cache.getUsedBytes();
  }

  private void putIfAdmitted(Key key, @Nullable ByteSlice value) {
    if (keyspaces.get(key.getKeyspace())) {
      cache.put(key, value);
    }
  }

  /** The first append makes the cache disregard all earlier values of its keyspace. */
  private void omitKeyspace(Mutation append) {
    if (keyspaces.get(append.key.getKeyspace())) {
      keyspaces.clear(append.key.getKeyspace());
      cache.append(append.key, append.value);
    }
  }

  /** Too many removed ranges would empty the cache, so those of other keyspaces are skipped. */
  private void removeRange(Mutation deletion) {
    int keyspace = keyspaces.nextSetBit(deletion.getRange().from()[0] & 0xFF);
    if (keyspace >= 0 && keyspace <= deletion.getRange().getLastKeyspace()) {
      cache.removeRange(deletion.getRange());
    }
  }
}
