package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import java.util.Arrays;

/** A position in an encoded list of {@link Command}s, which it reads in place. */
public final class CommandCursor {
  private final ByteReader reader = new ByteReader(CommandResults.EMPTY);
  private final ByteSlice bytes = new ByteSlice();
  private int listOffset;
  private int listLength;
  private int count;
  private int index;
  private int operationIndex;

  /** Moves to the first command of {@code list}. */
  public CommandCursor wrap(ByteSlice list) {
    return wrap(list.array(), list.offset(), list.length());
  }

  /** Moves to the command at which {@code other} is. */
  public CommandCursor moveTo(CommandCursor other) {
    return moveTo(other, other.reader.array(), 0);
  }

  /** Moves to the first command. */
  public CommandCursor rewind() {
    return wrap(reader.array(), listOffset, listLength);
  }

  /** Moves to the next command, or past the last. */
  public CommandCursor advance() {
    if (++index < count) {
      operationIndex = reader.readVarintAsInt();
      reader.readBytes(bytes);
    }
    return this;
  }

  public boolean hasCommand() {
    return index < count;
  }

  public int count() {
    return count;
  }

  /** Returns the number of commands before the current one. */
  public int index() {
    return index;
  }

  /** Returns the current command's index in the client's request. */
  public int operationIndex() {
    return operationIndex;
  }

  /** Returns the current command in its store's encoding, until the cursor moves. */
  public ByteSlice bytes() {
    return bytes;
  }

  /** Returns a cursor at the same position in a copy of the list. */
  CommandCursor copy() {
    byte[] list = Arrays.copyOfRange(reader.array(), listOffset, listOffset + listLength);
    return new CommandCursor().moveTo(this, list, listOffset);
  }

  private CommandCursor wrap(byte[] array, int offset, int length) {
    listOffset = offset;
    listLength = length;
    count = reader.wrap(array, offset, length).readVarintAsInt();
    index = -1;
    return advance();
  }

  /** {@code array} has the list of {@code other}, at an offset that is lower by {@code shift}. */
  private CommandCursor moveTo(CommandCursor other, byte[] array, int shift) {
    reader.wrap(array, other.reader.position() - shift, other.reader.remaining());
    bytes.wrap(array, other.bytes.offset() - shift, other.bytes.length());
    listOffset = other.listOffset - shift;
    listLength = other.listLength;
    count = other.count;
    index = other.index;
    operationIndex = other.operationIndex;
    return this;
  }
}
