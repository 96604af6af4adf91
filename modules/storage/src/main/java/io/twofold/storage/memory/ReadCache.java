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
 *
 * <p>An append extends a cached value. Such values can outgrow any cache, so their keyspaces have a
 * table of their own, which gives up all but half of the capacity whenever the others need it.
 *
 * <p>A <em>hint</em> is the address of a record that was read, with a layout version. It lets the
 * key's next write skip the hash index, whose slot has left the CPU cache by then.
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
  private final BitSet appendedKeyspaces = new BitSet();
  private final Preloader preloader = new Preloader(PRELOAD_COUNT);
  private final long[] announcedHints = new long[PRELOAD_COUNT];
  private int announcedHintCount;

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  private RecordTable plainTable;
  private RecordTable appendedTable;
  private int clockHand;
  private long lastReadHint;

  /** Exceeds the layout versions of all earlier plain tables. */
  private int firstLayoutVersion;

  /** Creates a cache whose capacity may change over time. */
  public ReadCache(SlabPool pool, long hashSeed, LongSupplier capacityBytes) {
    this.pool = pool;
    this.hashSeed = hashSeed;
    this.plainTable = new RecordTable(pool, hashSeed);
    this.appendedTable = new RecordTable(pool, hashSeed);
    this.capacityBytes = capacityBytes;
  }

  /** Returns all memory to the pool. Any later access throws. */
  public void release() {
    plainTable.release();
    appendedTable.release();
  }

  public long getUsedBytes() {
    return plainTable.getUsedBytes() + appendedTable.getUsedBytes();
  }

  public long getCapacityBytes() {
    return capacityBytes.getAsLong();
  }

  /** Ignores a keyspace's entries and admits no more of them. */
  public void excludeKeyspace(int keyspace) {
    excludedKeyspaces.set(keyspace);
  }

  public long preload(Preloader keys) {
    return keys.preload(plainTable) + keys.preload(appendedTable);
  }

  public void announceRead(Key key) {
    preloader.add(key);
    if (preloader.size() == PRELOAD_COUNT) {
      preloadAnnounced();
    }
  }

  public void announceOverwrite(long hint) {
    announcedHints[announcedHintCount++] = hint;
    if (announcedHintCount == PRELOAD_COUNT) {
      preloadAnnounced();
    }
  }

  /** Loads the slots and records of the announced keys into the CPU cache. */
  public void preloadAnnounced() {
    preloadChecksum += preloader.preload(plainTable);
    preloader.clear();
    long checksum = 0;
    for (int i = 0; i < announcedHintCount; i++) {
      int address = resolveHint(announcedHints[i]);
      checksum += address == NONE ? 0 : plainTable.getArena().preload(address);
    }
    preloadChecksum += checksum;
    announcedHintCount = 0;
  }

  /** Appends a key's value to {@code output} if it is cached. */
  public ReadResult read(Key key, ByteWriter output) {
    RecordTable table = getTable(key);
    RecordArena arena = table.getArena();
    int address = isExcluded(key) ? NONE : table.getAddress(table.findSlot(key));
    if (address == NONE || !isCurrent(arena, address, key)) {
      return ReadResult.UNKNOWN;
    }
    if (table.equals(plainTable) && !arena.isCompacting()) {
      lastReadHint = (long) getLayoutVersion() << Integer.SIZE | Integer.toUnsignedLong(address);
    }
    int tag = arena.getTag(address);
    if ((tag & REFERENCED) == 0) {
      arena.setTag(address, tag | REFERENCED);
    }
    int offset = output.extend(arena.getValueLength(address));
    arena.copyValue(address, output.array(), offset);
    return (tag & ABSENT) == 0 ? ReadResult.PRESENT : ReadResult.ABSENT;
  }

  /** Returns the hint of the last record that {@link #read} found, which may have another key. */
  public long getLastReadHint() {
    return lastReadHint;
  }

  /** Replaces a value and returns true, if {@code hint} names the key's record and it has room. */
  public boolean tryOverwrite(long hint, ByteSlice key, ByteSlice value) {
    int address = resolveHint(hint);
    RecordArena arena = plainTable.getArena();
    return address != NONE
        && !appendedKeyspaces.get(key.array()[key.offset()] & 0xFF)
        && arena.hasKey(address, key.array(), key.offset(), key.length())
        && arena.tryOverwrite(address, REFERENCED, value, removedRanges.size());
  }

  private int resolveHint(long hint) {
    return (int) (hint >>> Integer.SIZE) == getLayoutVersion() ? (int) hint : NONE;
  }

  private int getLayoutVersion() {
    return firstLayoutVersion + plainTable.getArena().getLayoutVersion();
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
    long previousBytes = getUsedBytes();
    RecordTable table = getTable(key);
    int slot = table.findSlot(key);
    int referenced = table.getAddress(slot) == NONE ? 0 : REFERENCED;
    if (value == null) {
      table.store(slot, key, referenced | ABSENT, RecordArena.NO_VALUE, removedRanges.size());
    } else {
      table.store(slot, key, referenced, value, removedRanges.size());
    }
    evictExcess(previousBytes);
  }

  /** Extends a key's value, if it is cached. */
  public void append(Key key, ByteSlice suffix) {
    appendedKeyspaces.set(key.getKeyspace());
    int slot = appendedTable.findSlot(key);
    int address = appendedTable.getAddress(slot);
    if (address == NONE) {
      return;
    }
    long previousBytes = getUsedBytes();
    RecordArena arena = appendedTable.getArena();
    if (arena.getValueLength(address) + suffix.length() > MAX_VALUE_BYTES) {
      appendedTable.remove(slot);
      return;
    }
    int extended = arena.extend(address, REFERENCED, suffix);
    if (extended != address) {
      appendedTable.setAddress(slot, key, extended);
      evictExcess(previousBytes);
    }
  }

  private RecordTable getTable(Key key) {
    return appendedKeyspaces.get(key.getKeyspace()) ? appendedTable : plainTable;
  }

  private void evictExcess(long previousBytes) {
    if (getUsedBytes() == previousBytes) {
      return;
    }
    long capacity = capacityBytes.getAsLong();
    long limit = Math.max(capacity, previousBytes - MAX_SHRINK_BYTES);
    while (getUsedBytes() > limit) {
      advanceClock(appendedTable.getUsedBytes() > capacity / 2 ? appendedTable : plainTable);
    }
    plainTable.limitFreeBytes(MIN_FREE_BYTES + capacity / 4);
    appendedTable.limitFreeBytes(MIN_FREE_BYTES + capacity / 4);
  }

  private void remove(Key key) {
    RecordTable table = getTable(key);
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
      firstLayoutVersion = getLayoutVersion() + 1;
      release();
      plainTable = new RecordTable(pool, hashSeed);
      appendedTable = new RecordTable(pool, hashSeed);
    }
  }

  public boolean isExcluded(Key key) {
    return excludedKeyspaces.get(key.getKeyspace());
  }

  private boolean isCurrent(RecordArena arena, int address, Key key) {
    for (int i = arena.getLink(address); i < removedRanges.size(); i++) {
      if (key.isIn(removedRanges.get(i))) {
        return false;
      }
      arena.setLink(address, i + 1);
    }
    return true;
  }

  private void advanceClock(RecordTable table) {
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
