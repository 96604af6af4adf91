package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.Invariants;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.KeyRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of the writes between two checkpoints.
 *
 * <p>An overwrite reuses the key's record if it fits, and an append links a new record to the
 * previous one. No record is freed, so an address keeps its key for the memtable's lifetime. A
 * deleted range hides the records below the address that was next when it was deleted.
 *
 * <p>Its creator holds the first reference. The memory returns to the pool with the last one.
 */
public final class Memtable {
  static final int VALUE = 0;
  static final int TOMBSTONE = 1;
  static final int SUFFIX = 2;

  private static final byte[] NO_BYTES = {};

  private final SlabPool pool;
  private final RecordTable table;
  private final long hashSeed;
  private final RecordArena arena;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicInteger pinCount = new AtomicInteger();
  private final List<KeyRange> deletedRanges = new ArrayList<>();

  /** For each deleted range, the address bound below which it hides records. */
  private final IntArrayList deletionBounds = new IntArrayList();

  /** By keyspace. */
  private final @Nullable OrderedIndex[] orderedIndexes = new OrderedIndex[256];

  public Memtable(SlabPool pool, long hashSeed) {
    this.pool = pool;
    this.hashSeed = hashSeed;
    table = new RecordTable(pool, hashSeed);
    arena = table.getArena();
  }

  /** Returns a new memtable with the net effect of several, given oldest first. */
  public static Memtable merge(SlabPool pool, List<Memtable> memtables) {
    Memtable merged =
        new Memtable(pool, memtables.isEmpty() ? 0 : 3 * memtables.getFirst().hashSeed);
    for (Memtable source : memtables) {
      source.deletedRanges.forEach(merged::deleteRange);
      for (int address : source.getVisibleAddresses()) {
        Lookup change = new Lookup(Key.of(source.arena.getKey(address)));
        source.readChain(address, change);
        byte[] bytes = change.getValue();
        if (bytes == null) {
          merged.delete(change.getKey());
        } else if (change.isComplete()) {
          merged.put(change.getKey(), ByteSlice.of(bytes));
        } else {
          merged.append(change.getKey(), ByteSlice.of(bytes));
        }
      }
    }
    return merged;
  }

  /** Adds a reference, and returns false if the last one is already released. Thread-safe. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** Drops a reference. Thread-safe. */
  public void release() {
    int count = referenceCount.decrementAndGet();
    Invariants.check(count >= 0, "a memtable is released once for each reference");
    if (count == 0) {
      table.release();
      Arrays.stream(orderedIndexes).filter(Objects::nonNull).forEach(OrderedIndex::release);
    }
  }

  /**
   * Adds a reference, and keeps all records unchanged until {@link #unpin}, so that another thread
   * can finish a {@link Lookup}.
   */
  public void pin() {
    Invariants.check(tryRetain(), "a memtable is pinned by one of its holders");
    pinCount.incrementAndGet();
  }

  /** Thread-safe. */
  public void unpin() {
    pinCount.decrementAndGet();
    release();
  }

  public int getKeyCount() {
    return table.getKeyCount();
  }

  public long getUsedBytes() {
    return table.getUsedBytes() + table.getSpareSlotBytes();
  }

  /** See {@link RecordTable#reserveKeys}. */
  public void reserveKeys(int keyCount) {
    table.reserveKeys(keyCount);
  }

  /** Returns the ranges that hide older data. Every visible record here is newer than they are. */
  public List<KeyRange> getDeletedRanges() {
    return deletedRanges;
  }

  public long preload(Preloader keys) {
    return keys.preload(table);
  }

  public void put(Key key, ByteSlice value) {
    overwrite(key, VALUE, value);
  }

  /** Like {@link #put}, but takes the value's block from {@code source} instead of copying it. */
  void putBlock(Key key, RecordArena source, int sourceAddress) {
    int address = source.moveBlock(sourceAddress, arena);
    arena.setTag(address, VALUE);
    indexRecord(table.findSlot(key), key, address);
  }

