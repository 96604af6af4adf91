package io.twofold.runtime;

/** A reusable cursor over messages in one array, each a length of four bytes and a payload. */
public final class MessageGroup {
  /** What this many messages need fits the CPU cache, with what handling them allocates. */
  public static final int MAX_SIZE = 32;

  private static final byte[] NO_BYTES = {};

  private final int[] offsets = new int[MAX_SIZE];
  private final ByteReader reader = new ByteReader(NO_BYTES);
  private byte[] array = NO_BYTES;
  private int size;
  private int nextIndex;

  /** Empties the group, whose next messages lie in {@code newArray}. */
  public void reset(byte[] newArray) {
    array = newArray;
    size = 0;
    nextIndex = 0;
    reader.wrap(newArray, 0, 0);
  }

  /** Adds the message at {@code offset} of the array, and returns the offset after it. */
  public int add(int offset) {
    offsets[size++] = offset;
    return offset + Integer.BYTES + readLength(offset);
  }

  public int size() {
    return size;
  }

  public boolean hasNext() {
    return nextIndex < size;
  }

  /** Returns the next message's payload, which is valid until the next call. */
  public ByteReader readNext() {
    return read(nextIndex++);
  }

  /** Like {@link #readNext}, but for any message and without moving. */
  public ByteReader read(int index) {
    int length = readLength(offsets[index]);
    return reader.wrap(array, offsets[index] + Integer.BYTES, length);
  }

  private int readLength(int offset) {
    return reader.wrap(array, offset, Integer.BYTES).readInt();
  }
}
