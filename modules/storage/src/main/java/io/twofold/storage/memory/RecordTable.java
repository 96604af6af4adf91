package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.storage.KeyRange;

/**
 * A hash table from keys to the records of an arena, with linear probing. A slot holds a key's hash
 * beside its address, so a probe reads a record only when it almost certainly matches.
 */
final class RecordTable {
  /** The average size of the slots for one key. */
  private static final int SLOT_BYTES_PER_KEY = 16;

  private static final int PRELOAD_COUNT = 64;

  private final SlabPool pool;
  private RecordArena arena;
  private SlotArray slots;
  private int keyCount;

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  RecordTable(SlabPool pool, int expectedKeyCount) {
    this.pool = pool;
    arena = new RecordArena(pool);
    slots = new SlotArray(pool, Integer.highestOneBit(Math.max(16, 3 * expectedKeyCount)));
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

  int getSlotCount() {
    return slots.length();
  }

  long getUsedBytes() {
    return arena.getUsedBytes() + (long) keyCount * SLOT_BYTES_PER_KEY;
  }

  /** Returns the key's slot, or the empty one where it belongs. Valid until the next change. */
  int findSlot(Key key) {
    int mask = slots.length() - 1;
    for (int slot = key.hashCode() & mask; ; slot = (slot + 1) & mask) {
      long content = slots.get(slot);
      if (content == 0
          || (getHash(content) == key.hashCode() && arena.hasKey((int) content, key))) {
        return slot;
      }
    }
  }

  long readFirstSlot(int hash) {
    return slots.get(hash & (slots.length() - 1));
  }

  /** Returns the first record with a hash, or {@link RecordArena#NONE}, without reading it. */
  int guessAddress(int hash) {
    int mask = slots.length() - 1;
    int slot = hash & mask;
    while (slots.get(slot) != 0 && getHash(slots.get(slot)) != hash) {
      slot = (slot + 1) & mask;
    }
    return getAddress(slot);
  }

  /** Returns the address in a slot, or {@link RecordArena#NONE}. */
  int getAddress(int slot) {
    return (int) slots.get(slot);
  }

  /** Returns the addresses of all keys' records, in no useful order. */
  int[] getAddresses() {
    int[] addresses = new int[keyCount];
    int count = 0;
    for (int i = 0; i < slots.length(); i++) {
      long content = slots.get(i);
      if (content != 0) {
        addresses[count++] = (int) content;
      }
    }
    return addresses;
  }

  /** Points the slot that {@link #findSlot} returned for {@code key} at a record. */
  void setAddress(int slot, Key key, int address) {
    boolean isNewKey = slots.get(slot) == 0;
    slots.set(slot, createContent(key.hashCode(), address));
    if (isNewKey && ++keyCount > slots.length() / 4 * 3) {
      grow();
    }
  }

  /** Stores a value in the slot that {@link #findSlot} returned, reusing or freeing its record. */
  void store(int slot, Key key, int tag, Slice value) {
    int address = getAddress(slot);
    if (address != NONE) {
      if (arena.tryOverwrite(address, tag, value)) {
        return;
      }
      arena.free(address);
    }
    setAddress(slot, key, arena.allocate(key, tag, value, NONE));
  }

  /** Frees an occupied slot and its record, moving later keys of the probe sequence back. */
  void remove(int slot) {
    arena.free(getAddress(slot));
    keyCount--;
    int mask = slots.length() - 1;
    int gap = slot;
    for (int next = (slot + 1) & mask; slots.get(next) != 0; next = (next + 1) & mask) {
      if (((next - getHash(slots.get(next))) & mask) >= ((next - gap) & mask)) {
        slots.set(gap, slots.get(next));
        gap = next;
      }
    }
    slots.set(gap, 0);
  }

  void removeRange(KeyRange range) {
    for (int address : getAddresses()) {
      if (arena.hasKeyIn(address, range)) {
        remove(findSlot(Key.of(arena.getKey(address))));
      }
    }
  }

  /** Moves the records to a new arena if freed ones take more than {@code maxFreeBytes}. */
  void limitFreeBytes(long maxFreeBytes) {
    if (arena.getReservedBytes() - arena.getUsedBytes() <= maxFreeBytes) {
      return;
    }
    RecordArena source = arena;
    arena = new RecordArena(pool);
    int[] addresses = getAddresses();
    int copiedCount = 0;
    for (int slot = 0; slot < slots.length(); slot++) {
      long content = slots.get(slot);
      if (content != 0) {
        if (copiedCount % PRELOAD_COUNT == 0) {
          preloadChecksum +=
              source.preload(
                  addresses, copiedCount, Math.min(keyCount, copiedCount + PRELOAD_COUNT));
        }
        slots.set(
            slot, createContent(getHash(content), arena.addCopy(source, addresses[copiedCount++])));
      }
    }
    source.release();
  }

  private void grow() {
    SlotArray grown = new SlotArray(pool, 2 * slots.length());
    int mask = grown.length() - 1;
    for (int i = 0; i < slots.length(); i++) {
      long content = slots.get(i);
      if (content != 0) {
        int slot = getHash(content) & mask;
        while (grown.get(slot) != 0) {
          slot = (slot + 1) & mask;
        }
        grown.set(slot, content);
      }
    }
    slots.release();
    slots = grown;
  }

  private static long createContent(int hash, int address) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(address);
  }

  private static int getHash(long content) {
    return (int) (content >>> Integer.SIZE);
  }
}