  public void delete(Key key) {
    overwrite(key, TOMBSTONE, RecordArena.NO_VALUE);
  }

  public void append(Key key, ByteSlice suffix) {
    int slot = table.findSlot(key);
    addRecord(slot, key, SUFFIX, suffix, getVisibleAddress(slot));
  }

  public void deleteRange(KeyRange range) {
    deletedRanges.add(range);
    deletionBounds.add(arena.markAddressBound());
  }

  /** Contributes this layer to a lookup that is not yet complete. */
  public void lookUp(Lookup lookup) {
    readChain(getVisibleAddress(table.findSlot(lookup.getKey())), lookup);
    for (int i = 0; i < deletedRanges.size() && !lookup.isComplete(); i++) {
      if (lookup.getKey().isIn(deletedRanges.get(i))) {
        lookup.complete(null);
      }
    }
  }

  /**
   * Adds the indexes of the written and deleted keys that may lie in {@code range} to {@code
   * snapshots}.
   */
  public void collectIndexes(KeyRange range, List<OrderedIndex.Snapshot> snapshots) {
    for (int keyspace = range.from()[0] & 0xFF; keyspace <= range.getLastKeyspace(); keyspace++) {
      OrderedIndex index = orderedIndexes[keyspace];
      if (index != null) {
        snapshots.add(index.takeSnapshot());
      }
    }
  }

  /**
   * Writes one record for each key, in order. May run on a worker once writes have ended.
   *
   * @param highestKeys for each keyspace, a key that no stored key exceeds
   */
  public void writeTo(CheckpointWriter writer, List<byte[]> highestKeys, ByteWindow window)
      throws IOException {
    new MemtableWriter(arena, writer, window).writeRecords(getVisibleAddresses(), highestKeys);
  }

  private int[] getVisibleAddresses() {
    int[] addresses = table.getAddresses();
    return deletedRanges.isEmpty()
        ? addresses
        : Arrays.stream(addresses).filter(this::isVisible).toArray();
  }

  private int getVisibleAddress(int slot) {
    int address = table.getAddress(slot);
    return address == NONE || isVisible(address) ? address : NONE;
  }

  private boolean isVisible(int address) {
    for (int i = deletedRanges.size() - 1;
        i >= 0 && Integer.compareUnsigned(address, deletionBounds.getInt(i)) < 0;
        i--) {
      if (arena.hasKeyIn(address, deletedRanges.get(i))) {
        return false;
      }
    }
    return true;
  }

  private void readChain(int newestAddress, Lookup lookup) {
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      switch (arena.getTag(address)) {
        case VALUE -> readValue(address, lookup);
        case TOMBSTONE -> lookup.complete(null);
        default -> arena.addAsSuffix(address, lookup);
      }
    }
  }

  private void readValue(int address, Lookup lookup) {
    if (arena.isBlock(address)) {
      arena.addAsSuffix(address, lookup);
      lookup.complete(NO_BYTES);
    } else {
      lookup.complete(arena.getValue(address));
    }
  }

  private void overwrite(Key key, int tag, ByteSlice value) {
    int slot = table.findSlot(key);
    int address = getVisibleAddress(slot);
    if (address == NONE || pinCount.get() > 0 || !arena.tryOverwrite(address, tag, value, NONE)) {
      addRecord(slot, key, tag, value, NONE);
    }
  }

  private void addRecord(int slot, Key key, int tag, ByteSlice value, int link) {
    indexRecord(slot, key, arena.allocate(key, tag, value, link));
  }

  private void indexRecord(int slot, Key key, int address) {
    if (table.getAddress(slot) == NONE) {
      getOrderedIndex(key.getKeyspace()).add(address);
    }
    table.setAddress(slot, key, address);
  }

  private OrderedIndex getOrderedIndex(int keyspace) {
    OrderedIndex index = orderedIndexes[keyspace];
    if (index == null) {
      index = new OrderedIndex(pool, arena);
      orderedIndexes[keyspace] = index;
    }
    return index;
  }
}
