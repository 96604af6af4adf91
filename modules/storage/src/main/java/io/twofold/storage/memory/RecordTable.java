package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.ByteSlice;

/**
 * A hash table from keys to the records of an arena. A slot holds a key's hash beside its address,
 * so a probe reads a record only when it almost certainly matches.
 */
final class RecordTable {
  /** The average size of the slots for one key. */
  private static final int SLOT_BYTES_PER_KEY = 16;

  private static final int COMPACTION_STEP_RECORDS = 8;
  private static final int MAX_GROWTH_STEP_COUNT = 6;

  private final RecordArena arena;
  private final HashIndex slots;
  private final long hashMultiplier;
  private int keyCount;

  /**
   * @param hashSeed random, so that no choice of keys crowds one segment of the index
   */
  RecordTable(SlabPool pool, long hashSeed) {
    arena = new RecordArena(pool);
    slots = new HashIndex(pool);
    hashMultiplier = hashSeed | 1;
  }

  /** Returns all memory to the pool. Any later access throws. */
  void release() {
    slots.release();
    arena.release();
  }

  RecordArena getArena() {
    return arena;
  }

  int getKeyCount() {
    return keyCount;
  }

  long getUsedBytes() {
    return arena.getUsedBytes() + (long) keyCount * SLOT_BYTES_PER_KEY;
  }

  /** Returns the size of the slots beyond one slab that {@link #getUsedBytes} does not count. */
  long getSpareSlotBytes() {
    long spareBytes = slots.getByteCount() - (long) keyCount * SLOT_BYTES_PER_KEY;
    return Math.max(0, spareBytes - SlabPool.SLAB_BYTES);
  }

  /**
   * Takes a bounded step towards an index for {@code expectedCount} keys. One that grows only when
   * it is full has longer probe sequences, and moves each key about twice.
   */
  void reserveKeys(int expectedCount) {
    int stepCount = 0;
    while (stepCount < MAX_GROWTH_STEP_COUNT && slots.growTowards(expectedCount * 3L / 2)) {
      stepCount++;
    }
  }

  /** Returns the key's slot, or the empty one where it belongs. Valid until the next change. */
  int findSlot(Key key) {
    int hash = reduceHash(key.getHash());
    for (int slot = slots.getFirstSlot(hash); ; slot = slots.getNextSlot(slot)) {
      long content = slots.get(slot);
      if (content == 0
          || (HashIndex.getHash(content) == hash && arena.hasKey((int) content, key))) {
        return slot;
      }
    }
  }

  /** Maps any number to a slot. */
  int selectSlot(int number) {
    return slots.getFirstSlot(number);
  }

  long readFirstSlot(long keyHash) {
    return slots.get(slots.getFirstSlot(reduceHash(keyHash)));
  }

  /** Returns the first record with a hash, or {@link RecordArena#NONE}, without reading it. */
  int guessAddress(long keyHash) {
    int hash = reduceHash(keyHash);
    for (int slot = slots.getFirstSlot(hash); ; slot = slots.getNextSlot(slot)) {
      long content = slots.get(slot);
      if (content == 0 || HashIndex.getHash(content) == hash) {
        return (int) content;
      }
    }
  }

  /** Returns the address in a slot, or {@link RecordArena#NONE}. */
  int getAddress(int slot) {
    return (int) slots.get(slot);
  }

  /** Returns the addresses of all keys' records, in no useful order. */
  int[] getAddresses() {
    return slots.getAddresses();
  }

  /** Points the slot that {@link #findSlot} returned for {@code key} at a record. */
  void setAddress(int slot, Key key, int address) {
    long content = HashIndex.createContent(reduceHash(key.getHash()), address);
    if (slots.get(slot) == 0) {
      keyCount++;
      slots.insert(slot, content);
    } else {
      slots.set(slot, content);
    }
  }

  /** Stores a value in the slot that {@link #findSlot} returned, reusing or freeing its record. */
  void store(int slot, Key key, int tag, ByteSlice value, int link) {
    int address = getAddress(slot);
    if (address != NONE) {
      if (arena.tryOverwrite(address, tag, value, link)) {
        return;
      }
      arena.free(address);
    }
    setAddress(slot, key, arena.allocate(key, tag, value, link));
  }

  /** Frees an occupied slot and its record. */
  void remove(int slot) {
    arena.free(getAddress(slot));
    keyCount--;
    slots.remove(slot);
  }

  /**
   * Compacts the arena, a few records in each call, once freed records exceed {@code maxFreeBytes}.
   */
  void limitFreeBytes(long maxFreeBytes) {
    if (!arena.isCompacting() && arena.getReservedBytes() - arena.getUsedBytes() > maxFreeBytes) {
      arena.startCompaction();
    }
    for (int i = 0; i < COMPACTION_STEP_RECORDS && arena.isCompacting(); i++) {
      int address = arena.moveNextRecord();
      if (address != NONE) {
        Key key = Key.of(arena.getKey(address));
        setAddress(findSlot(key), key, address);
      }
    }
  }

  private int reduceHash(long keyHash) {
    return (int) ((keyHash * hashMultiplier) >>> Integer.SIZE);
  }
}
