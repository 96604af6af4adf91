package io.twofold.storage.memory;

import static io.twofold.storage.memory.RecordArena.NONE;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.CheckpointWriter.RecordType;
import io.twofold.storage.KeyRange;
import java.io.IOException;
import java.util.List;

/** Passes a frozen memtable's records to a {@link CheckpointWriter} in key order. */
final class MemtableWriter {
  private static final int PRELOAD_COUNT = 64;

  /** Nothing merges the files of tails, so small ones would add up to too many files. */
  private static final int MIN_TAIL_KEY_COUNT = 1 << 18;

  /** A longer record waits for {@link #window}. */
  private static final int MAX_SMALL_RECORD_BYTES = 4 << 20;

  private final RecordArena arena;
  private final CheckpointWriter writer;
  private final ByteWindow window;
  private final int[] preloadedAddresses = new int[PRELOAD_COUNT];
  private final ByteWriter record = new ByteWriter();
  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  MemtableWriter(RecordArena arena, CheckpointWriter writer, ByteWindow window) {
    this.window = window;
    this.arena = arena;
    this.writer = writer;
  }

  /**
   * Gives a keyspace's <em>tail</em>, its keys above all stored ones, a file of its own. That file
   * overlaps no other, so no compaction needs to rewrite it. Nearly all outcomes of timed ids are
   * in a tail.
   */
  void writeRecords(int[] addresses, List<byte[]> highestKeys) throws IOException {
    SortedRun run = SortedRun.sortRecords(arena, addresses);
    int writtenCount = 0;
    for (int keyspaceEnd = 0; keyspaceEnd < addresses.length; ) {
      int keyspace = arena.getKeyByte(addresses[keyspaceEnd], 0);
      KeyRange tail = KeyRange.ofKeyspace(keyspace).startAfter(highestKeys.get(keyspace));
      int tailStart = Math.max(keyspaceEnd, run.countKeysBelow(tail.from()));
      keyspaceEnd = run.countKeysBelow(tail.to());
      if (keyspaceEnd - tailStart >= MIN_TAIL_KEY_COUNT) {
        writeChains(addresses, writtenCount, tailStart);
        writer.finishFile();
        writeChains(addresses, tailStart, keyspaceEnd);
        writer.finishFile();
        writtenCount = keyspaceEnd;
      }
    }
    writeChains(addresses, writtenCount, addresses.length);
  }

  private void writeChains(int[] addresses, int fromIndex, int toIndex) throws IOException {
    for (int start = fromIndex; start < toIndex; start += PRELOAD_COUNT) {
      int end = Math.min(toIndex, start + PRELOAD_COUNT);
      System.arraycopy(addresses, start, preloadedAddresses, 0, end - start);
      preloadChecksum += arena.preloadChains(preloadedAddresses, end - start);
      for (int i = start; i < end; i++) {
        writeChain(addresses[i]);
      }
    }
  }

  /** Writes a key's newest record joined with those that it extends. */
  private void writeChain(int newestAddress) throws IOException {
    int keyLength = arena.getKeyLength(newestAddress);
    int end = keyLength;
    int oldestAddress = newestAddress;
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      end = Math.addExact(end, arena.getValueLength(address));
      oldestAddress = address;
    }
    RecordType type =
        arena.getTag(newestAddress) == Memtable.TOMBSTONE
            ? RecordType.DELETE
            : arena.getTag(oldestAddress) == Memtable.SUFFIX ? RecordType.APPEND : RecordType.PUT;
    if (end <= MAX_SMALL_RECORD_BYTES) {
      record.reserve(end);
      writeRecord(type, newestAddress, record.array(), end);
      return;
    }
    if (oldestAddress == newestAddress
        && end - keyLength > CheckpointWriter.MAX_BUFFERED_VALUE_BYTES) {
      writer.writeStreamed(
          type, key.wrap(arena.getKey(newestAddress)), arena.wrapValue(newestAddress));
      return;
    }
    int length = end;
    try {
      window.runBlocking(length, () -> writeRecord(type, newestAddress, new byte[length], length));
    } finally {
      // Neither view may keep the large array reachable.
      key.wrap(record);
      value.wrap(record);
    }
  }

  /**
   * Copies the key and the values of a chain to the first {@code length} of {@code bytes}, and
   * writes them.
   */
  private void writeRecord(RecordType type, int newestAddress, byte[] bytes, int length)
      throws IOException {
    int keyLength = arena.getKeyLength(newestAddress);
    int end = length;
    arena.copyKey(newestAddress, bytes);
    value.wrap(bytes, keyLength, end - keyLength);
    for (int address = newestAddress; address != NONE; address = arena.getLink(address)) {
      end -= arena.getValueLength(address);
      arena.copyValue(address, bytes, end);
    }
    writer.write(type, key.wrap(bytes, 0, keyLength), value);
  }
}
