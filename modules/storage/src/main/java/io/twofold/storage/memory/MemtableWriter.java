package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.storage.CheckpointWriter;
import java.io.IOException;

/** Passes a frozen memtable's records to a {@link CheckpointWriter} in key order. */
final class MemtableWriter {
  private static final int PRELOAD_COUNT = 64;
  private static final int MAX_REUSED_LENGTH = 1024;

  private final RecordArena arena;
  private final CheckpointWriter writer;

  // RocksJava takes whole arrays, so there is one for each length.
  private final byte[][] keyArrays = new byte[MAX_REUSED_LENGTH + 1][];
  private final byte[][] valueArrays = new byte[MAX_REUSED_LENGTH + 1][];

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  MemtableWriter(RecordArena arena, CheckpointWriter writer) {
    this.arena = arena;
    this.writer = writer;
  }

  void writeRecords(int[] addresses) throws IOException {
    RecordSorter.sortByKey(arena, addresses);
    for (int start = 0; start < addresses.length; start += PRELOAD_COUNT) {
      int end = Math.min(addresses.length, start + PRELOAD_COUNT);
      preloadChecksum += arena.preload(addresses, start, end);
      for (int i = start; i < end; i++) {
        writeChain(addresses[i]);
      }
    }
  }

  /** Writes a key's newest record joined with those that it extends. */
  private void writeChain(int newestAddress) throws IOException {
    byte[] key = getArray(keyArrays, arena.getKeyLength(newestAddress));
    arena.copyKey(newestAddress, key);
    if (arena.getTag(newestAddress) == Memtable.TOMBSTONE) {
      writer.delete(key);
      return;
    }
    int length = 0;
    int oldestAddress = newestAddress;
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      length = Math.addExact(length, arena.getValueLength(address));
      oldestAddress = address;
    }
    byte[] value = getArray(valueArrays, length);
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      length -= arena.getValueLength(address);
      arena.copyValue(address, value, length);
    }
    if (arena.getTag(oldestAddress) == Memtable.SUFFIX) {
      writer.append(key, value);
    } else {
      writer.put(key, value);
    }
  }

  private static byte[] getArray(byte[][] reusedArrays, int length) {
    if (length > MAX_REUSED_LENGTH) {
      return new byte[length];
    }
    if (reusedArrays[length] == null) {
      reusedArrays[length] = new byte[length];
    }
    return reusedArrays[length];
  }
}
