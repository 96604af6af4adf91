package io.twofold.storage.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.runtime.ByteSlice;
import io.twofold.storage.KeyRange;
import java.util.Arrays;

/** A movable view of a key, with a hash that is computed once for all the tables that it visits. */
public final class Key {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private byte[] array = {};
  private int offset;
  private int length;
  private long hash;

  public static Key of(byte[] array) {
    return new Key().wrap(array, 0, array.length);
  }

  public Key wrap(byte[] newArray, int newOffset, int newLength) {
    array = newArray;
    offset = newOffset;
    length = newLength;
    hash = HASHER.hashBytesToLong(newArray, newOffset, newLength);
    return this;
  }

  public Key wrap(ByteSlice bytes) {
    return wrap(bytes.array(), bytes.offset(), bytes.length());
  }

  public byte[] array() {
    return array;
  }

  int offset() {
    return offset;
  }

  int length() {
    return length;
  }

  public long getHash() {
    return hash;
  }

  public int getKeyspace() {
    return array[offset] & 0xFF;
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public boolean contentEquals(Key other) {
    return Arrays.equals(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  /** Compares in unsigned lexicographic order. */
  public boolean isAbove(byte[] other) {
    return Arrays.compareUnsigned(array, offset, offset + length, other, 0, other.length) > 0;
  }

  public boolean isIn(KeyRange range) {
    return range.contains(array, offset, length);
  }
}
