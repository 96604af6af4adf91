package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.ReadResult;
import io.twofold.storage.KeyRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of small values and of absence, with second-chance eviction.
 *
 * <p>A record's link counts the removed ranges that it is known to follow or to lie outside of. A
 * lookup checks the later ones, so removing a range visits no record.
 */
public final class ReadCache {
  private static final int MAX_VALUE_BYTES = 16 << 10;
  private static final int PRELOAD_COUNT = 64;
  private static final int ABSENT = 1;
  private static final int REFERENCED = 2;

  /** Evicting slots in order would crowd the keys into one part of the table. */
  private static final int CLOCK_STRIDE = 0x9E3779B1;

  /** A lowered capacity is approached in steps of this size, so that no call stalls the loop. */
  private static final int MAX_SHRINK_BYTES = 1024;

  /** Allows for the unused end of the newest slab. */
  private static final long MIN_FREE_BYTES = 2 << 20;

  /** One more removed range empties the cache. */
  private static final int MAX_REMOVED_RANGE_COUNT = 128;

  private final SlabPool pool;
  private final long hashSeed;
  private final List<KeyRange> removedRanges = new ArrayList<>();
  private final LongSupplier capacityBytes;
  private final BitSet excludedKeyspaces = new BitSet();
  private final Preloader preloader = new Preloader(PRELOAD_COUNT);

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  private RecordTable table;
  private int clockHand;

  /** Creates a cache whose capacity may change over time. */
  public ReadCache(SlabPool pool, long hashSeed, LongSupplier capacityBytes) {
    this.pool = pool;
    this.hashSeed = hashSeed;
    this.table = new RecordTable(pool, hashSeed);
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

  /** Ignores a keyspace's entries and admits no more of them. */
  public void excludeKeyspace(int keyspace) {
    excludedKeyspaces.set(keyspace);
  }

  public long preload(Preloader keys) {
    return keys.preload(table);
  }

  public void announceRead(Key key) {
    preloader.add(key);
    if (preloader.size() == PRELOAD_COUNT) {
      preloadAnnounced();
    }
  }

  /** Loads the slots and records of the announced keys into the CPU cache. */
  public void preloadAnnounced() {
    preloadChecksum += preloader.preload(table);
    preloader.clear();
  }

  /** Appends a key's value to {@code output} if it is cached. */
  public ReadResult read(Key key, ByteWriter output) {
    int address = isExcluded(key) ? NONE : table.getAddress(table.findSlot(key));
    if (address == NONE || !isCurrent(address, key)) {
      return ReadResult.UNKNOWN;
    }
    RecordArena arena = table.getArena();
    int tag = arena.getTag(address);
    if ((tag & REFERENCED) == 0) {
      arena.setTag(address, tag | REFERENCED);
    }
    int offset = output.extend(arena.getValueLength(address));
    arena.copyValue(address, output.array(), offset);
    return (tag & ABSENT) == 0 ? ReadResult.PRESENT : ReadResult.ABSENT;
  }

  /** Records a key's current value, or null for its absence. */
  public void put(Key key, @Nullable ByteSlice value) {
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
      table.store(slot, key, referenced | ABSENT, RecordArena.NO_VALUE, removedRanges.size());
    } else {
      table.store(slot, key, referenced, value, removedRanges.size());
    }
    if (table.getUsedBytes() != previousBytes) {
      evictExcess(previousBytes);
    }
  }

  private void evictExcess(long previousBytes) {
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
    int keyspace = range.from()[0] & 0xFF;
    if (excludedKeyspaces.get(keyspace) && range.getLastKeyspace() == keyspace) {
      return;
    }
    removedRanges.add(range);
    if (removedRanges.size() > MAX_REMOVED_RANGE_COUNT) {
      removedRanges.clear();
      table.release();
      table = new RecordTable(pool, hashSeed);
    }
  }

  public boolean isExcluded(Key key) {
    return excludedKeyspaces.get(key.getKeyspace());
  }

  private boolean isCurrent(int address, Key key) {
    RecordArena arena = table.getArena();
    for (int i = arena.getLink(address); i < removedRanges.size(); i++) {
      if (key.isIn(removedRanges.get(i))) {
        return false;
      }
      arena.setLink(address, i + 1);
    }
    return true;
  }

  private void advanceClock() {
    clockHand += CLOCK_STRIDE;
    int slot = table.selectSlot(clockHand);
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
