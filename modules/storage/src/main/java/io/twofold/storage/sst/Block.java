package io.twofold.storage.sst;

import io.twofold.runtime.ByteWriter;

/**
 * Entries in key order. A key omits the prefix that it shares with the previous one, except at a
 * <em>restart</em>, where a binary search can begin.
 *
 * <pre>
 * block = entries | restart offsets (4 each) | restart count (4)
 * entry = shared key bytes, other key bytes, value bytes (varints) | rest of the key | value
 * </pre>
 */
final class Block {
  private final int restartInterval;
  private final ByteWriter entries = new ByteWriter();
  private final ByteWriter restartOffsets = new ByteWriter();
  private int entriesUntilRestart;

  Block(int restartInterval) {
    this.restartInterval = restartInterval;
  }

  int getByteCount() {
    return entries.size();
  }

  /**
   * @param commonLength at most the length of the prefix that {@code key} shares with the last one
   */
  void add(ByteWriter key, int commonLength, byte[] value, int valueOffset, int valueLength) {
    beginEntry(key, commonLength, valueLength);
    entries.writeRaw(value, valueOffset, valueLength);
  }

  /** Adds an entry without its value, which belongs at offset {@link #getByteCount}. */
  void beginEntry(ByteWriter key, int commonLength, int valueLength) {
    int sharedLength = commonLength;
    if (entriesUntilRestart-- == 0) {
      restartOffsets.writeInt(Integer.reverseBytes(entries.size()));
      entriesUntilRestart = restartInterval - 1;
      sharedLength = 0;
    }
    entries
        .writeVarint(sharedLength)
        .writeVarint(key.size() - sharedLength)
        .writeVarint(valueLength)
        .writeRaw(key.array(), sharedLength, key.size() - sharedLength);
  }

  void add(ByteWriter key, ByteWriter value) {
    add(key, 0, value.array(), 0, value.size());
  }

  /** Returns the encoding of a block that is not empty. It is valid until {@link #clear}. */
  ByteWriter finish() {
    int restartCount = restartOffsets.size() / Integer.BYTES;
    return entries.writeRaw(restartOffsets).writeInt(Integer.reverseBytes(restartCount));
  }

  void clear() {
    entries.truncate(0);
    restartOffsets.truncate(0);
    entriesUntilRestart = 0;
  }
}
