package io.twofold.storage.sst;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Builds Bloom filters in RocksDB's 32-bit format, which fixes the hash and the probe sequence.
 *
 * <pre>cache lines | probe count (1) | line count (4)</pre>
 */
final class FilterBuilder {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HASH_SEED = 0xBC9F1D34;
  private static final int HASH_MULTIPLIER = 0xC6A4A793;
  private static final int LINE_BITS = 512;
  private static final int BITS_PER_KEY = 10;
  private static final int PROBE_COUNT = 6;

  private final IntArrayList hashes = new IntArrayList();

  void add(ByteSlice key) {
    hashes.add(computeHash(key.array(), key.offset(), key.length()));
  }

  int getByteCount() {
    return hashes.size() * BITS_PER_KEY / Byte.SIZE;
  }

  /** Returns the filter of the keys since the last call. */
  ByteWriter finish() {
    int lineCount = Math.ceilDiv(hashes.size() * BITS_PER_KEY, LINE_BITS) | 1;
    int byteCount = lineCount * (LINE_BITS / Byte.SIZE);
    ByteWriter filter = new ByteWriter(byteCount + 1 + Integer.BYTES);
    filter.extend(byteCount);
    byte[] bits = filter.array();
    for (int i = 0; i < hashes.size(); i++) {
      int hash = hashes.getInt(i);
      int lineStart = Integer.remainderUnsigned(hash, lineCount) * LINE_BITS;
      int step = Integer.rotateRight(hash, 17);
      for (int probe = 0; probe < PROBE_COUNT; probe++, hash += step) {
        int bit = lineStart + (hash & (LINE_BITS - 1));
        bits[bit >>> 3] |= (byte) (1 << (bit & 7));
      }
    }
    hashes.clear();
    return filter.writeByte(PROBE_COUNT).writeInt(Integer.reverseBytes(lineCount));
  }

  private static int computeHash(byte[] key, int offset, int length) {
    int hash = HASH_SEED ^ (length * HASH_MULTIPLIER);
    int index = 0;
    for (; index + Integer.BYTES <= length; index += Integer.BYTES) {
      hash = (hash + (int) INT.get(key, offset + index)) * HASH_MULTIPLIER;
      hash ^= hash >>> 16;
    }
    if (index == length) {
      return hash;
    }
    for (int shift = 0; index < length; index++, shift += Byte.SIZE) {
      hash += key[offset + index] << shift; // The format treats these bytes as signed.
    }
    hash *= HASH_MULTIPLIER;
    return hash ^ (hash >>> 24);
  }
}
