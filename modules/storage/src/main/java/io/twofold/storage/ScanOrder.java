package io.twofold.storage;

import java.util.Arrays;
import java.util.Comparator;

/** The direction in which a scan visits its keys. */
public enum ScanOrder implements Comparator<byte[]> {
  ASCENDING,
  DESCENDING;

  @Override
  public int compare(byte[] first, byte[] second) {
    return this == ASCENDING
        ? Arrays.compareUnsigned(first, second)
        : Arrays.compareUnsigned(second, first);
  }

  /** Returns the part of {@code range} that a scan visits after {@code key}. */
  public KeyRange getRangeAfter(KeyRange range, byte[] key) {
    return this == ASCENDING ? range.startAfter(key) : new KeyRange(range.from(), key);
  }
}
