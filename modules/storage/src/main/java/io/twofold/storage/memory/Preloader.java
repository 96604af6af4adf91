package io.twofold.storage.memory;

/**
 * Keys whose slots and records are about to be used. Java has no prefetch instruction, so tight
 * loops of independent reads bring them into the CPU cache. Each {@code preload} method returns a
 * checksum of what it read, which the caller must keep or the compiler removes the reads.
 */
public final class Preloader {
  private final long[] hashes;
  private final int[] addresses;
  private int count;

  public Preloader(int capacity) {
    hashes = new long[capacity];
    addresses = new int[capacity];
  }

  public void add(Key key) {
    hashes[count++] = key.getHash();
  }

  public int size() {
    return count;
  }

  public boolean mayContain(Key key) {
    for (int i = 0; i < count; i++) {
      if (hashes[i] == key.getHash()) {
        return true;
      }
    }
    return false;
  }

  public void clear() {
    count = 0;
  }

  /**
   * Reads the keys' slots and then their records, and keeps only the keys that {@code table} lacks.
   */
  long preload(RecordTable table) {
    long checksum = 0;
    for (int i = 0; i < count; i++) {
      checksum += table.readFirstSlot(hashes[i]);
    }
    int addressCount = 0;
    for (int i = 0; i < count; i++) {
      addresses[addressCount] = table.guessAddress(hashes[i]);
      hashes[i - addressCount] = hashes[i];
      addressCount += addresses[addressCount] == RecordArena.NONE ? 0 : 1;
    }
    count -= addressCount;
    return checksum + table.getArena().preload(addresses, 0, addressCount);
  }
}
