package io.twofold.transfer;

import java.util.BitSet;

/** Finds every key that is added more than once, and about 3% of the others, in 8 bytes a key. */
final class RepeatedKeyFilter {
  private static final int BITS_PER_KEY = 32;

  private final int bitCount;
  private final BitSet addedHashes = new BitSet();
  private final BitSet repeatedHashes = new BitSet();

  RepeatedKeyFilter(long keyCount) {
    bitCount = Math.clamp(BITS_PER_KEY * keyCount, 1, Integer.MAX_VALUE - 1) | 1;
  }

  void addKey(Object key) {
    int index = computeIndex(key);
    (addedHashes.get(index) ? repeatedHashes : addedHashes).set(index);
  }

  boolean mayBeRepeated(Object key) {
    return repeatedHashes.get(computeIndex(key));
  }

  private int computeIndex(Object key) {
    return Math.floorMod(key.hashCode(), bitCount);
  }
}
