package io.twofold.runtime;

import java.util.Arrays;

/**
 * A movable view of a range of an array. A callee may read it only during the call, so one instance
 * serves any number of calls.
 */
public final class ByteSlice {
  private static final byte[] EMPTY = {};

  private byte[] array = EMPTY;
  private int offset;
  private int length;

  public static ByteSlice of(byte[] array) {
    return new ByteSlice().wrap(array);
  }

  public ByteSlice wrap(byte[] newArray, int newOffset, int newLength) {
    array = newArray;
    offset = newOffset;
    length = newLength;
    return this;
  }

  public ByteSlice wrap(byte[] newArray) {
    return wrap(newArray, 0, newArray.length);
  }

  /** Views what {@code writer} holds, until its next write. */
  public ByteSlice wrap(ByteWriter writer) {
    return wrap(writer.array(), 0, writer.size());
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public boolean contentEquals(byte[] other) {
    return Arrays.equals(array, offset, offset + length, other, 0, other.length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
