package io.twofold.storage;

import java.util.Arrays;

/** The keys from {@code from} up to but excluding {@code to}, in unsigned lexicographic order. */
public record KeyRange(byte[] from, byte[] to) {
  /** The keyspace, that is the first key byte, of the storage layer's own records. */
  public static final int RESERVED_KEYSPACE = 0xFF;

  /** Every key outside the reserved keyspace. */
  public static final KeyRange USER_KEYS =
      new KeyRange(new byte[] {0}, new byte[] {(byte) RESERVED_KEYSPACE});

  public static KeyRange ofKeyspace(int keyspace) {
    return new KeyRange(new byte[] {(byte) keyspace}, new byte[] {(byte) (keyspace + 1)});
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(from, to) >= 0;
  }

  public boolean contains(byte[] key) {
    return contains(key, 0, key.length);
  }

  public boolean contains(byte[] array, int offset, int length) {
    return Arrays.compareUnsigned(from, 0, from.length, array, offset, offset + length) <= 0
        && Arrays.compareUnsigned(array, offset, offset + length, to, 0, to.length) < 0;
  }

  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        Arrays.compareUnsigned(from, other.from) >= 0 ? from : other.from,
        Arrays.compareUnsigned(to, other.to) <= 0 ? to : other.to);
  }

  /** Returns the part of this range above {@code key}. */
  public KeyRange startAfter(byte[] key) {
    return new KeyRange(Arrays.copyOf(key, key.length + 1), to);
  }

  /** Returns the highest keyspace in which this non-empty range can hold a key. */
  public int getLastKeyspace() {
    return (to[0] & 0xFF) - (to.length == 1 ? 1 : 0);
  }

  public boolean encloses(KeyRange other) {
    return Arrays.compareUnsigned(from, other.from) <= 0
        && Arrays.compareUnsigned(other.to, to) <= 0;
  }
}
