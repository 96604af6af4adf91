package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.storage.KeyRange;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A bounded cache of small values and of absence, with second-chance eviction. */
public final class ReadCache {
  private static final int MAX_VALUE_BYTES = 16 << 10;
  private static final int ABSENT = 1;
  private static final int REFERENCED = 2;

  /** Evicting slots in order would crowd the keys into one part of the table. */
  private static final int CLOCK_STRIDE = 0x9E3779B1;

  /** A lowered capacity is approached in steps of this size, so that no call stalls the loop. */
  private static final int MAX_SHRINK_BYTES = 1024;

  /** Allows for the unused end of the newest slab. */
  private static final long MIN_FREE_BYTES = 2 << 20;

  private final RecordTable table;
  private final LongSupplier capacityBytes;
  private final BitSet excludedKeyspaces = new BitSet();
  private int clockHand;

  /** Creates a cache whose capacity may change over time. */
  public ReadCache(SlabPool pool, LongSupplier capacityBytes) {
    this.table = new RecordTable(pool, 0);
    this.capacityBytes = capacityBytes;
  }

  /** Returns all memory to the pool. Any later access throws. */
  public void release() {
    table.release();
  }

  public long getUsedBytes() {
    return table.getUsedBytes();
  }

  public long getCapacityBytes() {
    return capacityBytes.getAsLong();
  }

  /** Drops a keyspace's entries and admits no more of them. */
  public void excludeKeyspace(int keyspace) {
    excludedKeyspaces.set(keyspace);
    table.removeRange(KeyRange.ofKeyspace(keyspace));
  }

  public long preload(Preloader keys) {
    return keys.preload(table);
  }

  /** Completes {@code lookup} if its key is cached. */
  public void lookUp(Lookup lookup) {
    if (isExcluded(lookup.getKey())) {
      return;
    }
    int address = table.getAddress(table.findSlot(lookup.getKey()));
    if (address != NONE) {
      RecordArena arena = table.getArena();
      int tag = arena.getTag(address);
      arena.setTag(address, tag | REFERENCED);
      lookup.complete((tag & ABSENT) != 0 ? null : arena.getValue(address));
    }
  }

  /** Records a key's current value, or null for its absence. */
  public void put(Key key, @Nullable Slice value) {
    if (isExcluded(key)) {
      return;
    }
    if (value != null && value.length() > MAX_VALUE_BYTES) {
      remove(key);
      return;
    }
    long previousBytes = table.getUsedBytes();
    int slot = table.findSlot(key);
    int referenced = table.getAddress(slot) == NONE ? 0 : REFERENCED;
    if (value == null) {
      table.store(slot, key, referenced | ABSENT, Slice.EMPTY);
    } else {
      table.store(slot, key, referenced, value);
    }
    long capacity = capacityBytes.getAsLong();
    long limit = Math.max(capacity, previousBytes - MAX_SHRINK_BYTES);
    while (table.getUsedBytes() > limit) {
      advanceClock();
    }
    table.limitFreeBytes(MIN_FREE_BYTES + capacity / 2);
  }

  public void remove(Key key) {
    if (isExcluded(key)) {
      return;
    }
    int slot = table.findSlot(key);
    if (table.getAddress(slot) != NONE) {
      table.remove(slot);
    }
  }

  public void removeRange(KeyRange range) {
    table.removeRange(range);
  }

  public boolean isExcluded(Key key) {
    return excludedKeyspaces.get(key.getKeyspace());
  }

  private void advanceClock() {
    clockHand += CLOCK_STRIDE;
    int slot = clockHand & (table.getSlotCount() - 1);
    int address = table.getAddress(slot);
    if (address == NONE) {
      return;
    }
    int tag = table.getArena().getTag(address);
    if ((tag & REFERENCED) == 0) {
      table.remove(slot);
    } else {
      table.getArena().setTag(address, tag & ~REFERENCED);
    }
  }
}
