package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.ByteSlice;
import io.twofold.storage.KeyRange;
import java.util.BitSet;

/**
 * A buffer in front of the memtable for short-lived records. A record reaches the memtable only if
 * it is alive during a checkpoint or a scan, and only then does its deletion need a tombstone. So
 * the table holds the key of every live transient record, including those on disk.
 */
public final class TransientTable {
  /** No lower layer has the key. */
  private static final int NEW = 0;

  /** A lower layer has the key with an older value. */
  private static final int CHANGED = 1;

  /** A lower layer has the current value. */
  private static final int SPILLED = 2;

  private static final long MAX_FREE_BYTES = 2 << 20;

  private final RecordTable table;
  private final BitSet keyspaces = new BitSet();

  public TransientTable(SlabPool pool, long hashSeed) {
    table = new RecordTable(pool, hashSeed);
  }

  /** Returns all memory to the pool. Any later access throws. */
  public void release() {
    table.release();
  }

  /** Returns a copy of the set of keyspaces that have held a transient record. */
  public BitSet getKeyspaces() {
    return (BitSet) keyspaces.clone();
  }

  /** Returns whether a non-empty range of user keys can hold a transient record. */
  public boolean overlaps(KeyRange range) {
    int keyspace = keyspaces.nextSetBit(range.from()[0] & 0xFF);
    return keyspace >= 0 && !range.intersect(KeyRange.ofKeyspace(keyspace)).isEmpty();
  }

  /** Registers a record that a checkpoint holds. */
  public void addSpilled(Key key) {
    keyspaces.set(key.getKeyspace());
    table.store(table.findSlot(key), key, SPILLED, RecordArena.NO_VALUE, NONE);
  }

  public void put(Key key, ByteSlice value) {
    keyspaces.set(key.getKeyspace());
    int slot = table.findSlot(key);
    int address = table.getAddress(slot);
    boolean isNew = address == NONE || table.getArena().getTag(address) == NEW;
    table.store(slot, key, isNew ? NEW : CHANGED, value, NONE);
  }

  public void delete(Key key, Memtable memtable) {
    int slot = table.findSlot(key);
    int address = table.getAddress(slot);
    if (address != NONE) {
      if (table.getArena().getTag(address) != NEW) {
        memtable.delete(key);
      }
      table.remove(slot);
      table.limitFreeBytes(MAX_FREE_BYTES + table.getUsedBytes());
    }
  }

  /** Drops the records of a range that is being deleted from the lower layers too. */
  public void deleteRange(KeyRange range) {
    if (!overlaps(range)) {
      return;
    }
    RecordArena arena = table.getArena();
    for (int address : table.getAddresses()) {
      if (arena.hasKeyIn(address, range)) {
        table.remove(table.findSlot(Key.of(arena.getKey(address))));
      }
    }
  }

  /** Writes the records that the lower layers lack to {@code memtable}. */
  public void spillTo(Memtable memtable) {
    RecordArena arena = table.getArena();
    for (int address : table.getAddresses()) {
      if (arena.getTag(address) == SPILLED) {
        continue;
      }
      Key key = Key.of(arena.getKey(address));
      if (arena.isBlock(address)) {
        int slot = table.findSlot(key);
        memtable.putBlock(key, arena, address);
        table.setAddress(slot, key, arena.allocate(key, SPILLED, RecordArena.NO_VALUE, NONE));
      } else {
        memtable.put(key, ByteSlice.of(arena.getValue(address)));
        arena.setTag(address, SPILLED);
      }
    }
  }
}
