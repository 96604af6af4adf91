package io.twofold.coordinator;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.Command;
import java.util.HashSet;
import java.util.Set;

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

  public static int countParts(Work work) {
    int count = 0;
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      count++;
    }
    return count;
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

  /** Returns the keys that the commands on row shards name. */
  static Set<ByteKey> listRowKeys(Work work) {
    Set<ByteKey> keys = new HashSet<>();
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      if (ShardId.fromCode(part.shardCode).role() == Role.ROW) {
        Command.decodeList(part.readCommands()).forEach(command -> keys.add(command.readRowKey()));
      }
    }
    return keys;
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
