package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;

/** Walks the parts of a {@link Work} in place. It starts before the first one. */
public final class PartCursor {
  private final ByteReader reader;
  private int shardCode;
  private boolean writes;
  private int offset;

  public PartCursor(Work work) {
    reader = new ByteReader(work.parts());
  }

  /** Moves {@code view} to the encoded commands of the part at {@code offset}. */
  static ByteSlice wrapCommands(Work work, int offset, ByteSlice view) {
    int length = new ByteReader(work.parts(), offset - Integer.BYTES, Integer.BYTES).readInt();
    return view.wrap(work.parts(), offset, length);
  }

  /** Returns the size of the commands without their framing. */
  static long countCommandBytes(Work work) {
    long byteCount = 0;
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      ByteReader commands = part.readCommands();
      for (int rest = commands.readVarintAsInt(); rest > 0; rest--) {
        commands.readVarint();
        int length = commands.readVarintAsInt();
        commands.skip(length);
        byteCount += length;
      }
    }
    return byteCount;
  }

  /** Moves to the next part, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    shardCode = reader.readVarintAsInt();
    writes = reader.readBoolean();
    offset = reader.skip(reader.readInt());
    return true;
  }

  ByteReader readCommands() {
    return new ByteReader(reader.array(), offset, reader.position() - offset);
  }

  public int shardCode() {
    return shardCode;
  }

  public boolean writes() {
    return writes;
  }

  /** Returns where the part's commands start in {@link Work#parts}, which is never 0. */
  int offset() {
    return offset;
  }
}
