package io.twofold.storage.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value being assembled from layers, newest first: suffixes, and then the value they extend. It
 * references the records of memtables, which must not change until {@link #getValue} has returned.
 */
public final class Lookup {
  /** The bytes of {@code array}, or else those at the native {@code address}. */
  private record Suffix(byte @Nullable [] array, long address, int length) {}

  private final Key key;
  private @Nullable List<Suffix> suffixes;
  private byte @Nullable [] base;
  private boolean complete;

  public Lookup(Key key) {
    this.key = key;
  }

  public Key getKey() {
    return key;
  }

  /** Returns whether older layers no longer matter. */
  public boolean isComplete() {
    return complete;
  }

  /** Adds a suffix that was appended before those added so far. */
  public void addEarlierSuffix(byte[] suffix) {
    addSuffix(new Suffix(suffix, 0, suffix.length));
  }

  void addEarlierSuffix(long address, int length) {
    addSuffix(new Suffix(null, address, length));
  }

  private void addSuffix(Suffix suffix) {
    if (suffixes == null) {
      suffixes = new ArrayList<>();
    }
    suffixes.add(suffix);
  }

  /** Supplies the value before the suffixes, or null for absence, unless a newer layer has. */
  public void complete(byte @Nullable [] value) {
    if (!complete) {
      base = value;
      complete = true;
    }
  }

  /** Returns the value, or null. */
  public byte @Nullable [] getValue() {
    if (suffixes == null) {
      return base;
    }
    int length = base == null ? 0 : base.length;
    for (Suffix suffix : suffixes) {
      length = Math.addExact(length, suffix.length);
    }
    byte[] value = base == null ? new byte[length] : Arrays.copyOf(base, length);
    for (Suffix suffix : suffixes) {
      length -= suffix.length;
      if (suffix.array == null) {
        NativeMemory.read(suffix.address, value, length, suffix.length);
      } else {
        System.arraycopy(suffix.array, 0, value, length, suffix.length);
      }
    }
    return value;
  }
}
