package io.twofold.storage.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.storage.KeyRange;
import org.jspecify.annotations.Nullable;

/** A key with its hash, which is computed once for all the tables that a lookup visits. */
public final class Key extends Slice {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private long hash;

  private Key(byte[] array, int offset, int length) {
    super(array, offset, length);
    hash = HASHER.hashBytesToLong(array, offset, length);
  }

  public static Key of(byte[] array) {
    return new Key(array, 0, array.length);
  }

  @Override
  public void moveTo(byte[] newArray, int newOffset, int newLength) {
    super.moveTo(newArray, newOffset, newLength);
    hash = HASHER.hashBytesToLong(newArray, newOffset, newLength);
  }

  public int getKeyspace() {
    return array()[offset()] & 0xFF;
  }

  long getLongHash() {
    return hash;
  }

  public boolean isIn(KeyRange range) {
    return range.contains(array(), offset(), length());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && compareBytes(key) == 0;
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }
}
