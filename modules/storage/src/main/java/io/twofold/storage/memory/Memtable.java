package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.Invariants;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of the writes between two checkpoints.
 *
 * <p>An overwrite reuses the key's record if it fits, and an append links a new record to the
 * previous one. No record is freed, so an address keeps its key for the memtable's lifetime.
 *
 * <p>Its creator holds the first reference. The memory returns to the pool with the last one.
 */
public final class Memtable {
  static final int VALUE = 0;
  static final int TOMBSTONE = 1;
  static final int SUFFIX = 2;

  private final RecordTable table;
  private final RecordArena arena;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final List<KeyRange> deletedRanges = new ArrayList<>();

  /** By keyspace; built by the keyspace's first scan. */
  private final @Nullable OrderedIndex[] orderedIndexes = new OrderedIndex[256];

  public Memtable(SlabPool pool, int expectedKeyCount) {
    table = new RecordTable(pool, expectedKeyCount);
    arena = table.getArena();
  }

  /** Returns a new memtable with the net effect of several, given oldest first. */
  public static Memtable merge(SlabPool pool, List<Memtable> memtables) {
    Memtable merged = new Memtable(pool, 0);
    for (Memtable source : memtables) {
      source.deletedRanges.forEach(merged::deleteRange);
      for (int address : source.table.getAddresses()) {
        Lookup change = new Lookup(Key.of(source.arena.getKey(address)));
        source.readChain(address, change);
        byte[] bytes = change.getValue();
        if (bytes == null) {
          merged.delete(change.getKey());
        } else if (change.isComplete()) {
          merged.put(change.getKey(), Slice.of(bytes));
        } else {
          merged.append(change.getKey(), Slice.of(bytes));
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
    }
  }

  public int getKeyCount() {
    return table.getKeyCount();
  }

  public long getUsedBytes() {
    return table.getUsedBytes();
  }

  /** Returns the ranges that hide older data. Every record here is newer than they are. */
  public List<KeyRange> getDeletedRanges() {
    return deletedRanges;
  }

  public long preload(Preloader keys) {
    return keys.preload(table);
  }

  public void put(Key key, Slice value) {
    overwrite(key, VALUE, value);
  }

  public void delete(Key key) {
    overwrite(key, TOMBSTONE, Slice.EMPTY);
  }

  public void append(Key key, Slice suffix) {
    int slot = table.findSlot(key);
    addRecord(slot, key, SUFFIX, suffix, table.getAddress(slot));
  }

  public void deleteRange(KeyRange range) {
    for (int address : table.getAddresses()) {
      if (arena.hasKeyIn(address, range)) {
        arena.tryOverwrite(address, TOMBSTONE, Slice.EMPTY);
      }
    }
    deletedRanges.add(range);
  }

  /** Contributes this layer to a lookup that is not yet complete. */
  public void lookUp(Lookup lookup) {
    readChain(table.getAddress(table.findSlot(lookup.getKey())), lookup);
    for (int i = 0; i < deletedRanges.size() && !lookup.isComplete(); i++) {
      if (lookup.getKey().isIn(deletedRanges.get(i))) {
        lookup.complete(null);
      }
    }
  }

  /** Returns the least written or deleted key in a non-empty range of user keys, or null. */
  public byte @Nullable [] findFirstKey(KeyRange range) {
    int lastKeyspace = range.to()[0] & 0xFF;
    for (int keyspace = range.from()[0] & 0xFF; keyspace <= lastKeyspace; keyspace++) {
      if (keyspace == lastKeyspace && range.to().length == 1) {
        break;
      }
      byte[] key = getOrderedIndex(keyspace).findCeiling(Slice.of(range.from()));
      if (key != null) {
        return Arrays.compareUnsigned(key, range.to()) < 0 ? key : null;
      }
    }
    return null;
  }

  /** Writes one record for each key, in order. May run on a worker once writes have ended. */
  public void writeTo(CheckpointWriter writer) throws IOException {
    new MemtableWriter(arena, writer).writeRecords(table.getAddresses());
  }

  private void readChain(int newestAddress, Lookup lookup) {
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      switch (arena.getTag(address)) {
        case VALUE -> lookup.complete(arena.getValue(address));
        case TOMBSTONE -> lookup.complete(null);
        default -> lookup.addEarlierSuffix(arena.getValue(address));
      }
    }
  }

  private void overwrite(Key key, int tag, Slice value) {
    int slot = table.findSlot(key);
    int address = table.getAddress(slot);
    if (address == NONE || !arena.tryOverwrite(address, tag, value)) {
      addRecord(slot, key, tag, value, NONE);
    }
  }

  private void addRecord(int slot, Key key, int tag, Slice value, int link) {
    int address = arena.allocate(key, tag, value, link);
    OrderedIndex index = orderedIndexes[key.getKeyspace()];
    if (index != null && table.getAddress(slot) == NONE) {
      index.add(address);
    }
    table.setAddress(slot, key, address);
  }

  private OrderedIndex getOrderedIndex(int keyspace) {
    OrderedIndex index = orderedIndexes[keyspace];
    if (index == null) {
      index = new OrderedIndex(arena);
      for (int address : table.getAddresses()) {
        if (arena.getKeyByte(address, 0) == keyspace) {
          index.add(address);
        }
      }
      orderedIndexes[keyspace] = index;
    }
    return index;
  }
}
